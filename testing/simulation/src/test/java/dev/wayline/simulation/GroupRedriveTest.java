package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.RedriveGroupRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** One call makes the dead letters of a group ready, each once. */
@ParameterizedClass
@EnumSource(Layout.class)
final class GroupRedriveTest {
  private static final String GROUP = "night";

  private final ScriptedCluster script;
  private final GroupScript groups;

  GroupRedriveTest(Layout layout) {
    script = new ScriptedCluster(layout);
    groups = new GroupScript(script);
    groups.sendCall(groups.newGroup(GROUP));
  }

  @Test
  void redriveCoversEveryQueueAndPriorityAndSparesOtherMessages() {
    groups.sendCall(groups.newGroup("other"));
    for (String queue : List.of("first", "second")) {
      groups.enqueueMessages(queue, GROUP, 2);
      groups.enqueueMessages(queue, "other", 1);
      groups.enqueueMessages(queue, "", 1);
      NewMessage urgent =
          script.createMessage(queue).toBuilder().setGroup(GROUP).setPriority("high").build();
      script.createEnqueue(queue, List.of(urgent)).awaitSuccess();
      groups.createDeadLetters(queue, 5);
    }
    groups.closeGroup(GROUP);

    assertThat(redriveGroup())
        .returns(0L, GroupStatus::getDeadCount)
        .returns(6L, GroupStatus::getPendingCount);

    for (String queue : List.of("first", "second")) {
      assertThat(groups.drainQueue(queue))
          .hasSize(3)
          .allMatch(each -> each.getGroup().equals(GROUP));
    }
    assertThat(groups.getStatus(GROUP).getState()).isEqualTo("finished");
    assertThat(groups.getStatus("other").getDeadCount()).isEqualTo(2);
    assertThat(redriveGroup().getState()).isEqualTo("finished");
  }

  @Test
  void restartedScanSparesTheMessagesThatHaveFailedAgain() {
    int count = 30_000;
    groups.enqueueMessages(QUEUE, GROUP, count);
    groups.createDeadLetters(QUEUE, count);
    redriveGroup();
    List<Delivery> early = script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(10));
    script
        .clients
        .createCall(
            NackRequest.newBuilder().setQueue(QUEUE).addReceipts(early.getFirst().getReceipt()))
        .withDeliveries(early.subList(0, 1))
        .awaitSuccess();
    assertThat(script.getStatistics().getDeadCount()).as("the scan has not ended").isGreaterThan(1);

    groups.convertLayout();
    script.scheduler.runForMillis(30_000);

    assertThat(script.getStatistics().getDeadCount()).isEqualTo(1);
    assertThat(groups.getStatus(GROUP))
        .returns(1L, GroupStatus::getDeadCount)
        .returns(count - 1L, GroupStatus::getPendingCount);
  }

  @Test
  void deletionDuringTheScanLeavesExactCounts() {
    int count = 30_000;
    groups.enqueueMessages(QUEUE, GROUP, count);
    groups.createDeadLetters(QUEUE, count);
    redriveGroup();

    groups.sendCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE));
    groups.enqueueMessages(QUEUE, GROUP, 1);
    groups.createDeadLetters(QUEUE, 1);

    assertThat(groups.getStatus(GROUP).getDeadCount()).isEqualTo(1);
  }

  @Test
  void repeatOfARequestRedrivesNothingAndANewRequestDoes() {
    groups.enqueueMessages(QUEUE, GROUP, 1);
    groups.createDeadLetters(QUEUE, 1);
    var redrive =
        Request.newBuilder()
            .setRedriveGroup(RedriveGroupRequest.newBuilder().setGroup(GROUP).setRequestId("once"));
    script.sendUnrecorded(redrive);
    groups.createDeadLetters(QUEUE, 1);

    assertThat(script.sendUnrecorded(redrive).getRedriveGroup().getDeadCount()).isEqualTo(1);
    assertThat(groups.drainQueue(QUEUE)).isEmpty();
    redriveGroup();
    assertThat(groups.drainQueue(QUEUE)).hasSize(1);
  }

  private GroupStatus redriveGroup() {
    return groups.sendCall(RedriveGroupRequest.newBuilder().setGroup(GROUP)).getRedriveGroup();
  }
}
