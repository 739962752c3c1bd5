package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.ObjectSummary;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A retried message leaves its subqueue unread, so its damage shows only while a reply is built.
 */
final class DamagedMessageTest {
  private static final int MESSAGE_COUNT = 4;

  private ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

  @ParameterizedTest
  @ValueSource(strings = {"", "key"})
  void damagedRetryStopsNoOtherMessageAndUsesNoAttempt(String keyPrefix) {
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(2));
    List<ByteString> bodies = new ArrayList<>();
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      bodies.add(script.clients.createPayload(500));
      var message =
          NewMessage.newBuilder()
              .setBody(bodies.getLast())
              .setKey(keyPrefix.isEmpty() ? "" : keyPrefix + index);
      script.createEnqueue(QUEUE, List.of(message.build())).awaitSuccess();
    }
    dequeueMessages().forEach(delivery -> script.createNack(delivery, 0).awaitSuccess());
    String damagedName = restartWithDamagedBody(bodies.getFirst());

    assertThat(dequeueMessages())
        .extracting(Delivery::getBody)
        .containsExactlyInAnyOrderElementsOf(bodies.subList(1, MESSAGE_COUNT));
    assertThat(script.getStatistics().getInFlightCount()).isEqualTo(MESSAGE_COUNT - 1);

    script.cluster.getStore().repairObject(damagedName);
    assertThat(dequeueMessages())
        .singleElement()
        .returns(bodies.getFirst(), Delivery::getBody)
        .returns(2, Delivery::getAttempt);
  }

  /** Several keys, since one on the partition's server needs no message. */
  @ParameterizedTest
  @ValueSource(strings = {"b", "c", "d", "e"})
  void keyIsFreedAlthoughItsVerifiedClaimWasWithdrawnWithoutNotice(String key) {
    ByteString body = script.clients.createPayload(500);
    script
        .createEnqueue(QUEUE, List.of(NewMessage.newBuilder().setKey(key).setBody(body).build()))
        .awaitSuccess();
    script.createNack(dequeueMessages().getFirst(), 0).awaitSuccess();
    script.scheduler.runForMillis(1_000);
    script.cluster.killAllServers();
    String damagedName = damageBody(body);
    script.cluster.setStoreRequestFilter((_, request) -> !request.names().contains(damagedName));
    script.cluster.getNetwork().dropAbandonments();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(15_000);
    script.clients.createCall(newDequeue(QUEUE).setWaitMs(0)).withRetries(false).start(_ -> {});
    script.scheduler.runForMillis(1_000);
    var acquire = AcquireRequest.newBuilder().setKey(key).setWaitMs(2_000);
    assertThat(script.clients.createCall(acquire).awaitResponse().getFailure().getCode())
        .isEqualTo(FailureCode.LEASE_HELD);

    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.scheduler.runForMillis(15_000);
    assertThat(script.getStatistics().getInFlightCount()).isZero();

    assertThat(script.clients.createCall(acquire).awaitResponse().hasAcquire()).isTrue();
  }

  @Test
  void dequeueWaitsForARetryWhoseBodyWasUnavailable() {
    failReadOfRetry();

    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextOwnerWaitsForARetryWhoseBodyWasUnavailable(boolean isUpgrading) {
    if (isUpgrading) {
      script = new ScriptedCluster(Layout.OBJECTS, Cluster::useRelease04);
    }
    failReadOfRetry();
    script.cluster.killAllServers();
    script.cluster.startAllServers();

    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).hasSize(1);
  }

  private void failReadOfRetry() {
    ByteString body = enqueueMessage();
    script.createNack(dequeueMessages().getFirst(), 0).awaitSuccess();
    String name = restartWithDamagedBody(body);
    script.cluster.getStore().repairObject(name);
    script.cluster.setStoreRequestFilter((_, request) -> !request.names().contains(name));
    ClientCall first = script.clients.createCall(newDequeue(QUEUE));
    assertThat(first.withRetries(false).awaitResponse().hasFailure()).isTrue();
    script.cluster.setStoreRequestFilter((_, _) -> true);
  }

  @Test
  void corruptedRunHidesNoRetryAndAllowsEmptyReplies() {
    ByteString body = enqueueMessage();
    Delivery delivery =
        script.dequeueMessages(newDequeue(QUEUE).setVisibilityMs(600_000)).getFirst();
    restartWithDamagedBody(enqueueMessage());
    ClientCall first = script.clients.createCall(newDequeue(QUEUE));
    assertThat(first.withRetries(false).awaitResponse().getFailure().getCode())
        .isEqualTo(FailureCode.DATA_CORRUPTED);
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).isEmpty();
    script.createNack(delivery, 0).awaitSuccess();

    Response response = script.clients.createCall(newDequeue(QUEUE).setWaitMs(0)).awaitResponse();

    // The run has its turn first, and the retry follows it.
    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.DATA_CORRUPTED);
    assertThat(dequeueMessages()).extracting(Delivery::getBody).containsExactly(body);
  }

  private ByteString enqueueMessage() {
    ByteString body = script.clients.createPayload(500);
    script
        .createEnqueue(QUEUE, List.of(NewMessage.newBuilder().setBody(body).build()))
        .awaitSuccess();
    return body;
  }

  private String restartWithDamagedBody(ByteString body) {
    script.scheduler.runForMillis(1_000);
    script.cluster.killAllServers();
    String damagedName = damageBody(body);
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
    return damagedName;
  }

  private List<Delivery> dequeueMessages() {
    return script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(MESSAGE_COUNT));
  }

  /** Returns the name of the item object in which a bit of {@code body} was flipped. */
  private String damageBody(ByteString body) {
    FaultInjector.expectCorruptionReports(script.scheduler);
    for (ObjectSummary object : script.cluster.getStore().listObjects("")) {
      int offset =
          new String(script.cluster.getStore().readObject(object.name()), ISO_8859_1)
              .indexOf(body.toString(ISO_8859_1));
      if (offset >= 0 && object.name().contains("/data/")) {
        script.cluster.getStore().corruptObject(object.name(), offset);
        return object.name();
      }
    }
    throw new AssertionError("no item object contains the body");
  }
}
