package dev.wayline.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.KeyPolicies;
import dev.wayline.core.runtime.Outcomes;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PolicyRulesTest {
  private static final long DAY_MILLIS = 86_400_000;

  @Test
  void longestPrefixDecidesEveryField() {
    KeyPolicies policies = putPolicies("jobs/keep/", "", "jobs/", "jobs/a");
    assertThat(
            Stream.of("jobs/keep/1", "jobs/b", "other")
                .map(key -> PolicyRules.findPolicy(policies, key).getPrefix()))
        .containsExactly("jobs/keep/", "jobs/", "");
    assertThat(PolicyRules.findPolicy(putPolicies("jobs/"), "job"))
        .isEqualTo(KeyPolicy.getDefaultInstance());
  }

  @Test
  void everyChangeRaisesTheVersion() {
    KeyPolicies policies = putPolicies("a", "a");
    assertThat(policies.getPoliciesCount()).isOne();
    assertThat(deletePolicy(policies, "a").policies())
        .isEqualTo(KeyPolicies.newBuilder().setVersion(3).build());
  }

  @Test
  void deletionNeedsTheExactPrefix() {
    assertThat(deletePolicy(putPolicies("a"), "ab").outcome().getRefusal())
        .isEqualTo(FailureCode.NOT_FOUND);
  }

  @Test
  void fullListAcceptsOnlyReplacements() {
    KeyPolicies full =
        putPolicies(
            IntStream.range(0, Limits.MAX_KEY_POLICY_COUNT)
                .mapToObj(Integer::toString)
                .toArray(String[]::new));
    assertThat(putPolicy(full, "new").outcome().getRefusal()).isEqualTo(FailureCode.TOO_LARGE);
    assertThat(putPolicy(full, "0").outcome()).isEqualTo(Outcomes.ACCEPTED);
  }

  @Test
  void onlyANewOrShorterRetentionDelaysRemovals() {
    KeyPolicies policies = putRetention(putPolicies("a"), DAY_MILLIS, 0);
    assertRemovalsStartAt(policies, 600_000);
    assertRemovalsStartAt(putRetention(policies, DAY_MILLIS, 700_000), 600_000);
    assertRemovalsStartAt(putRetention(policies, 2 * DAY_MILLIS, 700_000), 600_000);
    assertRemovalsStartAt(putRetention(policies, 5_000, 700_000), 705_000);
  }

  @Test
  void retentionThatIsRaisedDuringItsDelayGetsItsOwnDelay() {
    KeyPolicies mistaken = putRetention(putPolicies("a"), 30_000, 0);
    assertRemovalsStartAt(putRetention(mistaken, 30_000, 1_000), 30_000);
    assertRemovalsStartAt(putRetention(mistaken, 30 * DAY_MILLIS, 1_000), 601_000);
  }

  @Test
  void deletedExemptionDelaysTheWiderPolicy() {
    KeyPolicies policies = deletePolicy(putRetention(putPolicies("ab"), 5_000, 0), "ab").policies();
    assertRemovalsStartAt(policies, DAY_MILLIS + 5_000);
    assertThat(deletePolicy(policies, "a").policies().getRemovalStartMsMap()).isEmpty();
  }

  private static void assertRemovalsStartAt(KeyPolicies policies, long clockMillis) {
    KeyPolicy policy = PolicyRules.findPolicy(policies, "a");
    assertThat(PolicyRules.mayRemoveKeys(policies, policy, clockMillis - 1)).isFalse();
    assertThat(PolicyRules.mayRemoveKeys(policies, policy, clockMillis)).isTrue();
  }

  private static KeyPolicies putRetention(
      KeyPolicies policies, long retentionMillis, long clockMillis) {
    KeyPolicy.Builder policy =
        KeyPolicy.newBuilder().setPrefix("a").setRetentionMs(retentionMillis);
    Command command = Command.newBuilder().setPutKeyPolicy(policy).build();
    return PolicyRules.applyCommand(policies, command, clockMillis).policies();
  }

  private static KeyPolicies putPolicies(String... prefixes) {
    KeyPolicies policies = KeyPolicies.getDefaultInstance();
    for (String prefix : prefixes) {
      policies = putPolicy(policies, prefix).policies();
    }
    return policies;
  }

  private static PolicyRules.Change putPolicy(KeyPolicies policies, String prefix) {
    KeyPolicy.Builder policy = KeyPolicy.newBuilder().setPrefix(prefix).setHistoryCount(1);
    return PolicyRules.applyCommand(
        policies, Command.newBuilder().setPutKeyPolicy(policy).build(), 0);
  }

  private static PolicyRules.Change deletePolicy(KeyPolicies policies, String prefix) {
    return PolicyRules.applyCommand(
        policies, Command.newBuilder().setDeleteKeyPolicy(prefix).build(), DAY_MILLIS);
  }
}
