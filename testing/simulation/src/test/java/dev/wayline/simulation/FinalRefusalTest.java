package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.LONG_TTL_MILLIS;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A copy of a first attempt, as a proxy may send it, gets the same refusal or empty reply. */
@ParameterizedClass
@EnumSource(Layout.class)
final class FinalRefusalTest {
  private final ScriptedCluster script;

  FinalRefusalTest(Layout layout) {
    script = new ScriptedCluster(layout);
    script.clients.flagAllFirstAttempts();
  }

  @Test
  void copyOfARefusedAcquisitionLeavesTheKeyFree() {
    script.acquireKeys(List.of("key"));
    ClientCall acquire =
        script.clients.createCall(
            AcquireRequest.newBuilder().setKey("key").setTtlMs(LONG_TTL_MILLIS));
    assertThat(acquire.awaitResponse().getFailure().getCode()).isEqualTo(FailureCode.LEASE_HELD);
    script.createRelease("key", 1).awaitSuccess();

    Failure replay = acquire.awaitResponse().getFailure();
    assertThat(replay.getCode()).isEqualTo(FailureCode.LEASE_HELD);
    assertThat(replay.getMessage()).contains("has changed since");
  }

  /** Each refusal adds a record, so their rate bounds the memory. */
  @Test
  void pollersOfAHeldKeyAreSlowedToAFewThousandRefusalsASecond() {
    script.acquireKeys(List.of("key"));
    AtomicInteger refusalCount = new AtomicInteger();
    for (int index = 0; index < 3_000; index++) {
      pollKey(refusalCount);
    }
    script.scheduler.runForMillis(3_000);

    assertThat(refusalCount).hasValueBetween(3_000, 9_000);
    assertThat(script.listFailures()).containsExactly("ACQUIRE LEASE_HELD");
  }

  private void pollKey(AtomicInteger refusalCount) {
    script
        .clients
        .createCall(AcquireRequest.newBuilder().setKey("key"))
        .start(
            _ -> {
              if (refusalCount.incrementAndGet() <= 9_000) {
                pollKey(refusalCount);
              }
            });
  }

  @Test
  void copyOfAnEmptyDequeueTakesNoMessage() {
    ClientCall dequeue = script.clients.createCall(newDequeue(QUEUE).setWaitMs(0));
    assertThat(dequeue.awaitSuccess().getDequeue().getMessagesList()).isEmpty();
    script.enqueueMessage("");

    assertThat(dequeue.awaitSuccess().getDequeue().getMessagesList()).isEmpty();
  }

  @Test
  void copyOfAnEmptyNextTakesNoMessage() {
    script.enqueueMessage("");
    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE));
    var request =
        AckRequest.newBuilder().setQueue(QUEUE).addReceipts(deliveries.getFirst().getReceipt());
    request.getNextBuilder().setVisibilityMs(LONG_TTL_MILLIS);
    ClientCall ack = script.clients.createCall(request).withDeliveries(deliveries);
    assertThat(ack.awaitSuccess().getAck().getNext().getMessagesList()).isEmpty();
    script.enqueueMessage("");

    assertThat(ack.awaitSuccess().getAck().getNext().getMessagesList()).isEmpty();
  }
}
