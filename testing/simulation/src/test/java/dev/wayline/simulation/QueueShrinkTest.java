package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.core.port.Layout;
import java.util.Collections;
import org.junit.jupiter.api.Test;

final class QueueShrinkTest {
  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

  @Test
  void queueHasOnePartitionAnIdleMinuteAfterALoadBelowItsPeak() {
    script.cluster.getBucket().disableChecks();
    enqueueAndPurge(/* batchCount= */ 12, /* batchSize= */ 10_000, /* pauseMillis= */ 0);
    int peakCount = script.getStatistics().getPartitionCount();
    assertThat(peakCount).isGreaterThan(2);
    script.scheduler.runForMillis(3_000);
    enqueueAndPurge(/* batchCount= */ 4, /* batchSize= */ 2_000, /* pauseMillis= */ 400);

    script.scheduler.runForMillis(50_000);
    assertThat(script.getStatistics().getPartitionCount()).isEqualTo(peakCount);
    script.scheduler.runForMillis(15_000);

    assertThat(script.getStatistics().getPartitionCount()).isOne();
  }

  private void enqueueAndPurge(int batchCount, int batchSize, int pauseMillis) {
    for (int index = 0; index < batchCount; index++) {
      script.enqueueMessages(Collections.nCopies(batchSize, ""));
      script.scheduler.runForMillis(pauseMillis);
    }
    script.clients.createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
  }
}
