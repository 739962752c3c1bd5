package dev.wayline.core.key;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import dev.wayline.core.expiry.GracePeriods;
import dev.wayline.core.index.IndexWriter;
import dev.wayline.core.objectstore.Deleter;
import dev.wayline.core.policy.PolicyCache;
import dev.wayline.core.policy.PolicyRefresher;
import dev.wayline.core.policy.PolicyRules;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.HistoryLimit;
import dev.wayline.core.proto.KeyPolicies;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.RowKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores the changes of one loop's keys, with what follows from them: a key's history, the start of
 * its idle time, its name in the index, and the deletion of its blobs.
 */
public final class KeyWriter {
  private static final long TRIM_POLL_MILLIS = 250;
  private static final int MAX_PENDING_TRIM_COUNT = 10_000;

  /** The {@code idle_since_ms} of a held key whose idle time must not start at its deadline. */
  private static final long WRITTEN_AFTER_DEADLINE = Long.MAX_VALUE;

  private final PolicyCache policies;
  private final PolicyRefresher refresher;
  private final IndexWriter index;
  private final SetMultimap<RootView, RowKey> pendingTrims = HashMultimap.create();

  public KeyWriter(PolicyCache policies, CommandSender sender, IndexWriter index) {
    this.policies = policies;
    this.refresher = new PolicyRefresher(policies, sender);
    this.index = index;
  }

  /** Returns whether a listing may lack {@code key}. A shard stores names with their keys. */
  public static boolean isUnindexed(KeyRow key) {
    return !key.getState().getIsIndexed() && key.exists() && key.getRoot().getId().isSingleKey();
  }

  /** Indexes a new key's name during the key's commit, and makes {@code call} wait for both. */
  public void indexName(KeyRow key, CallView call) {
    if (!isUnindexed(key)) {
      return;
    }
    RootView root = key.getRoot();
    RowKey rowKey = key.getRowKey();
    long token = key.getState().getToken();
    Runnable releaseReply = root.getEffects().holdReply(call);
    index.addName(
        ByteString.copyFromUtf8(key.getState().getName()),
        () -> {
          root.getEffects()
              .sendLocalMessage(() -> markIndexed(KeyRow.findResident(root, rowKey), token));
          releaseReply.run();
        });
  }

  /**
   * Stores {@code next}. For a new version, the key's history must be loaded.
   *
   * @param command null if the server itself makes the change, as at an expiry
   */
  void putEntry(KeyRow key, Entry next, @Nullable Command command) {
    boolean isNewVersion = next.getKey().getVersion() != key.getState().getVersion();
    if (!isNewVersion && next.getKey().hasLease()) {
      key.putEntry(next);
      return;
    }
    KeyState.Builder state = next.getKey().toBuilder();
    if (!state.hasLease()) {
      state.setIdleSinceMs(
          command == null
              ? computeIdleSinceMillis(key)
              : policies.getMaxClockMillis(key.getRoot().getStorage().loop()));
    } else if (next.getDeadlineMs() < key.getRoot().getClockMillis()) {
      state.setIdleSinceMs(WRITTEN_AFTER_DEADLINE);
    }
    // A completion has a receipt, which is issued only once the name is durable.
    if (command != null && command.hasComplete() && isUnindexed(key)) {
      state.setIsIndexed(true);
    }
    if (isNewVersion) {
      // A first value replaces nothing, so it needs no confirmed policies.
      boolean mayDropVersion = key.getState().hasValue() || key.getState().hasHistoryLimit();
      KeyPolicies valid = mayDropVersion ? getValidPolicies(key) : KeyPolicies.getDefaultInstance();
      HistoryLimit limit = HistoryRules.selectLimit(key.getState(), valid);
      replaceValue(key, limit);
      setLimit(state, limit);
      if (valid == null && pendingTrims.size() < MAX_PENDING_TRIM_COUNT) {
        scheduleTrim(key.getRoot(), key.getRowKey(), state.getName());
      }
    }
    key.putEntry(next.toBuilder().setKey(state).build());
  }

  /**
   * Returns the idle time's start if the key's lease ends now, or 0 if that is unknown. A lease in
   * a root that was not loaded is ended long after its deadline.
   */
  private long computeIdleSinceMillis(KeyRow key) {
    long clockMillis = policies.getMaxClockMillis(key.getRoot().getStorage().loop());
    if (clockMillis == 0
        || !key.getState().hasLease()
        || key.getState().getIdleSinceMs() == WRITTEN_AFTER_DEADLINE) {
      return clockMillis;
    }
    long overdueMillis = key.getRoot().getClockMillis() - key.getEntry().getDeadlineMs();
    return Math.clamp(clockMillis - overdueMillis + GracePeriods.MAX_GRACE_MILLIS, 1, clockMillis);
  }

  /**
   * Returns whether a reply that is sent now would leave {@code key} too little of its retention.
   */
  boolean hasOutdatedIdleTime(KeyRow key) {
    KeyPolicies cached = policies.getPolicies();
    long idleSinceMillis = getIdleSinceMillis(key);
    long idleMillis =
        policies.getMaxClockMillis(key.getRoot().getStorage().loop()) - idleSinceMillis;
    return cached != null
        && idleSinceMillis != 0
        && idleMillis > PolicyRules.computeMaxReplyDelayMillis(cached, key.getState().getName());
  }

  /** Starts the idle time in {@code marginMillis}, or for a held key when its lease is ended. */
  void restartIdleTime(KeyRow key, long marginMillis) {
    KeyState.Builder state = key.getState().toBuilder();
    state.setIdleSinceMs(
        state.hasLease()
            ? WRITTEN_AFTER_DEADLINE
            : policies.getMaxClockMillis(key.getRoot().getStorage().loop()) + marginMillis);
    key.putEntry(key.getEntry().toBuilder().setKey(state).build());
  }

  /** Returns the idle time's start, for a held key as if its lease expired now, or 0 if unknown. */
  long getIdleSinceMillis(KeyRow key) {
    return key.getState().hasLease()
        ? computeIdleSinceMillis(key)
        : key.getState().getIdleSinceMs();
  }

  /** Removes a free key, whose history is loaded. */
  void removeKey(KeyRow key) {
    replaceValue(key, HistoryLimit.getDefaultInstance());
    key.removeEntry();
  }

  /**
   * Returns the versions that clients can read, oldest first, or null while the policy that may
   * hide some is being confirmed. The history must be loaded.
   */
  @Nullable List<Entry> listVersions(KeyRow key) {
    List<Entry> history = key.getHistory();
    if (!history.isEmpty()) {
      KeyPolicies valid = getValidPolicies(key);
      if (valid == null) {
        return null;
      }
      history = HistoryRules.selectNewest(history, HistoryRules.selectLimit(key.getState(), valid));
    }
    return HistoryRules.appendPresentValue(history, key.getEntry());
  }

  private @Nullable KeyPolicies getValidPolicies(KeyRow key) {
    return refresher.getValidPolicies(key.getRoot().getStorage().loop());
  }

  boolean hasPendingTrim(RootView root) {
    return pendingTrims.containsKey(root);
  }

  /**
   * Drops what a write kept for lack of valid policies. If the root is lost, the next write does.
   */
  private void scheduleTrim(RootView root, RowKey rowKey, String name) {
    if (!pendingTrims.put(root, rowKey)) {
      return;
    }
    Runnable poll =
        () -> {
          if (refresher.getValidPolicies(root.getStorage().loop()) != null) {
            KeyRow.loadWithHistory(root, rowKey, name, this::trimHistory, _ -> {});
          } else {
            scheduleTrim(root, rowKey, name);
          }
        };
    root.getStorage()
        .loop()
        .schedule(
            TRIM_POLL_MILLIS,
            () -> {
              pendingTrims.remove(root, rowKey);
              root.getEffects().sendLocalMessage(poll);
            });
  }

  private void trimHistory(KeyRow key) {
    HistoryLimit limit = HistoryRules.selectLimit(key.getState(), getValidPolicies(key));
    if (key.getHistory().size() > limit.getCount()) {
      putHistory(key, key.getHistory(), limit);
      KeyState.Builder state = key.getState().toBuilder();
      setLimit(state, limit);
      key.putEntry(key.getEntry().toBuilder().setKey(state).build());
      key.getRoot().getEffects().requestCommit();
    }
  }

  private static void setLimit(KeyState.Builder state, HistoryLimit limit) {
    if (limit.getCount() > 0) {
      state.setHistoryLimit(limit);
    } else {
      state.clearHistoryLimit();
    }
  }

  /** Moves the present value to the history, and drops the versions beyond {@code limit}. */
  private static void replaceValue(KeyRow key, HistoryLimit limit) {
    if (limit.getCount() == 0 && !key.getState().hasHistoryLimit()) {
      deleteBlob(key.getRoot(), key.getState());
      return;
    }
    putHistory(key, HistoryRules.appendPresentValue(key.getHistory(), key.getEntry()), limit);
  }

  private static void putHistory(KeyRow key, List<Entry> versions, HistoryLimit limit) {
    List<Entry> kept = HistoryRules.selectNewest(versions, limit);
    for (Entry dropped : versions.subList(0, versions.size() - kept.size())) {
      deleteBlob(key.getRoot(), dropped.getKey());
    }
    key.putHistory(kept);
  }

  private static void deleteBlob(RootView root, KeyState version) {
    if (version.getValue().hasBlob()) {
      Deleter deleter = root.getStorage().deleter();
      root.getEffects()
          .afterCommit(
              () ->
                  deleter.deleteBlob(
                      root.getId().getBaseRoot(root.getFormat().getShardCount()),
                      version.getName(),
                      version.getValue().getBlob()));
    }
  }

  /** Under a later token, the key may have expired, and so have lost its name again. */
  private static void markIndexed(@Nullable KeyRow key, long token) {
    if (key != null && key.getState().getToken() == token && !key.getState().getIsIndexed()) {
      key.putEntry(
          key.getEntry().toBuilder().setKey(key.getState().toBuilder().setIsIndexed(true)).build());
    }
  }
}
