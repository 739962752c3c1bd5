package dev.wayline.core.policy;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.KeyPolicies;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.runtime.Outcomes;
import java.util.Map;
import java.util.TreeMap;

/** Finds and changes key policies, as pure functions. */
public final class PolicyRules {
  /** The time to correct a mistyped retention, or to add an exemption. */
  private static final long MAX_REMOVAL_DELAY_MILLIS = 600_000;

  private PolicyRules() {}

  record Change(KeyPolicies policies, Outcome outcome) {}

  /** Returns the policy with the longest prefix of {@code key}, or the default policy. */
  public static KeyPolicy findPolicy(KeyPolicies policies, String key) {
    // Of two prefixes of one key, the longer sorts later.
    for (int index = policies.getPoliciesCount() - 1; index >= 0; index--) {
      if (key.startsWith(policies.getPolicies(index).getPrefix())) {
        return policies.getPolicies(index);
      }
    }
    return KeyPolicy.getDefaultInstance();
  }

  /** Returns false while a recent change delays the removals of {@code policy}. */
  public static boolean mayRemoveKeys(KeyPolicies policies, KeyPolicy policy, long clockMillis) {
    return clockMillis >= policies.getRemovalStartMsOrDefault(policy.getPrefix(), 0);
  }

  /**
   * Returns how much of its idle time {@code key} may have used when its holder gets a reply: 1% of
   * its retention, and of any later one that the delay of a new policy does not cover.
   */
  public static long computeMaxReplyDelayMillis(KeyPolicies policies, String key) {
    long retentionMillis = findPolicy(policies, key).getRetentionMs();
    return (retentionMillis == 0
            ? MAX_REMOVAL_DELAY_MILLIS
            : Math.min(retentionMillis, MAX_REMOVAL_DELAY_MILLIS))
        / 100;
  }

  /** {@code policies} have the change, so the result is the same for a retry of {@code command}. */
  static boolean mayRaiseHistoryCount(KeyPolicies policies, Command command) {
    KeyPolicy policy =
        command.hasPutKeyPolicy()
            ? command.getPutKeyPolicy()
            : findPolicy(policies, command.getDeleteKeyPolicy());
    return policy.getHistoryCount() > 0;
  }

  /** Applies a {@code put_key_policy} or a {@code delete_key_policy}. */
  static Change applyCommand(KeyPolicies policies, Command command, long clockMillis) {
    Map<String, KeyPolicy> byPrefix = new TreeMap<>();
    policies.getPoliciesList().forEach(policy -> byPrefix.put(policy.getPrefix(), policy));
    boolean isPut = command.hasPutKeyPolicy();
    String prefix = isPut ? command.getPutKeyPolicy().getPrefix() : command.getDeleteKeyPolicy();
    KeyPolicy previous =
        isPut ? byPrefix.put(prefix, command.getPutKeyPolicy()) : byPrefix.remove(prefix);
    if (!isPut && previous == null) {
      return new Change(policies, Outcomes.createRefusal(FailureCode.NOT_FOUND));
    }
    if (byPrefix.size() > Limits.MAX_KEY_POLICY_COUNT) {
      return new Change(policies, Outcomes.createRefusal(FailureCode.TOO_LARGE));
    }
    KeyPolicies.Builder next = policies.toBuilder().setVersion(policies.getVersion() + 1);
    next.clearPolicies().addAllPolicies(byPrefix.values());
    if (!isPut) {
      next.removeRemovalStartMs(prefix);
    }
    // After a deletion, this is the wider policy that gets the keys.
    KeyPolicy covering = findPolicy(next.build(), prefix);
    long retentionMillis = covering.getRetentionMs();
    long previousMillis = isPut && previous != null ? previous.getRetentionMs() : 0;
    // A correction must not inherit the short delay of the retention that it corrects.
    boolean isCorrection =
        retentionMillis != previousMillis && !mayRemoveKeys(policies, covering, clockMillis);
    if (retentionMillis > 0
        && (previousMillis == 0 || retentionMillis < previousMillis || isCorrection)) {
      long delayMillis = Math.min(retentionMillis, MAX_REMOVAL_DELAY_MILLIS);
      next.putRemovalStartMs(covering.getPrefix(), clockMillis + delayMillis);
    }
    return new Change(next.build(), Outcomes.ACCEPTED);
  }
}
