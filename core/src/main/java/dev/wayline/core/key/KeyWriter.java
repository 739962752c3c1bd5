package dev.wayline.core.key;

import com.google.protobuf.ByteString;
import dev.wayline.core.clock.GracePeriods;
import dev.wayline.core.index.IndexWriter;
import dev.wayline.core.objectstore.Deleter;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.policy.PolicyCache;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.HistoryLimit;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.RowKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores the changes of one loop's keys, with what follows from them: a key's history, the start of
 * its idle time, its name in the index, and the deletion of its blobs.
 */
public final class KeyWriter {
  private final PolicyCache policies;
  private final IndexWriter index;

  public KeyWriter(PolicyCache policies, IndexWriter index) {
    this.policies = policies;
    this.index = index;
  }

  /** Returns whether a listing may lack {@code key}. A shard stores names with their keys. */
  public static boolean isUnindexed(KeyRow key) {
    return !key.getState().getIsIndexed()
        && key.exists()
        && key.getRoot().getId().isSingleKey()
        && hasLatestLevel(key);
  }

  /** Indexes a new key's name during the key's commit, and makes {@code call} wait for both. */
  public void indexName(KeyRow key, Call call) {
    if (!isUnindexed(key)) {
      return;
    }
    Root root = key.getRoot();
    RowKey rowKey = key.getRowKey();
    long token = key.getState().getToken();
    Runnable releaseReply = call.holdReply();
    index.addName(
        ByteString.copyFromUtf8(key.getState().getName()),
        () -> {
          root.getScope().runTask(() -> markIndexed(KeyRow.findResident(root, rowKey), token));
          releaseReply.run();
        });
  }

  /** Stores {@code next}. For a new version, the key's history must be loaded. */
  void putEntry(KeyRow key, Entry next, boolean isCompletion) {
    boolean isNewVersion = next.getKey().getVersion() != key.getState().getVersion();
    if (!isNewVersion && next.getKey().hasLease()) {
      key.putEntry(next);
      return;
    }
    KeyState.Builder state = next.getKey().toBuilder();
    if (!state.hasLease()) {
      state.setIdleSinceMs(computeIdleSinceMillis(key));
    }
    // A completion has a receipt, which is issued only once the name is durable.
    if (isCompletion && isUnindexed(key)) {
      state.setIsIndexed(true);
    }
    if (isNewVersion) {
      HistoryLimit limit = selectLimit(key);
      replaceValue(key, limit);
      if (limit.getCount() > 0) {
        state.setHistoryLimit(limit);
      } else {
        state.clearHistoryLimit();
      }
    }
    key.putEntry(next.toBuilder().setKey(state).build());
  }

  /**
   * Returns the idle time's start if the key's lease ends now, or 0 if that is unknown. A lease in
   * a root that was not loaded is ended long after its deadline.
   */
  long computeIdleSinceMillis(KeyRow key) {
    long clockMillis = policies.getMaxClockMillis(key.getRoot().getLoop());
    if (clockMillis == 0 || !key.getState().hasLease()) {
      return clockMillis;
    }
    long overdueMillis = key.getRoot().getClockMillis() - key.getEntry().getDeadlineMs();
    return Math.clamp(clockMillis - overdueMillis + GracePeriods.MAX_GRACE_MILLIS, 1, clockMillis);
  }

  /** Removes a free key, whose history is loaded. */
  void removeKey(KeyRow key) {
    replaceValue(key, HistoryLimit.getDefaultInstance());
    key.removeEntry();
  }

  /** Returns false while the policy that may hide some of the key's versions is unknown. */
  boolean canListVersions(KeyRow key) {
    return !key.getState().hasHistoryLimit() || policies.getPolicies() != null;
  }

  /** Returns the versions that clients can read, oldest first. The history must be loaded. */
  List<Entry> listVersions(KeyRow key) {
    List<Entry> history = HistoryRules.selectNewest(key.getHistory(), selectLimit(key));
    return HistoryRules.appendPresentValue(history, key.getEntry());
  }

  private HistoryLimit selectLimit(KeyRow key) {
    return hasLatestLevel(key)
        ? HistoryRules.selectLimit(key.getState(), policies.getPolicies())
        : HistoryLimit.getDefaultInstance();
  }

  /** Moves the present value to the history, and drops the versions beyond {@code limit}. */
  private static void replaceValue(KeyRow key, HistoryLimit limit) {
    if (limit.getCount() == 0 && !key.getState().hasHistoryLimit()) {
      deleteBlob(key.getRoot(), key.getState());
      return;
    }
    List<Entry> versions = HistoryRules.appendPresentValue(key.getHistory(), key.getEntry());
    List<Entry> kept = HistoryRules.selectNewest(versions, limit);
    for (Entry dropped : versions.subList(0, versions.size() - kept.size())) {
      deleteBlob(key.getRoot(), dropped.getKey());
    }
    key.putHistory(kept);
  }

  private static void deleteBlob(Root root, KeyState version) {
    if (version.getValue().hasBlob()) {
      Deleter deleter = root.getStorage().deleter();
      root.afterCommit(
          () -> deleter.deleteBlob(root.getId(), version.getName(), version.getValue().getBlob()));
    }
  }

  /** Under a later token, the key may have expired, and so have lost its name again. */
  private static void markIndexed(@Nullable KeyRow key, long token) {
    if (key != null && key.getState().getToken() == token && !key.getState().getIsIndexed()) {
      key.putEntry(
          key.getEntry().toBuilder().setKey(key.getState().toBuilder().setIsIndexed(true)).build());
    }
  }

  private static boolean hasLatestLevel(KeyRow key) {
    return key.getRoot().getStorage().featureLevel().isActive(FeatureLevel.RELEASE_0_3);
  }
}
