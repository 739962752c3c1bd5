package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.core.port.Layout;
import org.junit.jupiter.api.Test;

/** Each queue of a relay needs a partition in memory, which is far larger than its follow-up. */
final class WideRelayTest {
  private static final long STATE_BYTES = 4 << 20;
  private static final int QUEUE_COUNT = 3000;

  @Test
  void followUpsToManyNewQueuesArriveWithinTwiceTheBudget() {
    var script =
        new ScriptedCluster(
            Layout.PACKED,
            1,
            cluster -> cluster.setScenario(cluster.getScenario().withStateBytes(STATE_BYTES)));
    script.cluster.getBucket().disableChecks();
    var create = CreateGroupRequest.newBuilder().setGroup("group");
    for (int index = 0; index < QUEUE_COUNT; index++) {
      create.addFollowUpsBuilder().setQueue("queue" + index);
    }
    assertThat(UnrecordedCalls.sendUnrecorded(script, create).hasFailure()).isFalse();
    UnrecordedCalls.sendUnrecorded(script, CloseGroupRequest.newBuilder().setGroup("group"));

    long maxBytes = 0;
    for (int count = 0; count < 720; count++) {
      script.scheduler.runForMillis(250);
      var status = UnrecordedCalls.sendUnrecorded(script, GetClusterStatusRequest.newBuilder());
      long byteCount = status.getGetClusterStatus().getServers(0).getMemoryBytesOrThrow("roots");
      maxBytes = Math.max(maxBytes, byteCount);
    }

    assertThat(maxBytes).isLessThan(2 * STATE_BYTES);
    for (int index = 0; index < QUEUE_COUNT; index += 15) {
      var get = GetQueueRequest.newBuilder().setQueue("queue" + index);
      assertThat(UnrecordedCalls.sendUnrecorded(script, get).getGetQueue().getReadyCount()).isOne();
    }
  }
}
