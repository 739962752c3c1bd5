package dev.wayline.core.admission;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Loop;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides when one loop starts a request or a command. Calls start only during a time slice, and
 * the next slice begins after the loop has polled its sockets and run its other tasks. An overload
 * therefore accumulates here, where it delays neither renewals nor calls that have started. On a
 * loop that keeps up, the slices overlap and no call waits. See journal/decisions/admission.md.
 */
public final class CallScheduler {
  /** An enqueue that starts later than this after its arrival slows its producer. */
  public static final long CONGESTION_MILLIS = 300;

  private static final long SLICE_MILLIS = 20;

  /** The cost of the calls that start between two rounds of the loop's other tasks. */
  private static final int STEP_COST = 512;

  /**
   * Another tenant's call waits for a slice at each of its hops, so a flood gets shorter slices and
   * steps. In a general overload those would cost goodput. See journal/decisions/tenant-flood.md.
   */
  private static final int FLOOD_DIVISOR = 5;

  private static final Failure REFUSAL =
      Failures.create(FailureCode.OVERLOADED, "The server lacks CPU time for the request; retry");

  private final Loop loop;
  private final Counters counters;
  private final AdmissionQueue waitingCalls;
  private final HeavyHitterDetector heavyHitterDetector = new HeavyHitterDetector();
  private long sliceEndMillis;
  private boolean isNextSliceScheduled;
  private boolean isStartingCalls;

  public CallScheduler(Loop loop, Counters counters) {
    this.loop = loop;
    this.counters = counters;
    this.waitingCalls = new AdmissionQueue(loop, counters);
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

  /** Runs {@code start} in its turn, or {@code refuse} if that is too far away. */
  public void queueCall(
      AdmissionClass admissionClass, long elapsedMillis, Runnable start, Consumer<Failure> refuse) {
    heavyHitterDetector.recordCall(admissionClass);
    OptionalInt retryDelayMillis = waitingCalls.tryDeferCall(admissionClass);
    if (retryDelayMillis.isPresent()) {
      refuse.accept(createRefusal(retryDelayMillis.getAsInt()));
      return;
    }
    long queuedMillis = loop.getMonotonicMillis();
    BooleanSupplier tryStart =
        () -> {
          counters.addToCounter(
              Counter.ADMISSION_CPU_DELAY_MILLISECONDS, loop.getMonotonicMillis() - queuedMillis);
          start.run();
          return true;
        };
    // A producer whose enqueue has timed out would find the same queue if it returned at once.
    long minDelayMillis =
        admissionClass.kind() == AdmissionClass.Kind.ENQUEUE ? admissionClass.maxDelayMillis() : 0;
    waitingCalls.addCall(
        admissionClass,
        tryStart,
        admissionClass.maxDelayMillis() - elapsedMillis,
        () -> refuse.accept(createRefusal((int) minDelayMillis)));
  }

  /** Returns how long the completions of {@code queue} wait for this loop. */
  public long getCompletionDelayMillis(String queue) {
    return hasWaitingCalls()
        ? waitingCalls.getWaitMillis(AdmissionClass.getCompletionFlow(queue))
        : 0;
  }

  /** Returns how long the dequeue requests of {@code queue} wait for this loop. */
  public long getPollDelayMillis(String queue) {
    return waitingCalls.getWaitMillis(AdmissionClass.getPollFlow(queue));
  }

  private static Failure createRefusal(int minDelayMillis) {
    return REFUSAL.toBuilder()
        .setRetryAfterMs(Math.max(REFUSAL.getRetryAfterMs(), minDelayMillis))
        .build();
  }

  private boolean hasWaitingCalls() {
    return !waitingCalls.isEmpty();
  }

  private int getDivisor() {
    return hasWaitingCalls() && heavyHitterDetector.isFlooded() ? FLOOD_DIVISOR : 1;
  }

  private void startSlice() {
    long sliceMillis = SLICE_MILLIS / getDivisor();
    sliceEndMillis = loop.getMonotonicMillis() + sliceMillis;
    isNextSliceScheduled = true;
    loop.schedule(sliceMillis / 2, this::startNextSlice);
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
    if (isStartingCalls) {
      try {
        waitingCalls.startCalls(STEP_COST / getDivisor());
      } finally {
        loop.execute(this::startWaitingCalls);
      }
    }
  }
}
