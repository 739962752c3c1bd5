package dev.wayline.core.commitlog;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RootReplay;
import java.util.function.Consumer;

/** One shard's replay. It is requested on the shard's loop, and runs on its reader's. */
public final class LogReplay implements Cancellable {
  /**
   * The slots after a fence in which a replay looks for a hole. {@link CommitLog} has the rollback
   * marker rewritten so often that the marker reveals a longer one.
   */
  public static final int MAX_HOLE_COUNT = 32;

  /** The entries that a load replays, if they are small. */
  static final int MAX_TAIL_COUNT = 128;

  /** A root's part of a lengthened tail, as a multiple of {@code rootFlushBytes}. */
  private static final int MAX_ROOT_TAIL_FACTOR = 40;

  final RootReplay root;
  long nextIndex;

  private final Loop loop;
  private final Consumer<Result> onResult;
  private final Runnable onFailedRequest;
  private volatile boolean isCancelled;

  /** How a replay ended. */
  public sealed interface Result {}

  /** The version at the log's first fence. */
  public record Replayed(RootVersion version) implements Result {}

  /** An acknowledged entry is missing: the checkpoint is stale, or the store has gone back. */
  public record Hole() implements Result {}

  /** An entry that the shard needs is unreadable. */
  public record Damaged(Failure failure) implements Result {}

  LogReplay(
      Loop loop,
      int shardIndex,
      RootVersion checkpoint,
      Consumer<Result> onResult,
      Runnable onFailedRequest) {
    this.root = new RootReplay(shardIndex, checkpoint);
    this.nextIndex = checkpoint.getLogPosition().getIndex();
    this.loop = loop;
    this.onResult = onResult;
    this.onFailedRequest = onFailedRequest;
  }

  static long computeUsualTailBytes(NodeConfig config) {
    return computeMaxTailBytes(config, 0);
  }

  /** The rows of the tail stay in memory until their roots' flushes, which must remain short. */
  static long computeMaxTailBytes(NodeConfig config, int rootCount) {
    long flushBytes = config.rootFlushBytes();
    int flushCount = Math.max(MAX_TAIL_COUNT, rootCount * MAX_ROOT_TAIL_FACTOR);
    return Math.clamp(config.limits().stateBytes() / 32, 16 * flushBytes, flushCount * flushBytes);
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }

  boolean isCancelled() {
    return isCancelled;
  }

  void reportResult(Result result) {
    runCallback(() -> onResult.accept(result));
  }

  void reportFailedRequest() {
    runCallback(onFailedRequest);
  }

  private void runCallback(Runnable callback) {
    loop.execute(
        () -> {
          if (!isCancelled) {
            callback.run();
          }
        });
  }
}
