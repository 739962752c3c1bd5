package dev.wayline.core.frontend;

import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.proto.Command;
import dev.wayline.core.queue.Receipts;
import dev.wayline.core.queue.Runs;
import java.util.function.IntSupplier;

/** The public operation that adds messages to a queue. */
final class EnqueueOperation {
  private final PartitionCaller caller;
  private final EnqueueLimiter enqueueLimiter;

  /** {@code maxOpenCount} limits this loop's open enqueues on one partition. */
  EnqueueOperation(QueueDirectory directory, IntSupplier maxOpenCount) {
    this.caller = new PartitionCaller(directory);
    this.enqueueLimiter = new EnqueueLimiter(maxOpenCount);
  }

  void enqueueMessages(Attempt attempt, EnqueueRequest request) {
    int requestHash =
        attempt.identifyQueueRequest(
            request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    Validation.checkMessages("messages", request.getMessagesList());
    Command.Enqueue enqueue =
        Command.Enqueue.newBuilder()
            .addAllRuns(Runs.encodeMessages(request.getMessagesList()))
            .setSelector(request.hasPartition() ? request.getPartition() : requestHash)
            .setIsUnpinned(
                !request.hasPartition()
                    && request.getPartitionCount() == 0
                    && !request.getRequestId().isEmpty())
            .setCommonKey(
                request.hasPartition() ? "" : Runs.findCommonKey(request.getMessagesList()))
            .build();
    int messageCount = request.getMessagesCount();
    PartitionCaller.Callback respond =
        (queue, index, reply) ->
            attempt
                .respondWith(
                    (response, _) -> {
                      EnqueueResponse.Builder result =
                          EnqueueResponse.newBuilder()
                              .setPartitionCount(queue.entry().getPartitionCount());
                      for (int offset = 0; offset < messageCount; offset++) {
                        result.addMessageIds(
                            Receipts.formatMessageId(
                                index, reply.getOutcome().getFirstSequence() + offset));
                      }
                      response.setEnqueue(result);
                    })
                .accept(reply);
    caller.openQueue(
        attempt,
        request.getQueue(),
        queue ->
            enqueueLimiter.submitEnqueue(
                attempt,
                queue.entry(),
                request.hasPartition() ? 0 : request.getPartitionCount(),
                onEnd ->
                    caller.followRedirects(
                        attempt,
                        queue,
                        selectFirstPartition(queue, request, enqueue),
                        Command.newBuilder().setEnqueue(enqueue),
                        (newest, index, reply) -> {
                          onEnd.run();
                          respond.onReply(newest, index, reply);
                        })));
  }

  /** Only a request without an ID, which nobody can repeat, may depend on the present count. */
  private static int selectFirstPartition(
      QueueRoutes queue, EnqueueRequest request, Command.Enqueue enqueue) {
    if (enqueue.getIsUnpinned()) {
      return queue.selectIndex(queue.entry().getInitialPartitionCount(), enqueue.getSelector(), "");
    }
    int count =
        request.hasPartition()
            ? queue.getMaxCount()
            : request.getPartitionCount() == 0
                ? queue.entry().getPartitionCount()
                : (int)
                    Math.min(
                        Integer.toUnsignedLong(request.getPartitionCount()), queue.getMaxCount());
    return queue.selectIndex(count, enqueue.getSelector(), enqueue.getCommonKey());
  }
}
