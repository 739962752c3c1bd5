package dev.wayline.core.queue.enqueue;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.runtime.CallView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Slows the producers of an ordered queue to the rate of its sequencer. Each task there becomes a
 * row that is far larger than its data, and has no priority or delay until the sequencer reaches
 * it.
 */
public final class ArrivalLimit {
  /** A call is admitted while fewer tasks are unsequenced or unconfirmed, so it can exceed this. */
  private static final int MAX_ADMITTED_TASK_COUNT = 4000;

  private static final int MAX_WAITING_TASK_COUNT = 100_000;
  private static final long MIN_UNFLUSHED_LIMIT_BYTES = 1 << 20;
  private static final int MAX_WAIT_MILLIS = 2000;
  private static final long POLL_MILLIS = 20;

  private final Partition partition;
  private final DeliveryScheduler scheduler;
  private final Map<CallView, Integer> admittedTaskCounts = new LinkedHashMap<>(0);
  private final SequencedMap<CallView, Waiter> waiters = new LinkedHashMap<>(0);

  private int admittedTaskCount;
  private int waitingTaskCount;
  private boolean isPolling;

  private record Waiter(int taskCount, Runnable restartCall) {}

  ArrivalLimit(Partition partition, DeliveryScheduler scheduler) {
    this.partition = partition;
    this.scheduler = scheduler;
  }

  boolean isIdle() {
    return waiters.isEmpty();
  }

  /**
   * Returns whether {@code call} may store {@code batches} now. Otherwise it fails with {@code
   * OVERLOADED}, or {@code restartCall} runs once it is admitted.
   */
  public boolean tryAdmitCall(CallView call, List<NewBatch> batches, Runnable restartCall) {
    int taskCount = admittedTaskCounts.containsKey(call) ? 0 : countSequencedTasks(batches);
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

  private int countSequencedTasks(List<NewBatch> batches) {
    return partition.isOrdered()
        ? batches.stream().filter(NewBatch::getHasTasks).mapToInt(NewBatch::getMessageCount).sum()
        : 0;
  }

  private boolean hasSpace() {
    return admittedTaskCount + scheduler.getSubqueues().sequencer.getArrivalCount()
            < MAX_ADMITTED_TASK_COUNT
        && !needsFlush();
  }

  /** A sequencer that needs no reads is faster than the flush of the rows that it produces. */
  private boolean needsFlush() {
    return partition.table.estimateUnflushedMemoryBytes()
        > Math.max(partition.getLimits().stateBytes() / 8, MIN_UNFLUSHED_LIMIT_BYTES);
  }

  private void admitCall(CallView call, int taskCount) {
    admittedTaskCounts.put(call, taskCount);
    admittedTaskCount += taskCount;
  }

  private void refuseCall(CallView call) {
    partition.effects.sendFailure(
        call, FailureCode.OVERLOADED, "exceeds the rate of new tasks with ordered_by_key");
  }

  private void schedulePoll() {
    if (!isPolling) {
      isPolling = true;
      partition.effects.scheduleTask(POLL_MILLIS, this::admitWaiters);
    }
  }

  private void admitWaiters() {
    isPolling = false;
    admittedTaskCounts.keySet().removeIf(call -> !call.isLive());
    admittedTaskCount = admittedTaskCounts.values().stream().mapToInt(Integer::intValue).sum();
    while (!waiters.isEmpty()) {
      CallView call = waiters.sequencedKeySet().getFirst();
      if (!hasSpace()
          && call.getMillisUntil(partition.root.getMonotonicMillis()) < MAX_WAIT_MILLIS) {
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
      partition.effects.startFlush();
    }
    if (admittedTaskCount + waitingTaskCount > 0) {
      schedulePoll();
    }
  }
}
