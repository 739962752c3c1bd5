package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.node.BucketFormat;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Format;
import dev.wayline.simulator.model.Faults;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A starting server refuses a store that lacks what its predecessor saw, and no other. */
final class LocalEvidenceTest {
  private static final String ADDRESS = "s0:1";

  private final Simulation simulation =
      Simulations.createSimulation(Layout.OBJECTS, 1, Cluster::usePresentTime);
  private final VirtualScheduler scheduler = simulation.scheduler;
  private final Cluster cluster = simulation.cluster;
  private final RecoveryRun operator = new RecoveryRun(simulation);
  private final Map<String, ByteString> files = cluster.getStateDirectory(ADDRESS);
  private int keyCount;

  @BeforeEach
  void startServer() {
    cluster.getBucket().disableChecks();
    cluster.getStore().setFaults(RollbackRun.HEALTHY);
    acquireNewKey();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void rollbackIsRefusedUntilTheRecovery(boolean predatesProcess, boolean createsOnIfMatch) {
    cluster.setCreatesOnIfMatch(createsOnIfMatch);
    long snapshotMicros = scheduler.getMicros();
    if (predatesProcess) {
      operator.restartServers();
    }
    acquireNewKey();
    rollBack(snapshotMicros);

    assertThat(restartAndAwaitReady()).isFalse();
    // The stored alarm stops the servers that have no file.
    Map<String, ByteString> saved = new TreeMap<>(files);
    files.clear();
    assertThat(restartAndAwaitReady()).isFalse();

    files.putAll(saved);
    operator.recoverBucket(RollbackRun.HEALTHY);
    assertThat(restartAndAwaitReady()).isTrue();
  }

  @Test
  void rollbackOfTheLastCommitBeforeAGracefulStopIsRefused() {
    Request.Builder acquire = Request.newBuilder();
    acquire.getAcquireBuilder().setKey("first");
    operator.awaitResult(acquire);
    long snapshotMicros = scheduler.getMicros();
    acquire.getAcquireBuilder().setKey("second");
    operator.awaitResult(acquire);
    ServerProcess process = cluster.getProcess(ADDRESS);
    process.getNode().leaveCluster(process::kill);
    scheduler.runForMillis(5_000);
    rollBack(snapshotMicros);

    assertThat(restartAndAwaitReady()).isFalse();
  }

  @Test
  void rollbackThatFailingReadsHideStopsTheServerLater() {
    long snapshotMicros = scheduler.getMicros();
    acquireNewKey();
    rollBack(snapshotMicros);
    String rollbackMarkerName = cluster.getStore().listObjects("0/witness/").getFirst().name();
    cluster.setStoreRequestFilter((_, request) -> !request.names().contains(rollbackMarkerName));
    cluster.startAllServers();
    assertThat(scheduler.runUntil(this::isReady, 120_000)).isTrue();

    cluster.setStoreRequestFilter((_, _) -> true);

    assertThat(scheduler.runUntil(() -> !isReady(), 30_000)).isTrue();
  }

  @Test
  void recoveryOfASnapshotFromBeforeTwoRecoveriesIssuesHigherTokens() {
    long snapshotMicros = scheduler.getMicros();
    acquireNewKey();
    long lostToken = 0;
    for (int count = 0; count < 2; count++) {
      cluster.killAllServers();
      operator.recoverBucket(RollbackRun.HEALTHY);
      operator.restartServers();
      lostToken = acquireNewKey();
    }
    rollBack(snapshotMicros);
    assertThat(restartAndAwaitReady()).isFalse();

    operator.recoverBucket(RollbackRun.HEALTHY);
    operator.restartServers();

    assertThat(acquireNewKey()).isGreaterThan(lostToken);
  }

  @Test
  void rollbackToTheMomentBeforeARecoveryIsRefused() {
    cluster.killAllServers();
    scheduler.runForMillis(5_000);
    long snapshotMicros = scheduler.getMicros();
    operator.recoverBucket(RollbackRun.HEALTHY);
    operator.restartServers();
    acquireNewKey();
    rollBack(snapshotMicros);

    assertThat(restartAndAwaitReady()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lost", "old", "damaged", "truncated"})
  void faultyFileRaisesNoAlarm(String fault) {
    Map<String, ByteString> oldFiles = new TreeMap<>(files);
    operator.restartServers();
    acquireNewKey();
    cluster.killAllServers();
    assertThat(files).hasSize(1);
    switch (fault) {
      case "lost" -> files.clear();
      case "old" -> files.putAll(oldFiles);
      case "damaged" ->
          files.replaceAll(
              (_, body) -> body.substring(0, body.size() - 1).concat(ByteString.copyFromUtf8("z")));
      default -> files.replaceAll((_, body) -> body.substring(0, 3));
    }

    assertThat(restartAndAwaitReady()).isTrue();
    acquireNewKey();
    assertThat(files).hasSize(1);
  }

  @Test
  void recreatedBucketRaisesNoAlarm() {
    cluster.killAllServers();
    scheduler.runForMillis(5_000);
    Format format = BucketFormat.buildFormat(1, Layout.OBJECTS, 0);
    cluster.replaceBucket(
        format, Map.of(ObjectNames.FORMAT, Envelope.encodeObject(Envelope.Kind.FORMAT, format)));

    assertThat(restartAndAwaitReady()).isTrue();
  }

  /** The longer lag shows the rollback marker as missing. */
  @ParameterizedTest
  @ValueSource(ints = {8_000, 30_000})
  void staleReadsRaiseNoAlarm(int lagMillis) {
    scheduler.runForMillis(60_000);
    operator.restartServers();
    acquireNewKey();
    Faults faults = RollbackRun.HEALTHY.withFixedReadLag(lagMillis);
    cluster.getStore().setFaults(faults.withRepeatedWrites(0.3));

    assertThat(restartAndAwaitReady()).isTrue();
    scheduler.runForMillis(2L * lagMillis);
    assertThat(isReady()).isTrue();
  }

  private long acquireNewKey() {
    var acquire = AcquireRequest.newBuilder().setKey("key" + keyCount++);
    long token =
        operator.awaitResult(Request.newBuilder().setAcquire(acquire)).getAcquire().getToken();
    assertThat(token).isPositive();
    scheduler.runForMillis(3_000);
    return token;
  }

  private void rollBack(long snapshotMicros) {
    cluster.killAllServers();
    scheduler.runForMillis(5_000);
    RollbackRun.restoreBucket(scheduler, cluster, snapshotMicros);
  }

  private boolean restartAndAwaitReady() {
    cluster.killAllServers();
    cluster.startAllServers();
    return scheduler.runUntil(this::isReady, 20_000);
  }

  private boolean isReady() {
    return cluster.getProcess(ADDRESS).getNode().isReady();
  }
}
