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

  /** The rows of the tail stay in memory until their roots' flushes. */
  static long computeMaxTailBytes(NodeConfig config) {
    long flushBytes = config.rootFlushBytes();
    return Math.clamp(
        config.limits().stateBytes() / 32, 16 * flushBytes, MAX_TAIL_COUNT * flushBytes);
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
