package dev.wayline.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.wayline.backup.BackupException;
import dev.wayline.backup.KeyIndexReset;
import dev.wayline.backup.ReferenceCheck;
import dev.wayline.core.node.BucketRecovery;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.proto.Format;
import dev.wayline.transport.FutureStore;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code wayline recover} command. */
@Command(
    name = "recover",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = {
      "Put a bucket that was rolled back or copied in service again.",
      "Its servers stop serving and exit. Afterwards, new tokens, versions and message IDs are above all earlier ones."
    })
public final class RecoverCommand extends BucketCommand {
  @Option(
      names = "--workers-stopped",
      description =
          "Confirms that no worker still runs under a lease that the bucket has forgotten.")
  private boolean areWorkersStopped;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description =
          "Instead, grants nothing for this long. It must exceed the longest TTL and visibility timeout in use.")
  private Duration waitDuration = Duration.ZERO;

  @Mixin private GenerationOption generation = new GenerationOption();

  public RecoverCommand() {
    super("recover", /* probesStore= */ true);
  }

  @Override
  void validateFlags() {
    checkArgument(
        areWorkersStopped || waitDuration.isPositive(),
        "Workers may still hold leases that the bucket has forgotten. Stop them and pass --workers-stopped, or pass --wait with more than the longest TTL.");
    generation.validateFlag();
  }

  @Override
  String changeBucket(Loop loop, ObjectStore store) throws UnusableBucketException {
    generation.checkClocks(loop.getWallMillis(), store.getWallMillis());
    Format closedFormat =
        FormatOptions.awaitFormat(
            loop,
            (onFormat, onRefused) ->
                new BucketRecovery(loop, store, onRefused)
                    .closeBucket(generation.getMinGeneration(), onFormat));
    int minGeneration =
        Math.max(generation.getMinGeneration(), checkReferences(loop, store, closedFormat));
    Format format =
        FormatOptions.awaitFormat(
            loop,
            (onFormat, onRefused) ->
                new BucketRecovery(loop, store, onRefused)
                    .reopenBucket(closedFormat, minGeneration, waitDuration.toMillis(), onFormat));
    return "is recovered: generation " + format.getGeneration();
  }

  /**
   * A root that alone went back can reference deleted objects. Returns the lowest generation that
   * no root has used.
   */
  private int checkReferences(Loop loop, ObjectStore store, Format closedFormat)
      throws UnusableBucketException {
    PrintWriter errorOutput = requireNonNull(command).commandLine().getErr();
    try {
      FutureStore futureStore = new FutureStore(store, loop::execute);
      ReferenceCheck check = new ReferenceCheck(futureStore, closedFormat);
      if (store.getEndpointCount() > 1) {
        // Endpoints lose their writes independently, and a root's objects are on all of them.
        check.checkRoots();
      } else if (!check.tryCheckRoots()) {
        errorOutput.println(
            "wayline: the check for lost objects is incomplete, because requests fail or listings lag");
      }
      for (String name : check.listSkippedNames()) {
        errorOutput.println(
            "wayline: the check for lost objects skipped " + name + ", because requests fail");
      }
      for (String name : check.listTruncatedRootNames()) {
        errorOutput.println(
            "wayline: " + name + " may have lost its last commits with an entry of its commit log");
      }
      check
          .getPauseReasonsByQueue()
          .forEach(
              (queue, reason) ->
                  errorOutput.println("wayline: the queue \"" + queue + "\" is paused. " + reason));
      KeyIndexReset.resetIndex(
          futureStore,
          closedFormat,
          name ->
              errorOutput.println(
                  "wayline: key listings may omit the keys that "
                      + name
                      + " has lost, because its requests fail"));
      return check.getMinGeneration();
    } catch (BackupException e) {
      throw new UnusableBucketException(requireNonNull(e.getMessage()));
    }
  }
}
