package dev.wayline.simulation;

import static dev.wayline.simulation.KnownIssue.expectFailure;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs in which a restart of all servers with wrong wall clocks shortens a delay. */
final class KnownDelayIssuesTest {
  private static final int DELAY_MILLIS = 30_000;
  private static final long HOUR_MILLIS = 3_600_000;

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

  @Test
  void restartWithClocksAheadKeepsAnExistingDelay() {
    enqueueDelayedMessage();

    restartServers(HOUR_MILLIS);

    expectEarlyDelivery();
  }

  @Test
  void restartWithClocksBehindKeepsANewDelay() {
    script.acquireKeys(List.of("key"));
    script.scheduler.runForMillis(DELAY_MILLIS + 5_000);
    readLease();
    restartServers(-HOUR_MILLIS);
    enqueueDelayedMessage();

    // The key's root has a later cluster time than any that the servers read when they start.
    readLease();

    expectEarlyDelivery();
  }

  private void readLease() {
    script.clients.createCall(GetLeaseRequest.newBuilder().setKey("key")).awaitSuccess();
  }

  private void enqueueDelayedMessage() {
    NewMessage message = script.createMessage("").toBuilder().setDelayMs(DELAY_MILLIS).build();
    script.createEnqueue(QUEUE, List.of(message)).awaitSuccess();
  }

  private void restartServers(long wallOffsetMillis) {
    script.cluster.killAllServers();
    for (String address : script.cluster.getScenario().getAddresses()) {
      script.cluster.setWallOffsetMillis(address, wallOffsetMillis);
    }
    script.cluster.startAllServers();
    script.scheduler.runForMillis(5_000);
  }

  private void expectEarlyDelivery() {
    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE).setWaitMs(15_000));
    expectFailure(() -> assertThat(deliveries).isEmpty());
  }
}
