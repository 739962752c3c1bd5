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
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A nack copies its error into the row of each message, so it adds far more than its own size. */
final class NackMemoryTest {
  private static final long STATE_BYTES = 8 << 20;
  private static final int BATCH_SIZE = 100;
  private static final int MESSAGE_COUNT = 4000;

  /** Together, the errors count as four times the budget. */
  @ParameterizedTest
  @EnumSource(Layout.class)
  void concurrentNacksWithLongErrorsSucceedWithinTheBudget(Layout layout) {
    var script =
        new ScriptedCluster(
            layout,
            cluster -> cluster.setScenario(cluster.getScenario().withStateBytes(STATE_BYTES)));
    script.cluster.getBucket().disableChecks();
    // This setting keeps the queue in one partition.
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(MESSAGE_COUNT));
    script.enqueueMessages(Collections.nCopies(MESSAGE_COUNT, ""));
    List<Delivery> messages =
        script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(MESSAGE_COUNT));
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
    assertThat(maxBytes).isLessThan(STATE_BYTES * 3 / 2);
  }
}
