package dev.wayline.core.key;

import dev.wayline.core.policy.RetentionRules;
import dev.wayline.core.proto.ExpiryHint;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.RequestRecords;
import dev.wayline.core.table.RowKey;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Performs what {@link RetentionRules} decides on an {@code expire_key}. */
record KeyRemover(
    RootView root,
    KeyWriter writer,
    ExpiryMarks marks,
    Predicate<RowKey> hasUnconfirmedResult,
    Consumer<KeyRow> onRemoved) {
  /** A root sends its stored results again when it is loaded, so they are settled soon. */
  private static final long SETTLEMENT_CHECK_MILLIS = 100;

  void expireKey(RowKey rowKey, CallView call) {
    String name = call.getCommand().getKey();
    KeyRow.loadWithHistory(
        root,
        rowKey,
        name,
        key -> runRules(key, call),
        root.getEffects().createFailureHandler(call));
  }

  private void runRules(KeyRow key, CallView call) {
    if (!call.isLive()) {
      return;
    }
    RowKey rowKey = key.getRowKey();
    boolean wasMarked = marks.tryEndMark(key, call.getCommand().getExpireKey().getMarkId());
    RetentionRules.Decision decision =
        key.exists()
            ? RetentionRules.decideExpiry(
                key.getState(), hasUnconfirmedResult.test(rowKey), call.getCommand().getExpireKey())
            : RetentionRules.Decision.REMOVE;
    switch (decision) {
      case KEEP -> keepKey(key, call);
      case START_IDLE_TIME -> {
        writer.putEntry(key, key.getEntry(), null);
        root.getEffects().confirmReply(call, createHint(key));
      }
      case AWAIT_SETTLEMENT ->
          root.getEffects().scheduleTask(SETTLEMENT_CHECK_MILLIS, () -> expireKey(rowKey, call));
      case REMOVE -> {
        if (wasMarked || !key.exists()) {
          removeKey(key, call);
        } else {
          reportDueKey(key, call);
        }
      }
    }
  }

  private void reportDueKey(KeyRow key, CallView call) {
    Reply.Builder reply = createHint(key).toBuilder();
    if (call.getCommand().getExpireKey().getSetsMark()) {
      reply.setExpiryMarkId(marks.markKey(key));
    }
    root.getEffects().sendReply(call, reply.build());
  }

  private void keepKey(KeyRow key, CallView call) {
    if (key.getState().hasLease()) {
      // Without a commit, a lease from a lost process would start again at each load of its root.
      root.getEffects().confirmReply(call, createHint(key));
    } else {
      // A wrong hint only moves the next visit, so it needs no commit.
      root.getEffects().sendReply(call, createHint(key));
    }
  }

  private void removeKey(KeyRow key, CallView call) {
    writer.removeKey(key);
    onRemoved.accept(key);
    long clockMillis = root.getClockMillis();
    // A root's clock can stand still while it is not loaded, so the sender measures time too.
    long recordCutoffMillis =
        Math.max(
            clockMillis - RequestRecords.RETENTION_MILLIS,
            call.getCommand().getExpireKey().getRecordCutoffMs());
    Reply.Builder reply = Reply.newBuilder();
    if (!root.getEffects().tryShrinkRoot(recordCutoffMillis)) {
      reply.getExpiryHintBuilder().setExpiredRootClockMs(clockMillis);
    }
    root.getEffects().confirmReply(call, reply.build());
  }

  /** The sender replaces a 0 with the present time. */
  private Reply createHint(KeyRow key) {
    return Reply.newBuilder()
        .setExpiryHint(ExpiryHint.newBuilder().setIdleSinceMs(writer.getIdleSinceMillis(key)))
        .build();
  }
}
