package dev.wayline.bench.capacity;

import static com.google.common.base.Preconditions.checkState;

import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.api.v1.ListQueuesResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import java.util.function.BiConsumer;

/** Queues that had one message when they were deleted. */
record DeletedQueues(BlockingClient client, int count) implements StoredData {
  private static final String PREFIX = "deleted-";

  @Override
  public void writeRange(int start, int end) {
    BlockingClient.runConcurrently(start, end, 1000, index -> useAndDeleteQueue(index, "0-1"));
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
                0, count / 100, 100, index -> useAndDeleteQueue(100 * index, "0-2")));
  }

  private void useAndDeleteQueue(int index, String expectedMessageId) {
    String name = PREFIX + index;
    var enqueue =
        EnqueueRequest.newBuilder().setQueue(name).addMessages(NewMessage.getDefaultInstance());
    String messageId =
        client.runRequest(Request.newBuilder().setEnqueue(enqueue)).getEnqueue().getMessageIds(0);
    checkState(
        messageId.equals(expectedMessageId),
        "queue %s issued message ID %s; expected %s",
        name,
        messageId,
        expectedMessageId);
    var delete = DeleteQueueRequest.newBuilder().setQueue(name);
    long deletedCount =
        client
            .runRequest(Request.newBuilder().setDeleteQueue(delete))
            .getDeleteQueue()
            .getMessageCount();
    checkState(deletedCount == 1, "queue %s had %s messages; expected 1", name, deletedCount);
  }
}
