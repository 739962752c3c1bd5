package dev.wayline.core.task;

import dev.wayline.core.key.KeyRow;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Frees keys that are leased to nobody. A key is acquired before its task is claimed, and even
 * before the task's enqueue is committed, so a lost owner of the partition can leave such a lease.
 * The key asks the partition when that has moved, or when someone else is interested in the key.
 */
final class ClaimVerifier {
  /** Most leases are claimed well within this time, and many have ended. */
  private static final long DELAY_MILLIS = 1000;

  /** A claim can be withdrawn, and the notice be lost, so its verification does not last. */
  private static final long VALIDITY_MILLIS = 5000;

  private final RootView root;
  private final Effects effects;

  private final Consumer<KeyRow> onUnclaimed;

  /** The token of each lease that was verified recently, or is being verified. */
  private final Map<RowKey, Long> tokens = new HashMap<>(0);

  ClaimVerifier(RootView root, Consumer<KeyRow> onUnclaimed) {
    this.root = root;
    this.effects = root.getEffects();

    this.onUnclaimed = onUnclaimed;
  }

  void verifyLease(RowKey rowKey, KeyState key) {
    long token = key.getToken();
    if (key.getLease().hasTask() && !Objects.equals(tokens.put(rowKey, token), token)) {
      scheduleQuery(rowKey, token);
    }
  }

  void verifyLeases(Predicate<RootId> isSelectedPartition) {
    for (Row row : root.getTable().listResident(RowKind.KEY.toKey())) {
      KeyState key = row.getEntry().getKey();
      if (key.getLease().hasTask() && isSelectedPartition.test(getPartitionRoot(key))) {
        verifyLease(row.getKey(), key);
      }
    }
  }

  void forgetLease(RowKey rowKey) {
    if (!tokens.isEmpty()) {
      tokens.remove(rowKey);
    }
  }

  private void scheduleQuery(RowKey rowKey, long token) {
    effects.scheduleTask(DELAY_MILLIS, () -> runIfHeld(rowKey, token, this::queryPartition));
  }

  /** Asks now whether the task lease of {@code key} was claimed. If not, it never will be. */
  void queryClaim(KeyState key, Consumer<Reply> callback) {
    Command.VerifyClaim.Builder query =
        Command.VerifyClaim.newBuilder()
            .setHolder(
                Holder.newBuilder().setToken(key.getToken()).setTask(key.getLease().getTask()))
            .setKey(key.getName())
            .setClaim(key.getLease().getClaim());
    effects.sendCommand(
        getPartitionRoot(key), Command.newBuilder().setVerifyClaim(query), callback);
  }

  private void queryPartition(KeyRow row) {
    long token = row.getState().getToken();
    queryClaim(
        row.getState(),
        reply -> {
          if (reply.hasFailure()) {
            scheduleQuery(row.getRowKey(), token);
          } else if (reply.getToken() == 0) {
            runIfHeld(row.getRowKey(), token, onUnclaimed);
          } else {
            effects.scheduleTask(VALIDITY_MILLIS, () -> tokens.remove(row.getRowKey(), token));
          }
        });
  }

  private void runIfHeld(RowKey rowKey, long token, Consumer<KeyRow> action) {
    KeyRow key = KeyRow.findResident(root, rowKey);
    if (key != null && key.getState().hasLease() && key.getState().getToken() == token) {
      action.accept(key);
    }
  }

  private RootId getPartitionRoot(KeyState key) {
    return root.getTopology().getPartitionRoot(key.getLease().getTask().getPartition());
  }
}
