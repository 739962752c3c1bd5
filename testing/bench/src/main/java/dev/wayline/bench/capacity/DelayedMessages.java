package dev.wayline.bench.capacity;

import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.cluster.LocalCluster;
import java.time.Duration;
import java.util.function.BiConsumer;

/** Messages with distinct delays, which arrive in no order of their due times. */
final class DelayedMessages implements StoredData {
  private static final int MIN_DELAY_MILLIS = 86_400_000;

  /** A prime above every count, so multiplying by it permutes the indexes. */
  private static final long PERMUTATION_FACTOR = 2_654_435_761L;

  private final CheckedQueue queue;
  private final LocalCluster cluster;
  private final int count;
  private final int drainedCount;

  DelayedMessages(
      BlockingClient client, LocalCluster cluster, int count, int bodyBytes, int drainedCount) {
    queue = new CheckedQueue(client, "delayed", bodyBytes);
    this.drainedCount = drainedCount;
    this.cluster = cluster;
    this.count = count;
  }

  @Override
  public void writeRange(int start, int end) {
    queue.enqueueRange(
        start,
        end,
        index ->
            NewMessage.newBuilder()
                .setDelayMs(MIN_DELAY_MILLIS + (int) (index * PERMUTATION_FACTOR % count)),
        _ -> {});
  }

  @Override
  public void runFirstCall() {
    queue.verifyCount(GetQueueResponse::getDelayedCount, count);
  }

  @Override
  public void consumeItems(BiConsumer<String, Runnable> stepRunner) {
    cluster.restartWithClockOffset(Duration.ofMillis(MIN_DELAY_MILLIS).plusMillis(drainedCount));
    stepRunner.accept("drain", () -> queue.drainMessages(drainedCount));
    stepRunner.accept("purge", () -> queue.purgeMessages(count - drainedCount));
  }
}
