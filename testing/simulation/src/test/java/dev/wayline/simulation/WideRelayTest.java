package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each queue of a relay needs a partition in memory, which is far larger than its follow-up. */
final class WideRelayTest {
  private static final long STATE_BYTES = 4 << 20;
  private static final int QUEUE_COUNT = 3000;

  private final ScriptedCluster script =
      new ScriptedCluster(
          Layout.PACKED,
          1,
          cluster -> cluster.setScenario(cluster.getScenario().withStateBytes(STATE_BYTES)));

  WideRelayTest() {
    script.cluster.getBucket().disableChecks();
  }

  @Test
  void followUpsToManyNewQueuesArriveWithinTwiceTheBudget() {
    sendFollowUps("queue", QUEUE_COUNT);

    long maxBytes = 0;
    for (int count = 0; count < 720; count++) {
      script.scheduler.runForMillis(250);
      var status = UnrecordedCalls.sendUnrecorded(script, GetClusterStatusRequest.newBuilder());
      long byteCount = status.getGetClusterStatus().getServers(0).getMemoryBytesOrThrow("roots");
      maxBytes = Math.max(maxBytes, byteCount);
    }

    assertThat(maxBytes).isLessThan(2 * STATE_BYTES);
    assertFollowUpsArrived("queue", QUEUE_COUNT);
  }

  @Test
  void partitionsWithDeliveriesDoNotDelayFollowUps() {
    for (int index = 0; index < 370; index++) {
      var enqueue = EnqueueRequest.newBuilder().setQueue("busy" + index);
      enqueue.addMessagesBuilder();
      UnrecordedCalls.sendUnrecorded(script, enqueue);
      var dequeue = ScriptedCluster.newDequeue("busy" + index).setVisibilityMs(3_600_000);
      assertThat(UnrecordedCalls.sendUnrecorded(script, dequeue).getDequeue().getMessagesCount())
          .isOne();
    }

    // The reserve alone admits about 500 loads.
    for (String group : List.of("a", "b", "c", "d", "e", "f")) {
      sendFollowUps(group, 150);
      script.scheduler.runForMillis(10_000);

      assertFollowUpsArrived(group, 150);
    }
  }

  /** The names of the queues start with that of {@code group}. */
  private void sendFollowUps(String group, int queueCount) {
    var create = CreateGroupRequest.newBuilder().setGroup(group);
    for (int index = 0; index < queueCount; index++) {
      create.addFollowUpsBuilder().setQueue(group + index);
    }
    assertThat(UnrecordedCalls.sendUnrecorded(script, create).hasFailure()).isFalse();
    UnrecordedCalls.sendUnrecorded(script, CloseGroupRequest.newBuilder().setGroup(group));
  }

  private void assertFollowUpsArrived(String group, int queueCount) {
    for (int index = 0; index < queueCount; index += 15) {
      var get = GetQueueRequest.newBuilder().setQueue(group + index);
      assertThat(UnrecordedCalls.sendUnrecorded(script, get).getGetQueue().getReadyCount()).isOne();
    }
  }
}
