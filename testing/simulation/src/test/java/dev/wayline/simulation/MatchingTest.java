package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Faults;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Consumers reach the messages of every partition. */
@ParameterizedClass
@EnumSource(Layout.class)
final class MatchingTest {
  private static final int PARTITION_COUNT = 8;

  private final ScriptedCluster script;

  MatchingTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @ParameterizedTest
  @CsvSource({"1500, true", "1500, false", "20000, true"})
  void loneSlowConsumerGetsOlderMessageOfAnotherPartition(int workMillis, boolean namesPartition) {
    script.configureQueue(QueueSettings.newBuilder());
    script.configureQueue(QueueSettings.newBuilder().setPartitions(PARTITION_COUNT));
    ByteString olderBody = enqueueToPartition(5);
    for (int count = 0; count < 20; count++) {
      enqueueToPartition(0);
    }

    DequeueRequest.Builder dequeue = newDequeue(QUEUE);
    if (namesPartition) {
      dequeue.setPartition(0);
    }
    List<ByteString> bodies = new ArrayList<>();
    while (bodies.size() < 10) {
      bodies.addAll(consumeMessages(dequeue, workMillis));
    }

    assertThat(bodies).contains(olderBody);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "450, false", "450, true"})
  void shortPollFindsReadyMessageInAnyPartition(int waitMillis, boolean namesPartition) {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(PARTITION_COUNT));
    script.cluster.getStore().setFaults(Faults.TYPICAL);
    RandomSource random = script.scheduler.getRandom();
    for (int round = 0; round < 60; round++) {
      ByteString body = enqueueToPartition(random.nextInt(PARTITION_COUNT));
      if (round % 6 == 0) {
        script.cluster.killAllServers();
        script.cluster.startAllServers();
      }
      script.scheduler.runForMillis(random.drawLogUniform(1, 3_000));
      DequeueRequest.Builder dequeue = newDequeue(QUEUE).setWaitMs(waitMillis);
      if (namesPartition) {
        dequeue.setPartition(random.nextInt(PARTITION_COUNT));
      }

      assertThat(consumeMessages(dequeue, 0)).as("round %d", round).containsExactly(body);
    }
  }

  @Test
  void shortPollFindsFreeTaskBehindHeldKeys() {
    List<String> keys = List.of("held0", "held1", "held2", "held3", "free");
    script.acquireKeys(keys.subList(0, 4));
    List<ByteString> bodies = script.enqueueMessages(keys);

    assertThat(consumeMessages(newDequeue(QUEUE).setWaitMs(0), 0))
        .containsExactly(bodies.getLast());
  }

  @Test
  void consumerCountIncludesThePollsThatServersHoldBack() {
    script.clients.flagAllFirstAttempts();
    int pollCount = 9_000;
    for (int count = 0; count < pollCount; count++) {
      script.scheduler.scheduleMillis(
          count / 3, () -> script.clients.createCall(newDequeue(QUEUE)).start(_ -> {}));
    }
    script.scheduler.runForMillis(6_000);

    assertThat(script.getStatistics().getConsumerCount()).isEqualTo(pollCount);
    script.scheduler.runForMillis(20_000);
    assertThat(script.getStatistics().getConsumerCount()).isZero();
  }

  @Test
  void dequeueThatAServerRepeatsDoesNotHideItsEndedDelivery() {
    for (int round = 0; round < 600; round++) {
      String queue = QUEUE + round;
      script.createEnqueue(queue, List.of(script.createMessage(""))).awaitSuccess();
      var link =
          new Network.Link(
              script.cluster.drawProcess().getAddress(), script.cluster.drawProcess().getAddress());
      script.cluster.getNetwork().blockLink(link, 150);

      Response response =
          script
              .clients
              .createCall(newDequeue(queue).setWaitMs(0).setVisibilityMs(100))
              .withTimeoutMillis(1_000)
              .withRetries(false)
              .awaitResponse();

      if (!response.hasFailure() && response.getDequeue().getMessagesCount() == 0) {
        assertThat(script.dequeueMessages(newDequeue(queue)).getFirst().getAttempt())
            .as("round %d", round)
            .isEqualTo(1);
      }
      script.scheduler.runForMillis(500);
    }
  }

  private ByteString enqueueToPartition(int index) {
    NewMessage message = script.createMessage("");
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(index);
    script.clients.createCall(enqueue.addMessages(message)).awaitSuccess();
    return message.getBody();
  }

  /** Dequeues once, following hints, and acknowledges after {@code workMillis}. */
  private List<ByteString> consumeMessages(DequeueRequest.Builder dequeue, int workMillis) {
    DequeueResponse response = script.clients.createCall(dequeue).awaitSuccess().getDequeue();
    if (response.hasHintPartition()) {
      return consumeMessages(dequeue.setPartition(response.getHintPartition()), workMillis);
    }
    if (response.getMessagesCount() > 0) {
      script.scheduler.runForMillis(workMillis);
      script.createAck(QUEUE, response.getMessagesList()).awaitSuccess();
    }
    return Lists.transform(response.getMessagesList(), Delivery::getBody);
  }
}
