package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A renewal tells a consumer that its message's group has been cancelled. */
@ParameterizedClass
@EnumSource(Layout.class)
final class CancelledRenewalTest {
  private static final String GROUP = "night";

  private final ScriptedCluster script;
  private final GroupScript groups;

  CancelledRenewalTest(Layout layout) {
    script = new ScriptedCluster(layout);
    groups = new GroupScript(script);
    groups.sendCall(groups.newGroup(GROUP));
  }

  @Test
  void firstRenewalAfterTheCancelReportsItAndKeepsTheDelivery() {
    groups.enqueueTasks(GROUP, "");
    groups.enqueueMessages(QUEUE, GROUP, 1);
    script.enqueueMessage("unrelated");
    List<Delivery> deliveries = Stream.generate(groups::dequeueTask).limit(3).toList();
    assertThat(deliveries)
        .extracting(this::extendDelivery)
        .noneMatch(ReceiptResult::hasIsCancelled);

    groups.cancelGroup(GROUP);

    for (Delivery delivery : deliveries) {
      ReceiptResult result = extendDelivery(delivery);
      assertThat(result.getIsCancelled()).isEqualTo(delivery.hasGroup());
      assertThat(result.getValidForMs()).isPositive();
    }
  }

  @Test
  void keysNextTaskIsNotCancelled() {
    groups.enqueueTasks(GROUP, "");
    Delivery task = groups.dequeueTask();
    groups.cancelGroup(GROUP);
    groups.completeTask(task);
    script.enqueueMessage(task.getKey());

    assertThat(extendDelivery(groups.dequeueTask()).getIsCancelled()).isFalse();
  }

  @Test
  void renewalsReportTheCancelWheneverAServerIsKilledDuringIt() {
    for (int delayMillis = 0; delayMillis < 400; delayMillis += 40) {
      String group = GROUP + delayMillis;
      groups.sendCall(groups.newGroup(group));
      NewMessage message = script.createMessage(group).toBuilder().setGroup(group).build();
      script.createEnqueue(QUEUE, List.of(message)).awaitSuccess();
      Delivery task = groups.dequeueTask();
      script.scheduler.scheduleMillis(delayMillis, script.cluster::killAllServers);
      script.scheduler.scheduleMillis(1_000, script.cluster::startAllServers);

      groups.cancelGroup(group);
      script.scheduler.runForMillis(10_000);

      assertThat(extendDelivery(task).getIsCancelled())
          .as("killed after %d ms", delayMillis)
          .isTrue();
    }
  }

  private ReceiptResult extendDelivery(Delivery delivery) {
    var extend = ExtendRequest.newBuilder().setQueue(QUEUE).addReceipts(delivery.getReceipt());
    return script
        .clients
        .createCall(extend)
        .withDeliveries(List.of(delivery))
        .awaitSuccess()
        .getExtend()
        .getResults(0);
  }
}
