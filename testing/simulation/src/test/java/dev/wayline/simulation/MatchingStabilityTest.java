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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers that are nearly always busy must not be moved back and forth between partitions. */
final class MatchingStabilityTest {
  private static final int PARTITION_COUNT = 8;
  private static final int CONSUMER_COUNT = 800;
  private static final int BATCH_SIZE = 10;
  private static final int WORK_MILLIS = 280;
  private static final int MESSAGES_PER_SECOND = 18_000;
  private static final int ENQUEUE_SIZE = 100;

  private final Simulation simulation =
      new JobCycleModel(
              ModelOptions.parseArguments(
                  "--layout=packed", "--rate=0", "--rate-factor=0", "--slowdown=0"))
          .simulation;
  private final ModelClient client = new ModelClient(simulation);
  private final List<Long> delays = new ArrayList<>();

  /** The partitions in the first half get {@code skew} times the messages of the others. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void deliveryDelayStaysShortWhileConsumersAreBusy(int skew) {
    var configure = ConfigureQueueRequest.newBuilder().setQueue(QUEUE);
    configure.getSettingsBuilder().setPartitions(PARTITION_COUNT);
    simulation.clients.createCall(configure).awaitSuccess();
    for (int count = 0; count < CONSUMER_COUNT; count++) {
      client.scheduler.scheduleMillis(count / 5, () -> dequeueMessages(0));
    }
    client.scheduler.scheduleMillis(1000, () -> enqueueMessages(skew));
    client.scheduler.runForMillis(8_000);
    delays.clear();

    client.scheduler.runForMillis(8_000);

    assertThat(delays).hasSizeGreaterThan(7 * MESSAGES_PER_SECOND);
    assertThat(Quantiles.percentiles().index(99).compute(delays)).isLessThan(1000);
  }

  private void enqueueMessages(int skew) {
    RandomSource random = client.random;
    client.scheduler.schedule(
        (long) (1e6 * ENQUEUE_SIZE / MESSAGES_PER_SECOND * random.nextExponential()),
        () -> enqueueMessages(skew));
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
            .addAllMessages(Collections.nCopies(ENQUEUE_SIZE, message));
    client.sendCall(
        isFirst -> Request.newBuilder().setEnqueue(enqueue.setFirstAttempt(isFirst)), _ -> {});
  }

  private void dequeueMessages(int partition) {
    var dequeue =
        newDequeue(QUEUE)
            .setMaxMessages(BATCH_SIZE)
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
    ack.getNextBuilder().setMaxMessages(BATCH_SIZE);
    for (Delivery delivery : response.getMessagesList()) {
      delays.add(client.scheduler.getMillis() - ModelClient.readCreationMillis(delivery));
      ack.addReceipts(delivery.getReceipt());
    }
    ack.setRequestId(client.generateId());
    client.scheduler.scheduleMillis(
        client.random.nextInt(WORK_MILLIS / 2, 3 * WORK_MILLIS / 2),
        () ->
            client.sendCall(
                isFirst -> Request.newBuilder().setAck(ack.setFirstAttempt(isFirst)),
                result -> handleMessages(partition, result.getAck().getNext())));
  }
}
