package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.node.ObjectInspector;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RequestRecords;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What an expired key leaves, and which keys never expire. */
@ParameterizedClass
@EnumSource(Layout.class)
final class KeyExpiryTest {
  private static final String KEY = "k".repeat(Limits.MAX_KEY_BYTES);

  private final ScriptedCluster scripted;
  private final ScriptedKeys keys;
  private final Cluster cluster;

  KeyExpiryTest(Layout layout) {
    scripted = new ScriptedCluster(layout);
    keys = new ScriptedKeys(scripted);
    cluster = scripted.cluster;
  }

  @Test
  void expiredKeyLeavesOnlyItsRootsFloor() throws CorruptObjectException {
    keys.putPolicy("k", 5, 30_000);
    List.of(100_000, 60_000, 60_000, 60_000, 60_000, 100)
        .forEach(size -> keys.writeState(KEY, size));

    scripted.scheduler.runForMillis(40_000);
    assertThat(keys.listKeys()).isEmpty();
    assertThat(keys.hasState(KEY)).isFalse();
    scripted.scheduler.runForMillis(RequestRecords.RETENTION_MILLIS + 20_000);

    RootId root = RootId.forKey(cluster.getFormat(), KEY);
    ByteString body = readObject(ObjectNames.getRootName(root));
    RootVersion version = Envelope.decodeObject(body, Envelope.Kind.ROOT, RootVersion.parser());
    assertThat(ObjectInspector.listRows(root, version, this::readObject, new HashMap<>()))
        .singleElement()
        .matches(row -> row.getEntry().hasKeyFloor());
    if (root.isSingleKey()) {
      assertThat(body.size()).isLessThanOrEqualTo(200);
    }
    assertThat(cluster.getStore().listObjects(""))
        .noneMatch(object -> object.size() >= 60_000 || object.name().contains("/data/key-"));
    assertThat(keys.writeState(KEY, 100)).isGreaterThan(6);
    assertThat(keys.acquireKey(KEY)).isEqualTo(8);
  }

  @Test
  void writeThatReleasesAnOverdueLeaseGetsTheWholeRetention() {
    assertOverdueWriteIsRetained(true);
  }

  @Test
  void writeOnAnOverdueLeaseThatThenExpiresGetsTheWholeRetention() {
    assertOverdueWriteIsRetained(false);
  }

  private void assertOverdueWriteIsRetained(boolean isRelease) {
    keys.putPolicy("k", 0, 30_000);
    scripted.scheduler.runForMillis(15_000);
    var acquire = AcquireRequest.newBuilder().setKey(KEY).setTtlMs(1_000);
    scripted.clients.createCall(acquire).awaitSuccess();
    stallKeyRoot(() -> {});
    var put = PutStateRequest.newBuilder().setKey(KEY).setToken(1).setRelease(isRelease);
    scripted.clients.createCall(put.setData(scripted.clients.createPayload(100))).awaitSuccess();

    assertStateExpiresAfterRetention();
  }

  @ParameterizedTest
  @CsvSource({"true, 600000", "false, 2000"})
  void retentionStartsAfterAStalledCommit(boolean isRelease, int ttlMillis) {
    keys.putPolicy("k", 0, 30_000);
    scripted.scheduler.runForMillis(15_000);
    keys.awaitSuccess(AcquireRequest.newBuilder().setKey(KEY).setTtlMs(ttlMillis));
    var put = PutStateRequest.newBuilder().setKey(KEY).setToken(1).setRelease(isRelease);
    put.setRequestId("write").setData(ByteString.copyFromUtf8("state"));
    Request.Builder request = Request.newBuilder().setPutState(put);

    stallKeyRoot(() -> assertThat(scripted.sendUnrecorded(request).hasFailure()).isTrue());
    assertThat(scripted.sendUnrecorded(request).hasPutState()).isTrue();

    assertStateExpiresAfterRetention();
  }

  /** Drops the writes of the key's root during {@code onStall}, and for 40 s after it. */
  private void stallKeyRoot(Runnable onStall) {
    String rootName = ObjectNames.getRootName(RootId.forKey(cluster.getFormat(), KEY));
    cluster.setStoreRequestFilter(
        (_, request) -> !request.isWrite() || !request.names().contains(rootName));
    onStall.run();
    // Other commits keep the clocks running.
    for (int second = 0; second < 40; second++) {
      for (int index = 0; index < 10; index++) {
        var read = GetLeaseRequest.newBuilder().setKey("other" + index);
        scripted.clients.createCall(read).start(_ -> {});
      }
      scripted.scheduler.runForMillis(1_000);
    }
    cluster.setStoreRequestFilter((_, _) -> true);
  }

  private void assertStateExpiresAfterRetention() {
    scripted.scheduler.runForMillis(20_000);
    assertThat(keys.hasState(KEY)).isTrue();
    scripted.scheduler.runForMillis(90_000);
    assertThat(keys.hasState(KEY)).isFalse();
  }

  @Test
  void heldAndExemptKeysStay() {
    keys.putPolicy("k/exempt", 0, 0);
    keys.putPolicy("k", 0, 5_000);
    List.of("k/exempt", "k/idle", "other", "k/held").forEach(key -> keys.writeState(key, 100));
    keys.acquireKey("k/held");

    scripted.scheduler.runForMillis(30_000);

    assertThat(keys.listKeys())
        .containsExactly("k/exempt", "k/held", "other")
        .allMatch(keys::hasState);
  }

  @Test
  void abandonedKeysExpireAlthoughTheirRootsAreEvicted() {
    // Without the stored readings, the new servers cannot tell the age of a lease.
    cluster.setStoreRequestFilter((_, request) -> !request.names().contains(ObjectNames.CLOCKS));
    keys.putPolicy("k", 0, 10_000);
    for (int index = 0; index < 60; index++) {
      keys.awaitSuccess(AcquireRequest.newBuilder().setKey("k" + index).setTtlMs(30_000));
    }
    cluster.setScenario(cluster.getScenario().withStateBytes(6 << 10));
    keys.restartServers();

    scripted.scheduler.runForMillis(120_000);

    assertThat(keys.listKeys()).isEmpty();
  }

  @Test
  void idleTimeStartsAtTheDeadlineOfALeaseThatNoServerHasLoaded() {
    keys.putPolicy("k", 0, 200_000);
    scripted.scheduler.runForMillis(200_000);
    keys.awaitSuccess(AcquireRequest.newBuilder().setKey("k").setTtlMs(40_000));
    // One pass visits the key while it is held.
    scripted.scheduler.runForMillis(25_000);
    keys.restartServers();

    // The rest of the lease, the retention, two passes, and what the retention clock loses.
    scripted.scheduler.runForMillis(15_000 + 200_000 + 40_000 + 30_000);
    assertThat(keys.listKeys()).isEmpty();
  }

  @Test
  void keyStaysUntilItsTaskIsSettled() {
    keys.putPolicy("k", 0, 5_000);
    keys.writeState(KEY, 100);
    scripted.enqueueMessage(KEY);
    List<Delivery> tasks =
        scripted.dequeueMessages(ScriptedCluster.newDequeue(ScriptedCluster.QUEUE));
    QueueEntry queue = QueueEntry.newBuilder().setName(ScriptedCluster.QUEUE).build();
    String partitionName =
        ObjectNames.getRootName(QueueRoutes.of(cluster.getFormat(), queue).getRoot(0));
    cluster.setStoreRequestFilter((_, request) -> !request.names().contains(partitionName));
    scripted.createAck(ScriptedCluster.QUEUE, tasks).awaitSuccess();

    scripted.scheduler.runForMillis(60_000);
    assertThat(keys.hasState(KEY)).isTrue();

    cluster.setStoreRequestFilter((_, _) -> true);
    scripted.scheduler.runForMillis(30_000);
    assertThat(keys.hasState(KEY)).isFalse();
  }

  @Test
  void neitherAWallClockJumpNorAPauseExpiresAKey() {
    keys.putPolicy("k", 0, 120_000);
    keys.writeState(KEY, 100);

    for (ServerProcess process : cluster.getProcesses()) {
      cluster.setWallOffsetMillis(process.getAddress(), 1L << 36);
      // To its server, a pause is a jump of the monotonic clock.
      process.pauseForMillis(3_600_000);
    }
    scripted.scheduler.runForMillis(3_630_000);
    keys.restartServers();
    scripted.scheduler.runForMillis(30_000);
    assertThat(keys.hasState(KEY)).isTrue();

    scripted.scheduler.runForMillis(120_000);
    assertThat(keys.hasState(KEY)).isFalse();
  }

  @Test
  void newPolicyLeavesTimeForAnExemptionAndThenCountsEarlierIdleTime() {
    keys.writeState("k/old", 100);
    keys.writeState("k/exempt", 100);
    scripted.scheduler.runForMillis(1_000_000);
    keys.writeState("k/new", 100);

    keys.putPolicy("k", 0, 900_000);
    scripted.scheduler.runForMillis(580_000);
    assertThat(keys.listKeys()).hasSize(3);
    keys.putPolicy("k/exempt", 0, 0);
    scripted.scheduler.runForMillis(130_000);

    assertThat(keys.listKeys()).containsExactly("k/exempt", "k/new");
  }

  @Test
  void retentionClockDoesNotKeepAFullServersCatalogFlushing() {
    Scenario scenario = cluster.getScenario().withStateBytes(2 << 10);
    int rootFlushBytes = 64;
    cluster.setScenario(
        new Scenario(
            scenario.layout(),
            scenario.serverCount(),
            scenario.shardCount(),
            scenario.storeProfile(),
            scenario.tagKind(),
            scenario.hasMd5Tags(),
            scenario.hasSeedAddresses(),
            scenario.cacheBytes(),
            scenario.cleanupIntervalMillis(),
            rootFlushBytes,
            scenario.chunkBytes(),
            scenario.limits()));
    keys.restartServers();

    scripted.scheduler.runForMillis(300_000);

    assertThat(cluster.sumCounter(Counter.FLUSHES)).isLessThan(100);
  }

  private ByteString readObject(String name) {
    return ByteString.copyFrom(cluster.getStore().readObject(name));
  }
}
