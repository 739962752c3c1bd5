package dev.wayline.core.queue;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.lane.SharedScan;
import dev.wayline.core.proto.NewRun;
import dev.wayline.core.runtime.Call;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Slows the producers of an ordered queue to the rate of its sequencer. Each task there becomes a
 * row that is far larger than its data, and has no priority or delay until the sequencer reaches
 * it.
 */
final class ArrivalLimit {
  /** A call is admitted while fewer tasks are unsequenced or unconfirmed, so it can exceed this. */
  private static final int MAX_ADMITTED_TASK_COUNT = 4000;

  private static final int MAX_WAITING_TASK_COUNT = 100_000;
  private static final long MIN_UNFLUSHED_LIMIT_BYTES = 1 << 20;
  private static final int MAX_WAIT_MILLIS = 2000;
  private static final long POLL_MILLIS = 20;

  /** A pause outlasts its call, or each retry could find the sequencer as far behind again. */
  private static final int MAX_PAUSE_MILLIS = 10_000;

  private final Partition partition;
  private final Backlog backlog;
  private final Map<Call, Integer> admittedTaskCounts = new LinkedHashMap<>(0);
  private final SequencedMap<Call, Waiter> waiters = new LinkedHashMap<>(0);
  private final Set<Call> pausingCalls = new HashSet<>(0);
  private int admittedTaskCount;
  private int waitingTaskCount;
  private boolean isPolling;

  private record Waiter(int taskCount, Runnable restartCall) {}

  ArrivalLimit(Partition partition, Backlog backlog) {
    this.partition = partition;
    this.backlog = backlog;
  }

  boolean isIdle() {
    return waiters.isEmpty() && pausingCalls.isEmpty();
  }

  /**
   * Returns whether {@code call} may store {@code runs} now. Otherwise it fails with {@code
   * OVERLOADED}, or {@code restartCall} runs once it is admitted.
   */
  boolean tryAdmitCall(Call call, List<NewRun> runs, Runnable restartCall) {
    int taskCount = admittedTaskCounts.containsKey(call) ? 0 : countSequencedTasks(runs);
    if (taskCount == 0) {
      return true;
    }
    schedulePoll();
    if (waiters.isEmpty() && hasSpace()) {
      admitCall(call, taskCount);
      return true;
    }
    if (waitingTaskCount >= MAX_WAITING_TASK_COUNT) {
      refuseCall(call);
    } else if (waiters.putIfAbsent(call, new Waiter(taskCount, restartCall)) == null) {
      waitingTaskCount += taskCount;
    }
    return false;
  }

  /**
   * Runs {@code action} while every task is sequenced, or fails {@code call}. No producer is
   * admitted until then, since busy ones would never let the sequencer catch up.
   */
  void awaitSequencer(Call call, Runnable closeRun, Runnable action) {
    closeRun.run();
    backlog.getLanes().sequencer.advance();
    pausingCalls.remove(call);
    int waitMillis = call.getMillisUntil(partition.root.getLoop().getMonotonicMillis());
    // A conversion can take minutes, for which the queue's settings must stay readable.
    if (backlog.converter.isActive() ? waitMillis > MAX_WAIT_MILLIS : !needsPause()) {
      if (call.isLive()) {
        action.run();
      }
      return;
    }
    if (call.isLive() && waitMillis > call.getCommand().getTimeoutMs() / 2) {
      failAsUnsequenced(call);
    }
    if (waitMillis < MAX_PAUSE_MILLIS) {
      if (needsPause()) {
        pausingCalls.add(call);
      }
      partition.scope.scheduleTask(
          POLL_MILLIS,
          () ->
              // The delay of a newly sequenced task may have ended already.
              SharedScan.runAll(
                  backlog.listScans(/* includesAge= */ false),
                  () -> awaitSequencer(call, closeRun, action)));
    }
  }

  /** Extends a present pause until {@code call}, often a retry, reaches {@link #awaitSequencer}. */
  void joinPause(Call call) {
    if (!pausingCalls.isEmpty() && needsPause()) {
      pausingCalls.add(call);
    }
  }

  private boolean needsPause() {
    return backlog.getLanes().sequencer.hasPendingArrivals() && !backlog.converter.isActive();
  }

  static void failAsUnsequenced(Call call) {
    call.sendFailure(FailureCode.UNAVAILABLE, "must wait until its tasks are ordered by key");
  }

  private int countSequencedTasks(List<NewRun> runs) {
    return partition.isOrdered()
        ? runs.stream().filter(NewRun::getHasTasks).mapToInt(NewRun::getMessageCount).sum()
        : 0;
  }

  private boolean hasSpace() {
    return admittedTaskCount + backlog.getLanes().sequencer.getArrivalCount()
            < MAX_ADMITTED_TASK_COUNT
        && pausingCalls.isEmpty()
        && !needsFlush();
  }

  /** A sequencer that needs no reads is faster than the flush of the rows that it produces. */
  private boolean needsFlush() {
    return partition.table.estimateUnflushedMemoryBytes()
        > Math.max(partition.getLimits().stateBytes() / 8, MIN_UNFLUSHED_LIMIT_BYTES);
  }

  private void admitCall(Call call, int taskCount) {
    admittedTaskCounts.put(call, taskCount);
    admittedTaskCount += taskCount;
  }

  private static void refuseCall(Call call) {
    call.sendFailure(FailureCode.OVERLOADED, "exceeds the rate of new tasks with ordered_by_key");
  }

  private void schedulePoll() {
    if (!isPolling) {
      isPolling = true;
      partition.scope.scheduleTask(POLL_MILLIS, this::admitWaiters);
    }
  }

  private void admitWaiters() {
    isPolling = false;
    admittedTaskCounts.keySet().removeIf(call -> !call.isLive());
    admittedTaskCount = admittedTaskCounts.values().stream().mapToInt(Integer::intValue).sum();
    while (!waiters.isEmpty()) {
      Call call = waiters.sequencedKeySet().getFirst();
      if (!hasSpace()
          && call.getMillisUntil(partition.root.getLoop().getMonotonicMillis()) < MAX_WAIT_MILLIS) {
        break;
      }
      Waiter waiter = requireNonNull(waiters.remove(call));
      waitingTaskCount -= waiter.taskCount;
      if (hasSpace()) {
        admitCall(call, waiter.taskCount);
        waiter.restartCall.run();
      } else {
        refuseCall(call);
      }
    }
    if (!waiters.isEmpty() && needsFlush()) {
      // Only a commit would start one otherwise, and the waiters cause none.
      partition.root.getCompactor().startFlush();
    }
    if (admittedTaskCount + waitingTaskCount > 0) {
      schedulePoll();
    }
  }
}
