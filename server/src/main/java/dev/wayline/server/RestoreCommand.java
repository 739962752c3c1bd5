package dev.wayline.server;

import dev.wayline.backup.BucketRestore;
import dev.wayline.backup.Progress;
import dev.wayline.core.clock.ClockChecks;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.proto.Format;
import dev.wayline.store.StoreConfig;
import dev.wayline.transport.FutureStore;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code wayline restore} command. */
@Command(
    name = "restore",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = {
      "Create a bucket from a backup, in an empty prefix and in any layout.",
      "The layout and the shard count default to the backup's. An interrupted restore can be repeated."
    })
public final class RestoreCommand extends TransferCommand {
  @Option(
      names = "--from",
      paramLabel = "URL",
      required = true,
      description = "The backup, as s3://bucket/prefix.")
  private String backupUrl = "";

  @Option(
      names = "--from-endpoint",
      paramLabel = "URL",
      split = ",",
      description = "Default: --store-endpoint.")
  private @Nullable List<String> endpointUrls;

  @Option(names = "--from-region", paramLabel = "REGION", description = "Default: --store-region.")
  private @Nullable String region;

  @Mixin private FormatOptions formatOptions = new FormatOptions();
  @Mixin private GenerationOption generation = new GenerationOption();

  public RestoreCommand() {
    super("restore");
  }

  @Override
  StoreConfig getBackupConfig() {
    return storeOptions.toConfig(backupUrl, endpointUrls, region);
  }

  @Override
  void validateFlags() {
    var _ = getBackupConfig();
    formatOptions.validateFlags();
    generation.validateFlag();
  }

  @Override
  String runTransfer(Loop loop, ObjectStore bucket, FutureStore backup, Progress progress)
      throws UnusableBucketException {
    generation.checkClocks(loop.getWallMillis(), bucket.getWallMillis());
    BucketRestore restore =
        new BucketRestore(
            backup,
            new FutureStore(bucket, loop::execute),
            progress,
            () ->
                Instant.ofEpochMilli(
                    ClockChecks.selectEarlierMillis(loop.getWallMillis(), bucket.getWallMillis())));
    int shardCount = formatOptions.selectShardCount(restore.getOriginalFormat());
    Format format = restore.runRestore(shardCount, generation.getMinGeneration());
    return "is restored: layout %s, generation %d, %s"
        .formatted(format.getLayout(), format.getGeneration(), progress);
  }
}
