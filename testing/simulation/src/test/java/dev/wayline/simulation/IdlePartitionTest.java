package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Layout.class)
final class IdlePartitionTest {
  private static final int PARTITION_COUNT = 2;

  @Parameter Layout layout;

  @ParameterizedTest
  @CsvSource({"key, 5, true", "key, 1, false", "'', 5, false"})
  void onlyATaskAmongIdleConsumersHasAnIdlePartition(
      String key, int consumerCount, boolean isExpected) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(PARTITION_COUNT));
    List<DequeueResponse> responses = new ArrayList<>();
    for (int index = 0; index < consumerCount; index++) {
      var poll = newDequeue(QUEUE).setPartition(1).setWaitMs(20_000);
      script.clients.createCall(poll).start(response -> responses.add(response.getDequeue()));
    }
    script.scheduler.runForMillis(2_000);

    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(1);
    script.clients.createCall(enqueue.addMessages(script.createMessage(key))).awaitSuccess();
    script.measureMillisUntil(() -> !responses.isEmpty());

    DequeueResponse response = responses.getFirst();
    assertThat(response.getMessagesList()).hasSize(1);
    assertThat(response.hasIdlePartition()).isEqualTo(isExpected);
    assertThat(response.getIdlePartition()).isLessThan(PARTITION_COUNT);
  }
}
