package dev.wayline.checker;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.DeleteStateRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.Event.Kind;
import dev.wayline.checker.proto.Event.Outcome;
import dev.wayline.checker.proto.Violation.Check;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The events of one attempt. */
final class CallEvents {
  private final Event template;
  private final Response response;
  private final List<Event> effects = new ArrayList<>();
  private final List<Event> observations = new ArrayList<>();

  CallEvents(
      Event template,
      Request request,
      Response response,
      List<Delivery> deliveries,
      String stagedSha256) {
    this.template = template;
    this.response = response;
    if (!response.hasFailure()
        && response.getResultCase().getNumber() != request.getOperationCase().getNumber()) {
      addViolation(
          Check.MALFORMED_RESPONSE,
          request.getOperationCase() + " was answered with " + response.getResultCase());
    }
    switch (request.getOperationCase()) {
      case ACQUIRE -> addAcquire(request.getAcquire());
      case RENEW ->
          addEffect(
              newKeyEvent(Kind.RENEW, request.getRenew().getKey(), request.getRenew().getToken())
                  .setValidityMicros(toValidityMicros(response.getRenew().getValidForMs())));
      case RELEASE ->
          addEffect(
              newKeyEvent(
                      Kind.RELEASE, request.getRelease().getKey(), request.getRelease().getToken())
                  .setEndsLease(true));
      case REVOKE ->
          addEffect(
              newKeyEvent(
                  Kind.REVOKE, request.getRevoke().getKey(), request.getRevoke().getToken()));
      case GET_LEASE ->
          addObservation(
              newKeyEvent(
                  Kind.READ_LEASE,
                  request.getGetLease().getKey(),
                  response.getGetLease().getToken()));
      case PUT_STATE -> addPutState(request.getPutState());
      case GET_STATE -> {
        if (!request.getGetState().hasVersion()
            && (response.hasGetState()
                || response.getFailure().getCode() == FailureCode.NOT_FOUND)) {
          addRead(request.getGetState().getKey(), 0, response.getGetState());
        }
      }
      case DELETE_STATE -> addDeleteState(request.getDeleteState());
      case ENQUEUE -> addEnqueue(request.getEnqueue());
      case DEQUEUE -> addDeliveries(request.getDequeue().getQueue(), response.getDequeue());
      case ACK -> {
        addReceipts(Kind.ACK, deliveries, response.getAck());
        addDeliveries(request.getAck().getQueue(), response.getAck().getNext());
      }
      case NACK -> addReceipts(Kind.RELEASE, deliveries, response.getNack());
      case EXTEND -> addReceipts(Kind.RENEW, deliveries, response.getExtend());
      case COMPLETE -> addComplete(request.getComplete(), deliveries.getFirst(), stagedSha256);
      case CREATE_GROUP ->
          GroupChecks.indexFollowUps(request.getCreateGroup())
              .values()
              .forEach(
                  followUp -> addEffect(newFollowUpEvent(followUp, "").setIsConditional(true)));
      case CANCEL_GROUP ->
          addEffect(
              newEvent(Kind.PURGE).setGroupHash(hashGroup(request.getCancelGroup().getGroup())));
      case PURGE_QUEUE -> addPurge(request.getPurgeQueue().getQueue());
      case DELETE_MESSAGES -> addDeletions(request.getDeleteMessages());
      case LIST_MESSAGES -> addListedMessages(request.getListMessages());
      case DELETE_QUEUE -> addPurge(request.getDeleteQueue().getQueue());
      default -> {}
    }
  }

  /** Returns what the request asks for. Every attempt has the same effects, in the same order. */
  List<Event> getEffects() {
    return effects;
  }

  /** Returns what this attempt's response reveals in addition. */
  List<Event> getObservations() {
    return observations;
  }

  private void addAcquire(AcquireRequest acquire) {
    AcquireResponse grant = response.getAcquire();
    addEffect(
        newKeyEvent(Kind.GRANT, acquire.getKey(), grant.getToken())
            .setValidityMicros(toValidityMicros(grant.getValidForMs())));
    if (grant.getValidForMs() > 0) {
      addRead(acquire.getKey(), grant.getToken(), grant.getState());
    }
  }

  private void addRead(String key, long token, State state) {
    if (Digests.hasWrongData(state)) {
      addViolation(
          Check.WRONG_CONTENT,
          "key %s: the data of version %d does not match its size %d and sha256 %s"
              .formatted(key, state.getVersion(), state.getSize(), state.getSha256()));
    }
    addObservation(
        newKeyEvent(Kind.READ, key, token)
            .setOutcome(Outcome.APPLIED)
            .setVersion(state.getVersion())
            .setDigest(Digests.hashText(state.getSha256())));
  }

  private void addPutState(PutStateRequest put) {
    String sha256 =
        put.getSha256().isEmpty() ? Digests.computeSha256(put.getData()) : put.getSha256();
    if (response.hasPutState() && !response.getPutState().getSha256().equals(sha256)) {
      addViolation(
          Check.WRONG_CONTENT,
          "key %s: a write was confirmed with sha256 %s, expected %s"
              .formatted(put.getKey(), response.getPutState().getSha256(), sha256));
    }
    if (!put.getStage()) {
      addWrite(
          newKeyEvent(Kind.WRITE, put.getKey(), put.getToken())
              .setVersion(response.getPutState().getVersion())
              .setDigest(Digests.hashText(sha256))
              .setSequence(put.getSequence())
              .setIsUnordered(put.getSequence() == 0 && !put.hasExpectedVersion())
              .setEndsLease(put.getRelease()),
          put.getExpectedVersion(),
          put.hasMaxVersion());
    }
  }

  private void addDeleteState(DeleteStateRequest delete) {
    addWrite(
        newKeyEvent(Kind.DELETE, delete.getKey(), delete.getToken())
            .setVersion(response.getDeleteState().getVersion())
            .setSequence(delete.getSequence())
            .setIsUnordered(delete.getSequence() == 0 && !delete.hasExpectedVersion()),
        delete.getExpectedVersion(),
        delete.hasMaxVersion());
  }

  private void addWrite(Event.Builder write, long expectedVersion, boolean hasMaxVersion) {
    if (!response.hasFailure()
        && expectedVersion > 0
        && write.getVersion() != expectedVersion + 1) {
      addViolation(
          Check.VERSION_ORDER,
          "key %s: a write with expected_version %d created version %d"
              .formatted(write.getKey(), expectedVersion, write.getVersion()));
    }
    if (write.getIsUnordered()) {
      write.setSequence(1);
    } else {
      write.setIsUnorderedCreate(
          write.getSequence() == 0 && expectedVersion == 0 && !hasMaxVersion);
    }
    addEffect(write);
  }

  private void addEnqueue(EnqueueRequest enqueue) {
    List<String> messageIds = response.getEnqueue().getMessageIdsList();
    boolean hasResults = checkResultCount(messageIds.size(), enqueue.getMessagesCount());
    for (int index = 0; index < enqueue.getMessagesCount(); index++) {
      NewMessage message = enqueue.getMessages(index);
      addEffect(
          newEnqueueEvent(
                  enqueue.getQueue(),
                  message.getKey(),
                  message.getBody(),
                  message.getAttributesMap())
              .setGroupHash(hashGroup(message.getGroup()))
              .setIsConditional(!message.getUniqueId().isEmpty())
              .setMessageIdHash(hasResults ? (int) Digests.hashText(messageIds.get(index)) : 0));
    }
  }

  private void addDeliveries(String queue, DequeueResponse result) {
    for (Delivery delivery : result.getMessagesList()) {
      // Each delivery counts as a request of its own, so that two tasks cannot share a token, and a
      // delivery by `next` does not settle the same call's ack.
      long messageIdHash = Digests.hashText(delivery.getMessageId());
      long requestNumber = template.getRequestNumber() ^ messageIdHash;
      String key = delivery.getKey();
      long validityMicros = toValidityMicros(delivery.getValidForMs());
      // The delivery lease of a task is the lease of its key, and is checked there.
      addObservation(
          newMessageEvent(Kind.GRANT, delivery)
              .setRequestNumber(requestNumber)
              .setDigest(
                  Digests.hashMessage(queue, key, delivery.getBody(), delivery.getAttributesMap()))
              .setMessageIdHash((int) messageIdHash)
              .setValidityMicros(key.isEmpty() ? validityMicros : 0));
      if (!key.isEmpty()) {
        addObservation(
            newKeyEvent(Kind.GRANT, key, delivery.getToken())
                .setRequestNumber(requestNumber)
                .setValidityMicros(validityMicros));
        if (validityMicros > 0) {
          addRead(key, delivery.getToken(), delivery.getState());
        }
      }
    }
  }

  private void addReceipts(Kind kind, List<Delivery> deliveries, ReceiptsResponse receipts) {
    boolean hasResults = checkResultCount(receipts.getResultsCount(), deliveries.size());
    for (int index = 0; index < deliveries.size(); index++) {
      Delivery delivery = deliveries.get(index);
      ReceiptResult result =
          hasResults ? receipts.getResults(index) : ReceiptResult.getDefaultInstance();
      boolean isTask = !delivery.getKey().isEmpty();
      if (isTask) {
        Kind keyKind = kind == Kind.ACK ? Kind.RELEASE : kind;
        addReceipt(newKeyEvent(keyKind, delivery.getKey(), delivery.getToken()), result);
      }
      if (!isTask || kind == Kind.ACK) {
        addReceipt(newMessageEvent(kind, delivery), result);
      }
    }
  }

  private void addReceipt(Event.Builder event, ReceiptResult result) {
    if (!response.hasFailure() && !result.getOk()) {
      setFailure(event, result.getError());
    }
    addEffect(
        event
            .setEndsLease(event.getKind() != Kind.RENEW)
            .setValidityMicros(toValidityMicros(result.getValidForMs())));
  }

  private void addComplete(CompleteRequest complete, Delivery task, String stagedSha256) {
    Event.Builder keyEvent = newKeyEvent(Kind.RELEASE, task.getKey(), task.getToken());
    if (complete.hasState() || complete.hasStagedState()) {
      String sha256 =
          complete.hasState() ? Digests.computeSha256(complete.getState()) : stagedSha256;
      keyEvent
          .setKind(Kind.WRITE)
          .setVersion(response.getComplete().getVersion())
          .setDigest(Digests.hashText(sha256));
    }
    addEffect(keyEvent.setEndsLease(true).setIsCompletion(true));
    addEffect(newMessageEvent(Kind.ACK, task).setIsCompletion(true));
    for (FollowUp followUp : complete.getFollowUpsList()) {
      addEffect(newFollowUpEvent(followUp, task.getGroup()).setIsCompletion(true));
    }
    addDeliveries(complete.getQueue(), response.getComplete().getNext());
  }

  private void addPurge(String queue) {
    addEffect(newEvent(Kind.PURGE).setQueueHash((int) Digests.hashText(queue)));
  }

  private void addDeletions(DeleteMessagesRequest delete) {
    for (String messageId : delete.getMessageIdsList()) {
      Event.Builder event =
          newEvent(Kind.PURGE)
              .setQueueHash((int) Digests.hashText(delete.getQueue()))
              .setMessageIdHash((int) Digests.hashText(messageId));
      boolean isSpared =
          !response.hasFailure()
              && !response.getDeleteMessages().getMessageIdsList().contains(messageId);
      addEffect(isSpared ? event.setOutcome(Outcome.REFUSED) : event);
    }
  }

  private void addListedMessages(ListMessagesRequest list) {
    for (ListedMessage message : response.getListMessages().getMessagesList()) {
      if (message.hasError()) {
        continue;
      }
      // A completed task stays in flight until its key has handed the result over.
      boolean mayBeDone = list.getState().equals("in_flight") && !message.getKey().isEmpty();
      long digest =
          Digests.hashMessage(
              list.getQueue(), message.getKey(), message.getBody(), message.getAttributesMap());
      addObservation(
          newEvent(Kind.LIST_MESSAGE)
              .setBodyId(getBodyId(message.getBody()))
              .setMessageIdHash((int) Digests.hashText(message.getMessageId()))
              .setDigest(mayBeDone ? 0 : digest));
    }
  }

  /** Returns whether the response is a success with one result for each element. */
  private boolean checkResultCount(int resultCount, int expectedCount) {
    if (!response.hasFailure() && resultCount != expectedCount) {
      addViolation(
          Check.MALFORMED_RESPONSE,
          "%s has %d results, expected %d"
              .formatted(response.getResultCase(), resultCount, expectedCount));
    }
    return resultCount == expectedCount;
  }

  private Event.Builder newEnqueueEvent(
      String queue, String key, ByteString body, Map<String, String> attributes) {
    return newEvent(Kind.ENQUEUE)
        .setBodyId(getBodyId(body))
        .setQueueHash((int) Digests.hashText(queue))
        .setDigest(Digests.hashMessage(queue, key, body, attributes));
  }

  private Event.Builder newFollowUpEvent(FollowUp followUp, String taskGroup) {
    return newEnqueueEvent(
            followUp.getQueue(), followUp.getKey(), followUp.getBody(), followUp.getAttributesMap())
        .setGroupHash(hashGroup(GroupChecks.getGroup(followUp, taskGroup)));
  }

  private static int hashGroup(String group) {
    return group.isEmpty() ? 0 : (int) Digests.hashText(group);
  }

  private Event.Builder newMessageEvent(Kind kind, Delivery delivery) {
    return newEvent(kind).setBodyId(getBodyId(delivery.getBody())).setToken(delivery.getAttempt());
  }

  private Event.Builder newKeyEvent(Kind kind, String key, long token) {
    return newEvent(kind).setKey(key).setToken(token);
  }

  private Event.Builder newEvent(Kind kind) {
    Event.Builder event = template.toBuilder().setKind(kind);
    if (response.hasFailure()) {
      setFailure(event, response.getFailure());
    }
    return event;
  }

  private void setFailure(Event.Builder event, Failure failure) {
    event.setIsFenced(failure.getCode() == FailureCode.FENCED);
    event.setIsInvalid(failure.getCode() == FailureCode.INVALID_ARGUMENT);
    event.setOutcome(
        switch (failure.getCode()) {
          case LEASE_HELD, FENCED, VERSION_MISMATCH, SUPERSEDED, INVALID_ARGUMENT ->
              Outcome.REFUSED;
          default -> Outcome.NOT_APPLIED;
        });
    if (failure.getCode() == FailureCode.OUTCOME_UNKNOWN
        || failure.getOutcome().equals("unknown")) {
      event.setOutcome(Outcome.UNKNOWN);
    }
  }

  private void addEffect(Event.Builder event) {
    effects.add(event.build());
  }

  private void addObservation(Event.Builder event) {
    if (event.getOutcome() == Outcome.APPLIED) {
      observations.add(event.build());
    }
  }

  private void addViolation(Check check, String description) {
    observations.add(Events.createViolation(check, description));
  }

  static long getBodyId(ByteString body) {
    long bodyId = 0;
    for (int index = 0; index < Math.min(HistoryRecorder.BODY_ID_BYTES, body.size()); index++) {
      bodyId = (bodyId << Byte.SIZE) | Byte.toUnsignedLong(body.byteAt(index));
    }
    return bodyId;
  }

  static long toValidityMicros(int validForMillis) {
    return (long) (validForMillis * 1000L * (1 - Limits.CLOCK_DRIFT_MARGIN));
  }
}
