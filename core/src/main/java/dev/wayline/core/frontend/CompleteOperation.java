package dev.wayline.core.frontend;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.CompleteResponse;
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
    FollowUpEncoder followUps = new FollowUpEncoder(attempt, request.getFollowUpsList());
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
                  command.setComplete(complete.setFollowUps(encoded));
                  holdGroups(
                      attempt,
                      queue,
                      receipt,
                      followUps.getGroups(),
                      () -> sendCompletion(attempt, root, command, next));
                });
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
        attempt.sendCommand(root, command, 0, reply -> sendResponse(attempt, reply, next));
    if (next != null) {
      next.onCommandSent(root, record);
    }
  }

  private static void sendResponse(Attempt attempt, Reply reply, @Nullable NextDequeue next) {
    CompleteResponse.Builder result =
        CompleteResponse.newBuilder().setVersion(reply.getOutcome().getVersion());
    if (reply.hasFailure()) {
      NextDequeue.failAttempt(attempt, next, reply.getFailure());
    } else if (next == null) {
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
      Attempt attempt, QueueRoutes queue, Receipt receipt, Set<String> groups, Runnable onHeld) {
    if (groups.isEmpty()) {
      onHeld.run();
      return;
    }
    Set<String> otherGroups = Sets.difference(groups, Set.of(receipt.getGroup()));
    PartitionCaller.sendStep(
        attempt,
        queue,
        queue.getPartition(receipt.getPartition(), receipt.getInShard()),
        Command.newBuilder()
            .setHoldGroups(
                Command.HoldGroups.newBuilder().setReceipt(receipt).addAllGroups(otherGroups)),
        1,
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
                onHeld.run();
              }
            }));
  }
}
