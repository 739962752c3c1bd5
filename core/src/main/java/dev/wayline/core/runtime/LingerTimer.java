package dev.wayline.core.runtime;

import dev.wayline.core.async.Priority;
import dev.wayline.core.port.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Decides how long a root's next write waits for the release of a contended key. A release that
 * just misses a write halves the rate at which the key is granted.
 */
final class LingerTimer {
  private static final long MAX_HOLD_MILLIS = 60;

  private final Loop loop;
  private @Nullable String grantedKey;
  private long grantMillis;

  /** From the last grant to its release, if that came before the next write had ended. */
  private long holdMillis;

  LingerTimer(Loop loop) {
    this.loop = loop;
  }

  /** Returns the delay after a write that has granted {@code key}, or no contended key if null. */
  long startLinger(@Nullable String key, long writeMillis) {
    if (grantedKey != null) {
      holdMillis = 0;
    }
    grantedKey = key;
    grantMillis = loop.getMonotonicMillis();
    // Waiting for longer than a write takes would cost the root's other calls more than it saves.
    long awaitedMillis = holdMillis <= Math.min(MAX_HOLD_MILLIS, writeMillis) ? holdMillis : 0;
    return key == null ? 0 : awaitedMillis + Math.min(Root.MAX_LINGER_MILLIS, writeMillis / 6);
  }

  /** Returns whether {@code call} is the awaited release. */
  boolean recordCall(Call call) {
    if (call.getPriority() != Priority.URGENT || !call.getCommand().getKey().equals(grantedKey)) {
      return false;
    }
    grantedKey = null;
    holdMillis = loop.getMonotonicMillis() - grantMillis;
    return true;
  }
}
