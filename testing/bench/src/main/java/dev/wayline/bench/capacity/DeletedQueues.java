package dev.wayline.bench.capacity;

import static com.google.common.base.Preconditions.checkState;

import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.api.v1.ListQueuesResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;

/** Queues that had one message when they were deleted. */
record DeletedQueues(BlockingClient client, int count, AtomicLongArray lastSequences)
    implements StoredData {
  private static final String PREFIX = "deleted-";

  DeletedQueues(BlockingClient client, int count) {
    this(client, count, new AtomicLongArray(count));
  }

  @Override
  public void writeRange(int start, int end) {
    BlockingClient.runConcurrently(start, end, 1000, this::useAndDeleteQueue);
  }

  @Override
  public void runFirstCall() {
    var list = ListQueuesRequest.newBuilder().setPrefix(PREFIX);
    ListQueuesResponse response =
        client.runRequest(Request.newBuilder().setListQueues(list)).getListQueues();
    checkState(
        response.equals(ListQueuesResponse.getDefaultInstance()),
        "deleted queues were listed: %s",
        response);
  }

  @Override
  public void consumeItems(BiConsumer<String, Runnable> stepRunner) {
    stepRunner.accept(
        "reuse",
        () ->
            BlockingClient.runConcurrently(
                0, count / 100, 100, index -> useAndDeleteQueue(100 * index)));
  }

  private void useAndDeleteQueue(int index) {
    String name = PREFIX + index;
    var enqueue =
        EnqueueRequest.newBuilder().setQueue(name).addMessages(NewMessage.getDefaultInstance());
    String messageId =
        client.runRequest(Request.newBuilder().setEnqueue(enqueue)).getEnqueue().getMessageIds(0);
    long sequence = Long.parseLong(messageId.substring(messageId.indexOf('-') + 1));
    long previousSequence = lastSequences.getAndSet(index, sequence);
    checkState(
        sequence > previousSequence,
        "queue %s issued message ID %s after number %s",
        name,
        messageId,
        previousSequence);
    var delete = DeleteQueueRequest.newBuilder().setQueue(name);
    long deletedCount =
        client
            .runRequest(Request.newBuilder().setDeleteQueue(delete))
            .getDeleteQueue()
            .getMessageCount();
    checkState(deletedCount == 1, "queue %s had %s messages; expected 1", name, deletedCount);
  }
}
