package dev.wayline.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.backup.ReferenceCheck;
import dev.wayline.core.commitlog.LogReplay;
import dev.wayline.core.commitlog.StoredEntry;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.node.ObjectInspector;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.SimulatedStore;
import dev.wayline.simulator.model.StoreRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holders write checkpoints without a pause, so that the shards commit through logs. */
final class CommitLogTest {
  private static final int KEY_COUNT = 96;

  /** Has its shard to itself. */
  private static final String LAST_KEY = "last key";

  private final Map<String, ByteString> acknowledgedValues = new HashMap<>();
  private final Multiset<String> acknowledgedCountsByKey = HashMultiset.create();
  private ScriptedCluster script;
  private SimulatedStore store;
  private boolean isWriting = true;
  private boolean isRetrying = true;
  private int writerCount;
  private int valueBytes = 100;

  @Test
  void busyShardsShareTheirWrites() {
    startLoad(3);

    long commitCount = measureCounter(Counter.COMMITS, 3_000);
    long writeCount = measureCounter(Counter.STORE_WRITES, 3_000);

    assertThat(writeCount).isLessThan(commitCount / 2);
  }

  @Test
  void lightLoadOpensNoLog() {
    startCluster(Layout.PACKED, 3, _ -> {});

    for (int index = 0; index < 100; index++) {
      acquireKey("key" + index);
    }

    assertThat(script.cluster.sumCounter(Counter.LOG_ENTRIES)).isZero();
  }

  @Test
  void objectsLayoutOpensNoLog() {
    startCluster(Layout.OBJECTS, 3, _ -> {});
    startWriters();

    assertThat(script.cluster.sumCounter(Counter.LOG_ENTRIES)).isZero();
  }

  @Test
  void bucketOfThePreviousReleaseGetsNoLog() {
    startCluster(Layout.PACKED, 3, Cluster::useRelease04);
    startWriters();

    assertThat(script.cluster.sumCounter(Counter.LOG_ENTRIES)).isZero();
  }

  @Test
  void logStaysShortAndLeavesNothingOnceTheLoadEnds() {
    startLoad(1);

    script.scheduler.runForMillis(30_000);
    assertThat(listLogObjects().size())
        .isLessThan((int) script.cluster.sumCounter(Counter.LOG_ENTRIES) / 3);
    stopLoadAndVerifyValues();
    script.scheduler.runForMillis(10_000);

    assertThat(listLogObjects()).isEmpty();
  }

  @Test
  void logThatGrowsFastCheckpointsEachShardEveryTwoSecondsAndIsReplayed() {
    valueBytes = 48 << 10;
    startCluster(
        Layout.PACKED,
        1,
        cluster -> cluster.setScenario(cluster.getScenario().withStateBytes(4L << 30)));
    startWriters();
    Multiset<String> writtenNames = HashMultiset.create();
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          if (request instanceof StoreRequest.Put put) {
            writtenNames.add(put.name());
          }
          return true;
        });

    script.scheduler.runForMillis(6_000);

    assertThat(writtenNames.count(getRootName("key0"))).as("checkpoints in 6 s").isBetween(2, 4);
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    stopLoadAndVerifyValues();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 100, 150, 200, 250, 300})
  void logThatClosesUnderALightLoadLeavesNoEntry(int pauseMillis) {
    startLoad(1);
    isWriting = false;
    script.measureMillisUntil(() -> writerCount == 0);
    script.cluster.setWriteDelayMillis(300);

    for (int index = 0; index < 20; index++) {
      acquireKey("idle key " + index);
      script.scheduler.runForMillis(pauseMillis);
    }
    script.scheduler.runForMillis(10_000);

    assertThat(listLogObjects()).isEmpty();
  }

  @Test
  void unneededLogClosesAlthoughAnEntryIsAlwaysInFlight() {
    startLoad(1);
    isWriting = false;
    script.measureMillisUntil(() -> writerCount == 0);
    script.cluster.setWriteDelayMillis(300);

    acquireKeysInTurn("first", 0);
    script.scheduler.runForMillis(150);
    acquireKeysInTurn("second", 0);
    script.scheduler.runForMillis(4_000);

    assertThat(measureCounter(Counter.LOG_ENTRIES, 3_000))
        .isLessThan(measureCounter(Counter.COMMITS, 3_000) / 4);
  }

  @Test
  void survivorsReplayTheLogsOfAKilledServerUnderStaleReads() {
    startLoad(3);
    store.setFaults(RollbackRun.HEALTHY.withStaleReads(0.5, 5_000));

    script.cluster.getProcess("s0:1").kill();
    script.scheduler.runForMillis(5_000);

    assertThat(script.cluster.sumCounter(Counter.LOG_FENCES)).isPositive();
    stopLoadAndVerifyValues();
  }

  @Test
  void pausedWriterAcknowledgesNothingAfterItsFence() {
    startLoad(3);

    script.cluster.getProcess("s0:1").pauseForMillis(5_000);
    script.scheduler.runForMillis(10_000);

    assertThat(script.cluster.sumCounter(Counter.LOG_FENCES)).isPositive();
    stopLoadAndVerifyValues();
  }

  @Test
  void rootsMoveToAReturningServerWithFewFences() {
    startLoad(3);
    script.cluster.getProcess("s0:1").kill();
    script.scheduler.runForMillis(5_000);

    script.cluster.startServer("s0:1");
    long fenceCount = measureCounter(Counter.LOG_FENCES, 20_000);

    WaylineNode returned = (WaylineNode) script.cluster.getProcess("s0:1").getNode();
    assertThat(returned.getCounters().getTotal(Counter.LOG_ENTRIES)).isPositive();
    assertThat(fenceCount).as("the fences for about 21 moves").isLessThan(5);
    stopLoadAndVerifyValues();
  }

  @Test
  void rootsContinueByCasWhileTheStoreDropsEveryEntry() {
    startLoad(1);
    script.cluster.setStoreRequestFilter((_, request) -> !isLogRequest(request));

    script.scheduler.runForMillis(5_000);
    int previousCount = acknowledgedCountsByKey.size();
    script.scheduler.runForMillis(5_000);

    assertThat(acknowledgedCountsByKey.size() - previousCount).isGreaterThan(20 * KEY_COUNT);
    assertThat(script.listFailures()).isEmpty();
    stopLoadAndVerifyValues();
  }

  @Test
  void replayCorrectsADamagedByteOfEachEntry() {
    startLoad(1);
    script.cluster.killAllServers();
    script.scheduler.runForMillis(1_000);
    for (String name : listLogObjects()) {
      byte[] body = requireNonNull(store.readObject(name));
      body[body.length / 2] ^= 0x55;
      String tag = Digests.computeMd5Hex(ByteString.copyFrom(body));
      store.restoreObject(new ObjectSummary(name, body.length, tag, 0), Body.of(body), 0);
    }

    script.cluster.startAllServers();

    stopLoadAndVerifyValues();
    assertThat(script.cluster.sumCounter(Counter.DAMAGED_READS)).isPositive();
  }

  /** A create succeeds on the older store, and no root is read or written for seconds. */
  @Test
  void entryIsNotAcknowledgedAfterARollback() {
    startLoad(1);
    long backupMicros = script.scheduler.getMicros();
    long token = acquireKey("held");
    script.scheduler.runForMillis(3_000);

    RollbackRun.restoreBucket(script.scheduler, script.cluster, backupMicros);
    var put = PutStateRequest.newBuilder().setKey("held").setToken(token).setSequence(1);
    Response response = script.sendUnrecorded(Request.newBuilder().setPutState(put));

    assertThat(response.hasFailure()).as("a refusal in %s", response).isTrue();
    assertThat(script.cluster.sumCounter(Counter.ROLLBACK_ALARMS)).isOne();
  }

  @Test
  void survivorReadsEachEntryOnceForAllItsLoops() {
    startLoad(2);
    script.cluster.getProcess("s0:1").kill();
    Set<String> storedNames = Set.copyOf(listLogObjects());
    Multiset<String> readNames = HashMultiset.create();
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          if (request instanceof StoreRequest.Get get && storedNames.contains(get.name())) {
            readNames.add(get.name());
          }
          return true;
        });

    script.scheduler.runForMillis(5_000);

    int entryCount = readNames.elementSet().size();
    assertThat(readNames.size()).as("reads with hedges").isBetween(1, entryCount * 5 / 4);
    stopLoadAndVerifyValues();
  }

  @Test
  void writerThatOutlivesATakeoverDeletesItsFences() {
    startLoad(3);
    script.cluster.getProcess("s0:1").pauseForMillis(5_000);
    script.scheduler.runForMillis(10_000);
    stopLoadAndVerifyValues();
    assertThat(script.cluster.sumCounter(Counter.LOG_FENCES)).isPositive();

    script.scheduler.runForMillis(2 * NodeConfig.DEFAULT_CLEANUP_INTERVAL_MILLIS + 60_000);

    assertThat(listLogObjects()).isEmpty();
  }

  @Test
  void damagedValueInAnEntryBlocksOnlyItsKey() {
    startLoad(1);
    ByteString value = writeLastValue(acquireLoggedKey());
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    damageEntries(stopped, value);

    stopped.backUp();
    startServers(stopped);

    assertThat(readState(LAST_KEY).getFailure().getCode()).isEqualTo(FailureCode.DATA_CORRUPTED);
    assertThat(sendGetLease(LAST_KEY).getGetLease().getHeld()).isTrue();
    stopLoadAndVerifyValues();
  }

  @Test
  void damagedDeltaBlocksOnlyItsShardUntilARecovery() {
    startLoad(1);
    writeLastValue(acquireLoggedKey());
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    damageEntries(stopped, ByteString.copyFromUtf8(LAST_KEY));

    assertThatThrownBy(stopped::backUp).hasMessageContaining("its delta of shard");
    startServers(stopped);
    assertThat(sendGetLease(LAST_KEY).getFailure().getCode()).isEqualTo(FailureCode.DATA_CORRUPTED);
    stopLoadAndVerifyValues();

    assertThat(recoverBucket()).containsExactly(getRootName(LAST_KEY));
    assertThat(sendGetLease(LAST_KEY).getGetLease().getHeld()).isTrue();
    stopLoadAndVerifyValues();
  }

  @Test
  void recoveryPassesAnEntryWithoutADirectory() {
    startLoad(1);
    long token = acquireLoggedKey();
    List<String> names = listEntriesOfTheNextMillis(200);
    ByteString value = writeLastValue(token);
    stopWriters();
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    FaultInjector.expectCorruptionReports(script.scheduler);
    names.forEach(name -> stopped.bucket.objects.put(name, ByteString.copyFromUtf8("truncated")));
    startServers(stopped);
    assertThat(readState(LAST_KEY).getFailure().getCode()).isEqualTo(FailureCode.DATA_CORRUPTED);

    assertThat(recoverBucket()).contains(getRootName(LAST_KEY));

    assertThat(readState(LAST_KEY).getGetState().getData()).isEqualTo(value);
  }

  /** By CAS, the last write would survive, because its root had no write that the store lost. */
  @Test
  void holeOfABriefRollbackRaisesTheAlarmAndKeepsTheLaterWritesOfOtherShards() {
    startLoad(1);
    long token = acquireLoggedKey();
    List<String> lostNames = listEntriesOfTheNextMillis(300);
    ByteString value = writeLastValue(token);
    stopWriters();
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    lostNames.forEach(stopped.bucket.objects::remove);
    RollbackRun.expectAlarm(script.scheduler);

    startServers(stopped);
    assertThat(readState(LAST_KEY).getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(script.cluster.sumCounter(Counter.ROLLBACK_ALARMS)).isOne();
    assertThatThrownBy(stopped::backUp).hasMessageContaining("run `wayline recover`");

    assertThat(recoverBucket()).isNotEmpty();
    assertThat(readState(LAST_KEY).getGetState().getData()).isEqualTo(value);
  }

  @Test
  void rollbackMarkerRevealsAHoleThatIsTooLongForAReplay() {
    startLoad(1);
    Multiset<Long> entryCountsByLog = HashMultiset.create();
    List<Integer> gaps = new ArrayList<>();
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          String name = request.names().getFirst();
          if (request instanceof StoreRequest.Put && isLogRequest(request)) {
            gaps.add(entryCountsByLog.add(ObjectNames.parseLogEntryName(name).getLogId(), 1));
          } else if (request.isWrite() && name.contains("/witness/")) {
            entryCountsByLog.clear();
          }
          return true;
        });

    script.scheduler.runForMillis(10_000);

    assertThat(Collections.max(gaps)).isLessThan(LogReplay.MAX_HOLE_COUNT);
  }

  @Test
  void inspectorDescribesEntriesAndFences() {
    startLoad(1);
    ByteString entry = ByteString.copyFrom(store.readObject(listLogObjects().getFirst()));

    assertThat(ObjectInspector.describeObject(entry))
        .contains("kind: LOG_ENTRY", "delta {", "resident_row", "name: \"key");
    assertThat(ObjectInspector.describeObject(StoredEntry.FENCE_BODY)).contains("is_fence: true");
  }

  private void startCluster(Layout layout, int serverCount, Consumer<Cluster> prepareCluster) {
    script =
        new ScriptedCluster(
            layout,
            serverCount,
            prepareCluster.andThen(cluster -> cluster.getStore().setFaults(RollbackRun.HEALTHY)));
    store = script.cluster.getStore();
    // The random seeds check each entry, which is too slow for this load.
    script.cluster.getBucket().disableChecks();
  }

  private void startLoad(int serverCount) {
    startCluster(Layout.PACKED, serverCount, _ -> {});
    startWriters();
    assertThat(listLogObjects()).isNotEmpty();
  }

  private void startWriters() {
    Map<String, Long> tokensByKey = new HashMap<>();
    for (int index = 0; tokensByKey.size() < KEY_COUNT; index++) {
      if (!getRootName("key" + index).equals(getRootName(LAST_KEY))) {
        tokensByKey.put("key" + index, acquireKey("key" + index));
      }
    }
    writerCount = KEY_COUNT;
    tokensByKey.forEach((key, token) -> writeValues(key, token, 1));
    script.scheduler.runForMillis(4_000);
  }

  private long acquireKey(String key) {
    var acquire = AcquireRequest.newBuilder().setKey(key).setTtlMs(ScriptedCluster.LONG_TTL_MILLIS);
    return script.clients.createCall(acquire).awaitSuccess().getAcquire().getToken();
  }

  private void acquireKeysInTurn(String keyPrefix, int index) {
    var acquire = AcquireRequest.newBuilder().setKey(keyPrefix + index);
    script
        .clients
        .createCall(acquire.setTtlMs(ScriptedCluster.LONG_TTL_MILLIS))
        .start(_ -> acquireKeysInTurn(keyPrefix, index + 1));
  }

  private void writeValues(String key, long token, int sequence) {
    ByteString value = script.clients.createPayload(valueBytes);
    var put = PutStateRequest.newBuilder().setKey(key).setToken(token).setSequence(sequence);
    script
        .clients
        .createCall(put.setData(value))
        .start(
            response -> {
              if (response.hasPutState()) {
                acknowledgedValues.put(key, value);
                acknowledgedCountsByKey.add(key);
              }
              if (isWriting || (response.hasFailure() && isRetrying)) {
                writeValues(key, token, sequence + 1);
              } else {
                writerCount--;
              }
            });
  }

  private void stopLoadAndVerifyValues() {
    isWriting = false;
    script.measureMillisUntil(() -> writerCount == 0);
    acknowledgedValues.forEach(
        (key, value) -> {
          Response read =
              script.clients.createCall(GetStateRequest.newBuilder().setKey(key)).awaitSuccess();
          assertThat(read.getGetState().getData()).as(key).isEqualTo(value);
          assertThat(read.getGetState().getVersion())
              .as("the version of %s", key)
              .isGreaterThanOrEqualTo(acknowledgedCountsByKey.count(key));
        });
  }

  /** Brings the shard of {@link #LAST_KEY} into its log, and drops all later checkpoints. */
  private long acquireLoggedKey() {
    long token = acquireKey(LAST_KEY);
    assertThat(sendGetLease(LAST_KEY).hasGetLease()).isTrue();
    script.cluster.setStoreRequestFilter(
        (_, request) -> !request.isWrite() || !request.names().getFirst().contains("/shard/"));
    return token;
  }

  private ByteString writeLastValue(long token) {
    ByteString value = script.clients.createPayload(100);
    var put = PutStateRequest.newBuilder().setKey(LAST_KEY).setToken(token).setData(value);
    script.clients.createCall(put).awaitSuccess();
    return value;
  }

  /** Returns the entries that are stored in this time, once they have been acknowledged. */
  private List<String> listEntriesOfTheNextMillis(int durationMillis) {
    Set<String> earlierNames = Set.copyOf(listLogObjects());
    script.scheduler.runForMillis(durationMillis);
    List<String> names = new ArrayList<>(listLogObjects());
    names.removeAll(earlierNames);
    script.scheduler.runForMillis(200);
    return names;
  }

  /** Changes two bytes of each copy of {@code content}, since one would be corrected. */
  private void damageEntries(StoppedBucket stopped, ByteString content) {
    FaultInjector.expectCorruptionReports(script.scheduler);
    stopped.bucket.objects.replaceAll(
        (name, body) -> {
          byte[] bytes = body.toByteArray();
          int offset = Bytes.indexOf(bytes, content.toByteArray());
          if (offset >= 0 && ObjectNames.parseLogEntryName(name) != null) {
            bytes[offset] ^= 1;
            bytes[offset + 1] ^= 1;
          }
          return ByteString.copyFrom(bytes);
        });
  }

  private void startServers(StoppedBucket stopped) {
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.cluster.replaceBucketWithoutChecks(stopped.getFormat(), stopped.bucket.objects);
    script.cluster.startAllServers();
    script.scheduler.runForMillis(15_000);
  }

  /** Runs both steps of a recovery, and returns the roots that it reports. */
  private List<String> recoverBucket() {
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    // The workers must have stopped, since a recovery fences their leases.
    assertThat(script.scheduler.runUntil(script.clients::isIdle, 600_000)).isTrue();
    ReferenceCheck check = new ReferenceCheck(stopped.bucket.toFutureStore(), stopped.getFormat());
    check.checkRoots();
    script.cluster.replaceBucketWithoutChecks(stopped.getFormat(), stopped.bucket.objects);
    RecoveryRun recovery = new RecoveryRun(script.simulation);
    recovery.recoverBucket(RollbackRun.HEALTHY);
    recovery.restartServers();
    return check.listTruncatedRootNames();
  }

  private Response readState(String key) {
    var get = GetStateRequest.newBuilder().setKey(key);
    return script.sendUnrecorded(Request.newBuilder().setGetState(get));
  }

  private Response sendGetLease(String key) {
    var get = GetLeaseRequest.newBuilder().setKey(key);
    return script.sendUnrecorded(Request.newBuilder().setGetLease(get));
  }

  private String getRootName(String key) {
    return ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), key));
  }

  private void stopWriters() {
    isWriting = false;
    isRetrying = false;
  }

  private long measureCounter(Counter counter, int durationMillis) {
    long previous = script.cluster.sumCounter(counter);
    script.scheduler.runForMillis(durationMillis);
    return script.cluster.sumCounter(counter) - previous;
  }

  private List<String> listLogObjects() {
    return store.listObjects("").stream()
        .map(ObjectSummary::name)
        .filter(name -> ObjectNames.parseLogEntryName(name) != null)
        .toList();
  }

  private static boolean isLogRequest(StoreRequest request) {
    return request.names().getFirst().contains("/log/");
  }
}
