package dev.wayline.simulation;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.wayline.simulation.ScriptedCluster.LONG_TTL_MILLIS;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An ordered task from feature level 2 is no key head, so its key gets a head later: from 0.4.0 in
 * the bucket of level 3, or else from this release. Both then wait for a lease on their key, and
 * must keep their order. Each test has a queue and a key of one name.
 */
@ParameterizedClass
@CsvSource({
  "OBJECTS, 2, false", "OBJECTS, 2, true", "PACKED, 2, false", "PACKED, 2, true",
  "OBJECTS, 3, false", "OBJECTS, 3, true", "PACKED, 3, false", "PACKED, 3, true"
})
final class UpgradedKeyOrderTest {
  /** That of the stored tasks. */
  private static final int DELAY_MILLIS = 400_000;

  private final OldBucket bucket;
  private final ScriptedCluster script;
  private final int level;
  private final boolean restartsServers;

  UpgradedKeyOrderTest(Layout layout, int level, boolean restartsServers) {
    this.level = level;
    this.restartsServers = restartsServers;
    bucket = new OldBucket("ordered-level" + level, layout);
    script = bucket.openBucket();
  }

  @Test
  void blockedTaskIsNotOvertaken() {
    enqueueHead("blocked");

    assertOrderAfterRelease("blocked", 1, "first", "head");
  }

  @Test
  void taskInFlightIsNotOvertaken() {
    enqueueHead("in-flight");
    nackTaskInFlight(0);

    assertOrderAfterRelease("in-flight", acquireKey("in-flight"), "first", "head");
  }

  @Test
  void taskInFlightIsNotOvertakenDuringItsRetryDelay() {
    enqueueHead("in-flight");
    nackTaskInFlight(DELAY_MILLIS);
    restartIfConfigured();
    assertNoDelivery("in-flight");

    assertOrderAfterRelease("in-flight", acquireKey("in-flight"), "first", "head");
  }

  @Test
  void retriedTaskIsNotOvertaken() {
    enqueueHead("retried");

    assertOrderAfterRelease("retried", acquireKey("retried"), "first", "head");
  }

  @Test
  void delayedTaskIsNotOvertaken() {
    enqueueHead("delayed");

    assertOrderAfterRelease("delayed", acquireKey("delayed"), "first", "head");
  }

  @Test
  void deadLetterIsNotOvertaken() {
    enqueueHead("dead");
    long token = acquireKey("dead");
    sendRequest(RedriveQueueRequest.newBuilder().setQueue("dead"));

    assertOrderAfterRelease("dead", token, "first", "head");
  }

  @Test
  void convertedTaskIsNotOvertaken() {
    enqueueHead("converted");

    assertOrderAfterRelease("converted", acquireKey("converted"), "first", "second", "head");
  }

  @Test
  void deadLetterBlocksItsKeyUntilItIsDeleted() {
    enqueueHead("dead");
    restartIfConfigured();
    GetQueueResponse status =
        sendRequest(GetQueueRequest.newBuilder().setQueue("dead")).getGetQueue();
    assertThat(List.of(status.getDeadCount(), status.getBlockedCount())).containsExactly(1L, 1L);
    var listing = ListMessagesRequest.newBuilder().setQueue("dead").setState("dead");
    String messageId = sendRequest(listing).getListMessages().getMessages(0).getMessageId();

    sendRequest(DeleteMessagesRequest.newBuilder().setQueue("dead").addMessageIds(messageId));

    assertThat(OldBucket.drainQueue(script, "dead")).containsExactly("head");
  }

  @Test
  void delayedTaskReleasesItsKeyAndIsDeliveredAfterTheOrderIsTurnedOff() {
    enqueueHead("delayed");

    sendRequest(
        ConfigureQueueRequest.newBuilder()
            .setQueue("delayed")
            .setSettings(QueueSettings.newBuilder().setOrderedByKey(false)));
    restartIfConfigured();

    assertThat(OldBucket.drainQueue(script, "delayed")).containsExactly("head");
    script.scheduler.runForMillis(DELAY_MILLIS);
    assertThat(OldBucket.drainQueue(script, "delayed")).containsExactly("first");
  }

  private void enqueueHead(String name) {
    if (level == 2) {
      var enqueue = EnqueueRequest.newBuilder().setQueue(name);
      enqueue.addMessagesBuilder().setKey(name).setPriority("high").setBody(copyFromUtf8("head"));
      sendRequest(enqueue);
    }
    assertNoDelivery(name);
  }

  private void nackTaskInFlight(int delayMillis) {
    var nack = NackRequest.newBuilder().setQueue("in-flight").addReceipts(bucket.getReceipt());
    assertThat(sendRequest(nack.setDelayMs(delayMillis)).getNack().getResults(0).getOk()).isTrue();
  }

  private void assertOrderAfterRelease(String name, long token, String... expectedBodies) {
    script.scheduler.runForMillis(DELAY_MILLIS);
    assertNoDelivery(name);
    restartIfConfigured();
    sendRequest(ReleaseRequest.newBuilder().setKey(name).setToken(token));

    assertThat(OldBucket.drainQueue(script, name)).containsExactly(expectedBodies);
  }

  private void assertNoDelivery(String queue) {
    assertThat(sendRequest(newDequeue(queue).setWaitMs(1_000)).getDequeue().getMessagesList())
        .isEmpty();
  }

  private long acquireKey(String key) {
    var acquire = AcquireRequest.newBuilder().setKey(key).setTtlMs(LONG_TTL_MILLIS);
    return sendRequest(acquire).getAcquire().getToken();
  }

  private Response sendRequest(Message.Builder operation) {
    Response response = UnrecordedCalls.sendUnrecorded(script, operation);
    assertThat(response.hasFailure()).as("%s", response).isFalse();
    return response;
  }

  private void restartIfConfigured() {
    if (restartsServers) {
      script.cluster.killAllServers();
      script.cluster.startAllServers();
      script.scheduler.runForMillis(15_000);
    }
  }
}
