package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A task is enqueued while {@code ordered_by_key} is being turned on. */
@ParameterizedClass
@EnumSource(Layout.class)
final class OrderActivationTest {
  private final ScriptedCluster script;

  OrderActivationTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  /** A {@code partitionCount} of 0 stands for a queue that does not exist yet. */
  @ParameterizedTest
  @CsvSource({"0, 3000, ''", "1, 3000, ''", "1, 0, low", "4, 0, ''"})
  void settingIsRefusedOrCoversTheTask(int partitionCount, int delayMillis, String priority) {
    List<Boolean> acceptances = new ArrayList<>();
    for (int offsetMillis = -300; offsetMillis <= 600; offsetMillis += 20) {
      String queue = QUEUE + offsetMillis;
      NewMessage second = script.createMessage(queue);
      NewMessage first =
          script.createMessage(queue).toBuilder()
              .setDelayMs(delayMillis)
              .setPriority(priority)
              .build();
      if (partitionCount > 0) {
        script.sendUnrecorded(
            newConfigure(queue, QueueSettings.newBuilder().setPartitions(partitionCount)));
      }

      boolean isAccepted = turnOnOrderDuring(newEnqueue(queue, first), offsetMillis);

      acceptances.add(isAccepted);
      if (isAccepted) {
        assertThat(script.sendUnrecorded(newEnqueue(queue, second)).hasEnqueue()).isTrue();
        Request.Builder dequeue = Request.newBuilder().setDequeue(newDequeue(queue));
        assertThat(script.sendUnrecorded(dequeue).getDequeue().getMessagesList())
            .as("the first delivery, with the enqueue %d ms after the setting", offsetMillis)
            .extracting(Delivery::getBody)
            .containsExactly(first.getBody());
      }
    }
    assertThat(acceptances).contains(true, false);
  }

  private boolean turnOnOrderDuring(Request.Builder enqueue, int offsetMillis) {
    Request.Builder configure =
        newConfigure(
            enqueue.getEnqueue().getQueue(), QueueSettings.newBuilder().setOrderedByKey(true));
    List<Response> enqueues = new ArrayList<>();
    List<Response> settings = new ArrayList<>();
    script.scheduler.scheduleMillis(
        Math.max(0, offsetMillis), () -> script.startUnrecorded(enqueue, enqueues::add));
    script.scheduler.scheduleMillis(
        Math.max(0, -offsetMillis), () -> script.startUnrecorded(configure, settings::add));
    script.measureMillisUntil(() -> enqueues.size() + settings.size() == 2);

    assertThat(enqueues.getFirst().hasEnqueue()).isTrue();
    if (settings.getFirst().hasFailure()) {
      assertThat(settings.getFirst().getFailure().getCode())
          .isEqualTo(FailureCode.INVALID_ARGUMENT);
    }
    return settings.getFirst().hasConfigureQueue();
  }

  private static Request.Builder newConfigure(String queue, QueueSettings.Builder settings) {
    return Request.newBuilder()
        .setConfigureQueue(
            ConfigureQueueRequest.newBuilder().setQueue(queue).setSettings(settings));
  }

  /** With several partitions, the message goes to another than the one that remains. */
  private static Request.Builder newEnqueue(String queue, NewMessage message) {
    return Request.newBuilder()
        .setEnqueue(
            EnqueueRequest.newBuilder()
                .setQueue(queue)
                .setPartition(message.getDelayMs() == 0 && message.getPriority().isEmpty() ? 3 : 0)
                .addMessages(message));
  }
}
