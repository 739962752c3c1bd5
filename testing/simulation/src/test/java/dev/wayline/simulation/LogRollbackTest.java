package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.CommitLogMode;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.simulator.model.StoreRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    assertThat(readStateAfterCrash().getGetState().getData().toStringUtf8()).isEqualTo("after");
  }

  @Test
  void writeAfterAnAttachmentThatIsLostWithoutAnOutageIsRefused() {
    long backupMicros = findLoneWrite("/shard/", () -> acquireKey(key + "k"));
    RollbackRun.restoreBucket(script.scheduler, script.cluster, backupMicros);

    Response response = writeState("after");

    assertThat(response.hasFailure()).as("a refusal in %s", response).isTrue();
    assertThat(script.cluster.sumCounter(Counter.ROLLBACK_ALARMS)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150, 200, 250})
  void busyLogLosesNoWriteThatIsSentAFewLatenciesAfterTheRollback(int offsetMillis) {
    rollBackBusyLog(offsetMillis);
    sendAcquires("uncertain", 250, _ -> {});
    List<String> grantedKeys = new ArrayList<>();
    sendAcquires("later", 400, grantedKeys::add);

    assertThat(listLostKeysAfterCrash(List.copyOf(grantedKeys))).isEmpty();
  }

  /** The server crashes at its first later grant, before it has read the lost entry back. */
  @Test
  void busyLogLosesNoWriteThatIsSentAfterTheRollback() {
    List<String> lostKeys = new ArrayList<>();
    for (int offsetMillis = 0; offsetMillis < 500; offsetMillis += 50) {
      LogRollbackTest run = new LogRollbackTest();
      run.startCluster();
      run.rollBackBusyLog(offsetMillis);
      List<String> grantedKeys = new ArrayList<>();
      for (int count = 0; count < MAX_ATTEMPT_COUNT && grantedKeys.isEmpty(); count++) {
        run.sendAcquires("later" + count + "-", 10, grantedKeys::add);
      }
      lostKeys.addAll(run.listLostKeysAfterCrash(List.copyOf(grantedKeys)));
    }

    KnownIssue.expectFailure(() -> assertThat(lostKeys).isEmpty());
  }

  /** Conditional writes replace the reads that would check the entries. */
  @Test
  void logStaysOpenWhileEveryReadFails() {
    script.cluster.setStoreRequestFilter(
        (_, request) -> request.isWrite() || !ObjectNames.isCommitName(request.names().getFirst()));
    long closedCount = script.cluster.sumCounter(Counter.CLOSED_LOGS);

    for (int count = 0; count < 10; count++) {
      assertThat(writeState("unread").hasPutState()).isTrue();
    }

    assertThat(script.cluster.sumCounter(Counter.CLOSED_LOGS)).isEqualTo(closedCount);
  }

  private void rollBackBusyLog(int offsetMillis) {
    sendAcquires("earlier", 500 + offsetMillis, _ -> {});
    long backupMicros = script.scheduler.getMicros();
    sendAcquires("lost", 40, _ -> {});
    RollbackRun.restoreBucket(script.scheduler, script.cluster, backupMicros);
  }

  private List<String> listLostKeysAfterCrash(List<String> grantedKeys) {
    // Some offsets undo a write of the marker or a checkpoint too, and then nothing is served.
    if (script.cluster.sumCounter(Counter.ROLLBACK_ALARMS) > 0) {
      return List.of();
    }
    assertThat(grantedKeys).isNotEmpty();
    var _ = readStateAfterCrash();
    return grantedKeys.stream().filter(grantedKey -> !isHeld(grantedKey)).toList();
  }

  private boolean isHeld(String leaseKey) {
    var get = GetLeaseRequest.newBuilder().setKey(leaseKey);
    return script.sendUnrecorded(Request.newBuilder().setGetLease(get)).getGetLease().getHeld();
  }

  private void sendAcquires(String keyPrefix, int durationMillis, Consumer<String> onGranted) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      String newKey = findKeyInSameShard(keyPrefix + elapsedMillis);
      var acquire = AcquireRequest.newBuilder().setTtlMs(ScriptedCluster.LONG_TTL_MILLIS);
      script
          .clients
          .createCall(acquire.setKey(newKey))
          .start(
              response -> {
                if (response.hasAcquire()) {
                  onGranted.accept(newKey);
                }
              });
      script.scheduler.runForMillis(10);
    }
  }

  private String findKeyInSameShard(String prefix) {
    String candidate = prefix;
    int suffix = 0;
    while (Math.floorMod(
            Digests.hashText(candidate).high() - Digests.hashText(key).high(),
            NodeConfig.DEFAULT_SHARD_COUNT)
        != 0) {
      candidate = prefix + "-" + suffix++;
    }
    return candidate;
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
