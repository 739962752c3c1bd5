package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.LONG_TTL_MILLIS;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetRoutingTableRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.backup.BackupException;
import dev.wayline.backup.ReferenceCheck;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.ShardState.Phase;
import dev.wayline.core.table.RootCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys keep everything when the shard count changes. */
final class ShardCountTest {
  private static final int BASE_COUNT = 2;
  private static final int CHUNKED_BYTES = 100_000;

  /** Each of 8 shards has two of these keys. */
  private static final List<String> KEYS =
      IntStream.range(0, 16).mapToObj(index -> findKey("key" + index, index % 8)).sorted().toList();

  /** Moves from shard 0 to shard 2 when the count first doubles. */
  private static final String MOVING_KEY = findKey("moving", 2);

  private ScriptedCluster script;
  private ScriptedKeys keys;

  ShardCountTest() {
    script = createCluster(_ -> {});
    keys = new ScriptedKeys(script);
  }

  @Test
  void keysKeepTheirValuesHistoriesNamesAndLeases() {
    keys.putPolicy("", 3, 0);
    writeValues();
    Map<String, List<Object>> expected = describeKeys();
    long token = keys.acquireKey(MOVING_KEY);

    for (int count : List.of(8, 4, BASE_COUNT)) {
      script.cluster.awaitShardCount(count);

      assertThat(describeKeys()).isEqualTo(expected);
      assertThat(keys.listKeys()).containsAll(KEYS).hasSize(KEYS.size() + 1);
      keys.awaitSuccess(RenewRequest.newBuilder().setKey(MOVING_KEY).setToken(token));
      script.scheduler.runForMillis(2_000);
      assertThat(countSlots()).isEqualTo(count);
    }
    assertThat(script.listFailures()).isEmpty();
    script.clients.checkFinalHistory();
  }

  @Test
  void countFollowsTheLoopsOfABusyCluster() {
    script = createCluster(Cluster::useShardCountRule);
    script.scheduler.runForMillis(60_000);
    assertThat(countSlots()).as("while idle").isEqualTo(BASE_COUNT);

    script.cluster.getBucket().disableChecks();
    List<String> readKeys = new ArrayList<>(KEYS);
    IntStream.range(0, 200).forEach(index -> repeatReads(readKeys, index));
    script.scheduler.runForMillis(45_000);
    readKeys.clear();
    assertThat(countSlots()).as("with 3 to 6 loops").isIn(8, 16);
    int grownCount = countSlots();

    script.cluster.getProcesses().stream().skip(1).forEach(ServerProcess::kill);
    script.cluster.restrictClientsTo(script.cluster.getProcesses().getFirst().getAddress());
    script.scheduler.runForMillis(100_000);
    assertThat(countSlots()).as("during a restart").isEqualTo(grownCount);
    script.scheduler.runForMillis(60_000);
    assertThat(countSlots()).as("with 1 or 2 loops").isLessThan(grownCount);
  }

  @Test
  void largeClusterHasItsShardsBeforeItsLoadArrives() {
    script =
        new ScriptedCluster(
            Simulations.createSimulation(Layout.PACKED, 8, 8, Cluster::useShardCountRule));
    ShardInvariants shards = script.cluster.getBucket().getShards();

    script.scheduler.runForMillis(15_000);

    assertThat(shards.isSettled()).isTrue();
    assertThat(shards.getCounts().getCount()).as("with 8 to 16 loops").isIn(16, 32);
  }

  @Test
  void countWaitsForTheLastServerOfTheEarlierRelease() {
    script = createCluster(Cluster::useRelease04);
    keys = new ScriptedKeys(script);
    writeValues();
    Map<String, List<Object>> expected = describeKeys();
    script.cluster.requestShardCount(4);
    script.scheduler.runForMillis(60_000);
    assertThat(script.cluster.sumCounter(Counter.STARTED_KEY_MOVES)).isZero();

    script.cluster.useLatestRelease();
    keys.restartServers();
    script.cluster.awaitShardCount(4);

    assertThat(describeKeys()).isEqualTo(expected);
  }

  /** The enqueue has a number that exceeds the bucket's shard count at first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriesFindTheirRecordsAfterEachChange(boolean namesPartition) {
    Request.Builder acquire = Request.newBuilder();
    acquire.getAcquireBuilder().setKey(MOVING_KEY).setTtlMs(LONG_TTL_MILLIS).setRequestId("first");
    long token = script.sendUnrecorded(acquire).getAcquire().getToken();
    Request.Builder enqueue = Request.newBuilder();
    enqueue.getEnqueueBuilder().setQueue(QUEUE).setPartitionCount(8).setRequestId("second");
    enqueue.getEnqueueBuilder().addMessagesBuilder().setKey(findKey("task", 6));
    if (namesPartition) {
      enqueue.getEnqueueBuilder().setPartition(6);
    }
    List<String> messageIds = script.sendUnrecorded(enqueue).getEnqueue().getMessageIdsList();

    for (int count : List.of(8, BASE_COUNT)) {
      script.cluster.awaitShardCount(count);

      assertThat(script.sendUnrecorded(acquire).getAcquire().getToken()).isEqualTo(token);
      assertThat(script.sendUnrecorded(enqueue).getEnqueue().getMessageIdsList())
          .isEqualTo(messageIds);
    }
  }

  @Test
  void keysThatChangeDuringTheirMoveKeepEachWrite() {
    List<Long> versions = new ArrayList<>();
    IntStream.range(0, 64).forEach(index -> repeatCycles("busy" + index, versions));

    script.cluster.awaitShardCount(8);
    script.cluster.awaitShardCount(BASE_COUNT);

    assertThat(versions).contains(10L);
    assertThat(script.listFailures()).isEmpty();
    script.clients.checkHistory();
  }

  @Test
  void refusedCompletionThatFollowsItsKeyToItsPartitionTakesNoNextTask() {
    int partitionShard = Math.floorMod(Digests.hashText(QUEUE).high(), BASE_COUNT);
    script.cluster.awaitShardCount(4);
    script.enqueueMessage(findKey("task", partitionShard + BASE_COUNT));
    Delivery task = script.dequeueMessages(newDequeue(QUEUE)).getFirst();
    script.createAck(QUEUE, List.of(task)).awaitSuccess();
    script.enqueueMessage(findKey("next", partitionShard));
    ShardInvariants shards = script.cluster.getBucket().getShards();
    script.cluster.requestShardCount(BASE_COUNT);
    script.measureMillisUntil(() -> shards.getPhase(partitionShard) == Phase.OPENING);

    Request.Builder complete = Request.newBuilder();
    complete.getCompleteBuilder().setQueue(QUEUE).setReceipt(task.getReceipt());
    complete.getCompleteBuilder().getNextBuilder().setMaxMessages(1);

    assertThat(script.sendUnrecorded(complete).getFailure().getCode())
        .isEqualTo(FailureCode.FENCED);
    assertThat(script.getStatistics().getReadyCount()).isOne();
  }

  @Test
  void leaseExpiresOnTimeInAShardWithAnotherClock() {
    script.scheduler.runForMillis(100_000);
    keys.awaitSuccess(AcquireRequest.newBuilder().setKey(MOVING_KEY).setTtlMs(30_000));
    long startMillis = script.scheduler.getMillis();
    script.cluster.awaitShardCount(4);

    keys.awaitSuccess(
        AcquireRequest.newBuilder().setKey(MOVING_KEY).setTtlMs(1_000).setWaitMs(60_000));

    assertThat(script.scheduler.getMillis() - startMillis).isBetween(30_000L, 35_000L);
  }

  @Test
  void taskThatLeavesItsKeysRootIsCompletedOrDeliveredAgain() {
    List<Delivery> tasks = deliverTasks(40_000);
    script.cluster.awaitShardCount(8);

    script
        .createComplete(tasks.getFirst(), "sink", script.clients.createPayload(20))
        .awaitSuccess();

    List<String> redeliveredKeys = new ArrayList<>();
    script.startConsumer(
        newDequeue(QUEUE),
        deliveries -> {
          redeliveredKeys.add(deliveries.getFirst().getKey());
          return script.createAck(QUEUE, deliveries);
        });
    script.scheduler.runForMillis(60_000);
    assertThat(redeliveredKeys)
        .containsExactlyInAnyOrderElementsOf(tasks.stream().skip(1).map(Delivery::getKey).toList());
  }

  @Test
  void largeTaskQueueGetsAPartitionInEachNewShardAndLosesItAgain() {
    script.cluster.awaitShardCount(8);
    for (int batch = 0; batch < 8; batch++) {
      script.enqueueMessages(IntStream.range(0, 500).mapToObj(index -> "task" + index).toList());
    }
    script.scheduler.runForMillis(10_000);
    assertThat(script.getStatistics().getPartitionCount()).isEqualTo(8);

    script.cluster.awaitShardCount(BASE_COUNT);
    script.scheduler.runForMillis(10_000);

    assertThat(script.getStatistics().getPartitionCount()).isEqualTo(BASE_COUNT);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(4_000);
  }

  @Test
  void listingHasEveryKeyWhileKeysMove() {
    writeValues();

    for (int count : List.of(8, BASE_COUNT)) {
      script.cluster.requestShardCount(count);
      while (script.cluster.getBucket().getShards().getCounts().getCount() != count) {
        assertThat(keys.listKeys()).isEqualTo(KEYS);
      }
    }
  }

  @Test
  void tokenOfAnExpiredKeyRisesInItsNewShard() {
    keys.putPolicy("", 0, 60_000);
    long token = keys.acquireKey(MOVING_KEY);
    script.createRelease(MOVING_KEY, token).awaitSuccess();
    script.scheduler.runForMillis(300_000);
    assertThat(keys.listKeys()).isEmpty();

    script.cluster.awaitShardCount(4);

    assertThat(keys.acquireKey(MOVING_KEY)).isGreaterThan(token);
  }

  @Test
  void keysExpireInTheNewShards() {
    writeValues();
    script.cluster.awaitShardCount(8);

    keys.putPolicy("", 0, 60_000);
    script.scheduler.runForMillis(300_000);

    assertThat(keys.listKeys()).isEmpty();
  }

  @Test
  void damagedValueMovesAsDamaged() {
    keys.writeState(MOVING_KEY, 60_000);
    KEYS.forEach(key -> keys.writeState(key, 60_000));
    script.cluster.killAllServers();
    script.scheduler.runForMillis(5_000);
    FaultInjector.expectCorruptionReports(script.scheduler);
    script.cluster.getStore().listObjects("").stream()
        .filter(object -> object.name().contains("/data/shard-0_") && object.size() > 60_000)
        .forEach(
            object -> {
              for (int offset = 1_000; offset < object.size() - 2_000; offset += 10_000) {
                script.cluster.getStore().corruptObject(object.name(), offset);
              }
            });
    script.cluster.startAllServers();

    script.cluster.awaitShardCount(4);

    Request.Builder read = Request.newBuilder();
    read.getGetStateBuilder().setKey(MOVING_KEY);
    assertThat(script.sendUnrecorded(read).getFailure().getCode())
        .isEqualTo(FailureCode.DATA_CORRUPTED);
    assertThat(keys.writeState(MOVING_KEY, 100)).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"STAGING", "CLOSING", "FROZEN", "OPENING", "CLEANING"})
  void moveEndsAfterATotalCrash(Phase phase) {
    writeValues();
    Map<String, List<Object>> expected = describeKeys();
    long token = keys.acquireKey(MOVING_KEY);
    awaitPhase(phase);

    keys.restartServers();
    script.cluster.awaitShardCount(4);

    assertThat(describeKeys()).isEqualTo(expected);
    keys.awaitSuccess(RenewRequest.newBuilder().setKey(MOVING_KEY).setToken(token));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, BASE_COUNT, 3})
  void backupOfAGrownBucketIsRestoredInAnyLayout(int shardCount) {
    script.cluster.awaitShardCount(8);
    writeValues();
    Map<String, List<Object>> expected = describeKeys();
    for (int batch = 0; batch < 8; batch++) {
      script.enqueueMessages(IntStream.range(0, 500).mapToObj(index -> "task" + index).toList());
    }
    script.scheduler.runForMillis(10_000);
    script.cluster.requestShardCount(0);

    StoppedBucket.convertBucket(script, shardCount);

    assertThat(describeKeys()).isEqualTo(expected);
    assertThat(keys.listKeys()).containsAll(KEYS);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(4_000);
    assertThat(script.dequeueMessages(newDequeue(QUEUE))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {BASE_COUNT, 3})
  void backupDuringACopyHasEachKeyOnce(int shardCount) {
    writeValues();
    Map<String, List<Object>> expected = describeKeys();
    ShardInvariants shards = script.cluster.getBucket().getShards();
    script.cluster.requestShardCount(4);
    script.measureMillisUntil(
        () -> shards.getPhase(2) == Phase.STAGING || shards.getPhase(3) == Phase.STAGING);
    script.cluster.requestShardCount(0);

    StoppedBucket.convertBucket(script, shardCount);

    assertThat(describeKeys()).isEqualTo(expected);
  }

  @Test
  void backupRefusesKeysInTransit() {
    awaitPhase(Phase.FROZEN);
    StoppedBucket stopped = StoppedBucket.stopServers(script);

    assertThatThrownBy(stopped::backUp)
        .isInstanceOf(BackupException.class)
        .hasMessageContaining("Run a server for a minute");
  }

  @ParameterizedTest
  @EnumSource(names = {"STAGING", "CLOSING", "FROZEN", "OPENING", "CLEANING"})
  void recoveryDuringAMoveLosesNothing(Phase phase) {
    writeValues();
    Map<String, List<Object>> expected = describeKeys();
    awaitPhase(phase);

    recoverBucket(Map.of(), List.of());

    assertThat(describeKeys()).isEqualTo(expected);
  }

  /** The shards go back to before the move, or to the given phase of it. */
  @ParameterizedTest
  @CsvSource({
    "IDLE, shard/0, true",
    "IDLE, catalog/0, true",
    "FROZEN, shard/0 shard/2, true",
    "FROZEN, shard/2, true",
    "IDLE, shard/2, false"
  })
  void eachKeyHasOneShardAfterSomeRootsWentBack(Phase phase, String roots, boolean keepsValues) {
    writeValues();
    Map<String, List<Object>> expected = describeKeys();
    if (phase != Phase.IDLE) {
      awaitPhase(phase);
    }
    Map<String, ByteString> snapshot = new HashMap<>();
    StoppedBucket.copyObjects(script.cluster, snapshot);
    script.cluster.awaitShardCount(4);

    recoverBucket(snapshot, List.of(roots.split(" ")));

    if (keepsValues) {
      assertThat(describeKeys()).isEqualTo(expected);
    }
    Request.Builder acquire = Request.newBuilder();
    acquire.getAcquireBuilder().setKey(MOVING_KEY).setTtlMs(LONG_TTL_MILLIS);
    assertThat(script.sendUnrecorded(acquire).hasAcquire()).isTrue();
    assertThat(script.sendUnrecorded(acquire).hasFailure()).isTrue();
  }

  private static ScriptedCluster createCluster(Consumer<Cluster> prepareCluster) {
    return new ScriptedCluster(
        Simulations.createSimulation(Layout.PACKED, 3, BASE_COUNT, prepareCluster));
  }

  /** Returns a key that belongs to {@code shardIndex} of 8. */
  private static String findKey(String prefix, int shardIndex) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> prefix + "-" + number)
        .filter(key -> Math.floorMod(Digests.hashText(key).high(), 8) == shardIndex)
        .findFirst()
        .orElseThrow();
  }

  private void writeValues() {
    for (String key : KEYS) {
      keys.writeState(key, CHUNKED_BYTES);
      keys.writeState(key, key.hashCode() % 2 == 0 ? CHUNKED_BYTES : 20_000);
    }
  }

  private Map<String, List<Object>> describeKeys() {
    Map<String, List<Object>> descriptions = new TreeMap<>();
    for (String key : KEYS) {
      Response response =
          script.sendUnrecorded(
              Request.newBuilder().setGetState(GetStateRequest.newBuilder().setKey(key)));
      assertThat(response.hasFailure()).as("%s", response.getFailure()).isFalse();
      descriptions.put(key, List.of(response.getGetState(), keys.listVersions(key)));
    }
    return descriptions;
  }

  private List<Delivery> deliverTasks(int visibilityMillis) {
    script.enqueueMessages(KEYS);
    return KEYS.stream()
        .map(
            _ ->
                script
                    .dequeueMessages(newDequeue(QUEUE).setVisibilityMs(visibilityMillis))
                    .getFirst())
        .toList();
  }

  private void repeatCycles(String key, List<Long> versions) {
    script
        .clients
        .createCall(AcquireRequest.newBuilder().setKey(key).setTtlMs(LONG_TTL_MILLIS))
        .start(
            grant -> {
              var put = PutStateRequest.newBuilder().setKey(key).setRelease(true);
              put.setToken(grant.getAcquire().getToken())
                  .setData(script.clients.createPayload(200));
              script
                  .clients
                  .createCall(put)
                  .start(
                      response -> {
                        versions.add(response.getPutState().getVersion());
                        repeatCycles(key, versions);
                      });
            });
  }

  private void repeatReads(List<String> readKeys, int index) {
    if (!readKeys.isEmpty()) {
      script.startUnrecorded(
          Request.newBuilder()
              .setGetLease(
                  GetLeaseRequest.newBuilder().setKey(readKeys.get(index % readKeys.size()))),
          _ -> repeatReads(readKeys, index));
    }
  }

  private int countSlots() {
    return script
        .sendUnrecorded(
            Request.newBuilder().setGetRoutingTable(GetRoutingTableRequest.getDefaultInstance()))
        .getGetRoutingTable()
        .getSlotOwnersCount();
  }

  /** Starts to double the count, and returns when shard 0 or 2 has committed {@code phase}. */
  private void awaitPhase(Phase phase) {
    ShardInvariants shards = script.cluster.getBucket().getShards();
    script.cluster.requestShardCount(4);
    script.measureMillisUntil(() -> shards.getPhase(0) == phase || shards.getPhase(2) == phase);
  }

  private void recoverBucket(Map<String, ByteString> snapshot, List<String> revertedRoots) {
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    snapshot.forEach(stopped.bucket.objects::putIfAbsent);
    for (RootId root : List.of(RootId.CATALOG, RootId.forShard(0), RootId.forShard(2))) {
      String name = ObjectNames.getRootName(root);
      if (revertedRoots.contains(root.toString())) {
        stopped.bucket.objects.put(name, snapshot.getOrDefault(name, RootCodec.EMPTY_ROOT));
      }
    }
    new ReferenceCheck(stopped.bucket.toFutureStore(), stopped.getFormat()).checkRoots();
    script.cluster.replaceBucket(stopped.getFormat(), stopped.bucket.objects);
    RecoveryRun recovery = new RecoveryRun(script.simulation);
    recovery.recoverBucket(RollbackRun.HEALTHY);
    recovery.restartServers();
    script.cluster.awaitShardCount(4);
  }
}
