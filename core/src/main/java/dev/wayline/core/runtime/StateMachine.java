package dev.wayline.core.runtime;

import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.table.RowKey;
import java.util.function.Predicate;

/**
 * The logic of the entities in one {@link Root}. It lives as long as that root: after a lost CAS, a
 * new machine gets the unanswered calls again.
 */
public interface StateMachine {
  /** Applies a command, now or after a wait, and answers it through {@link Root#confirmReply}. */
  void applyCall(Call call);

  /** Handles a resident row whose deadline has passed. */
  default void expireRow(RowKey key, Entry entry) {}

  /** Makes the changes that are best made once for each commit. */
  default void prepareCommit() {}

  /** Settles the work that the previous owners of other roots may have left unfinished. */
  default void onOwnersChanged(Predicate<RootId> hasMoved) {}

  /** Returns whether work remains that no call or deadline would restart after an eviction. */
  default boolean hasBackgroundWork() {
    return false;
  }

  /** Returns whether the root holds only a closed partition, for which no call is expected. */
  default boolean isClosed() {
    return false;
  }

  default void addStatus(ServerStatus.Builder status) {}
}
