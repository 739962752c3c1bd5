package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A full server admits small tenants at a low rate, although blocked keys stay in its memory. */
@ParameterizedClass
@EnumSource(Layout.class)
final class BlockedKeyAdmissionTest {
  private static final String OTHER_QUEUE = "other";

  private final ScriptedCluster script;

  /** Six leases take less than this, and more together with their blocked keys. */
  private final long smallStateBytes;

  BlockedKeyAdmissionTest(Layout layout) {
    smallStateBytes = layout == Layout.OBJECTS ? 40_000 : 20_000;
    script = new ScriptedCluster(layout, 1, _ -> {});
    // This setting keeps the queue in one partition.
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(1000));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockedKeysOfOneQueueStopNoOtherQueue(boolean hasManyKeys) {
    script.createEnqueue(OTHER_QUEUE, List.of(script.createMessage(""))).awaitSuccess();
    fillServerWithBlockedKeys(hasManyKeys ? 300 : 6, hasManyKeys ? 400_000 : smallStateBytes);

    assertThat(script.dequeueMessages(newDequeue(OTHER_QUEUE))).hasSize(1);
    var acquire = AcquireRequest.newBuilder().setKey("other").setOwner("other");
    assertThat(script.clients.createCall(acquire).awaitSuccess().getAcquire().getToken())
        .isPositive();
  }

  @Test
  void fewBlockedKeysDoNotStopTheirOwnQueue() {
    fillServerWithBlockedKeys(6, smallStateBytes);
    script.enqueueMessage("free");

    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(10_000)))
        .extracting(Delivery::getKey)
        .containsExactly("free");
  }

  private void fillServerWithBlockedKeys(int keyCount, long stateBytes) {
    List<String> keys = IntStream.range(0, keyCount).mapToObj(index -> "key" + index).toList();
    script.acquireKeys(keys);
    script.enqueueMessages(keys);
    for (int count = 0; script.getStatistics().getBlockedCount() < keyCount; count++) {
      assertThat(count).isLessThan(20);
      assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(3000))).isEmpty();
    }
    script.cluster.setScenario(script.cluster.getScenario().withStateBytes(stateBytes));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
    assertThat(script.getStatistics().getBlockedCount()).isEqualTo(keyCount);
  }
}
