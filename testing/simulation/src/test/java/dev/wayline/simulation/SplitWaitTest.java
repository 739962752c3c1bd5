package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call waits on a server that is then cut off from its peers, and is retried on the others. */
@ParameterizedClass
@EnumSource(Layout.class)
final class SplitWaitTest {
  private static final String KEY = "key";
  private static final int WAIT_MILLIS = 20_000;

  private final ScriptedCluster script;
  private final List<String> addresses;
  private final List<Response> responses = new ArrayList<>();

  SplitWaitTest(Layout layout) {
    script = new ScriptedCluster(layout);
    addresses = script.cluster.getScenario().getAddresses();
    script.acquireKeys(List.of(KEY));
    script.cluster.restrictClientsTo(addresses.getFirst());
  }

  @Test
  void waiterGetsTheKeySoonAfterItsRelease() {
    startWaitAndRelease(AcquireRequest.newBuilder().setKey(KEY).setWaitMs(WAIT_MILLIS));

    assertThat(responses).singleElement().matches(Response::hasAcquire);
  }

  @Test
  void watchGetsTheStateSoonAfterItsWrite() {
    startWaitAndRelease(
        GetStateRequest.newBuilder().setKey(KEY).setAfterVersion(0).setWaitMs(WAIT_MILLIS));

    assertThat(responses).singleElement().matches(Response::hasGetState);
  }

  @Test
  void dequeueGetsABlockedTaskSoonAfterItsKeysRelease() {
    script.enqueueMessage(KEY);

    startWaitAndRelease(newDequeue(QUEUE));

    assertThat(responses).singleElement().matches(ok -> ok.getDequeue().getMessagesCount() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void pollGetsEachMessageSoonAfterItsEnqueue(int partitionCount) {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(partitionCount));
    List<ByteString> bodies = script.startConsumer();
    isolateFirstServer();

    for (int index = 0; index < 12; index++) {
      ByteString body = script.enqueueMessage("");
      script.scheduler.runForMillis(2_500);

      assertThat(bodies).contains(body);
      script.scheduler.runForMillis(8_000 + 350 * index);
    }
  }

  private void startWaitAndRelease(Message.Builder waitingCall) {
    script.clients.createCall(waitingCall).start(responses::add);
    isolateFirstServer();
    var write = PutStateRequest.newBuilder().setKey(KEY).setToken(1).setRelease(true);
    script.clients.createCall(write.setData(script.clients.createPayload(16))).awaitSuccess();
    script.scheduler.runForMillis(2_000);
  }

  private void isolateFirstServer() {
    script.scheduler.runForMillis(1_000);
    for (String address : addresses.subList(1, addresses.size())) {
      Network network = script.cluster.getNetwork();
      network.blockLink(new Network.Link(addresses.getFirst(), address), 600_000);
      network.blockLink(new Network.Link(address, addresses.getFirst()), 600_000);
    }
    script.cluster.restrictClientsTo(addresses.getLast());
    script.scheduler.runForMillis(2_000);
  }
}
