package dev.wayline.core.runtime;

import dev.wayline.core.proto.Command;

/** What a rule may read of a {@link Call}. It answers the call through {@link Effects}. */
public interface CallView {
  Command getCommand();

  /** Returns whether the command may still be applied. A timer can be late after a pause. */
  boolean isLive();

  /** Returns whether a server has repeated this call, after it may have been applied. */
  boolean isRepeated();

  /** Returns whether no client or server has repeated the request. A proxy may have copied it. */
  boolean isOnlyAttempt();

  boolean isWaitCancelled();

  /** Returns the time from the arrival until {@code monotonicMillis}, rounded down. */
  int getMillisUntil(long monotonicMillis);

  long getRemainingWaitMillis();

  String describeSubject();
}
