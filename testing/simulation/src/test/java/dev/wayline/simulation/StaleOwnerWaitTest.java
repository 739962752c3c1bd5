package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A call waits on one server, while another that it cannot reach writes and releases the key. */
@ParameterizedClass
@EnumSource(Layout.class)
final class StaleOwnerWaitTest {
  private static final String KEY = "key";
  private static final int WAIT_MILLIS = 20_000;

  private final ScriptedCluster script;
  private final List<Response> responses = new ArrayList<>();

  StaleOwnerWaitTest(Layout layout) {
    script = new ScriptedCluster(layout);
    script.clients.flagAllFirstAttempts();
  }

  @Test
  void waiterGetsTheKeyByTheEndOfItsWait() {
    startWaitAndRelease(AcquireRequest.newBuilder().setKey(KEY).setWaitMs(WAIT_MILLIS));
    script.measureMillisUntil(() -> !responses.isEmpty());

    assertThat(responses.getFirst().getAcquire().getToken()).isEqualTo(2);
  }

  @Test
  void watchGetsTheStateByTheEndOfItsWait() {
    startWaitAndRelease(
        GetStateRequest.newBuilder().setKey(KEY).setAfterVersion(0).setWaitMs(WAIT_MILLIS));
    script.measureMillisUntil(() -> !responses.isEmpty());

    assertThat(responses.getFirst().getGetState().getVersion()).isEqualTo(1);
  }

  @Test
  void watchGetsTheStateSoonAfterItsWrite() {
    startWaitAndRelease(
        GetStateRequest.newBuilder().setKey(KEY).setAfterVersion(0).setWaitMs(WAIT_MILLIS));
    script.scheduler.runForMillis(2_000);

    KnownIssue.expectFailure(() -> assertThat(responses).isNotEmpty());
  }

  @Test
  void waitingCallsOnBothSidesCauseNoCommitAtEachPoll() {
    script.acquireKeys(List.of("held"));
    startWaitAndRelease(GetLeaseRequest.newBuilder().setKey(KEY));
    for (String address : script.cluster.getScenario().getAddresses()) {
      script.cluster.restrictClientsTo(address);
      script
          .clients
          .createCall(AcquireRequest.newBuilder().setKey("held").setWaitMs(WAIT_MILLIS))
          .start(_ -> {});
      script.scheduler.runForMillis(500);
    }

    assertThat(recordIdleWrites())
        .filteredOn(script.cluster.getBucket().listRootNames()::contains)
        .hasSizeLessThan(10);
  }

  @Test
  void announcementOfQueueSettingsEndsWhileEveryServerOwnsTheCatalog() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(4));
    startWaitAndRelease(GetLeaseRequest.newBuilder().setKey(KEY));

    assertThat(recordIdleWrites()).doesNotContain(ObjectNames.getRootName(RootId.CATALOG));
  }

  private List<String> recordIdleWrites() {
    script.scheduler.runForMillis(5_000);

    List<String> writtenNames = new ArrayList<>();
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          if (request.isWrite()) {
            writtenNames.addAll(request.names());
          }
          return true;
        });
    script.scheduler.runForMillis(10_000);
    return writtenNames;
  }

  @Test
  void newTaskOfAKeyThatTheOtherServerHasReleasedIsDelivered() {
    startWaitAndRelease(GetLeaseRequest.newBuilder().setKey(KEY));
    script.cluster.restrictClientsTo(script.cluster.getScenario().getAddresses().getFirst());
    // The refusals of the first tasks make the partition set the next ones aside.
    List<String> heldKeys = List.of("a", "b", "c");
    script.acquireKeys(heldKeys);
    heldKeys.forEach(script::enqueueMessage);
    script.enqueueMessage(KEY);

    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(2_000))).hasSize(1);
  }

  @Test
  void blockedTaskIsDeliveredByTheEndOfItsPartitionsWatch() {
    script.enqueueMessage(KEY);
    startWaitAndRelease(newDequeue(QUEUE).setWaitMs(500));
    script.cluster.restrictClientsTo(script.cluster.getScenario().getAddresses().getFirst());

    List<ByteString> bodies = script.startConsumer();
    script.scheduler.runForMillis(Limits.MAX_WAIT_MILLIS + 10_000);

    assertThat(bodies).hasSize(1);
  }

  private void startWaitAndRelease(Message.Builder waitingCall) {
    script.acquireKeys(List.of(KEY));
    List<String> addresses = script.cluster.getScenario().getAddresses();
    script.cluster.setEverySideServing(true);
    script.cluster.blockPeerLinks(600_000);
    script.scheduler.runForMillis(10_000);
    script.cluster.restrictClientsTo(addresses.getFirst());
    script.clients.createCall(waitingCall).withRetries(false).start(responses::add);
    script.scheduler.runForMillis(2_000);
    script.cluster.restrictClientsTo(addresses.getLast());
    var write = PutStateRequest.newBuilder().setKey(KEY).setToken(1).setRelease(true);
    script.clients.createCall(write.setData(script.clients.createPayload(16))).awaitSuccess();
  }
}
