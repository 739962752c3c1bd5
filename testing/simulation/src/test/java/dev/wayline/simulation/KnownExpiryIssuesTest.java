package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs in which a key is removed later than a tenth of its retention after it is due. */
final class KnownExpiryIssuesTest {
  private static final int RETENTION_MILLIS = 100_000;
  private static final int ALLOWED_DELAY_MILLIS = 2 * RETENTION_MILLIS / 10;
  private static final int LARGE_KEY_COUNT = 6_000;

  /** A server removes one batch of 128 keys at a time, and each takes about ten commits. */
  @ParameterizedTest
  @ValueSource(ints = {200, LARGE_KEY_COUNT})
  void keysThatAreDueTogetherExpireInTime(int keyCount) {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS, 1, _ -> {});
    ScriptedKeys keys = new ScriptedKeys(script);
    keys.putPolicy("", 0, RETENTION_MILLIS);
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      var acquire = AcquireRequest.newBuilder().setKey("key" + index).setTtlMs(1_000);
      script.startUnrecorded(Request.newBuilder().setAcquire(acquire), responses::add);
      script.scheduler.runForMillis(1);
    }
    script.measureMillisUntil(() -> responses.size() == keyCount);
    assertThat(responses).allMatch(Response::hasAcquire);

    script.scheduler.runForMillis(1_000 + RETENTION_MILLIS + ALLOWED_DELAY_MILLIS);

    int listedCount =
        new OperatorScript(script)
            .sendCall(ListKeysRequest.newBuilder())
            .getListKeys()
            .getKeysCount();
    KnownIssue.expectFailureIf(keyCount == LARGE_KEY_COUNT, () -> assertThat(listedCount).isZero());
  }

  /** A pass that finds the task postpones the key's next visit by a whole retention. */
  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void dueKeyExpiresSoonAfterItsLastTaskIsPurged(Layout layout, boolean isPurgedWhenDue) {
    ScriptedCluster script = new ScriptedCluster(layout, 1, _ -> {});
    ScriptedKeys keys = new ScriptedKeys(script);
    keys.putPolicy("", 0, RETENTION_MILLIS);
    keys.writeState("key", 100);
    NewMessage task = script.createMessage("key").toBuilder().setDelayMs(3_600_000).build();
    script.createEnqueue(QUEUE, List.of(task)).awaitSuccess();
    script.scheduler.runForMillis(
        RETENTION_MILLIS + (isPurgedWhenDue ? ALLOWED_DELAY_MILLIS : -2_000));
    assertThat(keys.hasState("key")).isTrue();

    keys.awaitSuccess(PurgeQueueRequest.newBuilder().setQueue(QUEUE));
    script.scheduler.runForMillis(ALLOWED_DELAY_MILLIS);

    boolean hasState = keys.hasState("key");
    KnownIssue.expectFailureIf(isPurgedWhenDue, () -> assertThat(hasState).isFalse());
  }
}
