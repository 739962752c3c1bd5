package dev.wayline.core.key;

import dev.wayline.api.Limits;
import dev.wayline.core.policy.PolicyRules;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.HistoryLimit;
import dev.wayline.core.proto.KeyPolicies;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.table.RowKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which earlier versions of a key's state are kept, as pure functions. Each is a paged row
 * that follows the key's own, and whose entry has only the name, the version and the value.
 */
public final class HistoryRules {
  private static final int KEY_ROW_KEY_BYTES = 1 + 2 * Long.BYTES;

  private HistoryRules() {}

  /** Returns whether a row of the kind {@link RowKind#KEY} holds an earlier version. */
  public static boolean isVersionRow(RowKey rowKey) {
    return rowKey.toByteString().size() > KEY_ROW_KEY_BYTES;
  }

  /**
   * Returns the newer of the key's limit and that in {@code policies}. A dropped version is lost,
   * so a server that has no recently confirmed policies, and passes null, drops as few as it can.
   */
  static HistoryLimit selectLimit(KeyState key, @Nullable KeyPolicies policies) {
    if (policies == null) {
      return key.getHistoryLimit().toBuilder().setCount(Limits.MAX_HISTORY_COUNT).build();
    }
    if (policies.getVersion() < key.getHistoryLimit().getPolicyVersion()) {
      return key.getHistoryLimit();
    }
    int count = PolicyRules.findPolicy(policies, key.getName()).getHistoryCount();
    return count == 0
        ? HistoryLimit.getDefaultInstance()
        : HistoryLimit.newBuilder().setCount(count).setPolicyVersion(policies.getVersion()).build();
  }

  /** Returns {@code history}, which has the oldest version first, followed by the present value. */
  static List<Entry> appendPresentValue(List<Entry> history, Entry present) {
    KeyState key = present.getKey();
    if (!key.hasValue()) {
      return history;
    }
    List<Entry> versions = new ArrayList<>(history);
    KeyState.Builder version =
        KeyState.newBuilder()
            .setName(key.getName())
            .setVersion(key.getVersion())
            .setValue(key.getValue());
    versions.add(Entry.newBuilder().setKey(version).setPayload(present.getPayload()).build());
    return versions;
  }

  static List<Entry> selectNewest(List<Entry> versions, HistoryLimit limit) {
    return versions.subList(Math.max(0, versions.size() - limit.getCount()), versions.size());
  }
}
