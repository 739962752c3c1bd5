package dev.wayline.bench.capacity;

import static com.google.common.base.Preconditions.checkState;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NewMessage;
import java.util.function.BiConsumer;

/** Tasks of one key that stays held while consumers poll. */
final class TasksOfHeldKey implements StoredData {
  private static final String KEY = "held";

  /** The tasks of one key run one at a time. */
  private static final int DRAINED_COUNT = 20;

  private final BlockingClient client;
  private final CheckedQueue queue;
  private final int count;
  private final long token;

  TasksOfHeldKey(BlockingClient client, int count) {
    this.client = client;
    queue = new CheckedQueue(client, "blocked");
    this.count = count;
    token = client.acquireLease(KEY, Limits.MAX_TTL_MILLIS);
  }

  @Override
  public void writeRange(int start, int end) {
    queue.enqueueRange(
        start,
        end,
        _ -> NewMessage.newBuilder().setKey(KEY),
        _ ->
            checkState(
                client.runRequest(queue.newDequeue(1, 0)).getDequeue().getMessagesCount() == 0,
                "a task of the held key was delivered"));
  }

  @Override
  public void runFirstCall() {
    queue.verifyCount(GetQueueResponse::getReadyCount, count);
  }

  @Override
  public void consumeItems(BiConsumer<String, Runnable> stepRunner) {
    client.releaseLease(KEY, token);
    stepRunner.accept("drain", () -> queue.drainMessages(DRAINED_COUNT));
    stepRunner.accept("purge", () -> queue.purgeMessages(count - DRAINED_COUNT));
  }
}
