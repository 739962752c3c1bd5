package dev.wayline.core.frontend;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.CompleteResponse;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.Join;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.NewState;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.queue.Receipts;
import dev.wayline.core.queue.Runs;
import dev.wayline.core.runtime.CommandSender;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The public operations that add, deliver and complete messages. */
final class MessageOperations {

  private final QueueDirectory directory;
  private final PartitionCaller caller;
  private final PollLimiter pollLimiter;
  private final EnqueueLimiter enqueueLimiter;
  private final StateOperations stateOperations;

  MessageOperations(
      QueueDirectory directory,
      StateOperations stateOperations,
      CommandSender sender,
      CoreLimits limits) {
    // For one loop of each server together; a partition answers the calls of all loops in about a
    // second.
    int totalCount = Math.ceilDiv(2 * limits.partitionWorkPerSecond(), 3);
    IntSupplier maxOpenCount = () -> Math.ceilDiv(totalCount, Math.max(1, sender.getServerCount()));
    this.pollLimiter = new PollLimiter(maxOpenCount, totalCount / 4);
    this.enqueueLimiter = new EnqueueLimiter(maxOpenCount);
    this.directory = directory;
    this.caller = new PartitionCaller(directory);
    this.stateOperations = stateOperations;
  }

  /** Validates {@code queue}, scopes the request ID to it, and returns the ID's hash. */
  static int identifyRequest(
      Attempt attempt, String queue, String requestId, boolean isFirstAttempt) {
    return attempt.identifyRequest(
        "queue/" + Validation.checkQueue(queue), requestId, isFirstAttempt);
  }

  void enqueueMessages(Attempt attempt, EnqueueRequest request) {
    int requestHash =
        identifyRequest(
            attempt, request.getQueue(), request.getRequestId(), request.getFirstAttempt());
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
    openQueue(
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

  void dequeueMessages(Attempt attempt, DequeueRequest request) {
    int requestHash =
        identifyRequest(
            attempt, request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    attempt.setWait(request.getWaitMs());
    int selector = request.hasPartition() ? request.getPartition() : requestHash;
    Command.Builder command =
        Command.newBuilder()
            .setDequeue(
                Validation.checkDequeue(
                        request.getMaxMessages(), request.getVisibilityMs(), request.getOwner())
                    .setSelector(selector)
                    .setFollowsRedirects(!request.hasPartition()));

    openQueue(
        attempt,
        request.getQueue(),
        queue -> {
          int count =
              request.hasPartition()
                  ? queue.getMaxCount()
                  : queue.entry().getInitialPartitionCount();
          int index = queue.selectIndex(count, selector, "");
          pollLimiter.submitPoll(
              attempt, queue, index, createPoll(attempt, queue, index, command, requestHash));
        });
  }

  private PollLimiter.Poll createPoll(
      Attempt attempt, QueueRoutes queue, int index, Command.Builder command, int requestHash) {
    Consumer<Reply> respond =
        attempt.respondWith(
            (response, reply) -> response.setDequeue(PartitionCaller.toDequeueResponse(reply)));
    return new PollLimiter.Poll() {
      @Override
      public void sendDequeue(Runnable onEnd) {
        caller.followRedirects(
            attempt,
            queue,
            index,
            command,
            (_, _, reply) -> {
              respond.accept(reply);
              onEnd.run();
            });
      }

      @Override
      public boolean tryRedirect() {
        int count = directory.getRoutes(queue.entry().getName()).entry().getPartitionCount();
        int targetIndex = queue.selectIndex(count, requestHash, "");
        // Without one of these reasons, consumers would circle among full partitions.
        boolean isRedirected =
            (index == 0 || count != queue.entry().getPartitionCount())
                && targetIndex != index
                && !command.getDequeue().getFollowsRedirects();
        if (isRedirected) {
          attempt.sendResponse(
              Response.newBuilder()
                  .setDequeue(DequeueResponse.newBuilder().setHintPartition(targetIndex)));
        }
        return isRedirected;
      }
    };
  }

  void completeTask(Attempt attempt, CompleteRequest request) {
    identifyRequest(attempt, request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    Receipt receipt = ReceiptOperations.parseReceipt(request.getQueue(), request.getReceipt());
    if (receipt.getKey().isEmpty()) {
      throw Validation.createInvalid(
          "receipt belongs to a message without a key, which is not a task; use ack");
    }
    ListMultimap<String, NewMessage> followUps = groupFollowUps(request.getFollowUpsList());
    QueueRoutes queue = directory.getRoutes(request.getQueue());
    Command.Complete.Builder complete =
        Command.Complete.newBuilder().setHolder(ReceiptOperations.getHolder(queue, receipt));
    NextDequeue next =
        request.hasNext() ? new NextDequeue(attempt, queue, receipt, request.getNext()) : null;
    Command.Builder command = Command.newBuilder().setKey(receipt.getKey());
    RootId root = RootId.forKey(queue.format(), receipt.getKey());
    Runnable send =
        () ->
            encodeFollowUps(
                attempt,
                followUps,
                encoded ->
                    sendCompletion(
                        attempt, root, command.setComplete(complete.setFollowUps(encoded)), next));
    Consumer<NewState> sendWithState =
        state -> {
          command.setNewState(state);
          send.run();
        };
    switch (request.getCheckpointCase()) {
      case STATE ->
          stateOperations.stageValue(
              attempt, receipt.getKey(), receipt.getToken(), request.getState(), sendWithState);
      case STAGED_STATE -> {
        complete.setStagedSha256(StateOperations.checkStagedState(request.getStagedState()));
        send.run();
      }
      case CHECKPOINT_NOT_SET -> send.run();
    }
  }

  private static void sendCompletion(
      Attempt attempt, RootId root, Command.Builder command, @Nullable NextDequeue next) {
    RequestKey record =
        attempt.sendCommand(
            root,
            command,
            0,
            attempt.onSuccess(
                reply -> {
                  CompleteResponse.Builder result =
                      CompleteResponse.newBuilder().setVersion(reply.getOutcome().getVersion());
                  if (next == null) {
                    attempt.sendResponse(Response.newBuilder().setComplete(result));
                  } else {
                    next.awaitMessages(
                        messages ->
                            attempt.sendResponse(
                                Response.newBuilder().setComplete(result.setNext(messages))));
                  }
                }));
    if (next != null) {
      next.onCommandSent(root, record);
    }
  }

  private static ListMultimap<String, NewMessage> groupFollowUps(List<FollowUp> followUps) {
    ListMultimap<String, NewMessage> messagesByQueue = ArrayListMultimap.create();
    for (FollowUp followUp : followUps) {
      messagesByQueue.put(
          Validation.checkQueue(followUp.getQueue()),
          NewMessage.newBuilder()
              .setBody(followUp.getBody())
              .setDelayMs(followUp.getDelayMs())
              .setKey(followUp.getKey())
              .build());
    }
    if (!followUps.isEmpty()) {
      Validation.checkMessages("follow_ups", messagesByQueue.values());
    }
    return messagesByQueue;
  }

  /** Creates the destination queues first, so that nothing can refuse a committed follow-up. */
  private void encodeFollowUps(
      Attempt attempt,
      ListMultimap<String, NewMessage> messagesByQueue,
      Consumer<ByteString> callback) {

    Join.<String, QueueRoutes>runAll(
        new ArrayList<>(messagesByQueue.keySet()),
        (name, onOpen, onFailure) ->
            directory.openQueue(name, attempt::getRemainingMillis, onOpen, onFailure),
        queues -> {
          FollowUps.Builder followUps = FollowUps.newBuilder();
          for (QueueRoutes queue : queues) {
            List<NewMessage> messages = messagesByQueue.get(queue.entry().getName());
            followUps.addBatches(
                FollowUps.Batch.newBuilder()
                    .setQueue(queue.entry().getName())
                    .setPartitionCount(queue.entry().getPartitionCount())
                    .setRootPartitionCount(queue.entry().getRootPartitionCount())
                    .setMessageCount(messages.size())
                    .setRuns(Runs.serializeMessages(messages)));
          }
          callback.accept(followUps.build().toByteString());
        },
        attempt::sendFailure);
  }

  private void openQueue(Attempt attempt, String name, Consumer<QueueRoutes> onOpen) {
    directory.openQueue(name, attempt::getRemainingMillis, onOpen, attempt::sendFailure);
  }
}
