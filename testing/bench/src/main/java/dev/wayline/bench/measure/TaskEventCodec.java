package dev.wayline.bench.measure;

import java.nio.ByteBuffer;

/** The binary form in which generators exchange task events: a type byte and the fields. */
final class TaskEventCodec {
  static final int MAX_EVENT_BYTES = 40;

  private TaskEventCodec() {}

  static void writeEvent(TaskEvent event, ByteBuffer output) {
    output.putLong(event.micros());
    switch (event) {
      case TaskEvent.EnqueueSent(_, long taskId, long scheduledMicros) ->
          output.put((byte) 'S').putLong(taskId).putLong(scheduledMicros);
      case TaskEvent.EnqueueAnswered(_, long taskId, boolean hasSucceeded) ->
          output.put((byte) 'A').putLong(taskId).put(toByte(hasSucceeded));
      case TaskEvent.Delivered delivery ->
          output
              .put((byte) 'D')
              .putLong(delivery.attemptId())
              .putLong(delivery.taskId())
              .putInt(delivery.keyIndex())
              .put(toByte(delivery.holdsKey()))
              .putLong(delivery.idleSinceMicros());
      case TaskEvent.TaskHidden(_, long taskId, long untilMicros) ->
          output.put((byte) 'T').putLong(taskId).putLong(untilMicros);
      case TaskEvent.KeyAcquired(_, long attemptId, long startMicros) ->
          output.put((byte) 'K').putLong(attemptId).putLong(startMicros);
      case TaskEvent.KeyHeld(_, int keyIndex, long untilMicros) ->
          output.put((byte) 'H').putInt(keyIndex).putLong(untilMicros);
      case TaskEvent.AttemptEnded end ->
          output
              .put((byte) 'E')
              .putLong(end.attemptId())
              .putLong(end.callMicros())
              .putLong(end.workMicros())
              .put(toByte(end.isFinished()))
              .put(toByte(end.isDisrupted()))
              .put(toByte(end.isAccelerated()));
    }
  }

  static TaskEvent readEvent(ByteBuffer input) {
    long micros = input.getLong();
    byte type = input.get();
    return switch (type) {
      case 'S' -> new TaskEvent.EnqueueSent(micros, input.getLong(), input.getLong());
      case 'A' -> new TaskEvent.EnqueueAnswered(micros, input.getLong(), input.get() != 0);
      case 'D' ->
          new TaskEvent.Delivered(
              micros,
              input.getLong(),
              input.getLong(),
              input.getInt(),
              input.get() != 0,
              input.getLong());
      case 'T' -> new TaskEvent.TaskHidden(micros, input.getLong(), input.getLong());
      case 'K' -> new TaskEvent.KeyAcquired(micros, input.getLong(), input.getLong());
      case 'H' -> new TaskEvent.KeyHeld(micros, input.getInt(), input.getLong());
      case 'E' ->
          new TaskEvent.AttemptEnded(
              micros,
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.get() != 0,
              input.get() != 0,
              input.get() != 0);
      default -> throw new IllegalArgumentException("A task event has the unknown type " + type);
    };
  }

  private static byte toByte(boolean value) {
    return (byte) (value ? 1 : 0);
  }
}
