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

  /** Applies a {@code put_key_policy} or a {@code delete_key_policy}. */
  static Change applyCommand(KeyPolicies policies, Command command) {
    Map<String, KeyPolicy> byPrefix = new TreeMap<>();
    policies.getPoliciesList().forEach(policy -> byPrefix.put(policy.getPrefix(), policy));
    if (command.hasPutKeyPolicy()) {
      byPrefix.put(command.getPutKeyPolicy().getPrefix(), command.getPutKeyPolicy());
    } else if (byPrefix.remove(command.getDeleteKeyPolicy()) == null) {
      return new Change(policies, Outcomes.createRefusal(FailureCode.NOT_FOUND));
    }
    if (byPrefix.size() > Limits.MAX_KEY_POLICY_COUNT) {
      return new Change(policies, Outcomes.createRefusal(FailureCode.TOO_LARGE));
    }
    KeyPolicies.Builder next = KeyPolicies.newBuilder().setVersion(policies.getVersion() + 1);
    return new Change(next.addAllPolicies(byPrefix.values()).build(), Outcomes.ACCEPTED);
  }
}
