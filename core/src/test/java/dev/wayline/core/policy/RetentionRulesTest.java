package dev.wayline.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.core.policy.RetentionRules.Decision;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.ExpiryHint;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.table.RequestRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionRulesTest {
  private static final KeyPolicy POLICY = KeyPolicy.newBuilder().setRetentionMs(1000).build();
  private static final ExpiryHint IDLE_SINCE_500 =
      ExpiryHint.newBuilder().setIdleSinceMs(500).build();

  @Test
  void keyIsVisitedWithoutAHintAndOnceItIsDue() {
    assertThat(
            RetentionRules.createCommand(POLICY, ExpiryHint.getDefaultInstance(), 1)
                .getMaxIdleSinceMs())
        .isZero();
    assertThat(RetentionRules.createCommand(POLICY, IDLE_SINCE_500, 1499)).isNull();
    assertThat(RetentionRules.createCommand(POLICY, IDLE_SINCE_500, 1500).getMaxIdleSinceMs())
        .isEqualTo(500);
  }

  @Test
  void keyWithoutARetentionIsNeverVisited() {
    assertThat(
            RetentionRules.createCommand(
                KeyPolicy.getDefaultInstance(), IDLE_SINCE_500, Long.MAX_VALUE))
        .isNull();
  }

  @Test
  void recordsOfAnExpiredKeyOutlastTheDeduplicationWindow() {
    ExpiryHint expired = IDLE_SINCE_500.toBuilder().setExpiredRootClockMs(7).build();
    long dueMillis = 500 + RequestRecords.RETENTION_MILLIS;
    assertThat(RetentionRules.createCommand(POLICY, expired, dueMillis - 1)).isNull();
    assertThat(RetentionRules.createCommand(POLICY, expired, dueMillis).getRecordCutoffMs())
        .isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({
    "500, false, false, REMOVE",
    "501, false, false, KEEP",
    "500, true, false, KEEP",
    "0, true, false, KEEP",
    "0, false, false, START_IDLE_TIME",
    "500, false, true, AWAIT_SETTLEMENT"
  })
  void onlyAFreeIdleAndSettledKeyIsRemoved(
      long idleSinceMillis, boolean isHeld, boolean hasTaskResult, Decision expected) {
    KeyState.Builder key = KeyState.newBuilder().setIdleSinceMs(idleSinceMillis);
    if (isHeld) {
      key.setLease(Lease.getDefaultInstance());
    }
    var command = Command.ExpireKey.newBuilder().setMaxIdleSinceMs(500).build();
    assertThat(RetentionRules.decideExpiry(key.build(), hasTaskResult, command))
        .isEqualTo(expected);
  }
}
