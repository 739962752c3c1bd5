package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Service;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void leavesAPartitionThatWasRetiredForASingleOne() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(6));
    script.configureQueue(QueueSettings.newBuilder().setPartitions(1));
    script.enqueueMessages(Collections.nCopies(20, ""));
    // The partitions close, and are not in memory when the dequeues arrive.
    script.scheduler.runForMillis(120_000);
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(20);

    for (int count = 0; count < 20; count++) {
      assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).hasSize(1);
    }
  }

  @Test
  void cancelledPollTakesNoLaterMessage() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(4));
    List<Response> responses = new ArrayList<>();
    VirtualLoop loop = script.cluster.drawProcess().drawLoop();
    Service service = loop.getProcess().getNode().getService(loop.getIndex());
    Request poll = Request.newBuilder().setDequeue(newDequeue(QUEUE).setPartition(1)).build();
    loop.execute(
        () -> {
          Cancellable call = service.call(poll, responses::add);
          loop.schedule(3_000, call::cancel);
        });
    script.scheduler.runForMillis(3_020);

    enqueueTo(1);

    script.measureMillisUntil(() -> !responses.isEmpty());
    assertThat(responses.getFirst().getDequeue().getMessagesList()).isEmpty();
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(1);
  }

  @Test
  void retryWaitsForTheMessagesThatItsFirstAttemptHasTaken() {
    enqueueBatchWithAnUnavailableKey();
    var dequeue = newDequeue(QUEUE).setMaxMessages(2).setWaitMs(0).setRequestId("dequeue");
    script.startUnrecorded(Request.newBuilder().setDequeue(dequeue), _ -> {});
    script.scheduler.runForMillis(500);
    script.scheduler.scheduleMillis(
        1_000, () -> script.cluster.setStoreRequestFilter((_, _) -> true));

    Response retry = script.sendUnrecorded(Request.newBuilder().setDequeue(dequeue));

    assertThat(retry.getDequeue().getMessagesList()).hasSize(2);
  }

  @Test
  void waitsForAMessageThatATimedOutDequeueHasTaken() {
    enqueueBatchWithAnUnavailableKey();
    ClientCall batch = script.clients.createCall(newDequeue(QUEUE).setMaxMessages(2));
    assertThat(batch.withTimeoutMillis(500).withRetries(false).awaitResponse().hasFailure())
        .isTrue();
    script.scheduler.scheduleMillis(
        1_000, () -> script.cluster.setStoreRequestFilter((_, _) -> true));

    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void waitsForAMessageThatAnOpenDequeueHasTaken(int partitionCount) {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(partitionCount));
    enqueueBatchWithAnUnavailableKey();
    List<Response> batchResponses = new ArrayList<>();
    ClientCall batch = script.clients.createCall(newDequeue(QUEUE).setMaxMessages(2));
    batch.withTimeoutMillis(2_000).withRetries(false).start(batchResponses::add);
    script.scheduler.runForMillis(500);
    script.scheduler.scheduleMillis(
        2_500, () -> script.cluster.setStoreRequestFilter((_, _) -> true));

    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0));

    script.measureMillisUntil(() -> !batchResponses.isEmpty());
    assertThat(batchResponses.getFirst().getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(deliveries).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void isEmptyAlthoughABatchIsAlwaysOpen(int partitionCount) {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(partitionCount));
    script.cluster.setWriteDelayMillis(100);
    for (int index = 0; index < 300; index++) {
      script.clients.createCall(newDequeue(QUEUE).setWaitMs(30_000)).start(_ -> {});
    }
    for (int index = 0; index < 120; index++) {
      ClientCall enqueue = script.createEnqueue(QUEUE, List.of(script.createMessage("k" + index)));
      script.scheduler.scheduleMillis(50L * index, () -> enqueue.start(_ -> {}));
    }
    script.scheduler.runForMillis(1_000);
    ClientCall dequeue = script.clients.createCall(newDequeue(QUEUE).setWaitMs(0));

    assertThat(dequeue.withRetries(false).awaitSuccess().getDequeue().getMessagesList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void waitsForMessagesThatWereUnavailableForAnEarlierDequeue(int partitionCount) {
    assumeThat(script.cluster.getScenario().layout()).isEqualTo(Layout.OBJECTS);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(partitionCount));
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(0);
    for (int count = 0; count < 10; count++) {
      enqueue.addMessagesBuilder().setBody(script.clients.createPayload(20_000));
    }
    Set<String> payloadNames = new HashSet<>();
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          if (request.isWrite() && request.names().getFirst().contains("/data/")) {
            payloadNames.addAll(request.names());
          }
          return true;
        });
    script.clients.createCall(enqueue).awaitSuccess();
    script.cluster.setStoreRequestFilter(
        (_, request) -> Collections.disjoint(request.names(), payloadNames));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(30_000);
    ClientCall first = script.clients.createCall(newDequeue(QUEUE).setPartition(0));
    assertThat(first.withRetries(false).awaitResponse().getFailure().getMessage())
        .contains("The store did not return the object");
    script.cluster.setStoreRequestFilter((_, _) -> true);

    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0));

    assertThat(deliveries).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 500", "4, 500", "1, 10000", "4, 10000"})
  void findsAMessageThatAnotherOwnerHasAdded(int partitionCount, int waitMillis) {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(partitionCount));
    List<String> addresses =
        script.cluster.getProcesses().stream().map(ServerProcess::getAddress).toList();
    script.cluster.setEverySideServing(true);
    script.cluster.blockPeerLinks(600_000);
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

  /** The minority serves for the first seconds of a partition, and then refuses. */
  @ParameterizedTest
  @CsvSource({"1, 0", "4, 0", "1, 1000", "4, 1000", "1, 2000", "4, 2000", "1, 8000", "4, 8000"})
  void isNeverEmptyOnAnyServerOfAPartitionedCluster(int partitionCount, int delayMillis) {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(partitionCount));
    List<String> addresses = script.cluster.getScenario().getAddresses();
    for (int round = 0; round < addresses.size(); round++) {
      script.cluster.blockPeerLinks(delayMillis + 25_000);
      script.scheduler.runForMillis(delayMillis);
      for (String address : addresses) {
        // Each server caches the empty partitions.
        script.cluster.restrictClientsTo(address);
        script.startUnrecorded(
            Request.newBuilder().setGetQueue(GetQueueRequest.newBuilder().setQueue(QUEUE)),
            _ -> {});
      }
      script.scheduler.runForMillis(500);
      var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setRequestId("enqueue-" + round);
      enqueue.addMessages(script.createMessage(""));
      var dequeue = newDequeue(QUEUE).setWaitMs(500).setRequestId("dequeue-" + round);

      Reply enqueued = sendUntilAccepted(round, Request.newBuilder().setEnqueue(enqueue));
      Reply dequeued =
          sendUntilAccepted(enqueued.serverIndex + 1, Request.newBuilder().setDequeue(dequeue));

      assertThat(dequeued.response.getDequeue().getMessagesList()).hasSize(1);
      script.scheduler.runForMillis(40_000);
    }
  }

  private record Reply(int serverIndex, Response response) {}

  /** Sends {@code request} to each server in turn, from {@code firstIndex}. */
  private Reply sendUntilAccepted(int firstIndex, Request.Builder request) {
    List<String> addresses = script.cluster.getScenario().getAddresses();
    for (int index = firstIndex; index < firstIndex + 20; index++) {
      script.cluster.restrictClientsTo(addresses.get(index % addresses.size()));
      Response response = script.sendUnrecorded(request);
      if (!response.hasFailure()) {
        return new Reply(index, response);
      }
    }
    throw new AssertionError("no server accepted " + request.getOperationCase());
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

  private void enqueueBatchWithAnUnavailableKey() {
    assumeThat(script.cluster.getScenario().layout()).isEqualTo(Layout.OBJECTS);
    script.enqueueMessages(List.of("", "key"));
    script.cluster.setStoreRequestFilter(
        (_, request) -> request.names().stream().noneMatch(name -> name.contains("/key/")));
  }

  private void enqueueTo(int partition) {
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(partition);
    script.clients.createCall(enqueue.addMessages(script.createMessage(""))).awaitSuccess();
  }
}
