package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.CommitLogMode;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.StoreRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The store undoes its last write, but no write of the rollback marker. The server then crashes.
 */
final class LogRollbackTest {
  private static final int MAX_ATTEMPT_COUNT = 50;

  /** Shorter than the timeout of an entry, which would close the log. */
  private static final int OUTAGE_MILLIS = 600;

  private final ScriptedCluster script =
      new ScriptedCluster(
          Layout.PACKED,
          1,
          cluster -> {
            cluster.setCommitLogMode(CommitLogMode.ALWAYS);
            cluster.getStore().setFaults(RollbackRun.HEALTHY);
          });
  private final List<String> writtenNames = new ArrayList<>();
  private String key;
  private long token;
  private long sequence;

  @BeforeEach
  void startCluster() {
    script.cluster.getBucket().disableChecks();
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          if (request instanceof StoreRequest.Put put) {
            writtenNames.add(put.name());
          }
          return true;
        });
    acquireKey("k");
    // A log opens after a second of commits.
    for (int count = 0; count < 30; count++) {
      writeState("earlier");
    }
  }

  @Test
  void writeAfterALostEntrySurvives() {
    restartStore(findLoneWrite("/log/", () -> writeState("lost")));
    script.scheduler.runForMillis(OUTAGE_MILLIS);

    assertThat(writeState("after").hasPutState()).isTrue();

    assertThat(readStateAfterCrash().getGetState().getData().toStringUtf8()).isEqualTo("after");
  }

  @Test
  void writeThatWaitsThroughTheOutageSurvives() {
    restartStore(findLoneWrite("/log/", () -> writeState("lost")));

    assertThat(writeState("after").hasPutState()).isTrue();

    assertThat(readStateAfterCrash().getGetState().getData().toStringUtf8()).isEqualTo("after");
  }

  /** No replay would read the log, so not even a hole would show the loss. */
  @Test
  void writeAfterALostAttachmentIsRefused() {
    // The first commit of an idle shard is the CAS that names the log.
    restartStore(findLoneWrite("/shard/", () -> acquireKey(key + "k")));
    script.scheduler.runForMillis(OUTAGE_MILLIS);

    Response response = writeState("after");

    assertThat(response.hasFailure()).as("a refusal in %s", response).isTrue();
    assertThat(script.cluster.sumCounter(Counter.ROLLBACK_ALARMS)).isOne();
  }

  @Test
  void writeAfterAnEntryThatIsLostWithoutAnOutageSurvives() {
    long backupMicros = findLoneWrite("/log/", () -> writeState("lost"));
    RollbackRun.restoreBucket(script.scheduler, script.cluster, backupMicros);

    assertThat(writeState("after").hasPutState()).isTrue();

    Response read = readStateAfterCrash();
    assertThat(read.hasGetState() || script.cluster.sumCounter(Counter.ROLLBACK_ALARMS) > 0)
        .as("the value or an alarm")
        .isTrue();
    KnownIssue.expectFailure(
        () -> assertThat(read.getGetState().getData().toStringUtf8()).isEqualTo("after"));
  }

  /** Repeats {@code commit} until it causes the store's only write. Returns the time before it. */
  private long findLoneWrite(String namePart, Runnable commit) {
    for (int count = 0; count < MAX_ATTEMPT_COUNT; count++) {
      script.scheduler.runForMillis(10L * count);
      long backupMicros = script.scheduler.getMicros();
      writtenNames.clear();
      commit.run();
      if (writtenNames.size() == 1 && writtenNames.getFirst().contains(namePart)) {
        return backupMicros;
      }
    }
    throw new AssertionError("the store never had a write to " + namePart + " alone");
  }

  private void restartStore(long backupMicros) {
    script.cluster.getStore().setFaults(RollbackRun.HEALTHY.withOutage(true));
    script.scheduler.scheduleMillis(
        OUTAGE_MILLIS, () -> script.cluster.getStore().setFaults(RollbackRun.HEALTHY));
    RollbackRun.restoreBucket(script.scheduler, script.cluster, backupMicros);
  }

  private void acquireKey(String newKey) {
    key = newKey;
    var acquire = AcquireRequest.newBuilder().setKey(key).setTtlMs(ScriptedCluster.LONG_TTL_MILLIS);
    token = script.clients.createCall(acquire).awaitSuccess().getAcquire().getToken();
  }

  private Response writeState(String text) {
    var put = PutStateRequest.newBuilder().setKey(key).setToken(token).setSequence(++sequence);
    return script.sendUnrecorded(
        Request.newBuilder().setPutState(put.setData(ByteString.copyFromUtf8(text))));
  }

  private Response readStateAfterCrash() {
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(15_000);
    var get = GetStateRequest.newBuilder().setKey(key);
    return script.sendUnrecorded(Request.newBuilder().setGetState(get));
  }
}
