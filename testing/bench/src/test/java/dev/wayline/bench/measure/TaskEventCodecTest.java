package dev.wayline.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskEventCodecTest {
  @Test
  void readsEveryTypeBack() {
    List<TaskEvent> events =
        List.of(
            new TaskEvent.EnqueueSent(1, -2, 3),
            new TaskEvent.EnqueueAnswered(1, -2, true),
            new TaskEvent.Delivered(1, 2, -3, 4, true, 5),
            new TaskEvent.TaskHidden(1, -2, 3),
            new TaskEvent.KeyAcquired(1, 2, 3),
            new TaskEvent.KeyHeld(1, 2, 3),
            new TaskEvent.AttemptEnded(1, 2, 3, 4, true, false, false),
            new TaskEvent.AttemptEnded(1, 2, 3, 4, false, true, false));
    for (TaskEvent event : events) {
      ByteBuffer buffer = ByteBuffer.allocate(TaskEventCodec.MAX_EVENT_BYTES);
      TaskEventCodec.writeEvent(event, buffer);
      assertThat(TaskEventCodec.readEvent(buffer.flip())).isEqualTo(event);
      assertThat(buffer.hasRemaining()).isFalse();
    }
  }
}
