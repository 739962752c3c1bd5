package dev.wayline.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.checker.proto.Violation.Check;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
final class ListingChecksTest {
  private static final String NOT_FOUND = "failure { code: NOT_FOUND }";

  private final Calls calls;

  /**
   * Key "k" keeps two earlier versions, expires after 10 s, and has version 1 and a lease of 1 s.
   */
  ListingChecksTest(boolean isOnline) {
    calls = new Calls(isOnline, 0);
    KeyPolicy policy = KeyPolicy.newBuilder().setHistoryCount(2).setRetentionMs(10_000).build();
    calls.recorder.setKeyExpectations(new KeyExpectations(List.of("k", "unused"), policy));
    calls.recordCall("acquire { key: 'k' }", "acquire { token: 1 valid_for_ms: 1000 }");
    calls.recordCall(
        "put_state { key: 'k' token: 1 data: 'a' }",
        "put_state { version: 1 " + Calls.formatSha256("a") + " }");
  }

  @Test
  void detectsAMissingKeyAndAnEarlyExpiry() {
    calls.advanceMillis(10_000);
    calls.recordCall("list_keys {}", "list_keys {}");
    calls.recordCall("get_state { key: 'k' }", NOT_FOUND);
    assertThat(calls.findViolations()).containsOnly(Check.KEY_NOT_LISTED, Check.STALE_READ);
  }

  @Test
  void acceptsAnExpiryAfterTheLeaseAndTheRetention() {
    calls.advanceMillis(11_000);
    calls.recordCall("list_keys {}", "list_keys {}");
    calls.recordCall("get_state { key: 'k' }", NOT_FOUND);
    calls.recordCall("list_state_versions { key: 'k' }", "list_state_versions {}");
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void detectsAnExpiryUnderAWaitingTask() {
    recordEnqueue();
    calls.advanceMillis(20_000);
    recordDeliveryWithoutState();

    assertThat(calls.findViolations()).contains(Check.STALE_READ);
  }

  @Test
  void acceptsAnExpiryBeforeTheEnqueue() {
    calls.advanceMillis(20_000);
    recordEnqueue();
    recordDeliveryWithoutState();

    assertThat(calls.findViolations()).doesNotContain(Check.STALE_READ);
  }

  private void recordEnqueue() {
    calls.recordCall(
        "enqueue { queue: 'q' messages { key: 'k' " + Calls.formatBody(1) + " } }",
        "enqueue { message_ids: 'm' }");
  }

  private void recordDeliveryWithoutState() {
    calls.recordCall(
        "dequeue { queue: 'q' }",
        "dequeue { messages { message_id: 'm' key: 'k' token: 2 attempt: 1 valid_for_ms: 1000 "
            + Calls.formatBody(1)
            + " } }");
  }

  @Test
  void acceptsPagesThatDoNotCoverTheKey() {
    calls.recordCall("list_keys {}", "list_keys { next_page_token: 'k' }");
    calls.recordCall("list_keys { page_token: 'k' }", "list_keys { keys { key: 'k' } }");
    calls.recordCall("list_keys { held: false }", "list_keys {}");
    assertThat(calls.findViolations()).isEmpty();
  }

  @Test
  void detectsAnUnsortedPage() {
    calls.recordCall("list_keys {}", "list_keys { keys { key: 'k' } keys { key: 'a' } }");
    assertThat(calls.findViolations()).containsExactly(Check.MALFORMED_RESPONSE);
  }

  @Test
  void detectsALostOrAlteredVersion() {
    calls.recordCall("list_state_versions { key: 'k' }", "list_state_versions {}");
    calls.recordCall(
        "get_state { key: 'k' version: 1 }",
        "get_state { version: 1 " + Calls.formatSha256("b") + " }");
    assertThat(calls.findViolations()).containsExactly(Check.VERSION_LOST, Check.WRONG_CONTENT);
  }

  @Test
  void detectsAWaitThatMissesAVersion() {
    calls.recordCall("get_state { key: 'k' after_version: 1 }", "failure { code: NOT_MODIFIED }");
    calls.recordCall(
        "delete_state { key: 'k' token: 1 sequence: 2 }", "delete_state { version: 2 }");
    calls.recordCall("get_state { key: 'k' after_version: 1 }", "failure { code: NOT_MODIFIED }");
    assertThat(calls.findViolations()).containsExactly(Check.STALE_READ);
  }
}
