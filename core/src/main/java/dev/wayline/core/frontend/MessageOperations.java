package dev.wayline.core.frontend;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.CompleteResponse;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.objectstore.Join;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.NewRuns;
import dev.wayline.core.proto.NewState;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.queue.QueueDirectory;
import dev.wayline.core.queue.QueueDirectory.CachedQueue;
import dev.wayline.core.queue.Receipts;
import dev.wayline.core.queue.Runs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The public operations that add, deliver and complete messages. */
final class MessageOperations {
  private final QueueDirectory directory;
  private final StateOperations stateOperations;

  MessageOperations(QueueDirectory directory, StateOperations stateOperations) {
    this.directory = directory;
    this.stateOperations = stateOperations;
  }

  /** Validates {@code queue}, scopes the request ID to it, and returns the ID's hash. */
  static long identifyRequest(
      Attempt attempt, String queue, String requestId, boolean isFirstAttempt) {
    return attempt.identifyRequest(
        "queue/" + Validation.checkQueue(queue), requestId, isFirstAttempt);
  }

  void enqueueMessages(Attempt attempt, EnqueueRequest request) {
    long requestHash =
        identifyRequest(
            attempt, request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    Validation.checkMessages("messages", request.getMessagesList());
    Command.Builder command =
        Command.newBuilder()
            .setEnqueue(
                Command.Enqueue.newBuilder()
                    .addAllRuns(Runs.encodeMessages(request.getMessagesList())));
    int messageCount = request.getMessagesCount();
    openQueue(
        attempt,
        request.getQueue(),
        queue -> {
          RootId partition =
              queue.selectPartition(
                  request.hasPartition()
                      ? Integer.toUnsignedLong(request.getPartition())
                      : requestHash);
          attempt.sendCommand(
              partition,
              command.setQueue(queue.entry()),
              attempt.respondWith(
                  (response, reply) -> {
                    EnqueueResponse.Builder ids = EnqueueResponse.newBuilder();
                    for (int index = 0; index < messageCount; index++) {
                      ids.addMessageIds(
                          Receipts.formatMessageId(partition.index(), reply.getNumber() + index));
                    }
                    response.setEnqueue(ids);
                  }));
        });
  }

  void dequeueMessages(Attempt attempt, DequeueRequest request) {
    long requestHash =
        identifyRequest(
            attempt, request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    attempt.setWait(request.getWaitMs());
    Command.Dequeue.Builder dequeue =
        Command.Dequeue.newBuilder()
            .setMaxMessages(
                Math.max(
                    1,
                    Validation.checkRange(
                        "max_messages", request.getMaxMessages(), 0, Limits.MAX_BATCH_COUNT)))
            .setVisibilityMs(Validation.checkTtl("visibility_ms", request.getVisibilityMs()))
            .setOwner(Validation.checkName("owner", request.getOwner()));
    openQueue(
        attempt,
        request.getQueue(),
        queue ->
            attempt.sendCommand(
                queue.selectPartition(
                    request.hasPartition()
                        ? Integer.toUnsignedLong(request.getPartition())
                        : requestHash),
                Command.newBuilder().setDequeue(dequeue).setQueue(queue.entry()),
                attempt.respondWith(
                    (response, reply) -> response.setDequeue(reply.getDeliveries()))));
  }

  void completeTask(Attempt attempt, CompleteRequest request) {
    identifyRequest(attempt, request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    Receipt receipt = ReceiptOperations.parseReceipt(request.getQueue(), request.getReceipt());
    if (receipt.getKey().isEmpty()) {
      throw Validation.createInvalid(
          "receipt belongs to a message without a key, which is not a task; use ack");
    }
    ListMultimap<String, NewMessage> followUps = groupFollowUps(request.getFollowUpsList());
    Command.Complete.Builder complete =
        Command.Complete.newBuilder()
            .setHolder(ReceiptOperations.getHolder(request.getQueue(), receipt));
    Command.Builder command = Command.newBuilder();
    Runnable send =
        () ->
            encodeFollowUps(
                attempt,
                followUps,
                encoded ->
                    attempt.sendToKey(
                        receipt.getKey(),
                        command.setComplete(complete.setFollowUps(encoded)),
                        attempt.respondWith(
                            (response, reply) ->
                                response.setComplete(
                                    CompleteResponse.newBuilder().setVersion(reply.getNumber())))));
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
    int timeoutMillis = attempt.getRemainingMillis();
    Join.<String, CachedQueue>runAll(
        new ArrayList<>(messagesByQueue.keySet()),
        (name, onOpen, onFailure) -> directory.openQueue(name, timeoutMillis, onOpen, onFailure),
        queues -> {
          FollowUps.Builder followUps = FollowUps.newBuilder();
          for (CachedQueue queue : queues) {
            List<NewMessage> messages = messagesByQueue.get(queue.entry().getName());
            followUps.addGroups(
                FollowUps.Group.newBuilder()
                    .setQueue(queue.entry().getName())
                    .setPartitionCount(queue.getPartitionCount())
                    .setMessageCount(messages.size())
                    .setRuns(
                        NewRuns.newBuilder()
                            .addAllRuns(Runs.encodeMessages(messages))
                            .build()
                            .toByteString()));
          }
          callback.accept(followUps.build().toByteString());
        },
        attempt::sendFailure);
  }

  private void openQueue(Attempt attempt, String name, Consumer<CachedQueue> onOpen) {
    directory.openQueue(name, attempt.getRemainingMillis(), onOpen, attempt::sendFailure);
  }
}
