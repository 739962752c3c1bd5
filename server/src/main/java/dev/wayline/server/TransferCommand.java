package dev.wayline.server;

import static java.util.Objects.requireNonNull;

import dev.wayline.backup.BackupException;
import dev.wayline.backup.Progress;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.store.StandaloneStore;
import dev.wayline.store.StoreConfig;
import dev.wayline.transport.FutureStore;
import java.io.PrintWriter;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A command that copies between the bucket and a backup, and reports its progress. */
abstract class TransferCommand extends BucketCommand {
  private static final int PROGRESS_SECONDS = 5;

  TransferCommand(String verb) {
    super(verb, /* probesStore= */ true);
  }

  abstract StoreConfig getBackupConfig();

  /** Returns the text that follows the bucket's URL in the output. */
  abstract String runTransfer(Loop loop, ObjectStore bucket, FutureStore backup, Progress progress)
      throws UnusableBucketException, InterruptedException;

  @Override
  final String changeBucket(Loop loop, ObjectStore store)
      throws UnusableBucketException, InterruptedException {
    Progress progress = new Progress();
    PrintWriter errors = requireNonNull(command).commandLine().getErr();
    try (StandaloneStore backup = new StandaloneStore(getBackupConfig());
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleAtFixedRate(
              () -> errors.println("wayline: " + progress),
              PROGRESS_SECONDS,
              PROGRESS_SECONDS,
              TimeUnit.SECONDS);
      return runTransfer(loop, store, backup.getStore(), progress);
    } catch (BackupException exception) {
      throw new UnusableBucketException(requireNonNull(exception.getMessage()));
    }
  }
}
