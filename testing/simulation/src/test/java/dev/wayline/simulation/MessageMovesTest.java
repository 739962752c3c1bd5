package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog that is in one partition when its queue grows. */
@ParameterizedClass
@CsvSource({"OBJECTS, 4, key", "OBJECTS, 4, ''", "PACKED, 64, key", "PACKED, 4, ''"})
final class MessageMovesTest {
  private static final int BATCH_COUNT = 8;
  private static final int BATCH_SIZE = 25;
  private static final int MESSAGE_COUNT = BATCH_COUNT * BATCH_SIZE;
  private static final int DELAY_MILLIS = 30_000;

  private final ScriptedCluster script;
  private final int partitionCount;
  private final Map<String, ByteString> bodiesById = new HashMap<>();

  MessageMovesTest(Layout layout, int partitionCount, String keyPrefix) {
    this.partitionCount = partitionCount;
    script = new ScriptedCluster(layout);
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      List<NewMessage> messages = new ArrayList<>();
      for (int index = 0; index < BATCH_SIZE; index++) {
        String key = keyPrefix.isEmpty() ? "" : keyPrefix + batch + "/" + index;
        messages.add(
            script.createMessage(key).toBuilder().setDelayMs(batch % 2 * DELAY_MILLIS).build());
      }
      EnqueueResponse response = script.createEnqueue(QUEUE, messages).awaitSuccess().getEnqueue();
      for (int index = 0; index < BATCH_SIZE; index++) {
        bodiesById.put(response.getMessageIds(index), messages.get(index).getBody());
      }
    }
  }

  @Test
  void spreadsWithExactCountsAndKeepsItsIds() {
    startGrowth();
    for (int round = 0; round < 10; round++) {
      GetQueueResponse counts = script.getStatistics();
      assertThat(List.of(counts.getReadyCount(), counts.getDelayedCount()))
          .containsOnly(MESSAGE_COUNT / 2L);
    }
    assertThat(script.cluster.sumCounter(Counter.MOVED_MESSAGES)).isGreaterThan(MESSAGE_COUNT / 2);

    assertThat(consumeAll()).isEqualTo(bodiesById);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200})
  void crashDuringTheMoveLosesAndRepeatsNothing(int delayMillis) {
    startGrowth();
    script.scheduler.runForMillis(delayMillis);
    script.cluster.killAllServers();
    script.cluster.startAllServers();

    assertThat(consumeAll()).isEqualTo(bodiesById);
  }

  @Test
  void deletionRemovesMessagesInTransitAndTheyDoNotCreateTheQueueAgain() {
    startGrowth();
    Response deletion =
        script.clients.createCall(DeleteQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    script.scheduler.runForMillis(5_000);

    assertThat(deletion.getDeleteQueue().getMessageCount()).isEqualTo(MESSAGE_COUNT);
    Response lookup =
        script.clients.createCall(GetQueueRequest.newBuilder().setQueue(QUEUE)).awaitResponse();
    assertThat(lookup.getFailure().getCode()).isEqualTo(FailureCode.NOT_FOUND);
  }

  /** Returns when the first messages have left their subqueue. */
  private void startGrowth() {
    var settings =
        QueueSettings.newBuilder().setPartitions(partitionCount).setMaxMessagesPerItem(4);
    script
        .clients
        .createCall(ConfigureQueueRequest.newBuilder().setQueue(QUEUE).setSettings(settings))
        .start(_ -> {});
    script.measureMillisUntil(() -> script.cluster.sumCounter(Counter.MOVED_MESSAGES) > 0);
  }

  private Map<String, ByteString> consumeAll() {
    script.scheduler.runForMillis(DELAY_MILLIS);
    Map<String, ByteString> delivered = new HashMap<>();
    while (true) {
      List<Delivery> deliveries =
          script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(3).setWaitMs(0));
      if (deliveries.isEmpty()) {
        return delivered;
      }
      deliveries.forEach(
          delivery ->
              assertThat(delivered.put(delivery.getMessageId(), delivery.getBody())).isNull());
    }
  }
}
