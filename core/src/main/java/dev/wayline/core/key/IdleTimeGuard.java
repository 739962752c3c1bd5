package dev.wayline.core.key;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.table.RowKey;

/**
 * Makes a key's retention count from the reply to its holder's last call. The start of the idle
 * time is chosen before the call's commit, which can stall for any time. A second commit then moves
 * it.
 */
final class IdleTimeGuard {
  private static final long INITIAL_MARGIN_MILLIS = 1000;

  private final KeyWriter writer;
  private final Multiset<RowKey> unconfirmedKeys = HashMultiset.create(1);

  IdleTimeGuard(KeyWriter writer) {
    this.writer = writer;
  }

  /**
   * Returns whether the start of the key's idle time may still move, so that it must not expire.
   */
  boolean isUnconfirmed(RowKey rowKey) {
    return unconfirmedKeys.contains(rowKey);
  }

  /** As {@link Effects#confirmReply}. A replay needs it too: the first owner may have stopped. */
  void confirmReply(KeyRow key, CallView call, Reply reply) {
    confirmReply(key, call, reply, INITIAL_MARGIN_MILLIS);
  }

  private void confirmReply(KeyRow key, CallView call, Reply reply, long marginMillis) {
    RowKey rowKey = key.getRowKey();
    unconfirmedKeys.add(rowKey);
    Runnable onCommitted =
        () -> {
          if (writer.hasOutdatedIdleTime(key)) {
            restartIdleTime(key, call, reply, marginMillis);
          } else {
            unconfirmedKeys.remove(rowKey);
            key.getRoot().getEffects().sendReply(call, reply);
          }
        };
    key.getRoot().getEffects().confirmReply(call, onCommitted);
  }

  private void restartIdleTime(KeyRow committed, CallView call, Reply reply, long marginMillis) {
    RowKey rowKey = committed.getRowKey();
    committed.getRoot().getEffects().reopenCall(call);
    KeyRow.loadRow(
        committed.getRoot(),
        rowKey,
        committed.getState().getName(),
        key -> {
          unconfirmedKeys.remove(rowKey);
          writer.restartIdleTime(key, marginMillis);
          // The margin grows until it covers a commit, so that a slow store ends the repetition
          // too.
          confirmReply(key, call, reply, 2 * marginMillis);
        },
        failure -> {
          unconfirmedKeys.remove(rowKey);
          committed.getRoot().getEffects().sendFailure(call, failure);
        });
  }
}
