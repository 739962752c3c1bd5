package dev.wayline.bench.measure;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/**
 * Computes the wait, the delivery delay and the cycle latency of the tasks that this generator has
 * enqueued, from their events in the order of time. Not thread-safe.
 */
public final class TaskLedger {
  /** A slower enqueue counts toward the wait. */
  private static final long MAX_ENQUEUE_MICROS = 300_000;

  private final KeyTable keys;
  private final Map<Long, Task> tasksById = new HashMap<>();
  private final Map<Long, Attempt> attemptsById = new HashMap<>();

  private static final class Task {
    final long scheduledMicros;
    long readyMicros;
    boolean wasDelivered;
    boolean isEnqueueAnswered;

    /** False once its cycle latency is recorded as a miss, or left out for a crash or a pause. */
    boolean isTimed = true;

    /** Set when the task has finished before its enqueue was answered. */
    long excludedMicros = -1;

    Task(long scheduledMicros, long readyMicros) {
      this.scheduledMicros = scheduledMicros;
      this.readyMicros = readyMicros;
    }
  }

  private static final class Attempt {
    final TaskEvent.Delivered delivery;
    final long startMicros;
    long waitMicros;
    long blockedMicros;

    Attempt(TaskEvent.Delivered delivery, long dequeueMicros) {
      this.delivery = delivery;
      startMicros = delivery.micros() - dequeueMicros;
      waitMicros = dequeueMicros;
    }
  }

  public TaskLedger(KeyTable keys) {
    this.keys = keys;
  }

  void applyEvent(TaskEvent event, Measurements measurements) {
    switch (event) {
      case TaskEvent.EnqueueSent sent ->
          tasksById.put(
              sent.taskId(), new Task(sent.scheduledMicros(), sent.micros() + MAX_ENQUEUE_MICROS));
      case TaskEvent.EnqueueAnswered answer -> endEnqueue(answer, measurements);
      case TaskEvent.Delivered delivery -> beginAttempt(delivery, measurements);
      case TaskEvent.TaskHidden hidden -> {
        Task task = tasksById.get(hidden.taskId());
        if (task != null) {
          task.readyMicros = hidden.untilMicros();
        }
      }
      case TaskEvent.KeyAcquired acquired -> endAcquire(acquired);
      case TaskEvent.KeyHeld held -> keys.setHeldUntil(held.keyIndex(), held.untilMicros());
      case TaskEvent.AttemptEnded end -> endAttempt(end, measurements);
    }
  }

  private void endEnqueue(TaskEvent.EnqueueAnswered answer, Measurements measurements) {
    Task task = requireNonNull(tasksById.get(answer.taskId()));
    task.isEnqueueAnswered = true;
    if (!answer.hasSucceeded()) {
      recordCycle(task, answer.micros(), Snapshot.MAX_MICROS, measurements);
    } else if (!task.wasDelivered) {
      task.readyMicros = Math.min(task.readyMicros, answer.micros());
    }
    if (task.excludedMicros >= 0) {
      tasksById.remove(answer.taskId());
      recordCycle(
          task,
          answer.micros(),
          answer.micros() - task.scheduledMicros - task.excludedMicros,
          measurements);
    }
  }

  private void beginAttempt(TaskEvent.Delivered delivery, Measurements measurements) {
    // A task is absent if it is delivered after its completion, which the checker judges.
    Task task = tasksById.get(delivery.taskId());
    long fromMicros = Math.max(delivery.idleSinceMicros(), task == null ? 0 : task.readyMicros);
    Attempt attempt = new Attempt(delivery, computeDequeueMicros(delivery, fromMicros));
    attemptsById.put(delivery.attemptId(), attempt);
    if (task != null) {
      long delayMicros = computeDequeueMicros(delivery, task.scheduledMicros);
      attempt.blockedMicros = delivery.micros() - task.scheduledMicros - delayMicros;
      if (!task.wasDelivered) {
        task.wasDelivered = true;
        measurements.recordTaskDelivery(task.scheduledMicros, delivery.micros(), delayMicros);
      }
    }
  }

  private long computeDequeueMicros(TaskEvent.Delivered delivery, long fromMicros) {
    return delivery.holdsKey()
        ? keys.computeUnblockedMicros(delivery.keyIndex(), fromMicros, delivery.micros())
        : Math.max(0, delivery.micros() - fromMicros);
  }

  private void endAcquire(TaskEvent.KeyAcquired acquired) {
    Attempt attempt = requireNonNull(attemptsById.get(acquired.attemptId()));
    long unblockedMicros =
        keys.computeUnblockedMicros(
            attempt.delivery.keyIndex(), acquired.startMicros(), acquired.micros());
    attempt.waitMicros += unblockedMicros;
    attempt.blockedMicros += acquired.micros() - acquired.startMicros() - unblockedMicros;
  }

  private void endAttempt(TaskEvent.AttemptEnded end, Measurements measurements) {
    Attempt attempt = requireNonNull(attemptsById.remove(end.attemptId()));
    if (!end.isDisrupted()) {
      long waitMicros =
          end.isFinished() ? attempt.waitMicros + end.callMicros() : Snapshot.MAX_MICROS;
      if (isCounted(end, waitMicros)) {
        measurements.recordWait(attempt.startMicros, end.micros(), waitMicros);
      }
    }
    Task task = tasksById.get(attempt.delivery.taskId());
    if (task != null) {
      endCycle(task, attempt, end, measurements);
    }
  }

  private void endCycle(
      Task task, Attempt attempt, TaskEvent.AttemptEnded end, Measurements measurements) {
    task.isTimed &= !end.isDisrupted();
    long excludedMicros = Math.max(0, attempt.blockedMicros) + end.workMicros();
    if (!end.isFinished()) {
      recordCycle(task, end.micros(), Snapshot.MAX_MICROS, measurements);
    } else if (!task.isEnqueueAnswered) {
      task.excludedMicros = excludedMicros;
    } else {
      tasksById.remove(attempt.delivery.taskId());
      long latencyMicros = end.micros() - task.scheduledMicros - excludedMicros;
      if (isCounted(end, latencyMicros)) {
        recordCycle(task, end.micros(), latencyMicros, measurements);
      }
    }
  }

  /** An accelerated attempt ends on an idle cluster, so it may only make the result worse. */
  private static boolean isCounted(TaskEvent.AttemptEnded end, long valueMicros) {
    return !end.isAccelerated() || valueMicros > Measurements.WAIT_LIMIT_MICROS;
  }

  private static void recordCycle(
      Task task, long endMicros, long latencyMicros, Measurements measurements) {
    if (task.isTimed) {
      task.isTimed = false;
      measurements.recordCycleLatency(task.scheduledMicros, endMicros, latencyMicros);
    }
  }
}
