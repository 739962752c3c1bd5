package dev.wayline.bench.capacity;

import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NewMessage;
import java.util.function.BiConsumer;

/** Messages that have failed their only attempt. */
final class DeadLetters implements StoredData {
  private final CheckedQueue queue;
  private final int count;

  DeadLetters(BlockingClient client, int count) {
    queue = new CheckedQueue(client, "dead");
    queue.setMaxAttempts(1);
    this.count = count;
  }

  @Override
  public void writeRange(int start, int end) {
    queue.enqueueRange(
        start,
        end,
        _ -> NewMessage.newBuilder(),
        batchSize -> queue.receiveMessages(batchSize, queue::nackMessages));
  }

  @Override
  public void runFirstCall() {
    queue.verifyCount(GetQueueResponse::getDeadCount, count);
  }

  @Override
  public void consumeItems(BiConsumer<String, Runnable> stepRunner) {
    int drainedCount = count / 100;
    stepRunner.accept("redrive", () -> queue.redriveMessages(count));
    stepRunner.accept("drain", () -> queue.drainMessages(drainedCount));
    stepRunner.accept("purge", () -> queue.purgeMessages(count - drainedCount));
  }
}
