package dev.wayline.core.runtime;

import dev.wayline.core.expiry.RootConflicts;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.RootRef;
import org.jspecify.annotations.Nullable;

/** Decides how long a root waits between the end of one CAS and the start of the next. */
final class CommitSchedule implements Cancellable {
  private final RootId id;
  private final LoopContext context;
  private final Loop loop;
  private final WritePauses pauses;
  private final Runnable onDelayEnd;
  private @Nullable LingerTimer lingerTimer;
  private Cancellable timer = Cancellable.NONE;
  private Delay delay = Delay.NONE;

  private enum Delay {
    NONE,
    /** Collects more calls for the next commit. */
    LINGER,
    /** Lets another owner commit; see {@link WritePauses}. */
    PAUSE
  }

  CommitSchedule(RootId id, LoopContext context, Runnable onDelayEnd) {
    this.id = id;
    this.context = context;
    this.loop = context.storage().loop();
    this.onDelayEnd = onDelayEnd;
    RootConflicts conflicts = context.storage().stalls().getConflicts();
    this.pauses = new WritePauses(() -> conflicts.getPeerStallStartMillis(id.getStableHash()));
  }

  /** {@code deadlineMillis} is the earliest deadline of the version that was just committed. */
  boolean tryStartPause(long deadlineMillis) {
    if (!pauses.tryStartPause(deadlineMillis, loop.getMonotonicMillis())) {
      return false;
    }
    delay = Delay.PAUSE;
    timer = loop.schedule(WritePauses.POLL_MILLIS, this::continuePause);
    return true;
  }

  /** Follows a write that took {@code writeMillis}; see {@link Root#expectRelease}. */
  boolean tryStartLinger(@Nullable String expectedReleaseKey, long writeMillis) {
    if (lingerTimer == null && expectedReleaseKey != null) {
      lingerTimer = new LingerTimer(loop);
    }
    long lingerMillis =
        lingerTimer == null ? 0 : lingerTimer.startLinger(expectedReleaseKey, writeMillis);
    if (id.kind() == RootRef.Kind.QUEUE) {
      // Partitions would otherwise take the writes that a throttling store leaves for keys.
      lingerMillis = context.storage().store().getBatchDelayMillis();
    }
    if (!id.isSingleKey() && expectedReleaseKey == null) {
      lingerMillis = Math.max(lingerMillis, context.pacer().computeIntervalMillis() - writeMillis);
    }
    if (lingerMillis > 0) {
      delay = Delay.LINGER;
      timer = loop.schedule(lingerMillis, this::endDelay);
    }
    return lingerMillis > 0;
  }

  boolean isPaused() {
    return delay == Delay.PAUSE;
  }

  /** Ends a linger that waits for {@code call}, which must have been applied. */
  void recordCall(Call call) {
    if (lingerTimer != null && lingerTimer.recordCall(call) && delay == Delay.LINGER) {
      endDelay();
    }
  }

  @Override
  public void cancel() {
    timer.cancel();
    delay = Delay.NONE;
  }

  private void continuePause() {
    if (pauses.tryEndPause(loop.getMonotonicMillis())) {
      endDelay();
    } else {
      timer = loop.schedule(WritePauses.POLL_MILLIS, this::continuePause);
    }
  }

  private void endDelay() {
    cancel();
    onDelayEnd.run();
  }
}
