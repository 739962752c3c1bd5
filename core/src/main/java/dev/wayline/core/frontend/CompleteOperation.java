package dev.wayline.core.frontend;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.CompleteResponse;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Response;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.lane.Runs;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.NewState;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.RequestKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The public operation that ends a task with its checkpoint and its follow-ups. */
final class CompleteOperation {
  private final QueueDirectory directory;
  private final StateOperations stateOperations;

  CompleteOperation(QueueDirectory directory, StateOperations stateOperations) {
    this.directory = directory;
    this.stateOperations = stateOperations;
  }

  void completeTask(Attempt attempt, CompleteRequest request) {
    attempt.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    Receipt receipt = ReceiptOperations.parseReceipt(request.getQueue(), request.getReceipt());
    if (receipt.getKey().isEmpty()) {
      throw Validation.createInvalid(
          "receipt belongs to a message without a key, which is not a task; use ack");
    }
    ListMultimap<String, NewMessage> followUps =
        groupFollowUps(attempt, request.getFollowUpsList());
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

  private static ListMultimap<String, NewMessage> groupFollowUps(
      Attempt attempt, List<FollowUp> followUps) {
    ListMultimap<String, NewMessage> messagesByQueue = ArrayListMultimap.create();
    for (FollowUp followUp : followUps) {
      NewMessage.Builder message =
          NewMessage.newBuilder()
              .setBody(followUp.getBody())
              .setDelayMs(followUp.getDelayMs())
              .setKey(followUp.getKey())
              .setPriority(followUp.getPriority());
      if (followUp.getAttributesCount() > 0) {
        message.putAllAttributes(followUp.getAttributesMap());
      }
      messagesByQueue.put(Validation.checkQueue(followUp.getQueue()), message.build());
    }
    if (!followUps.isEmpty()) {
      Validation.checkMessages(attempt, "follow_ups", messagesByQueue.values());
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
}
