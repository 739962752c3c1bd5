package dev.wayline.server;

import static java.util.Objects.requireNonNull;

import dev.wayline.backup.BucketBackup;
import dev.wayline.backup.Progress;
import dev.wayline.core.cluster.membership.Membership;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.proto.Format;
import dev.wayline.store.StoreConfig;
import dev.wayline.transport.FutureStore;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code wayline backup} command. */
@Command(
    name = "backup",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = {
      "Make a verified, consistent copy of a bucket whose servers are stopped.",
      "Repeating an interrupted backup resumes it."
    })
public final class BackupCommand extends TransferCommand {
  /** The margin is for a server's slow or stale read of the member list. */
  private static final Duration DETECTION_TIME =
      Duration.ofMillis(Membership.MEMBERS_REFRESH_MILLIS).plusSeconds(10);

  @Option(
      names = "--to",
      paramLabel = "URL",
      required = true,
      description = "An empty prefix for the backup, as s3://bucket/prefix.")
  private String backupUrl = "";

  @Option(
      names = "--to-endpoint",
      paramLabel = "URL",
      split = ",",
      description = "Default: --store-endpoint.")
  private @Nullable List<String> endpointUrls;

  @Option(names = "--to-region", paramLabel = "REGION", description = "Default: --store-region.")
  private @Nullable String region;

  public BackupCommand() {
    super("back up");
  }

  @Override
  StoreConfig getBackupConfig() {
    return storeOptions.toConfig(backupUrl, endpointUrls, region);
  }

  @Override
  void validateFlags() {
    var _ = getBackupConfig();
  }

  @Override
  String runTransfer(Loop loop, ObjectStore bucket, FutureStore backup, Progress progress)
      throws UnusableBucketException, InterruptedException {
    Format format = new FormatOptions().readFormat(loop, bucket);
    requireNonNull(command)
        .commandLine()
        .getErr()
        .printf("wayline: checking for %d s that no server runs%n", DETECTION_TIME.toSeconds());
    new BucketBackup(new FutureStore(bucket, loop::execute), backup, progress)
        .runBackup(format, DETECTION_TIME);
    return "is backed up: " + progress;
  }
}
