package dev.wayline.core.runtime;

import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.proto.Entry;

/**
 * The logic of the entities in one {@link Root}. It lives as long as that root: after a lost CAS, a
 * new machine gets the unanswered calls again.
 */
public interface StateMachine {
  /** Applies a command, now or after a wait, and answers it through {@link Root#confirmReply}. */
  void applyCall(Call call);

  /** Handles an entry whose deadline has passed. */
  default void expireEntry(Entry entry) {}

  /** Makes the changes that are best made once for each commit. */
  default void prepareCommit() {}

  /** Returns whether a blob is not referenced, and its token has ended. */
  default boolean isBlobGarbage(Digest key, long token, long nonce) {
    return false;
  }

  /** Returns whether work remains that no call or deadline would restart after an eviction. */
  default boolean hasBackgroundWork() {
    return false;
  }

  default void addStatus(ServerStatus.Builder status) {}
}
