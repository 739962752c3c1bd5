package dev.wayline.bench.measure;

/** What a producer or a worker tells the {@link TaskLedger} that has the task's key. */
public sealed interface TaskEvent {
  long micros();

  record EnqueueSent(long micros, long taskId, long scheduledMicros) implements TaskEvent {}

  record EnqueueAnswered(long micros, long taskId, boolean hasSucceeded) implements TaskEvent {}

  /** Begins an attempt of a worker that has asked for a task since {@code idleSinceMicros}. */
  record Delivered(
      long micros,
      long attemptId,
      long taskId,
      int keyIndex,
      boolean holdsKey,
      long idleSinceMicros)
      implements TaskEvent {}

  /** The delivery lease of a task that does not hold its key lasts until {@code untilMicros}. */
  record TaskHidden(long micros, long taskId, long untilMicros) implements TaskEvent {}

  /** The attempt's own {@code acquire}, which began at {@code startMicros}, has ended. */
  record KeyAcquired(long micros, long attemptId, long startMicros) implements TaskEvent {}

  /** The holder's lease expires, or the holder has sent its release, at {@code untilMicros}. */
  record KeyHeld(long micros, int keyIndex, long untilMicros) implements TaskEvent {}

  /**
   * Ends an attempt.
   *
   * @param callMicros the time in calls other than {@code dequeue} and {@code acquire}
   * @param isDisrupted whether it crashed or paused on purpose
   * @param isAccelerated whether its work was shortened, after the window
   */
  record AttemptEnded(
      long micros,
      long attemptId,
      long callMicros,
      long workMicros,
      boolean isFinished,
      boolean isDisrupted,
      boolean isAccelerated)
      implements TaskEvent {}
}
