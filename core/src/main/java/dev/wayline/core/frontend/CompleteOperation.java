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
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.NewState;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.delivery.GroupReservations;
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

  void completeTask(ClientRequest clientRequest, CompleteRequest request) {
    clientRequest.identifyQueueRequest(
        request.getQueue(), request.getRequestId(), request.getFirstAttempt());
    checkDigest(request);
    ReceiptOperations.loadRoutes(
        clientRequest,
        directory,
        request.getQueue(),
        List.of(request.getReceipt()),
        queue -> startCompletion(clientRequest, request, queue));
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

  private void startCompletion(
      ClientRequest clientRequest, CompleteRequest request, QueueRoutes queue) {
    Receipt receipt = ReceiptOperations.parseReceipt(queue, request.getReceipt());
    if (receipt.getKey().isEmpty()) {
      throw Validation.createInvalid(
          "receipt belongs to a message without a key, which is not a task; use ack");
    }
    FollowUpEncoder followUps =
        new FollowUpEncoder(clientRequest, "follow_ups", request.getFollowUpsList());
    Command.Complete.Builder complete =
        Command.Complete.newBuilder().setHolder(ReceiptOperations.getHolder(queue, receipt));
    NextDequeue next =
        request.hasNext()
            ? new NextDequeue(clientRequest, queue, receipt, request.getNext(), /* waitMillis= */ 0)
            : null;
    Command.Builder command = Command.newBuilder().setKey(receipt.getKey());
    RootId root = clientRequest.getSender().getKeyRoot(receipt.getKey());
    Runnable send =
        () ->
            followUps.encodeFollowUps(
                directory,
                FollowUps.BATCHES_FIELD_NUMBER,
                encoded -> {
                  command.setComplete(complete.setFollowUps(encoded));
                  reserveGroups(
                      clientRequest,
                      queue,
                      receipt,
                      followUps.getGroups(),
                      command.hasNewState(),
                      onFailure -> sendCompletion(clientRequest, root, command, next, onFailure));
                });
    Consumer<NewState> sendWithState =
        state -> {
          command.setNewState(state);
          send.run();
        };
    switch (request.getCheckpointCase()) {
      case STATE ->
          stateOperations.stageValue(
              clientRequest,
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
      ClientRequest clientRequest,
      RootId root,
      Command.Builder command,
      @Nullable NextDequeue next,
      FailureHandler onFailure) {
    Consumer<Reply> onReply =
        reply -> {
          if (reply.hasFailure()) {
            onFailure.handleFailure(reply.getFailure(), clientRequest::sendFailure);
          } else {
            sendResponse(clientRequest, reply, next);
          }
        };
    if (next == null) {
      clientRequest.sendCommand(root, command, onReply);
    } else {
      next.sendCall(clientRequest.prepareCommand(root, command, 0), onReply);
    }
  }

  private static void sendResponse(
      ClientRequest clientRequest, Reply reply, @Nullable NextDequeue next) {
    CompleteResponse.Builder result =
        CompleteResponse.newBuilder().setVersion(reply.getOutcome().getVersion());
    if (next == null) {
      clientRequest.sendResponse(Response.newBuilder().setComplete(result));
    } else {
      next.awaitMessages(
          messages ->
              clientRequest.sendResponse(
                  Response.newBuilder().setComplete(result.setNext(messages))));
    }
  }

  /**
   * A task's own group cannot end before it, so only the other groups of its follow-ups need holds.
   * The partition is asked about any group, because the client can have edited the receipt's.
   */
  private static void reserveGroups(
      ClientRequest clientRequest,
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
    Command.ReserveGroups reservations =
        Command.ReserveGroups.newBuilder().setReceipt(receipt).addAllGroups(otherGroups).build();
    sendReservations(
        clientRequest,
        queue,
        reservations,
        clientRequest.onSuccess(
            reply -> {
              if (reply.getOutcome().getRefusal() == FailureCode.TOO_LARGE) {
                clientRequest.sendFailure(
                    Failures.create(
                        FailureCode.TOO_LARGE,
                        "The completions of one delivery may name at most "
                            + Limits.MAX_GROUPS_PER_REQUEST
                            + " groups"));
              } else if (Outcomes.isRefusal(reply.getOutcome())) {
                clientRequest.sendFailure(
                    GroupRules.describeRefusal(reply.getOutcome(), otherGroups));
              } else {
                // The reservation's record omits the state, so an applied request with another can
                // share
                // it.
                boolean mayRelease = reply.getOutcome().getMessageCount() > 0 && !hasNewState;
                onHeld.accept(
                    (failure, report) ->
                        releaseReservations(
                            clientRequest, queue, reservations, mayRelease, failure, report));
              }
            }));
  }

  /** Reports the key's {@code failure} as not applied only if the request's holds do not remain. */
  private static void releaseReservations(
      ClientRequest clientRequest,
      QueueRoutes queue,
      Command.ReserveGroups reservations,
      boolean mayRelease,
      Failure failure,
      Consumer<Failure> report) {
    FailureCode code = failure.getCode();
    if (reservations.getGroupsCount() > 0 && Failures.isRetryable(code)) {
      // Another attempt can still be applied, and needs the reservations.
      report.accept(Outcomes.toUnknown(failure));
    } else if (mayRelease && code == FailureCode.INVALID_ARGUMENT) {
      sendReservations(
          clientRequest,
          queue,
          reservations.toBuilder().setIsRelease(true).build(),
          reply -> report.accept(reply.hasFailure() ? Outcomes.toUnknown(failure) : failure));
    } else {
      // The reservations end with the delivery. After a conflict they can be an applied request's.
      report.accept(failure);
    }
  }

  private static void sendReservations(
      ClientRequest clientRequest,
      QueueRoutes queue,
      Command.ReserveGroups reservations,
      Consumer<Reply> onReply) {
    PartitionCaller.sendStep(
        clientRequest,
        queue,
        queue.getPartition(
            reservations.getReceipt().getPartition(), reservations.getReceipt().getInShard()),
        Command.newBuilder().setReserveGroups(reservations),
        reservations.getIsRelease()
            ? GroupReservations.RELEASE_STEP
            : GroupReservations.RESERVATION_STEP,
        onReply);
  }
}
