package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.CancelGroupRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A task of a cancelled group no longer keeps the next task of its key from a dequeue. */
final class CancelledPredecessorTest {
  private static final String GROUP = "group";
  private static final int TASK_COUNT = 10_000;
  private static final int BATCH_SIZE = 500;

  @ParameterizedTest
  @EnumSource
  void shortDequeueGetsTheSuccessorOfADelayedTask(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    script.clients.createCall(CreateGroupRequest.newBuilder().setGroup(GROUP)).awaitSuccess();
    for (int start = 0; start < TASK_COUNT; start += BATCH_SIZE) {
      List<NewMessage> tasks =
          IntStream.range(start, start + BATCH_SIZE)
              .mapToObj(index -> script.createMessage("key" + index).toBuilder())
              .map(task -> task.setDelayMs(600_000).build())
              .toList();
      script.createEnqueue(QUEUE, tasks).awaitSuccess();
    }
    // The scan for cancelled messages reaches this one last.
    NewMessage cancelled =
        script.createMessage("last").toBuilder().setGroup(GROUP).setDelayMs(700_000).build();
    script.createEnqueue(QUEUE, List.of(cancelled)).awaitSuccess();
    script.enqueueMessage("last");
    script.scheduler.runForMillis(10_000);

    script.clients.createCall(CancelGroupRequest.newBuilder().setGroup(GROUP)).awaitSuccess();

    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).hasSize(1);
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void shortDequeueGetsTheKeyOfAPrefetchedTask(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.clients.createCall(CreateGroupRequest.newBuilder().setGroup(GROUP)).awaitSuccess();
    List<NewMessage> tasks =
        IntStream.range(0, 7)
            .mapToObj(
                index -> script.createMessage("key" + index).toBuilder().setGroup(GROUP).build())
            .toList();
    script.createEnqueue(QUEUE, tasks).awaitSuccess();
    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE));
    for (int count = 0; count < 5; count++) {
      var ack =
          AckRequest.newBuilder().setQueue(QUEUE).addReceipts(deliveries.getFirst().getReceipt());
      ack.getNextBuilder().setVisibilityMs(30_000);
      deliveries =
          script
              .clients
              .createCall(ack)
              .withDeliveries(deliveries)
              .awaitSuccess()
              .getAck()
              .getNext()
              .getMessagesList();
      script.scheduler.runForMillis(200);
    }

    script.clients.createCall(CancelGroupRequest.newBuilder().setGroup(GROUP)).awaitSuccess();
    script.enqueueMessage("key6");

    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).hasSize(1);
  }
}
