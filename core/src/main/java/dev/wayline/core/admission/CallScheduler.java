package dev.wayline.core.admission;

import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one loop starts a request or a command. Calls start only during a time slice, and
 * the next slice begins after the loop has polled its sockets and run its other tasks. An overload
 * therefore accumulates here, where it delays neither renewals nor calls that have started. On a
 * loop that keeps up, the slices overlap and no call waits. See journal/admission.md.
 */
public final class CallScheduler {
  private static final long SLICE_MILLIS = 20;

  /** Urgent calls get this many times the share of normal ones. A strict order starves those. */
  private static final int URGENT_WEIGHT = 3;

  private final Loop loop;
  private final Counters counters;
  private final FairQueue<WaitingCall> urgentCalls = new FairQueue<>(call -> call.cost);
  private final FairQueue<WaitingCall> normalCalls = new FairQueue<>(call -> call.cost);
  private long sliceEndMillis;
  private int urgentCredit;
  private boolean isNextSliceScheduled;
  private boolean isStartingCalls;

  public CallScheduler(Loop loop, Counters counters) {
    this.loop = loop;
    this.counters = counters;
  }

  /** Returns whether a call may start at once. Otherwise it must go to {@link #queueCall}. */
  public boolean tryStartCall(Priority priority) {
    if (priority == Priority.RENEWAL) {
      return true;
    }
    if (!isNextSliceScheduled) {
      startSlice();
    }
    return !isStartingCalls && !hasWaitingCalls() && loop.getMonotonicMillis() < sliceEndMillis;
  }

  /** Runs {@code start} in its turn, or {@code onTimeout} after the demand's maximum delay. */
  public void queueCall(Demand demand, long elapsedMillis, Runnable start, Runnable onTimeout) {
    WaitingCall call = new WaitingCall(demand.cost(), start);
    call.timer =
        loop.schedule(
            Math.max(0, demand.maxDelayMillis() - elapsedMillis), () -> call.endWait(onTimeout));
    (demand.priority() == Priority.NORMAL ? normalCalls : urgentCalls)
        .addElement(demand.flow(), call);
  }

  private boolean hasWaitingCalls() {
    return !urgentCalls.isEmpty() || !normalCalls.isEmpty();
  }

  private void startSlice() {
    sliceEndMillis = loop.getMonotonicMillis() + SLICE_MILLIS;
    isNextSliceScheduled = true;
    loop.schedule(SLICE_MILLIS / 2, this::startNextSlice);
  }

  private void startNextSlice() {
    isNextSliceScheduled = false;
    if (hasWaitingCalls()) {
      startSlice();
      if (!isStartingCalls) {
        startWaitingCalls();
      }
    }
  }

  /** Each step ends behind the tasks of its calls, so that the slice counts their time too. */
  private void startWaitingCalls() {
    isStartingCalls = hasWaitingCalls() && loop.getMonotonicMillis() < sliceEndMillis;
    if (!isStartingCalls) {
      return;
    }
    // The more calls start in one step, the more of them share each commit and each packet.
    int remainingCost =
        FairQueue.getTurnCost(urgentCalls.getElementCount() + normalCalls.getElementCount());
    while (remainingCost > 0 && hasWaitingCalls()) {
      WaitingCall call = removeNextCall();
      remainingCost -= call.cost;
      loop.execute(call);
    }
    loop.execute(this::startWaitingCalls);
  }

  private WaitingCall removeNextCall() {
    if (urgentCalls.isEmpty() || normalCalls.isEmpty()) {
      urgentCredit = 0;
      return (urgentCalls.isEmpty() ? normalCalls : urgentCalls).removeNext();
    }
    boolean isUrgent = urgentCredit >= 0;
    WaitingCall call = (isUrgent ? urgentCalls : normalCalls).removeNext();
    urgentCredit += isUrgent ? -call.cost : URGENT_WEIGHT * call.cost;
    return call;
  }

  /** After its timeout it stays in its queue, without cost and without its data. */
  private final class WaitingCall implements Runnable {
    private final long queuedMillis = loop.getMonotonicMillis();
    private int cost;
    private @Nullable Runnable start;
    private Cancellable timer = Cancellable.NONE;

    WaitingCall(int cost, Runnable start) {
      this.cost = cost;
      this.start = start;
    }

    @Override
    public void run() {
      if (start != null) {
        endWait(start);
      }
    }

    void endWait(Runnable continuation) {
      start = null;
      cost = 0;
      timer.cancel();
      counters.incrementCounter(Counter.ADMISSION_DELAYED_CALLS);
      counters.addToCounter(
          Counter.ADMISSION_DELAY_MILLISECONDS, loop.getMonotonicMillis() - queuedMillis);
      continuation.run();
    }
  }
}
