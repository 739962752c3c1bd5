package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A dequeue without a wait follows a completion whose result transfer has not reached the
 * partition. It delivers, or has {@code has_withheld_messages}.
 */
@ParameterizedClass
@EnumSource(Layout.class)
final class DequeueAfterCompletionTest {
  private static final int RESULT_TRANSFER_DELAY_MILLIS = 3_000;

  /** Only a key on another server than the partition's has a delayed result transfer. */
  private static final int KEY_COUNT = 8;

  private final ScriptedCluster script;

  DequeueAfterCompletionTest(Layout layout) {
    script = new ScriptedCluster(layout);
    script.cluster.getNetwork().setResultTransferDelayMillis(RESULT_TRANSFER_DELAY_MILLIS);
  }

  @Test
  void findsTheNextTaskOfTheKey() {
    assertThat(countDeliveries(index -> List.of("key" + index, "key" + index))).containsOnly(1);
  }

  @Test
  void findsTheNextTaskOfTheKeyInAnyPartition() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(4));

    assertThat(countDeliveries(index -> List.of("key" + index, "key" + index))).containsOnly(1);
  }

  @Test
  void findsTheSuccessorInAnOrderedQueue() {
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));

    assertThat(countDeliveries(index -> List.of("key" + index, "key" + index))).containsOnly(1);
  }

  @Test
  void findsAMessageThatMaxInFlightHasWithheld() {
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));

    assertThat(countDeliveries(index -> List.of("key" + index, ""))).containsOnly(1);
  }

  @Test
  void findsTheNextTaskOfTheKeyAmongManyDeliveries() {
    script.enqueueMessages(IntStream.range(0, 200).mapToObj(_ -> "").toList());
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(200))).hasSize(200);

    assertThat(countDeliveries(index -> List.of("key" + index, "key" + index))).containsOnly(1);
  }

  /** Enqueues pairs of messages, and counts the deliveries right after the first's completion. */
  private List<Integer> countDeliveries(IntFunction<List<String>> getKeys) {
    List<Integer> deliveryCounts = new ArrayList<>();
    for (int index = 0; index < KEY_COUNT; index++) {
      script.enqueueMessages(getKeys.apply(index));
      List<Delivery> first = script.dequeueMessages(newDequeue(QUEUE));
      assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).isEmpty();
      script.createAck(QUEUE, first).awaitSuccess();

      List<Delivery> second = script.dequeueReadyOrWithheld();

      deliveryCounts.add(second.size());
      script
          .createAck(QUEUE, second.isEmpty() ? script.dequeueMessages(newDequeue(QUEUE)) : second)
          .awaitSuccess();
      script.scheduler.runForMillis(2 * RESULT_TRANSFER_DELAY_MILLIS);
    }
    return deliveryCounts;
  }
}
