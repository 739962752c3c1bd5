package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.BackfillScheduleRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.PutScheduleRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.simulator.model.WriteRule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Follow-ups that stay in transit while their destination cannot be written. */
final class LateFollowUpTest {
  private static final String GROUP = "night";

  @Test
  void cancelledGroupDropsAFollowUpThatArrivesAfterTheRetention() throws CorruptObjectException {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    GroupScript groups = new GroupScript(script);
    groups.sendCall(CreateGroupRequest.newBuilder().setGroup(GROUP));
    groups.enqueueTasks(GROUP, "");
    String destination = getFirstRootName(script, "children");
    script.cluster.setStoreRequestFilter((_, request) -> !request.names().contains(destination));
    groups.completeTask(groups.dequeueTask(), groups.newFollowUp("children"));
    script.scheduler.runForMillis(2_000);
    groups.cancelGroup(GROUP);
    script.scheduler.runForMillis(2_000);
    script.rewriteRoots(
        root -> root.setClockMs(root.getClockMs() + Limits.GROUP_RETENTION_MILLIS + 7_200_000));
    groups.getStatus(GROUP);
    script.scheduler.runForMillis(10_000);
    assertThat(script.getStatistics().getOutgoingCount()).isEqualTo(1);

    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.scheduler.runForMillis(30_000);

    assertThat(script.getStatistics().getOutgoingCount()).isZero();
    assertThat(groups.drainQueue("children")).isEmpty();
    assertThat(groups.getStatus(GROUP).getPendingCount()).isZero();
  }

  /** The catalog's loop may still know the partitions from before {@code ordered_by_key}. */
  @ParameterizedTest
  @EnumSource(Layout.class)
  void occurrencesKeepTheirOrderAfterTheirQueueHasRetiredPartitions(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    for (int index = 0; index < 12; index++) {
      String queue = QUEUE + index;
      script.cluster.restrictClientsTo(script.cluster.getScenario().getAddresses().get(index % 3));
      configureQueue(script, queue, QueueSettings.newBuilder().setPartitions(2));
      var schedule = PutScheduleRequest.newBuilder().setSchedule(queue).setQueue(queue);
      schedule.setCron("0 2 * * *").setTimeZone("UTC").setKey(queue);
      script.sendUnrecorded(Request.newBuilder().setPutSchedule(schedule));
      // This caches the queue's entry, and enqueues nothing.
      backfillDate(script, queue, "2999-01-01");
      configureQueue(script, queue, QueueSettings.newBuilder().setOrderedByKey(true));

      List<String> dates = List.of("2019-01-01", "2019-01-02", "2019-01-03", "2019-01-04");
      WriteRule heldWrites = WriteRule.of(WriteRule.Action.HOLD_REQUEST, "/(queue|shard)/");
      script.cluster.getStore().addWriteRule(heldWrites);
      for (String date : dates) {
        backfillDate(script, queue, date);
        script.scheduler.runForMillis(1_000);
      }
      script.cluster.getStore().removeWriteRule(heldWrites);

      List<String> deliveredDates = new ArrayList<>();
      while (deliveredDates.size() < dates.size()) {
        var task =
            script
                .sendUnrecorded(Request.newBuilder().setDequeue(newDequeue(queue)))
                .getDequeue()
                .getMessages(0);
        deliveredDates.add(task.getAttributesOrThrow("wayline.occurrence").substring(0, 10));
        Request.Builder ack = Request.newBuilder();
        ack.getAckBuilder().setQueue(queue).addReceipts(task.getReceipt());
        script.sendUnrecorded(ack);
      }
      assertThat(deliveredDates).as("the order in %s", queue).isEqualTo(dates);
    }
  }

  private static void backfillDate(ScriptedCluster script, String schedule, String date) {
    var backfill = BackfillScheduleRequest.newBuilder().setSchedule(schedule);
    Request.Builder request =
        Request.newBuilder().setBackfillSchedule(backfill.setFirstDate(date).setLastDate(date));
    assertThat(script.sendUnrecorded(request).hasBackfillSchedule()).isTrue();
  }

  private static void configureQueue(
      ScriptedCluster script, String queue, QueueSettings.Builder settings) {
    Request.Builder request = Request.newBuilder();
    request.getConfigureQueueBuilder().setQueue(queue).setSettings(settings);
    assertThat(script.sendUnrecorded(request).hasConfigureQueue()).isTrue();
  }

  private static String getFirstRootName(ScriptedCluster script, String queue) {
    return ObjectNames.getRootName(
        QueueRoutes.of(script.cluster.getFormat(), QueueEntry.newBuilder().setName(queue).build())
            .getRoot(0));
  }
}
