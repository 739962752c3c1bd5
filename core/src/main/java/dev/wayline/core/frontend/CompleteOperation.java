package dev.wayline.core.frontend;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.CompleteResponse;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.group.GroupRules;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.NewState;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.queue.GroupHolds;
import dev.wayline.core.runtime.Outcomes;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The public operation that ends a task with its checkpoint and its follow-ups. */
final class CompleteOperation {
  private final QueueDirectory directory;
  private final StateOperations stateOperations;

  /** Undoes what preceded a completion that its key has not applied, and reports the failure. */
  private interface FailureHandler {
    void handleFailure(Failure failure, Consumer<Failure> report);
  }

  CompleteOperation(QueueDirectory directory, StateOperations stateOperations) {
    this.directory = directory;
    this.stateOperations = stateOperations;
  }

  void completeTask(Attempt attempt, CompleteRequest request) {
    attempt.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    checkDigest(request);
    ReceiptOperations.loadRoutes(
        attempt,
        directory,
        request.getQueue(),
        List.of(request.getReceipt()),
        queue -> startCompletion(attempt, request, queue));
  }

  private static void checkDigest(CompleteRequest request) {
    if (request.getSha256().isEmpty()) {
      return;
    }
    if (!request.hasState()) {
      throw Validation.createInvalid("sha256 needs state");
    }
    MessageDigest digest = Digests.createSha256();
    Digests.updateDigest(digest, request.getState());
    String sha256 = HexFormat.of().formatHex(digest.digest());
    if (!Ascii.equalsIgnoreCase(request.getSha256(), sha256)) {
      throw Validation.createInvalid(
          "sha256 differs from the digest of state, which is " + sha256 + "; send it again");
    }
  }

  private void startCompletion(Attempt attempt, CompleteRequest request, QueueRoutes queue) {
    Receipt receipt = ReceiptOperations.parseReceipt(queue, request.getReceipt());
    if (receipt.getKey().isEmpty()) {
      throw Validation.createInvalid(
          "receipt belongs to a message without a key, which is not a task; use ack");
    }
    FollowUpEncoder followUps =
        new FollowUpEncoder(attempt, "follow_ups", request.getFollowUpsList());
    Command.Complete.Builder complete =
        Command.Complete.newBuilder().setHolder(ReceiptOperations.getHolder(queue, receipt));
    NextDequeue next =
        request.hasNext() ? new NextDequeue(attempt, queue, receipt, request.getNext()) : null;
    Command.Builder command = Command.newBuilder().setKey(receipt.getKey());
    RootId root = RootId.forKey(queue.format(), receipt.getKey());
    Runnable send =
        () ->
            followUps.encodeFollowUps(
                directory,
                encoded -> {
                  command.setComplete(complete.setFollowUps(encoded.toByteString()));
                  holdGroups(
                      attempt,
                      queue,
                      receipt,
                      followUps.getGroups(),
                      command.hasNewState(),
                      onFailure -> sendCompletion(attempt, root, command, next, onFailure));
                });
    Consumer<NewState> sendWithState =
        state -> {
          command.setNewState(state);
          send.run();
        };
    switch (request.getCheckpointCase()) {
      case STATE ->
          stateOperations.stageValue(
              attempt,
              receipt.getKey(),
              receipt.getToken(),
              /* writeSequence= */ 0,
              request.getState(),
              sendWithState);
      case STAGED_STATE -> {
        complete.setStagedSha256(StateOperations.checkStagedState(request.getStagedState()));
        send.run();
      }
      case CHECKPOINT_NOT_SET -> send.run();
    }
  }

  private static void sendCompletion(
      Attempt attempt,
      RootId root,
      Command.Builder command,
      @Nullable NextDequeue next,
      FailureHandler onFailure) {
    RequestKey record =
        attempt.sendCommand(
            root,
            command,
            0,
            reply -> {
              if (reply.hasFailure()) {
                onFailure.handleFailure(reply.getFailure(), attempt::sendFailure);
              } else {
                sendResponse(attempt, reply, next);
              }
            });
    if (next != null) {
      next.onCommandSent(root, record);
    }
  }

  private static void sendResponse(Attempt attempt, Reply reply, @Nullable NextDequeue next) {
    CompleteResponse.Builder result =
        CompleteResponse.newBuilder().setVersion(reply.getOutcome().getVersion());
    if (next == null) {
      attempt.sendResponse(Response.newBuilder().setComplete(result));
    } else {
      next.awaitMessages(
          messages ->
              attempt.sendResponse(Response.newBuilder().setComplete(result.setNext(messages))));
    }
  }

  /**
   * A task's own group cannot end before it, so only the other groups of its follow-ups need holds.
   * The partition is asked about any group, because the client can have edited the receipt's.
   */
  private static void holdGroups(
      Attempt attempt,
      QueueRoutes queue,
      Receipt receipt,
      Set<String> groups,
      boolean hasNewState,
      Consumer<FailureHandler> onHeld) {
    if (groups.isEmpty()) {
      onHeld.accept((failure, report) -> report.accept(failure));
      return;
    }
    Set<String> otherGroups = Sets.difference(groups, Set.of(receipt.getGroup()));
    Command.HoldGroups holds =
        Command.HoldGroups.newBuilder().setReceipt(receipt).addAllGroups(otherGroups).build();
    sendHolds(
        attempt,
        queue,
        holds,
        attempt.onSuccess(
            reply -> {
              if (reply.getOutcome().getRefusal() == FailureCode.TOO_LARGE) {
                attempt.sendFailure(
                    Failures.create(
                        FailureCode.TOO_LARGE,
                        "The completions of one delivery may name at most "
                            + Limits.MAX_GROUPS_PER_REQUEST
                            + " groups"));
              } else if (Outcomes.isRefusal(reply.getOutcome())) {
                attempt.sendFailure(GroupRules.describeRefusal(reply.getOutcome(), otherGroups));
              } else {
                // The hold's record omits the state, so an applied request with another can share
                // it.
                boolean mayRelease = reply.getOutcome().getMessageCount() > 0 && !hasNewState;
                onHeld.accept(
                    (failure, report) ->
                        releaseHolds(attempt, queue, holds, mayRelease, failure, report));
              }
            }));
  }

  /** Reports the key's {@code failure} as not applied only if the request's holds do not remain. */
  private static void releaseHolds(
      Attempt attempt,
      QueueRoutes queue,
      Command.HoldGroups holds,
      boolean mayRelease,
      Failure failure,
      Consumer<Failure> report) {
    FailureCode code = failure.getCode();
    if (holds.getGroupsCount() > 0 && Failures.isRetryable(code)) {
      // Another attempt can still be applied, and needs the holds.
      report.accept(Outcomes.toUnknown(failure));
    } else if (mayRelease && code == FailureCode.INVALID_ARGUMENT) {
      sendHolds(
          attempt,
          queue,
          holds.toBuilder().setIsRelease(true).build(),
          reply -> report.accept(reply.hasFailure() ? Outcomes.toUnknown(failure) : failure));
    } else {
      // The holds end with the delivery. After a conflict they can be an applied request's.
      report.accept(failure);
    }
  }

  private static void sendHolds(
      Attempt attempt, QueueRoutes queue, Command.HoldGroups holds, Consumer<Reply> onReply) {
    PartitionCaller.sendStep(
        attempt,
        queue,
        queue.getPartition(holds.getReceipt().getPartition(), holds.getReceipt().getInShard()),
        Command.newBuilder().setHoldGroups(holds),
        holds.getIsRelease() ? GroupHolds.RELEASE_STEP : GroupHolds.HOLD_STEP,
        onReply);
  }
}
