package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition asks for a task's result at a server whose copy of the key is stale. */
final class StaleProbeTest {
  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
  private final List<String> addresses = script.cluster.getScenario().getAddresses();

  private Delivery receiveTaskInPartition() {
    script.clients.flagAllFirstAttempts();
    script.enqueueMessage("key");
    script.cluster.setEverySideServing(true);
    script.cluster.blockPeerLinks(600_000);
    script.scheduler.runForMillis(10_000);
    script.cluster.restrictClientsTo(addresses.getFirst());
    return script.dequeueMessages(newDequeue(QUEUE)).getFirst();
  }

  @Test
  void twoOwnersOfThePartitionDoNotWriteTheKeyAtEachLoad() {
    var _ = receiveTaskInPartition();
    AtomicInteger keyWriteCount = new AtomicInteger();
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          if (request.isWrite() && request.names().getFirst().contains("/key/")) {
            keyWriteCount.incrementAndGet();
          }
          return true;
        });

    int loadCount = 40;
    reloadPartitionAlternately(loadCount);

    assertThat(keyWriteCount).hasValueBetween(1, loadCount / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void followUpArrivesBeforeTheStaleLeaseEnds(int survivorCount) {
    ByteString followUp = completeTaskAndKillServers(receiveTaskInPartition(), survivorCount);

    List<ByteString> bodies = script.startConsumer();
    script.scheduler.runForMillis(20_000);

    assertThat(bodies).contains(followUp);
  }

  @Test
  void followUpArrivesWhileTwoOwnersOfThePartitionKeepProbing() {
    Delivery task = receiveTaskInPartition();
    reloadPartitionAlternately(4);
    ByteString followUp = completeTaskAndKillServers(task, 2);

    List<ByteString> bodies = script.startConsumer();
    reloadPartitionAlternately(40);

    assertThat(bodies).contains(followUp);
  }

  @Test
  void dequeueReportsAMessageThatACompletionOnTheKeysOtherOwnerHasFreed() {
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));
    Delivery task = receiveTaskInPartition();
    // A plain message does not watch the key, so no periodic read refreshes the stale copy.
    ByteString body = script.enqueueMessage("");
    // A committed result transfer would make the first server load the partition again.
    script.cluster.setStoreRequestFilter(
        (writer, request) ->
            !(writer.getAddress().equals(addresses.getLast())
                && request.isWrite()
                && request.names().getFirst().contains("/queue/")));
    script.cluster.restrictClientsTo(addresses.getLast());
    script.createAck(QUEUE, List.of(task)).awaitSuccess();
    script.cluster.restrictClientsTo(addresses.getFirst());

    Response response = script.clients.createCall(newDequeue(QUEUE).setWaitMs(0)).awaitSuccess();
    script.cluster.setStoreRequestFilter((_, _) -> true);

    assertThat(response.getDequeue().getHasWithheldMessages()).isTrue();
    assertThat(script.dequeueMessages(newDequeue(QUEUE)))
        .extracting(Delivery::getBody)
        .containsExactly(body);
  }

  private void reloadPartitionAlternately(int loadCount) {
    for (int index = 0; index < loadCount; index++) {
      script.cluster.restrictClientsTo(addresses.get(index % 2));
      script.enqueueMessage("");
      script.scheduler.runForMillis(1_000);
    }
  }

  /** Returns the body of a follow-up that only the task's key has stored. */
  private ByteString completeTaskAndKillServers(Delivery task, int survivorCount) {
    script.cluster.restrictClientsTo(addresses.getLast());
    script.enqueueMessage("");
    script.cluster.setStoreRequestFilter(
        (_, request) -> !(request.isWrite() && request.names().getFirst().contains("/queue/")));
    ByteString followUp = script.clients.createPayload(100);
    script.createComplete(task, QUEUE, followUp).awaitSuccess();
    script.cluster.getProcesses().stream()
        .filter(process -> addresses.indexOf(process.getAddress()) >= survivorCount)
        .toList()
        .forEach(ServerProcess::kill);
    script.cluster.setStoreRequestFilter((writer, _) -> writer.isAlive());
    script.cluster.restrictClientsTo(addresses.getFirst());
    // The conflict of this call's commit makes the server load the partition again.
    script.getStatistics();
    return followUp;
  }
}
