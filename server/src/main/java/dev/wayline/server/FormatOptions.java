package dev.wayline.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.wayline.core.node.BucketFormat;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.proto.Format;
import dev.wayline.transport.FutureStore;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that describe a bucket's format. One that is given must match an existing bucket. */
final class FormatOptions {

  @Option(
      names = "--layout",
      paramLabel = "objects|packed",
      description = "The layout that the bucket must have. Default for a new bucket: objects.")
  private @Nullable Layout layout;

  @Option(
      names = "--shards",
      paramLabel = "COUNT",
      description =
          "The lowest shard count of a packed bucket, which grows by itself. Default for a new bucket: "
              + NodeConfig.DEFAULT_SHARD_COUNT
              + ".")
  private @Nullable Integer shardCount;

  /** Throws {@link IllegalArgumentException} if a flag is invalid. */
  void validateFlags() {
    checkArgument(
        shardCount == null || (shardCount > 0 && shardCount <= ShardMap.MAX_SHARD_COUNT),
        "--shards must be 1 to %s, not %s.",
        ShardMap.MAX_SHARD_COUNT,
        shardCount);
  }

  /** Returns the shard count of a bucket that is restored from {@code original}; 0 for objects. */
  int selectShardCount(Format original) {
    if (layout == null
        ? original.getShardCount() == 0 && shardCount == null
        : layout == Layout.OBJECTS) {
      return 0;
    }
    return requireNonNullElse(
        shardCount,
        original.getShardCount() > 0 ? original.getShardCount() : NodeConfig.DEFAULT_SHARD_COUNT);
  }

  /** Returns the bucket's format. It blocks for as long as the store is unreachable. */
  Format readFormat(Loop loop, ObjectStore store) throws UnusableBucketException {
    return awaitMatchingFormat(loop, store, BucketFormat::readFormat);
  }

  /** Like {@link #readFormat}, but creates the format if there is none. */
  Format createFormat(Loop loop, ObjectStore store) throws UnusableBucketException {
    int newShardCount =
        layout == Layout.PACKED
            ? requireNonNullElse(shardCount, NodeConfig.DEFAULT_SHARD_COUNT)
            : 0;
    // A root from before feature level 4 lacks its bucket's shard count, so the default count
    // accepts no shard.
    int statedShardCount = shardCount == null ? 0 : newShardCount;
    String rootName =
        ForeignRoots.findRoot(
                new FutureStore(store, loop::execute), layout == Layout.PACKED, statedShardCount)
            .orElse(null);
    if (rootName != null) {
      // The 404 for the format may have been stale.
      String reason =
          "The prefix has the root %s, which this layout or shard count could hide, but no usable format object. Pass its original --layout and --shards, then run `wayline recover`"
              .formatted(rootName);
      var _ =
          awaitFormat(
              loop,
              (onFormat, onRefused) ->
                  new BucketFormat(loop, store, _ -> onRefused.accept(reason))
                      .readFormat(onFormat));
    }
    return awaitMatchingFormat(
        loop,
        store,
        (bucket, onFormat) ->
            bucket.createFormat(
                requireNonNullElse(layout, Layout.OBJECTS), newShardCount, onFormat));
  }

  /** Runs {@code operation} on {@code loop}, until it reports a format or the reason for none. */
  static Format awaitFormat(Loop loop, BiConsumer<Consumer<Format>, Consumer<String>> operation)
      throws UnusableBucketException {
    CompletableFuture<Format> result = new CompletableFuture<>();
    CompletableFuture<String> refusal = new CompletableFuture<>();
    loop.execute(() -> operation.accept(result::complete, refusal::complete));
    if (!(CompletableFuture.anyOf(result, refusal).join() instanceof Format format)) {
      throw new UnusableBucketException(refusal.join());
    }
    return format;
  }

  private Format awaitMatchingFormat(
      Loop loop, ObjectStore store, BiConsumer<BucketFormat, Consumer<Format>> operation)
      throws UnusableBucketException {
    Format format =
        awaitFormat(
            loop,
            (onFormat, onRefused) ->
                operation.accept(new BucketFormat(loop, store, onRefused), onFormat));
    if (layout != null && !format.getLayout().equals(layout.toString())) {
      throw new UnusableBucketException(
          "The bucket has the layout \"%s\", but --layout is \"%s\"; a bucket's layout cannot change"
              .formatted(format.getLayout(), layout));
    }
    if (shardCount != null && format.getShardCount() != 0 && format.getShardCount() != shardCount) {
      throw new UnusableBucketException(
          "The bucket has %d shards at the least, but --shards is %d; only a restore changes that"
              .formatted(format.getShardCount(), shardCount));
    }
    return format;
  }
}
