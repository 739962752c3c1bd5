package dev.wayline.core.runtime;

import com.google.common.primitives.Longs;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.table.ExpiryIndex;
import dev.wayline.core.table.RowKey;
import java.util.function.Consumer;

/** Reports a root's rows at their deadlines, or after the grace period that follows an outage. */
final class ExpiryTimer implements Cancellable {
  private static final long OVERDUE_CHECK_MILLIS = 200;

  private final Loop loop;
  private final ServiceClock serviceClock;
  private final TaskScope scope;
  private final RootClock clock;
  private final CommitStalls stalls;
  private final ExpiryIndex expiries;
  private final Consumer<RowKey> onExpired;
  private Cancellable timer = Cancellable.NONE;
  private long timerMillis = Long.MAX_VALUE;
  private long skippedGraceEndMillis = Long.MIN_VALUE;

  ExpiryTimer(
      LoopContext context,
      TaskScope scope,
      RootClock clock,
      CommitStalls stalls,
      ExpiryIndex expiries,
      Consumer<RowKey> onExpired) {
    this.loop = context.storage().loop();
    this.serviceClock = context.serviceClock();
    this.scope = scope;
    this.clock = clock;
    this.stalls = stalls;
    this.expiries = expiries;
    this.onExpired = onExpired;
  }

  /** Starts the timer, once the root's rows are loaded. */
  void start() {
    // A root that is loaded without deadlines has no holder that the grace period could serve.
    if (expiries.isEmpty()) {
      skippedGraceEndMillis = serviceClock.getGraceEndMillis(loop.getMonotonicMillis());
    }
    expiries.setListener(this::scheduleExpiry);
  }

  void expireDueRows() {
    long clockMillis = clock.getMillis();
    if (expiries.getNextMillis() <= clockMillis && getRemainingGraceMillis() == 0) {
      long delayMillis = stalls.getExpiryDelayMillis(loop.getMonotonicMillis());
      while (expiries.getNextMillis() <= clockMillis - delayMillis) {
        onExpired.accept(expiries.pollNext());
      }
    }
  }

  @Override
  public void cancel() {
    timer.cancel();
  }

  private long getRemainingGraceMillis() {
    long nowMillis = loop.getMonotonicMillis();
    long endMillis = serviceClock.getGraceEndMillis(nowMillis);
    return endMillis > Math.max(nowMillis, skippedGraceEndMillis) ? endMillis - nowMillis : 0;
  }

  private void scheduleExpiry(long expiryMillis) {
    if (expiryMillis < timerMillis) {
      timer.cancel();
      timerMillis = expiryMillis;
      boolean isDelayed = stalls.getExpiryDelayMillis(loop.getMonotonicMillis()) > 0;
      timer =
          scope.scheduleTask(
              Longs.max(
                  expiryMillis - clock.getMillis(),
                  getRemainingGraceMillis(),
                  isDelayed ? OVERDUE_CHECK_MILLIS : 0),
              () -> {
                timerMillis = Long.MAX_VALUE;
                expireDueRows();
                scheduleExpiry(expiries.getNextMillis());
              });
    }
  }
}
