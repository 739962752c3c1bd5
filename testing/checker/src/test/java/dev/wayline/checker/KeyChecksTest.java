package dev.wayline.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.checker.proto.Violation.Check;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "online: {0}")
@ValueSource(booleans = {false, true})
final class KeyChecksTest {
  private static final String ACQUIRE = "acquire { key: 'k' }";
  private static final String READ = "get_state { key: 'k' }";
  private static final String UNKNOWN = "failure { code: OUTCOME_UNKNOWN }";
  private static final String FENCED = "failure { code: FENCED }";
  private static final String NOT_FOUND = "failure { code: NOT_FOUND }";
  private static final String INVALID = "failure { code: INVALID_ARGUMENT }";
  private static final String DELETE = "delete_state { key: 'k' token: 1 sequence: 9 }";
  private static final String CREATE = formatPut(1, "c", "expected_version: 0");

  private Calls calls;
  private long lastSequence;

  KeyChecksTest(boolean isOnline) {
    calls = new Calls(isOnline, 0);
  }

  @Test
  void detectsGrantDuringValidity() {
    recordGrant(1);
    calls.advanceMillis(970);
    recordGrant(2);
    assertThat(calls.findViolations()).containsExactly(Check.OVERLAPPING_LEASES);
  }

  @Test
  void detectsGrantDuringRenewalThatIsConfirmedLater() {
    recordGrant(1);
    var renewal = calls.beginCall("renew { key: 'k' token: 1 }");
    calls.advanceMillis(2000);
    recordGrant(2);
    calls.endCall(renewal, "renew { valid_for_ms: 5000 }");
    assertThat(calls.findViolations()).containsExactly(Check.OVERLAPPING_LEASES);
  }

  @Test
  void acceptsGrantInsideDriftMarginOrAfterReleaseWasSent() {
    recordGrant(1);
    calls.advanceMillis(980);
    recordGrant(2);
    var release = calls.beginCall("release { key: 'k' token: 2 }");
    recordGrant(3);
    calls.endCall(release, UNKNOWN);
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void acceptsOverlapInsideClockOffset() {
    calls = new Calls(true, 10_000);
    recordGrant(1);
    calls.advanceMillis(970);
    recordGrant(2);
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void acceptsResumptionAfterALapse() {
    recordGrant(1);
    calls.advanceMillis(200_000);
    recordRenewal();
    recordWrite(1, "a", 1);
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void detectsResumptionAfterAnotherHolder() {
    recordGrant(1);
    calls.advanceMillis(2000);
    recordGrant(2);
    calls.advanceMillis(200_000);
    recordRenewal();
    assertThat(calls.findViolations()).contains(Check.STALE_TOKEN);
  }

  @Test
  void detectsResumptionAfterFencing() {
    recordGrant(1);
    calls.advanceMillis(2000);
    calls.recordCall("renew { key: 'k' token: 1 }", FENCED);
    calls.advanceMillis(200_000);
    recordRenewal();
    assertThat(calls.findViolations()).contains(Check.RESUMED_AFTER_FENCING);
  }

  @Test
  void detectsGrantDuringResumedValidity() {
    recordGrant(1);
    calls.advanceMillis(200_000);
    recordRenewal();
    recordGrant(2);
    assertThat(calls.findViolations()).containsExactly(Check.OVERLAPPING_LEASES);
  }

  @Test
  void detectsReusedToken() {
    recordGrant(1);
    calls.advanceMillis(2000);
    recordGrant(1);
    assertThat(calls.findViolations()).containsExactly(Check.TOKEN_REUSED);
  }

  @Test
  void detectsWriteUnderOldToken() {
    recordGrant(2);
    recordWrite(1, "a", 1);
    assertThat(calls.findViolations()).containsExactly(Check.STALE_TOKEN);
  }

  @Test
  void detectsWriteAfterRevoke() {
    recordGrant(1);
    calls.recordCall("revoke { key: 'k' token: 1 }", "revoke {}");
    recordWrite(1, "a", 1);
    assertThat(calls.findViolations()).containsExactly(Check.STALE_TOKEN);
  }

  @Test
  void detectsFencingOfValidHolder() {
    recordGrant(1);
    calls.recordCall(formatPut(1, "a"), FENCED);
    assertThat(calls.findViolations()).containsExactly(Check.FENCED_WHILE_VALID);
  }

  @Test
  void detectsStaleReadAndFalseNotFound() {
    recordWrite(1, "a", 1);
    recordWrite(1, "b", 2);
    calls.recordCall(READ, formatState(1, "a"));
    calls.recordCall(READ, NOT_FOUND);
    assertThat(calls.findViolations()).containsExactly(Check.STALE_READ, Check.STALE_READ);
  }

  @Test
  void acceptsOldVersionInConcurrentReadAndNotFoundAfterDelete() {
    recordWrite(1, "a", 1);
    var read = calls.beginCall(READ);
    recordWrite(1, "b", 2);
    calls.recordCall("delete_state { key: 'k' token: 1 }", UNKNOWN);
    calls.recordCall(READ, NOT_FOUND);
    calls.endCall(read, formatState(1, "a"));
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void detectsWrongValueAndWrongChecksum() {
    recordWrite(1, "a", 1);
    calls.recordCall(READ, formatState(1, "b"));
    calls.recordCall(READ, formatState(1, "a").replace("data: 'a'", "data: 'c'"));
    assertThat(calls.findViolations()).containsExactly(Check.WRONG_CONTENT, Check.WRONG_CONTENT);
  }

  @Test
  void detectsEffectOfWriteReportedAsNotApplied() {
    calls.recordCall(formatPut(1, "a"), "failure { code: UNAVAILABLE }");
    calls.recordCall(READ, formatState(1, "a"));
    calls.recordAttempts(formatPut(1, "b"), UNKNOWN, FENCED);
    calls.recordCall(READ, formatState(2, "b"));
    assertThat(calls.findViolations())
        .containsExactly(Check.UNEXPLAINED_EFFECT, Check.UNEXPLAINED_EFFECT);
  }

  @Test
  void detectsRetryThatAppliesAgain() {
    calls.recordAttempts(formatPut(1, "a"), formatWritten(1, "a"), formatWritten(2, "a"));
    assertThat(calls.findViolations()).containsExactly(Check.APPLIED_TWICE);
  }

  @Test
  void detectsUnknownWriteThatLandsOverLaterOne() {
    calls.recordCall(formatPut(1, "a"), UNKNOWN);
    calls.recordCall(formatPut(1, "b"), formatWritten(1, "b"));
    calls.recordCall(READ, formatState(2, "a"));
    assertThat(calls.findViolations()).containsExactly(Check.VERSION_ORDER);
  }

  @Test
  void detectsUnorderedWriteThatIsNotFirstOfItsLease() {
    calls.recordCall(formatPut(1, "a", ""), formatWritten(1, "a"));
    calls.recordCall(formatPut(2, "b", "expected_version: 1"), formatWritten(2, "b"));
    calls.recordCall(formatPut(2, "c", ""), formatWritten(3, "c"));
    assertThat(calls.findViolations()).containsExactly(Check.VERSION_ORDER);
  }

  @Test
  void detectsCreateAfterDeleteOfItsLease() {
    calls.recordCall(DELETE, "delete_state { version: 1 }");
    calls.recordCall(CREATE, formatWritten(2, "c"));
    assertThat(calls.findViolations()).containsExactly(Check.VERSION_ORDER);
  }

  @Test
  void detectsUnknownCreateThatLandsAfterDeleteOfItsLease() {
    calls.recordCall(CREATE, UNKNOWN);
    recordWrite(1, "a", 1);
    calls.recordCall(DELETE, "delete_state { version: 2 }");
    calls.recordCall(READ, formatState(3, "c"));
    assertThat(calls.findViolations()).containsExactly(Check.VERSION_ORDER);
  }

  @Test
  void detectsCreateAfterUnknownDeleteOfTheGrantedState() {
    calls = new Calls(/* isOnline= */ false, 0);
    recordWrite(1, "a", 1);
    String state = formatState(1, "a").replace("get_state", "state");
    calls.recordCall(ACQUIRE, "acquire { valid_for_ms: 1000 token: 2 " + state + " }");
    calls.recordCall("delete_state { key: 'k' token: 2 }", UNKNOWN);
    calls.recordCall(formatPut(2, "c", "expected_version: 0"), formatWritten(3, "c"));
    assertThat(calls.findViolations()).containsExactly(Check.VERSION_ORDER);
  }

  @Test
  void acceptsCreateOfAnotherLeaseOrWithMaxVersion() {
    calls.recordCall(DELETE, "delete_state { version: 1 }");
    calls.recordCall(formatPut(2, "a", "expected_version: 0"), formatWritten(2, "a"));
    calls.recordCall(
        "delete_state { key: 'k' token: 2 sequence: 1 }", "delete_state { version: 3 }");
    calls.recordCall(
        formatPut(2, "b", "expected_version: 0 max_version: 3"), formatWritten(4, "b"));
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void acceptsRefusalsAfterConcurrentUnknownOrConfirmedDelete() {
    var delete = calls.beginCall(DELETE);
    calls.recordCall(CREATE, INVALID);
    calls.endCall(delete, UNKNOWN);
    calls.recordCall(CREATE, INVALID);
    calls.endCall(delete.retry(Calls.parseRequest(DELETE)), "delete_state { version: 1 }");
    calls.recordCall(CREATE, INVALID);
    calls.recordCall(formatPut(1, "b", ""), INVALID);
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void acceptsReplayOfRefusalAfterLaterWrites() {
    calls.recordCall(DELETE, "delete_state { version: 1 }");
    var create = calls.beginCall(CREATE);
    calls.endCall(create, UNKNOWN);
    recordWrite(2, "a", 2);
    calls.endCall(create.retry(Calls.parseRequest(CREATE)), INVALID);
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void detectsRefusalOfFirstWriteOfItsLease() {
    calls.recordCall(DELETE, "failure { code: UNAVAILABLE }");
    calls.recordCall(CREATE, INVALID);
    calls.advanceMillis(1);
    calls.recordCall(DELETE, "delete_state { version: 1 }");
    calls.recordCall(formatPut(2, "a", "expected_version: 0"), INVALID);
    calls.recordCall(formatPut(2, "b", "sequence: 1 release: true"), UNKNOWN);
    calls.recordCall(formatPut(2, "d", ""), INVALID);
    assertThat(calls.findViolations()).hasSize(3).containsOnly(Check.UNEXPLAINED_REFUSAL);
  }

  @Test
  void detectsRefusalOfCreateWhoseLeaseHasWrittenAState() {
    calls.recordCall(formatPut(1, "a"), UNKNOWN);
    calls.recordCall(CREATE, INVALID);
    calls.recordCall(DELETE, "delete_state { version: 2 }");
    calls.recordCall(formatPut(1, "b", "sequence: 10"), formatWritten(3, "b"));
    calls.recordCall(CREATE, INVALID);
    assertThat(calls.findViolations()).hasSize(2).containsOnly(Check.UNEXPLAINED_REFUSAL);
  }

  @Test
  void detectsSequenceOneAfterUnorderedWrite() {
    calls.recordCall(formatPut(1, "a", ""), formatWritten(1, "a"));
    recordWrite(1, "b", 2);
    assertThat(calls.findViolations()).containsExactly(Check.VERSION_ORDER);
  }

  @Test
  void detectsWriteAfterItsDeadline() {
    calls.recordExpiredCall(formatPut(1, "z", "sequence: 9"));
    recordWrite(1, "a", 1);
    calls.recordCall(READ, formatState(2, "z"));
    assertThat(calls.findViolations()).containsExactly(Check.APPLIED_AFTER_DEADLINE);
  }

  @Test
  void detectsFencingByLateReleaseOrByRevokeReportedAsNotApplied() {
    recordGrant(1);
    calls.recordExpiredCall("release { key: 'k' token: 1 }");
    calls.recordCall("renew { key: 'k' token: 1 }", "renew { valid_for_ms: 5000 }");
    calls.recordCall("revoke { key: 'k' token: 1 }", "failure { code: UNAVAILABLE }");
    calls.recordCall(formatPut(1, "a"), FENCED);
    assertThat(calls.findViolations()).containsExactly(Check.FENCED_WHILE_VALID);
  }

  @Test
  void detectsReusedVersionAndIgnoredPrecondition() {
    recordWrite(1, "a", 5);
    recordWrite(1, "b", 5);
    calls.recordCall(formatPut(1, "c", "expected_version: 2"), formatWritten(6, "c"));
    assertThat(calls.findViolations()).containsExactly(Check.VERSION_ORDER, Check.VERSION_ORDER);
  }

  @Test
  void detectsResponseOfAnotherOperation() {
    calls.recordCall("get_queue { queue: 'q' }", "release {}");
    assertThat(calls.findViolations()).containsExactly(Check.MALFORMED_RESPONSE);
  }

  @Test
  void retainsConstantMemoryForBusyKey() {
    for (int token = 1; token <= 2000; token++) {
      calls.recordCall(ACQUIRE, "acquire { token: " + token + " }");
      calls.recordCall("renew { key: 'k' token: " + token + " }", "renew { valid_for_ms: 900 }");
      calls.recordCall(formatPut(token, "u"), UNKNOWN);
      recordWrite(token, "a", token);
      calls.recordCall("release { key: 'k' token: " + token + " }", "release {}");
    }
    assertThat(calls.findViolations()).isEmpty();
    assertThat(calls.checkers).allMatch(checker -> checker.getRetainedBytes() < 200);
  }

  private void recordRenewal() {
    calls.recordCall("renew { key: 'k' token: 1 }", "renew { valid_for_ms: 1000 }");
  }

  private void recordGrant(long token) {
    calls.recordCall(ACQUIRE, "acquire { valid_for_ms: 1000 token: " + token + " }");
  }

  private void recordWrite(long token, String data, long version) {
    calls.recordCall(formatPut(token, data), formatWritten(version, data));
  }

  private String formatPut(long token, String data) {
    return formatPut(token, data, "sequence: " + ++lastSequence);
  }

  private static String formatPut(long token, String data, String fields) {
    return "put_state { key: 'k' token: %d data: '%s' %s }".formatted(token, data, fields);
  }

  private static String formatWritten(long version, String data) {
    return "put_state { version: %d %s }".formatted(version, Calls.formatSha256(data));
  }

  private static String formatState(long version, String data) {
    return "get_state { version: %d size: 1 data: '%s' %s }"
        .formatted(version, data, Calls.formatSha256(data));
  }
}
