package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.LONG_TTL_MILLIS;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients get that continue across a restore with the grants and versions that they had. */
@ParameterizedClass
@EnumSource(Layout.class)
final class RestoredClientsTest {
  private static final String KEY = "key";

  private final ScriptedCluster script;

  RestoredClientsTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @Test
  void retriedAcquireAndRenewReportNoValidity() {
    var acquire = AcquireRequest.newBuilder().setKey(KEY).setTtlMs(LONG_TTL_MILLIS);
    var renew = RenewRequest.newBuilder().setKey(KEY).setToken(1);
    List<Request.Builder> requests =
        List.of(
            Request.newBuilder().setAcquire(acquire.setRequestId("acquire")),
            Request.newBuilder().setRenew(renew.setRequestId("renew")));
    assertThat(requests).allMatch(request -> getValidMillis(request) > 0);

    restoreBucket();

    assertThat(requests).allMatch(request -> getValidMillis(request) == 0);
  }

  /** In {@code packed}, some of the keys are in their partition's root. */
  @Test
  void retriedDequeueAndExtendReportNoValidityOfATask() {
    script.enqueueMessages(IntStream.range(0, 300).mapToObj(index -> KEY + index).toList());
    List<Request.Builder> dequeues =
        IntStream.range(0, 300).mapToObj(RestoredClientsTest::createDequeue).toList();
    List<Delivery> tasks = dequeues.stream().map(this::receiveMessage).toList();
    assertThat(extendDelivery(tasks.getFirst(), "extend").getValidForMs()).isPositive();

    restoreBucket();

    assertThat(dequeues).allMatch(dequeue -> receiveMessage(dequeue).getValidForMs() == 0);
    assertThat(extendDelivery(tasks.getFirst(), "extend").getValidForMs()).isZero();
  }

  @Test
  void retriedDequeueOfAPlainMessageReturnsAValidReceipt() {
    script.enqueueMessage("");
    Delivery original = receiveMessage(createDequeue(0));

    restoreBucket();
    Delivery replayed = receiveMessage(createDequeue(0));

    assertThat(extendDelivery(original, "original").getError().getCode())
        .isEqualTo(FailureCode.FENCED);
    assertThat(extendDelivery(replayed, "replayed").getValidForMs()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void readAfterALostVersionIsNotReportedAsUnmodified(int waitMillis) {
    script.acquireKeys(List.of(KEY));
    var put = PutStateRequest.newBuilder().setKey(KEY).setToken(1).setRelease(true);
    script.clients.createCall(put.setData(script.clients.createPayload(100))).awaitSuccess();
    assertThat(readAfterVersion(KEY, 2, waitMillis)).isEqualTo(FailureCode.NOT_MODIFIED);

    restoreBucket();

    assertThat(readAfterVersion(KEY, 2, waitMillis)).isEqualTo(FailureCode.VERSION_MISMATCH);
    assertThat(readAfterVersion("lost", 1, waitMillis)).isEqualTo(FailureCode.NOT_FOUND);
    assertThat(readAfterVersion(KEY, 1, waitMillis)).isEqualTo(FailureCode.NOT_MODIFIED);
    assertThat(readAfterVersion("lost", 0, waitMillis)).isEqualTo(FailureCode.NOT_MODIFIED);
  }

  private void restoreBucket() {
    StoppedBucket.convertBucket(script, script.cluster.getFormat().getShardCount());
  }

  private FailureCode readAfterVersion(String key, long version, int waitMillis) {
    var read = GetStateRequest.newBuilder().setKey(key).setAfterVersion(version);
    return script
        .sendUnrecorded(Request.newBuilder().setGetState(read.setWaitMs(waitMillis)))
        .getFailure()
        .getCode();
  }

  private int getValidMillis(Request.Builder request) {
    Response response = script.sendUnrecorded(request);
    assertThat(response.hasFailure()).as("a failure in %s", response).isFalse();
    return response.getAcquire().getValidForMs() + response.getRenew().getValidForMs();
  }

  private static Request.Builder createDequeue(int index) {
    return Request.newBuilder()
        .setDequeue(ScriptedCluster.newDequeue(QUEUE).setRequestId("dequeue" + index));
  }

  private Delivery receiveMessage(Request.Builder dequeue) {
    return script.sendUnrecorded(dequeue).getDequeue().getMessages(0);
  }

  private ReceiptResult extendDelivery(Delivery delivery, String requestId) {
    var extend = ExtendRequest.newBuilder().setQueue(QUEUE).addReceipts(delivery.getReceipt());
    extend.setVisibilityMs(LONG_TTL_MILLIS).setRequestId(requestId);
    return script.sendUnrecorded(Request.newBuilder().setExtend(extend)).getExtend().getResults(0);
  }
}
