package dev.wayline.core.runtime;

import dev.wayline.core.async.Priority;
import dev.wayline.core.expiry.RootConflicts;
import dev.wayline.core.port.Loop;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reports the calls that may renew or end a lease to {@link RootConflicts} until a root's next
 * commit. It does so only after a failed precondition, in a write pause or in a split view.
 */
final class BlockedCalls {
  private final long rootHash;
  private final Loop loop;
  private final RootConflicts conflicts;

  /** Null outside a stall. */
  private @Nullable Set<Call> calls;

  BlockedCalls(long rootHash, Loop loop, RootConflicts conflicts) {
    this.rootHash = rootHash;
    this.loop = loop;
    this.conflicts = conflicts;
  }

  void startStall(Collection<Call> openCalls) {
    if (calls == null) {
      calls = new HashSet<>();
    }
    openCalls.forEach(this::addCall);
  }

  void addCall(Call call) {
    if (call.getPriority() != Priority.RENEWAL
        && !(call.getPriority() == Priority.URGENT && call.getCommand().hasRequest())) {
      return;
    }
    long nowMillis = loop.getMonotonicMillis();
    if (calls == null && conflicts.isViewSplit(nowMillis)) {
      calls = new HashSet<>();
    }
    if (calls != null) {
      calls.add(call);
      conflicts.recordBlockedCall(rootHash, nowMillis - call.getMillisUntil(nowMillis));
    }
  }

  void removeCall(Call call) {
    if (calls != null && calls.remove(call) && calls.isEmpty()) {
      conflicts.awaitRetries(rootHash, loop.getMonotonicMillis());
    }
  }

  void endStall() {
    if (calls != null) {
      calls = null;
      conflicts.endStall(rootHash);
    }
  }
}
