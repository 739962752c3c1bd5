package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers must not be moved back and forth between partitions. */
@ParameterizedClass
@EnumSource(MatchingStabilityTest.Traffic.class)
final class MatchingStabilityTest {
  private static final int PARTITION_COUNT = 8;
  private static final int SEED_COUNT = 5;

  private final Traffic traffic;

  enum Traffic {
    BUSY_CONSUMERS(800, 10, 280, 18_000, 100),
    LARGE_BATCHES(7500, 1, 2200, 2000, 500);

    final int consumerCount;
    final int maxMessages;
    final int workMillis;
    final int messagesPerSecond;
    final int enqueueSize;

    Traffic(
        int consumerCount,
        int maxMessages,
        int workMillis,
        int messagesPerSecond,
        int enqueueSize) {
      this.consumerCount = consumerCount;
      this.maxMessages = maxMessages;
      this.workMillis = workMillis;
      this.messagesPerSecond = messagesPerSecond;
      this.enqueueSize = enqueueSize;
    }
  }

  MatchingStabilityTest(Traffic traffic) {
    this.traffic = traffic;
  }

  /**
   * The partitions in the first half get {@code skew} times the messages of the others. Near
   * saturation, a seed's 99th percentile is 0.5 to 1.7 s; consumers that oscillate make it over 2
   * s.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void deliveryDelayStaysShort(int skew) {
    List<Double> delays =
        IntStream.rangeClosed(1, SEED_COUNT)
            .mapToObj(seed -> new Run(seed).measureDelayMillis(skew))
            .toList();

    assertThat(Quantiles.median().compute(delays)).isLessThan(1500);
  }

  private final class Run {
    private final Simulation simulation;
    private final ModelClient client;
    private final List<Long> delays = new ArrayList<>();
    private int enqueuedCount;

    Run(int seed) {
      simulation =
          new JobCycleModel(
                  ModelOptions.parseArguments(
                      "--layout=packed",
                      "--rate=0",
                      "--rate-factor=0",
                      "--slowdown=0",
                      "--seed=" + seed))
              .simulation;
      client = new ModelClient(simulation);
    }

    double measureDelayMillis(int skew) {
      var configure = ConfigureQueueRequest.newBuilder().setQueue(QUEUE);
      configure.getSettingsBuilder().setPartitions(PARTITION_COUNT);
      simulation.clients.createCall(configure).awaitSuccess();
      for (int count = 0; count < traffic.consumerCount; count++) {
        client.scheduler.scheduleMillis(count / 5, () -> dequeueMessages(0));
      }
      client.scheduler.scheduleMillis(1000, () -> enqueueMessages(skew));
      client.scheduler.runForMillis(8_000);
      delays.clear();
      enqueuedCount = 0;

      client.scheduler.runForMillis(8_000);

      // Only about 32 large batches arrive, so the nominal rate is no bound.
      assertThat(delays).hasSizeGreaterThan(enqueuedCount * 7 / 8);
      return Quantiles.percentiles().index(99).compute(delays);
    }

    private void enqueueMessages(int skew) {
      RandomSource random = client.random;
      client.scheduler.schedule(
          (long) (1e6 * traffic.enqueueSize / traffic.messagesPerSecond * random.nextExponential()),
          () -> enqueueMessages(skew));
      enqueuedCount += traffic.enqueueSize;
      int halfCount = PARTITION_COUNT / 2;
      NewMessage message =
          NewMessage.newBuilder()
              .setBody(ByteString.copyFrom(Longs.toByteArray(client.scheduler.getMillis())))
              .build();
      var enqueue =
          EnqueueRequest.newBuilder()
              .setQueue(QUEUE)
              .setRequestId(client.generateId())
              .setPartition(
                  random.nextInt(halfCount) + (random.nextInt(skew + 1) == 0 ? halfCount : 0))
              .addAllMessages(Collections.nCopies(traffic.enqueueSize, message));
      client.sendCall(
          isFirst -> Request.newBuilder().setEnqueue(enqueue.setFirstAttempt(isFirst)), _ -> {});
    }

    private void dequeueMessages(int partition) {
      var dequeue =
          newDequeue(QUEUE)
              .setMaxMessages(traffic.maxMessages)
              .setPartition(partition)
              .setRequestId(client.generateId());
      client.sendCall(
          isFirst -> Request.newBuilder().setDequeue(dequeue.setFirstAttempt(isFirst)),
          response -> handleMessages(partition, response.getDequeue()));
    }

    private void handleMessages(int partition, DequeueResponse response) {
      if (response.getMessagesCount() == 0) {
        dequeueMessages(response.hasHintPartition() ? response.getHintPartition() : partition);
        return;
      }
      var ack = AckRequest.newBuilder().setQueue(QUEUE);
      ack.getNextBuilder().setMaxMessages(traffic.maxMessages);
      for (Delivery delivery : response.getMessagesList()) {
        delays.add(client.scheduler.getMillis() - ModelClient.readCreationMillis(delivery));
        ack.addReceipts(delivery.getReceipt());
      }
      ack.setRequestId(client.generateId());
      client.scheduler.scheduleMillis(
          client.random.nextInt(traffic.workMillis / 2, 3 * traffic.workMillis / 2),
          () ->
              client.sendCall(
                  isFirst -> Request.newBuilder().setAck(ack.setFirstAttempt(isFirst)),
                  result -> handleMessages(partition, result.getAck().getNext())));
    }
  }
}
