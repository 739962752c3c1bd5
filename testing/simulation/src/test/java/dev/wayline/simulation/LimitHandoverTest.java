package dev.wayline.simulation;

import static dev.wayline.simulation.LimitedQueues.newConcurrency;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.PutLimitRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.RootRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A unit of a shared limit changes its partition only through commits. */
final class LimitHandoverTest {
  private static final int WORK_MILLIS = 20_000;

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
  private final LimitedQueues queues = new LimitedQueues(script.simulation);

  /** One worker holds the only unit, and another waits for it. */
  LimitHandoverTest() {
    queues.putLimit(newConcurrency("slots", 1));
    queues.fillQueue("holder", 1, 1, "slots");
    queues.fillQueue("waiter", 1, 5, "slots");
    queues.startWorkers("holder", 1, 1, () -> WORK_MILLIS);
    script.measureMillisUntil(() -> queues.countMessages("holder") == 1);
    queues.startWorkers("waiter", 1, 1, () -> WORK_MILLIS);
  }

  @Test
  void unitWaitsForTheCommitOfItsDeliverysEnd() {
    assertHandoverAwaits(getPartitionRoot("holder"));
  }

  @Test
  void unitWaitsForTheCommitOfItsReservation() {
    assertHandoverAwaits(RootId.CATALOG);
  }

  @Test
  void deliveryCountsAfterARestart() {
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(WORK_MILLIS - 1000);

    assertThat(queues.countMessages("waiter")).isZero();
    script.measureMillisUntil(() -> queues.countMessages("waiter") == 1);
  }

  @Test
  void putWaitsForAPartitionThatHasAQuota() {
    queues.putLimit(newConcurrency("slots", 4));
    script.scheduler.runForMillis(WORK_MILLIS - 1000);
    // The acknowledgement of the waiter's first message is never committed, nor reported.
    loseWrites(getPartitionRoot("waiter"));
    script.scheduler.runForMillis(3000);
    PutLimitRequest.Builder lower = newConcurrency("slots", 1);
    List<Response> responses = new ArrayList<>();
    queues.startCall(queues.createPut(lower).build(), (response, _) -> responses.add(response));
    script.scheduler.runForMillis(3000);

    assertThat(responses).isEmpty();
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.measureMillisUntil(() -> !responses.isEmpty());
    assertThat(responses.getFirst().hasPutLimit()).isTrue();
  }

  private void assertHandoverAwaits(RootId root) {
    script.scheduler.runForMillis(WORK_MILLIS - 1);
    loseWrites(root);
    script.scheduler.runForMillis(5000);

    assertThat(queues.countMessages("waiter")).isZero();
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.measureMillisUntil(() -> queues.countMessages("waiter") == 1);
  }

  private void loseWrites(RootId root) {
    String name = ObjectNames.getRootName(root);
    script.cluster.setStoreRequestFilter(
        (_, request) -> !request.isWrite() || !request.names().contains(name));
  }

  private static RootId getPartitionRoot(String queue) {
    var digest = Digests.hashText(queue);
    return new RootId(RootRef.Kind.QUEUE, digest.high(), digest.low(), 0);
  }
}
