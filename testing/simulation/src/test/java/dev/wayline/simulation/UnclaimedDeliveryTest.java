package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tasks that a dequeue has taken, but whose keys it could not acquire, on a full server. */
final class UnclaimedDeliveryTest {
  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

  @Test
  void freesTheirMemoryWithoutAConsumer() {
    script.cluster.setScenario(script.cluster.getScenario().withStateBytes(20_000));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.cluster.getProcesses().subList(1, 3).forEach(ServerProcess::kill);
    script.cluster.restrictClientsTo(script.cluster.getProcesses().getFirst().getAddress());
    script.scheduler.runForMillis(30_000);
    List<ByteString> bodies =
        script.enqueueMessages(IntStream.range(0, 40).mapToObj(index -> "key" + index).toList());
    script.cluster.setStoreRequestFilter(
        (_, request) -> request.names().stream().noneMatch(UnclaimedDeliveryTest::isKeyRoot));
    script
        .clients
        .createCall(newDequeue(QUEUE).setMaxMessages(100).setWaitMs(0))
        .withRetries(false)
        .start(_ -> {});
    keepQueueLoaded(60_000);
    script.cluster.setStoreRequestFilter((_, _) -> true);
    keepQueueLoaded(30_000);

    Response response =
        script
            .clients
            .createCall(AcquireRequest.newBuilder().setKey("other"))
            .withRetries(false)
            .awaitResponse();

    assertThat(response.hasAcquire()).as("%s", response).isTrue();
    List<Delivery> deliveries = new ArrayList<>();
    script.startConsumer(
        newDequeue(QUEUE),
        batch -> {
          deliveries.addAll(batch);
          return script.createAck(QUEUE, batch);
        });
    script.measureMillisUntil(() -> deliveries.size() >= bodies.size());
    assertThat(deliveries).map(Delivery::getBody).containsExactlyInAnyOrderElementsOf(bodies);
    assertThat(deliveries).allMatch(delivery -> delivery.getAttempt() == 1);
  }

  private void keepQueueLoaded(int durationMillis) {
    long endMillis = script.scheduler.getMillis() + durationMillis;
    while (script.scheduler.getMillis() < endMillis) {
      script.getStatistics();
      script.scheduler.runForMillis(100);
    }
  }

  private static boolean isKeyRoot(String objectName) {
    RootId root = ObjectNames.parseRootName(objectName);
    return root != null && root.isSingleKey();
  }
}
