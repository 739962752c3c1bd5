package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.LONG_TTL_MILLIS;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An ordered task from feature level 2 is no key head, so its key gets a head at level 3. Both then
 * wait for a lease on their key, and must keep their order.
 */
@ParameterizedClass
@CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
final class UpgradedKeyOrderTest {
  private static final String KEY = "key";
  private static final int DELAY_MILLIS = 200_000;

  private final ScriptedCluster script;
  private final boolean restartsServers;
  private final List<ByteString> expectedBodies = new ArrayList<>();

  UpgradedKeyOrderTest(Layout layout, boolean restartsServers) {
    this.restartsServers = restartsServers;
    script = new ScriptedCluster(layout, Cluster::useRelease03);
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true).setMaxAttempts(2));
  }

  @Test
  void blockedTaskIsNotOvertaken() {
    long token = acquireKey();
    enqueueTask("normal", 0);
    assertNoDelivery();

    upgradeAndEnqueueHead();

    assertOrderAfterRelease(token);
  }

  @Test
  void taskInFlightIsNotOvertaken() {
    enqueueTask("normal", 0);
    Delivery task = dequeueTask();

    upgradeAndEnqueueHead();
    script.createNack(task, 0).awaitSuccess();

    assertOrderAfterRelease(acquireKey());
  }

  @Test
  void retriedTaskIsNotOvertaken() {
    enqueueTask("normal", 0);
    script.createNack(dequeueTask(), DELAY_MILLIS).awaitSuccess();

    upgradeAndEnqueueHead();

    assertOrderAfterRelease(acquireKey());
  }

  @Test
  void delayedTaskIsNotOvertaken() {
    enqueueTask("normal", DELAY_MILLIS);
    assertNoDelivery();

    upgradeAndEnqueueHead();

    assertOrderAfterRelease(acquireKey());
  }

  @Test
  void deadLetterIsNotOvertaken() {
    enqueueTask("normal", 0);
    script.createNack(dequeueTask(), 0).awaitSuccess();
    script.createNack(dequeueTask(), 0).awaitSuccess();

    upgradeAndEnqueueHead();
    long token = acquireKey();
    script.clients.createCall(RedriveQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();

    assertOrderAfterRelease(token);
  }

  @Test
  void convertedTaskIsNotOvertaken() {
    enqueueTask("normal", 0);
    script.createNack(dequeueTask(), DELAY_MILLIS).awaitSuccess();
    enqueueTask("low", 0);

    upgradeAndEnqueueHead();

    assertOrderAfterRelease(acquireKey());
  }

  private void upgradeAndEnqueueHead() {
    for (String address : script.cluster.getScenario().getAddresses()) {
      script.cluster.setMaxFeatureLevel(address, FeatureLevel.LATEST);
    }
    restartServers();
    script.scheduler.runForMillis(60_000);
    enqueueTask("high", 0);
    assertNoDelivery();
  }

  private void assertOrderAfterRelease(long token) {
    script.scheduler.runForMillis(DELAY_MILLIS);
    assertNoDelivery();
    if (restartsServers) {
      restartServers();
    }
    script.createRelease(KEY, token).awaitSuccess();

    List<ByteString> bodies = script.startConsumer();
    script.scheduler.runForMillis(30_000);

    assertThat(bodies).isEqualTo(expectedBodies);
  }

  private void enqueueTask(String priority, int delayMillis) {
    NewMessage task =
        script.createMessage(KEY).toBuilder().setPriority(priority).setDelayMs(delayMillis).build();
    script.createEnqueue(QUEUE, List.of(task)).awaitSuccess();
    expectedBodies.add(task.getBody());
  }

  private Delivery dequeueTask() {
    return script.dequeueMessages(newDequeue(QUEUE)).getFirst();
  }

  private void assertNoDelivery() {
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(1_000))).isEmpty();
  }

  private long acquireKey() {
    var acquire = AcquireRequest.newBuilder().setKey(KEY).setTtlMs(LONG_TTL_MILLIS);
    return script.clients.createCall(acquire).awaitSuccess().getAcquire().getToken();
  }

  private void restartServers() {
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(15_000);
  }
}
