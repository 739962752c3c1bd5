package dev.wayline.core.runtime;

import dev.wayline.core.async.TaskScope;
import dev.wayline.core.expiry.RootStalls;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.table.ExpiryIndex;
import dev.wayline.core.table.RowKey;
import java.util.function.Consumer;

/** Reports a root's rows once their deadlines have passed and {@link RootStalls} allows it. */
final class ExpiryTimer implements Cancellable {
  private static final long MIN_POLL_MILLIS = 2;
  private static final long MAX_POLL_MILLIS = 200;

  private final Loop loop;
  private final TaskScope scope;
  private final RootClock clock;
  private final RootStalls stalls;
  private final ExpiryIndex expiries;
  private final Runnable requestCommit;
  private final Consumer<RowKey> onExpired;
  private Cancellable timer = Cancellable.NONE;
  private long timerMillis = Long.MAX_VALUE;

  ExpiryTimer(
      Loop loop,
      TaskScope scope,
      RootClock clock,
      RootStalls stalls,
      ExpiryIndex expiries,
      Runnable requestCommit,
      Consumer<RowKey> onExpired) {
    this.loop = loop;
    this.scope = scope;
    this.clock = clock;
    this.stalls = stalls;
    this.expiries = expiries;
    this.requestCommit = requestCommit;
    this.onExpired = onExpired;
  }

  /** Starts the timer, once the root's rows are loaded. */
  void start() {
    expiries.setListener(this::scheduleExpiry);
  }

  void expireDueRows() {
    while (expiries.getNextMillis() <= clock.getMillis() && !clock.isStopped()) {
      long deadlineMillis = clock.toMonotonicMillis(expiries.getNextMillis());
      if (!stalls.tryExpire(deadlineMillis, loop.getMonotonicMillis(), requestCommit)) {
        // Otherwise a later row's commit, and with it its whole wait, would follow this expiry.
        long latestMillis = expiries.getLatestDueMillis(clock.getMillis());
        if (latestMillis > expiries.getNextMillis()
            && stalls.needsCommit(clock.toMonotonicMillis(latestMillis))) {
          requestCommit.run();
        }
        return;
      }
      onExpired.accept(expiries.pollNext());
    }
  }

  @Override
  public void cancel() {
    timer.cancel();
  }

  private void scheduleExpiry(long expiryMillis) {
    if (expiryMillis < timerMillis) {
      timer.cancel();
      timerMillis = expiryMillis;
      timer =
          scope.scheduleTask(
              computeDelayMillis(expiryMillis - clock.getMillis()),
              () -> {
                timerMillis = Long.MAX_VALUE;
                expireDueRows();
                scheduleExpiry(expiries.getNextMillis());
              });
    }
  }

  /** An overdue row is polled, less often the longer it has waited: other loops end stalls too. */
  private long computeDelayMillis(long remainingMillis) {
    if (clock.isStopped()) {
      return Math.max(remainingMillis, MAX_POLL_MILLIS);
    }
    if (remainingMillis > 0) {
      return remainingMillis;
    }
    long graceMillis = stalls.getAwaitedMillis() - loop.getMonotonicMillis();
    if (graceMillis > 0) {
      return Math.min(graceMillis, MAX_POLL_MILLIS);
    }
    long waitedMillis = Math.min(-remainingMillis, -graceMillis);
    return Math.clamp(waitedMillis / 8, MIN_POLL_MILLIS, MAX_POLL_MILLIS);
  }
}
