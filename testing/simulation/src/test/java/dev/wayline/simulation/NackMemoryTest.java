package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A nack copies its error into the row of each message, so it adds far more than its own size. */
final class NackMemoryTest {
  private static final long STATE_BYTES = 8 << 20;
  private static final int BATCH_SIZE = 100;
  private static final int MESSAGE_COUNT = 4000;

  /** Together, the errors count as four times the budget. */
  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "PACKED, false", "PACKED, true"})
  void concurrentNacksWithLongErrorsSucceedWithinTheBudget(Layout layout, boolean hasKeys) {
    var script =
        new ScriptedCluster(
            layout,
            cluster -> cluster.setScenario(cluster.getScenario().withStateBytes(STATE_BYTES)));
    script.cluster.getBucket().disableChecks();
    // This setting keeps the queue in one partition.
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(MESSAGE_COUNT));
    script.enqueueMessages(
        IntStream.range(0, MESSAGE_COUNT).mapToObj(index -> hasKeys ? "key" + index : "").toList());
    List<Delivery> messages = new ArrayList<>();
    for (int count = 0; count < MESSAGE_COUNT; count += BATCH_SIZE) {
      messages.addAll(script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(BATCH_SIZE)));
    }
    assertThat(messages).hasSize(MESSAGE_COUNT);

    List<Response> responses = new ArrayList<>();
    for (List<Delivery> batch : Lists.partition(messages, BATCH_SIZE)) {
      var nack =
          NackRequest.newBuilder()
              .setQueue(QUEUE)
              .addAllReceipts(Lists.transform(batch, Delivery::getReceipt))
              .setDelayMs(ScriptedCluster.LONG_TTL_MILLIS)
              .setError("x".repeat(Limits.MAX_ERROR_BYTES));
      script.clients.createCall(nack).withDeliveries(batch).start(responses::add);
    }
    long maxBytes = 0;
    for (int count = 0; count < 2000 && !script.clients.isIdle(); count++) {
      script.scheduler.runForMillis(20);
      maxBytes = Math.max(maxBytes, script.sumRootBytes());
    }

    assertThat(responses).hasSize(MESSAGE_COUNT / BATCH_SIZE).allMatch(Response::hasNack);
    assertThat(script.getStatistics().getDelayedCount()).isEqualTo(MESSAGE_COUNT);
    assertThat(maxBytes).isLessThan(STATE_BYTES * 2);
  }
}
