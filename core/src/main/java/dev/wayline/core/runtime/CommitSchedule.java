package dev.wayline.core.runtime;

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
  private final Runnable onDelayEnd;
  private @Nullable LingerTimer lingerTimer;
  private Cancellable timer = Cancellable.NONE;
  private boolean isLingering;

  CommitSchedule(RootId id, LoopContext context, Runnable onDelayEnd) {
    this.id = id;
    this.context = context;
    this.loop = context.storage().loop();
    this.onDelayEnd = onDelayEnd;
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
      isLingering = true;
      timer = loop.schedule(lingerMillis, this::endDelay);
    }
    return lingerMillis > 0;
  }

  /** Notes a grant that a log has confirmed. A log needs no linger, since its entries overlap. */
  void expectRelease(String key) {
    if (lingerTimer == null) {
      lingerTimer = new LingerTimer(loop);
    }
    var _ = lingerTimer.startLinger(key, 0);
  }

  /** Returns whether {@code call}, which must have been applied, is the awaited release. */
  boolean recordCall(Call call) {
    boolean isAwaited = lingerTimer != null && lingerTimer.recordCall(call);
    if (isAwaited && isLingering) {
      endDelay();
    }
    return isAwaited;
  }

  @Override
  public void cancel() {
    timer.cancel();
    isLingering = false;
  }

  private void endDelay() {
    cancel();
    onDelayEnd.run();
  }
}
