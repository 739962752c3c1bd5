package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.core.port.Layout;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The memory that the servers report for their roots. */
final class RootMemoryTest {
  @ParameterizedTest
  @EnumSource(Layout.class)
  void deletedQueuesLeaveMemory(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    long initialBytes = script.sumRootBytes();
    int queueCount = 50;
    for (int index = 0; index < queueCount; index++) {
      script.createEnqueue("queue-" + index, List.of(script.createMessage(""))).awaitSuccess();
      script
          .clients
          .createCall(DeleteQueueRequest.newBuilder().setQueue("queue-" + index))
          .awaitSuccess();
    }

    script.scheduler.runForMillis(30_000);

    // A loaded partition takes 4,000 bytes. Its inline rows remain until the next flush.
    assertThat(script.sumRootBytes() - initialBytes).isLessThan(2500L * queueCount);
  }

  @ParameterizedTest
  @EnumSource(Layout.class)
  void dequeueReservesTheMemoryForAPartialAcknowledgement(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    int messageCount = 2000;
    script.enqueueMessages(Collections.nCopies(messageCount, ""));
    List<Delivery> batch =
        script.dequeueMessages(
            ScriptedCluster.newDequeue(ScriptedCluster.QUEUE).setMaxMessages(messageCount));
    script.scheduler.runForMillis(10_000);
    long reservedBytes = script.sumRootBytes();

    script
        .createAck(
            ScriptedCluster.QUEUE, Lists.transform(Lists.partition(batch, 50), List::getFirst))
        .awaitSuccess();
    script.scheduler.runForMillis(10_000);

    assertThat(batch).hasSize(messageCount);
    assertThat(script.sumRootBytes()).isLessThan(2 * reservedBytes);
  }
}
