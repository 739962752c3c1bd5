package dev.wayline.core.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.HistoryLimit;
import dev.wayline.core.proto.KeyPolicies;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.StateValue;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryRulesTest {
  private static final KeyState KEY =
      KeyState.newBuilder()
          .setName("key")
          .setHistoryLimit(HistoryLimit.newBuilder().setCount(3).setPolicyVersion(5))
          .build();

  @Test
  void onlyPoliciesAsNewAsTheKeysLowerItsLimit() {
    assertThat(HistoryRules.selectLimit(KEY, createPolicies(4, 1)).getCount()).isEqualTo(3);
    assertThat(HistoryRules.selectLimit(KEY, createPolicies(6, 1)).getCount()).isEqualTo(1);
    assertThat(HistoryRules.selectLimit(KEY, createPolicies(6, 0)))
        .isEqualTo(HistoryLimit.getDefaultInstance());
  }

  @Test
  void serverWithoutPoliciesKeepsAsMuchAsAnyPolicyCould() {
    assertThat(HistoryRules.selectLimit(KeyState.getDefaultInstance(), null).getCount())
        .isEqualTo(Limits.MAX_HISTORY_COUNT);
  }

  @Test
  void historyHasTheNewestValuesWithoutDeletionsOrLeases() {
    List<Entry> history = List.of();
    for (int version = 1; version <= 4; version++) {
      KeyState.Builder key =
          KEY.toBuilder().setVersion(version).setLease(Lease.getDefaultInstance());
      if (version != 3) {
        key.setValue(StateValue.getDefaultInstance());
      }
      history =
          HistoryRules.appendPresentValue(
              history, Entry.newBuilder().setKey(key).setDeadlineMs(1).build());
    }
    assertThat(HistoryRules.selectNewest(history, HistoryLimit.newBuilder().setCount(2).build()))
        .noneMatch(entry -> entry.getKey().hasLease() || entry.getDeadlineMs() != 0)
        .extracting(entry -> entry.getKey().getVersion())
        .containsExactly(2L, 4L);
  }

  private static KeyPolicies createPolicies(long version, int historyCount) {
    return KeyPolicies.newBuilder()
        .setVersion(version)
        .addPolicies(KeyPolicy.newBuilder().setHistoryCount(historyCount))
        .build();
  }
}
