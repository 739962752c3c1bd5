package dev.wayline.core.admission;

import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;

/**
 * The calls of one loop that wait for one resource: CPU time, store requests, memory or a slot on a
 * partition. It is the admission policy for all of them: urgent calls get most of the starts, and
 * within a priority the flows take equal turns. See journal/decisions/admission.md.
 */
public final class AdmissionQueue {
  private static final long POLL_INTERVAL_MILLIS = 2;

  /** Below the Python library's first attempt timeout, after which it would send a second copy. */
  private static final int MAX_ENQUEUE_WAIT_MILLIS = 2000;

  /** For each refusal per admitted call. */
  private static final int RETRY_DELAY_STEP_MILLIS = 4000;

  /** Of 100 tasks. A flow has so few such calls that its ratio says little about the overload. */
  private static final int LARGE_BATCH_COST = 400;

  /** The most that each refusal in its flow adds to the delay of a large batch. */
  private static final int BATCH_RETRY_STEP_MILLIS = 250;

  /** Leaves three attempts within the libraries' default timeout. */
  private static final int MAX_RETRY_DELAY_MILLIS = 12_000;

  /** A completion that has waited this long for its start is late. */
  private static final long LATE_COMPLETION_MILLIS = 200;

  /** How long after the start of a late completion new work pays the penalty. */
  private static final long PENALTY_MILLIS = 100;

  private static final int PENALTY_FACTOR = 7;

  /** The penalty for a whole batch would delay the other flows of its class for seconds. */
  private static final int MAX_PENALIZED_COST = 8;

  private final Loop loop;
  private final Counters counters;

  // Each class gets a third of the share of the one before it. A strict order would starve it.
  private final ServiceClass urgentCalls = new ServiceClass(1);
  private final ServiceClass normalCalls = new ServiceClass(3);

  /**
   * While dequeues wait, messages accumulate, which fills batches and lets {@code next} deliver.
   */
  private final ServiceClass polls = new ServiceClass(9);

  private final List<ServiceClass> classes = List.of(urgentCalls, normalCalls, polls);

  /** The {@code virtualTime} of the class that started a call last. */
  private long virtualTime;

  private long penaltyEndMillis = Long.MIN_VALUE;
  private boolean isPollScheduled;

  public AdmissionQueue(Loop loop, Counters counters) {
    this.loop = loop;
    this.counters = counters;
  }

  public boolean isEmpty() {
    return getCallCount() == 0;
  }

  public int getCallCount() {
    return urgentCalls.calls.getElementCount()
        + normalCalls.calls.getElementCount()
        + polls.calls.getElementCount();
  }

  /**
   * Queues a call for {@link #startCalls}. {@code tryStart} returns false, and does nothing, if the
   * resource is not available.
   */
  public Cancellable addCall(AdmissionClass admissionClass, BooleanSupplier tryStart) {
    WaitingCall call = new WaitingCall(admissionClass, tryStart);
    getQueue(admissionClass).addLast(call);
    return call;
  }

  /** Queues a call that {@code onTimeout} ends unless it starts within {@code timeoutMillis}. */
  public void addCall(
      AdmissionClass admissionClass,
      BooleanSupplier tryStart,
      long timeoutMillis,
      Runnable onTimeout) {
    getQueue(admissionClass)
        .addLast(new TimedCall(admissionClass, tryStart, timeoutMillis, onTimeout));
  }

  /**
   * Returns a {@code retry_after_ms} if a new call is an enqueue that would wait too long, and must
   * be refused now. The delay is the flow's present wait, and grows with the flow's ratio of
   * refused to admitted calls, so that refusals take little CPU time, and yet a few refused calls
   * return soon.
   */
  public OptionalInt tryDeferCall(AdmissionClass admissionClass) {
    FairQueue.Flow<WaitingCall> flow =
        admissionClass.kind() == AdmissionClass.Kind.ENQUEUE
            ? normalCalls.calls.findFlow(admissionClass.flow())
            : null;
    if (flow == null) {
      return OptionalInt.empty();
    }
    // The first call's wait shows the flow's rate, unless it is as short as a pause of the loop.
    long nowMillis = loop.getMonotonicMillis();
    long waitedMillis = nowMillis - flow.getFirst().queuedMillis;
    double millisPerCost = (double) waitedMillis / flow.getFirst().initialFlowCost;
    if (waitedMillis < MAX_ENQUEUE_WAIT_MILLIS / 2
        || millisPerCost * flow.getTotalCost() <= MAX_ENQUEUE_WAIT_MILLIS) {
      return OptionalInt.empty();
    }
    flow.refusedCost += admissionClass.cost();
    flow.refusedCount++;
    double refusalRatio =
        (double) flow.refusedCost / Math.max(flow.getAddedCost(), flow.getTotalCost());
    double backoffMillis = RETRY_DELAY_STEP_MILLIS * refusalRatio;
    if (admissionClass.cost() >= LARGE_BATCH_COST) {
      backoffMillis =
          Math.min(backoffMillis, (double) (BATCH_RETRY_STEP_MILLIS * flow.refusedCount));
    }
    return OptionalInt.of((int) Math.min(MAX_RETRY_DELAY_MILLIS, waitedMillis + backoffMillis));
  }

  /** Returns how long the oldest call of {@code flowKey} has waited, or 0. */
  long getWaitMillis(Object flowKey) {
    long waitMillis = 0;
    for (ServiceClass serviceClass : classes) {
      FairQueue.Flow<WaitingCall> flow = serviceClass.calls.findFlow(flowKey);
      if (flow != null) {
        waitMillis = Math.max(waitMillis, loop.getMonotonicMillis() - flow.getFirst().queuedMillis);
      }
    }
    return waitMillis;
  }

  /** Starts a call at once if none is waiting. Otherwise it queues the call and polls. */
  public Cancellable submitCall(AdmissionClass admissionClass, BooleanSupplier tryStart) {
    if (isEmpty() && tryStart.getAsBoolean()) {
      return Cancellable.NONE;
    }
    pollUntilEmpty();
    return addCall(admissionClass, tryStart);
  }

  /** Starts calls until one finds the resource unavailable, or they have used {@code maxCost}. */
  public void startCalls(int maxCost) {
    for (int remainingCost = maxCost; remainingCost > 0 && !isEmpty(); ) {
      ServiceClass next = selectClass();
      WaitingCall call = next.calls.removeNext();
      if (!call.tryEndWait()) {
        next.calls.restoreNext(call);
        return;
      }
      remainingCost -= call.admissionClass.cost();
      virtualTime = next.virtualTime;
      next.virtualTime +=
          (long) next.costFactor * (call.admissionClass.cost() + computePenalty(call));
      recordIfLate(call);
    }
  }

  /**
   * Each job that starts adds a completion, so late completions must mostly end before new work
   * starts. They cannot keep it waiting for long, because they run out without it.
   */
  private int computePenalty(WaitingCall call) {
    return switch (call.admissionClass.kind()) {
      case ENDS_WORK, ENDS_JOB, REPLACES_WORK -> 0;
      case STARTS_WORK, ENQUEUE, POLL ->
          loop.getMonotonicMillis() < penaltyEndMillis
              ? PENALTY_FACTOR * Math.min(call.admissionClass.cost(), MAX_PENALIZED_COST)
              : 0;
    };
  }

  private void recordIfLate(WaitingCall call) {
    if (call.admissionClass.kind() == AdmissionClass.Kind.ENDS_JOB) {
      long nowMillis = loop.getMonotonicMillis();
      if (nowMillis - call.queuedMillis > LATE_COMPLETION_MILLIS) {
        penaltyEndMillis = nowMillis + PENALTY_MILLIS;
      }
    }
  }

  /** Keeps starting calls, for a resource that other loops or the passing of time release. */
  public void pollUntilEmpty() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      loop.schedule(POLL_INTERVAL_MILLIS, this::runPoll);
    }
  }

  private void runPoll() {
    isPollScheduled = false;
    if (!isEmpty()) {
      pollUntilEmpty();
      startCalls(Integer.MAX_VALUE);
    }
  }

  private FairQueue<WaitingCall> getQueue(AdmissionClass admissionClass) {
    return switch (admissionClass.kind()) {
      case ENDS_WORK, ENDS_JOB -> urgentCalls.calls;
      case REPLACES_WORK, STARTS_WORK, ENQUEUE -> normalCalls.calls;
      case POLL -> polls.calls;
    };
  }

  private ServiceClass selectClass() {
    ServiceClass earliest = urgentCalls;
    for (ServiceClass candidate : classes) {
      // A class saves up no share while it is empty.
      candidate.virtualTime = Math.max(candidate.virtualTime, virtualTime);
      if (earliest.calls.isEmpty()
          || (!candidate.calls.isEmpty() && candidate.virtualTime < earliest.virtualTime)) {
        earliest = candidate;
      }
    }
    return earliest;
  }

  /** Stride scheduling: the class with the lowest {@code virtualTime} starts the next call. */
  private static final class ServiceClass {
    final FairQueue<WaitingCall> calls = new FairQueue<>(call -> call.admissionClass);
    final int costFactor;
    long virtualTime;

    ServiceClass(int costFactor) {
      this.costFactor = costFactor;
    }
  }

  private class WaitingCall implements Cancellable {
    final AdmissionClass admissionClass;
    final long queuedMillis = loop.getMonotonicMillis();

    /** The cost of this call, and of those that its flow had when it arrived. */
    final long initialFlowCost;

    private final BooleanSupplier tryStart;

    WaitingCall(AdmissionClass admissionClass, BooleanSupplier tryStart) {
      this.admissionClass = admissionClass;
      this.tryStart = tryStart;
      FairQueue.Flow<WaitingCall> flow = getQueue(admissionClass).findFlow(admissionClass.flow());
      initialFlowCost = (flow == null ? 0 : flow.getTotalCost()) + admissionClass.cost();
    }

    /** A call that throws may have been applied, so its timeout must not refuse it later. */
    boolean tryEndWait() {
      boolean hasStarted = true;
      try {
        hasStarted = tryStart.getAsBoolean();
        return hasStarted;
      } finally {
        if (hasStarted) {
          endWait();
        }
      }
    }

    void endWait() {}

    @Override
    public void cancel() {
      getQueue(admissionClass).removeElement(this);
    }
  }

  /** Only these count as delayed: a long poll without a timeout would have waited anyway. */
  private final class TimedCall extends WaitingCall {
    private final Cancellable timer;

    TimedCall(
        AdmissionClass admissionClass,
        BooleanSupplier tryStart,
        long timeoutMillis,
        Runnable onTimeout) {
      super(admissionClass, tryStart);
      timer =
          loop.schedule(
              Math.max(0, timeoutMillis),
              () -> {
                cancel();
                endWait();
                onTimeout.run();
              });
    }

    @Override
    void endWait() {
      timer.cancel();
      counters.incrementCounter(Counter.ADMISSION_DELAYED_CALLS);
      counters.addToCounter(
          Counter.ADMISSION_DELAY_MILLISECONDS, loop.getMonotonicMillis() - queuedMillis);
    }
  }
}
