package dev.wayline.checker;

import static dev.wayline.checker.Calls.formatBody;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.checker.proto.Violation.Check;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "online: {0}")
@ValueSource(booleans = {false, true})
final class MessageChecksTest {
  private static final String DEQUEUE = "dequeue { queue: 'q' }";
  private static final String PURGE = "purge_queue { queue: 'q' }";
  private static final String DELETE = "delete_messages { queue: 'q' message_ids: 'm' }";
  private static final String ENQUEUED = "enqueue { message_ids: 'm' }";
  private static final String UNKNOWN = "failure { code: OUTCOME_UNKNOWN }";
  private static final String COMPLETE =
      "complete { state: 's' follow_ups { queue: 'q' " + formatBody(2) + " } }";

  private final Calls calls;

  MessageChecksTest(boolean isOnline) {
    calls = new Calls(isOnline, 0);
  }

  @Test
  void acceptsRedeliveryAndRetainsNothingAfterAck() {
    recordEnqueue("", ENQUEUED);
    calls.recordCall("nack {}", UNKNOWN, recordDelivery(1, "attempt: 1 valid_for_ms: 1000"));
    recordDelivery(1, "attempt: 2 valid_for_ms: 1000");
    calls.advanceMillis(1000);
    recordAck(recordDelivery(1, "attempt: 3 valid_for_ms: 1000"));
    assertThat(calls.findViolations()).isEmpty();
    assertThat(calls.checkers).allMatch(checker -> checker.getRetainedBytes() == 0);
  }

  @Test
  void acceptsDeliveryBeforeEnqueueIsConfirmed() {
    var enqueue = calls.beginCall(formatEnqueue(""));
    recordAck(recordDelivery(1, "attempt: 1"));
    calls.endCall(enqueue, ENQUEUED);
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void detectsLossDespiteEarlierPurge() {
    calls.recordCall(PURGE, "purge_queue {}");
    recordEnqueue("", ENQUEUED);
    calls.recordCall("purge_queue { queue: 'other' }", "purge_queue {}");
    assertThat(calls.findViolations()).containsExactly(Check.MESSAGE_LOST);
  }

  @Test
  void acceptsLossByDeletionOfItsId() {
    recordEnqueue("", ENQUEUED);
    calls.recordCall(DELETE, UNKNOWN);
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void detectsLossDespiteDeletionsThatSparedIt() {
    recordEnqueue("", ENQUEUED);
    calls.recordCall("delete_messages { queue: 'q' message_ids: 'other' }", UNKNOWN);
    calls.recordAttempts(DELETE, UNKNOWN, "delete_messages {}");
    assertThat(calls.findViolations()).containsExactly(Check.MESSAGE_LOST);
  }

  @Test
  void detectsListingAfterDeletion() {
    recordEnqueue("", ENQUEUED);
    calls.recordCall(DELETE, "delete_messages { message_ids: 'm' }");
    recordListing("");
    assertThat(calls.findViolations()).containsExactly(Check.DELIVERED_AFTER_PURGE);
  }

  @Test
  void detectsAckOfDeletedMessage() {
    recordEnqueue("", ENQUEUED);
    Delivery delivery = recordDelivery(1, "attempt: 1");
    calls.recordCall(DELETE, "delete_messages { message_ids: 'm' }");
    recordAck(delivery);
    assertThat(calls.findViolations()).containsExactly(Check.COMPLETED_TWICE);
  }

  @Test
  void detectsListingAfterAck() {
    recordEnqueue("", ENQUEUED);
    recordAck(recordDelivery(1, "attempt: 1"));
    recordListing("");
    assertThat(calls.findViolations()).containsExactly(Check.UNEXPLAINED_EFFECT);
  }

  @Test
  void detectsChangedAttributes() {
    recordEnqueue("attributes { key: 'a' value: '1' }", ENQUEUED);
    recordListing("attributes { key: 'a' value: '2' }");
    recordAck(recordDelivery(1, "attempt: 1"));
    assertThat(calls.findViolations()).containsExactly(Check.WRONG_CONTENT, Check.WRONG_CONTENT);
  }

  @Test
  void acceptsLossByPurge() {
    recordEnqueue("", ENQUEUED);
    calls.recordCall(PURGE, UNKNOWN);
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void detectsLossOfTaskThatSurvivedPurge() {
    recordEnqueue("key: 'k'", ENQUEUED);
    calls.recordCall(PURGE, "purge_queue {}");
    recordDelivery(1, "key: 'k' token: 1 attempt: 1 valid_for_ms: 1000");
    assertThat(calls.findViolations()).containsExactly(Check.MESSAGE_LOST);
  }

  @Test
  void detectsLossAfterDeadlineOfUnknownPurge() {
    calls.recordExpiredCall(PURGE);
    recordEnqueue("", ENQUEUED);
    assertThat(calls.findViolations()).containsExactly(Check.MESSAGE_LOST);
  }

  @Test
  void detectsLossByUnknownAttemptOfSettledPurge() {
    calls.recordAttempts(PURGE, UNKNOWN, "purge_queue {}", UNKNOWN);
    recordEnqueue("", ENQUEUED);
    assertThat(calls.findViolations()).containsExactly(Check.MESSAGE_LOST);
  }

  @Test
  void detectsLossByPurgeReportedAsNotApplied() {
    recordEnqueue("", ENQUEUED);
    calls.recordCall(PURGE, "failure { code: UNAVAILABLE }");
    assertThat(calls.findViolations()).containsExactly(Check.MESSAGE_LOST);
  }

  @Test
  void detectsDeliveryAfterPurge() {
    recordEnqueue("", ENQUEUED);
    calls.recordCall(PURGE, "purge_queue {}");
    recordAck(recordDelivery(1, "attempt: 1 valid_for_ms: 1000"));
    assertThat(calls.findViolations()).containsExactly(Check.DELIVERED_AFTER_PURGE);
  }

  @Test
  void detectsEnqueueAfterItsDeadline() {
    calls.recordExpiredCall(formatEnqueue(""));
    calls.recordCall(PURGE, "purge_queue {}");
    recordAck(recordDelivery(1, "attempt: 1 valid_for_ms: 1000"));
    assertThat(calls.findViolations()).containsExactly(Check.APPLIED_AFTER_DEADLINE);
  }

  @Test
  void detectsDeliveryToTwoConsumers() {
    recordEnqueue("", ENQUEUED);
    recordDelivery(1, "attempt: 1 valid_for_ms: 1000");
    recordAck(recordDelivery(1, "attempt: 2 valid_for_ms: 1000"));
    assertThat(calls.findViolations()).containsExactly(Check.OVERLAPPING_LEASES);
  }

  @Test
  void detectsAckWithOldReceipt() {
    recordEnqueue("", ENQUEUED);
    Delivery first = recordDelivery(1, "attempt: 1");
    recordDelivery(1, "attempt: 2");
    recordAck(first);
    assertThat(calls.findViolations())
        .containsExactlyInAnyOrder(Check.STALE_TOKEN, Check.DELIVERED_AFTER_ACK);
  }

  @Test
  void detectsDeliveryAfterAck() {
    recordEnqueue("", ENQUEUED);
    recordAck(recordDelivery(1, "attempt: 1"));
    recordDelivery(1, "attempt: 2");
    assertThat(calls.findViolations())
        .containsAnyOf(Check.DELIVERED_AFTER_ACK, Check.UNEXPLAINED_EFFECT);
  }

  @Test
  void detectsDeliveryOfRefusedMessage() {
    recordEnqueue("", "failure { code: OVERLOADED }");
    recordAck(recordDelivery(1, "attempt: 1"));
    assertThat(calls.findViolations()).containsExactly(Check.UNEXPLAINED_EFFECT);
  }

  @Test
  void detectsEnqueueThatAppliedTwice() {
    calls.recordAttempts(formatEnqueue(""), UNKNOWN, "enqueue { message_ids: 'second' }");
    recordAck(recordDelivery(1, "attempt: 1"));
    assertThat(calls.findViolations()).containsExactly(Check.APPLIED_TWICE);
  }

  @Test
  void detectsChangedMessage() {
    recordEnqueue("key: 'k'", ENQUEUED);
    recordAck(recordDelivery(1, "attempt: 1"));
    assertThat(calls.findViolations()).containsExactly(Check.WRONG_CONTENT);
  }

  @Test
  void detectsTaskThatCompletesTwice() {
    Delivery task = recordTask();
    var concurrent = calls.beginCall("complete {}", task);
    calls.recordCall("complete {}", "complete {}", task);
    calls.endCall(concurrent, "complete {}");
    assertThat(calls.findViolations()).containsExactly(Check.COMPLETED_TWICE);
  }

  @Test
  void detectsLostFollowUp() {
    calls.recordCall(COMPLETE, "complete { version: 1 }", recordTask());
    assertThat(calls.findViolations()).containsExactly(Check.MESSAGE_LOST);
  }

  @Test
  void acceptsUnknownAckWithAnExpiredAndACurrentReceipt() {
    recordEnqueue("", ENQUEUED);
    Delivery expired = recordDelivery(1, "attempt: 1");
    calls.recordCall("ack {}", UNKNOWN, expired, recordDelivery(1, "attempt: 2"));
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void acceptsUnknownCompleteWithAllEffects() {
    calls.recordCall(COMPLETE, UNKNOWN, recordTask());
    recordAck(recordDelivery(2, "attempt: 1"));
    recordCheckpointRead();
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void acceptsUnknownCompleteOfFinishedTask() {
    calls.recordCall(COMPLETE, UNKNOWN, recordExpiredDeliveryOfFinishedTask());
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void detectsFollowUpFromUnknownCompleteOfFinishedTask() {
    calls.recordCall(COMPLETE, UNKNOWN, recordExpiredDeliveryOfFinishedTask());
    recordAck(recordDelivery(2, "attempt: 1"));
    assertThat(calls.findViolations()).contains(Check.PARTIAL_COMPLETION);
  }

  @Test
  void detectsCheckpointFromUnknownCompleteOfFinishedTask() {
    calls.recordCall(COMPLETE, UNKNOWN, recordExpiredDeliveryOfFinishedTask());
    recordCheckpointRead();
    assertThat(calls.findViolations()).isNotEmpty();
  }

  @Test
  void detectsConfirmedCompleteOfFinishedTask() {
    calls.recordCall("complete {}", "complete {}", recordExpiredDeliveryOfFinishedTask());
    assertThat(calls.findViolations()).contains(Check.STALE_TOKEN);
  }

  @Test
  void detectsUnknownCompleteThatOnlyRemovedTask() {
    calls.recordCall(COMPLETE, UNKNOWN, recordTask());
    assertThat(calls.findViolations()).containsExactly(Check.PARTIAL_COMPLETION);
  }

  @Test
  void detectsUnknownCompleteThatOnlyPublishedCheckpoint() {
    calls.recordCall(COMPLETE, UNKNOWN, recordTask());
    recordCheckpointRead();
    recordAck(recordDelivery(1, "attempt: 2 key: 'k' token: 2"));
    assertThat(calls.findViolations()).containsExactly(Check.PARTIAL_COMPLETION);
  }

  @Test
  void acceptsFollowUpThatItsOwnCompleteDelivers() {
    String response =
        "complete { next { messages { attempt: 1 key: 'k' token: 2 valid_for_ms: 1000 %s } } }"
            .formatted(formatBody(2));
    Delivery next =
        calls
            .recordCall(
                "complete { queue: 'q' follow_ups { queue: 'q' key: 'k' " + formatBody(2) + " } }",
                response,
                recordTask())
            .getComplete()
            .getNext()
            .getMessages(0);
    recordAck(next);
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void detectsNextThatDeliversHiddenMessage() {
    recordEnqueue("", ENQUEUED);
    recordDelivery(1, "attempt: 1 valid_for_ms: 1000");
    calls.recordCall(
        "ack { queue: 'q' }",
        "ack { next { messages { message_id: 'm' attempt: 2 " + formatBody(1) + " } } }");
    assertThat(calls.findViolations()).contains(Check.OVERLAPPING_LEASES);
  }

  @Test
  void acceptsRetriedDequeueThatOmitsDeliveries() {
    calls.recordAttempts(DEQUEUE, formatResult(1, 2), formatResult(2));
    assertThat(calls.findViolations()).doesNotContain(Check.APPLIED_TWICE);
  }

  @Test
  void detectsDeliveryAfterEmptyFirstAttempt() {
    recordEnqueue("", ENQUEUED);
    calls.recordAttempts(
        "dequeue { queue: 'q' first_attempt: true }", formatResult(), formatResult(1));
    assertThat(calls.findViolations()).contains(Check.UNEXPLAINED_EFFECT);
  }

  @Test
  void detectsNextThatHidesItsDelivery() {
    recordEnqueue("", ENQUEUED);
    calls.recordAttempts(
        "ack { queue: 'q' next {} }",
        "ack { next {} }",
        "ack { next { messages { message_id: 'm' attempt: 1 " + formatBody(1) + " } } }");
    recordAck(recordDelivery(1, "attempt: 2"));
    assertThat(calls.findViolations()).containsExactly(Check.UNEXPLAINED_EFFECT);
  }

  @Test
  void detectsRetriedDequeueWithOtherDeliveries() {
    calls.recordAttempts(DEQUEUE, formatResult(1), formatResult(), formatResult(1, 2));
    assertThat(calls.findViolations()).containsOnlyOnce(Check.APPLIED_TWICE);
  }

  private static String formatResult(long... bodyIds) {
    return LongStream.of(bodyIds)
        .mapToObj(bodyId -> "messages { attempt: 1 " + formatBody(bodyId) + " }")
        .collect(joining(" ", "dequeue { ", " }"));
  }

  private Delivery recordTask() {
    recordEnqueue("key: 'k'", ENQUEUED);
    return recordDelivery(1, "attempt: 1 key: 'k' token: 1 valid_for_ms: 1000");
  }

  private Delivery recordExpiredDeliveryOfFinishedTask() {
    Delivery expired = recordTask();
    calls.advanceMillis(1000);
    recordAck(recordDelivery(1, "attempt: 2 key: 'k' token: 2"));
    return expired;
  }

  private void recordCheckpointRead() {
    calls.recordCall(
        "get_state { key: 'k' }", "get_state { version: 1 " + Calls.formatSha256("s") + " }");
  }

  private void recordEnqueue(String fields, String response) {
    calls.recordCall(formatEnqueue(fields), response);
  }

  private Delivery recordDelivery(long bodyId, String fields) {
    String response =
        "dequeue { messages { message_id: 'm' %s %s } }".formatted(formatBody(bodyId), fields);
    return calls.recordCall(DEQUEUE, response).getDequeue().getMessages(0);
  }

  private void recordListing(String fields) {
    calls.recordCall(
        "list_messages { queue: 'q' }",
        "list_messages { messages { message_id: 'm' %s %s } }".formatted(formatBody(1), fields));
  }

  private void recordAck(Delivery delivery) {
    calls.recordCall("ack {}", "ack { results { ok: true } }", delivery);
  }

  private static String formatEnqueue(String fields) {
    return "enqueue { queue: 'q' messages { %s %s } }".formatted(formatBody(1), fields);
  }
}
