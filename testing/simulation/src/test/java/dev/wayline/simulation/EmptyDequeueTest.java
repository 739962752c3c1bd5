package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A dequeue is answered as empty only if no message is ready. */
@ParameterizedClass
@EnumSource(Layout.class)
final class EmptyDequeueTest {
  private final ScriptedCluster script;

  EmptyDequeueTest(Layout layout) {
    script = new ScriptedCluster(layout);
    script.clients.flagAllFirstAttempts();
  }

  @Test
  void failsIfTheMessagesCannotBeRead() {
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE);
    for (int count = 0; count < 50; count++) {
      enqueue.addMessagesBuilder().setBody(script.clients.createPayload(20_000));
    }
    script.clients.createCall(enqueue).awaitSuccess();
    script.scheduler.runForMillis(5_000);
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(30_000);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(50);
    script.cluster.setStoreRequestFilter((_, request) -> request.isWrite());

    Response response =
        script
            .clients
            .createCall(newDequeue(QUEUE).setWaitMs(0))
            .withRetries(false)
            .awaitResponse();

    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"1, 500", "4, 500", "1, 10000", "4, 10000"})
  void findsAMessageThatAnotherOwnerHasAdded(int partitionCount, int waitMillis) {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(partitionCount));
    List<String> addresses =
        script.cluster.getProcesses().stream().map(ServerProcess::getAddress).toList();
    for (String source : addresses) {
      for (String destination : addresses) {
        script.cluster.getNetwork().blockLink(new Network.Link(source, destination), 600_000);
      }
    }
    script.scheduler.runForMillis(10_000);

    for (int partition = 0; partition < partitionCount; partition++) {
      script.cluster.restrictClientsTo(addresses.getFirst());
      assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).isEmpty();
      script.cluster.restrictClientsTo(addresses.getLast());
      enqueueTo(partition);
      script.cluster.restrictClientsTo(addresses.getFirst());
      assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(waitMillis))).hasSize(1);
    }
  }

  @Test
  void waitsForTheQuotaOfARetiredPartition() {
    int partitionCount = 8;
    script.configureQueue(QueueSettings.newBuilder().setPartitions(partitionCount));
    for (int partition = 0; partition < partitionCount; partition++) {
      enqueueTo(partition);
    }
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));

    for (int count = 0; count < partitionCount; count++) {
      List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0));
      assertThat(deliveries).hasSize(1);
      assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).isEmpty();
      script.createAck(QUEUE, deliveries).awaitSuccess();
    }
  }

  private void enqueueTo(int partition) {
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(partition);
    script.clients.createCall(enqueue.addMessages(script.createMessage(""))).awaitSuccess();
  }
}
