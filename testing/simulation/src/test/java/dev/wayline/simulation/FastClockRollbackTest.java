package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Request;
import dev.wayline.core.port.Layout;
import dev.wayline.core.runtime.NumberFloors;
import dev.wayline.simulator.model.Faults;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The tokens of one key, after a clock that was minutes wrong has been corrected. */
final class FastClockRollbackTest {
  private static final long LEAD_MILLIS = 600_000;
  private static final long HISTORY_MILLIS = 7_200_000;

  private Simulation simulation;
  private RecoveryRun operator;
  private int requestCount;

  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "PACKED, false", "OBJECTS, true", "PACKED, true"})
  void historiesFromOneSnapshotGetDifferentTokens(Layout layout, boolean isStoreFast) {
    createCluster(layout);
    restartWithOffsets(isStoreFast ? 0 : LEAD_MILLIS, isStoreFast ? LEAD_MILLIS : 0);
    runLeaseCycle();
    long snapshotMicros = simulation.scheduler.getMicros();
    List<Long> tokens = new ArrayList<>(List.of(runLeaseCycle()));

    for (int count = 0; count < 3; count++) {
      rollBack(snapshotMicros);
      restartWithOffsets(0, 0);
      tokens.add(runLeaseCycle());
    }

    assertThat(tokens).doesNotHaveDuplicates().isSorted();
  }

  @ParameterizedTest
  @EnumSource
  void timeCatchesUpWithTheFloor(Layout layout) {
    createCluster(layout);
    restartWithOffsets(LEAD_MILLIS, 0);
    runLeaseCycle();

    for (int count = 0; count < 4; count++) {
      simulation.cluster.killAllServers();
      simulation.scheduler.runForMillis(LEAD_MILLIS / 2);
      restartWithOffsets(0, 0);
      runLeaseCycle();
    }

    assertThat(runLeaseCycle()).isLessThanOrEqualTo(getTrueFloor() + 2);
  }

  @ParameterizedTest
  @EnumSource
  void correctionOfASlowClockTakesNoTokenAhead(Layout layout) {
    createCluster(layout);
    restartWithOffsets(-LEAD_MILLIS, 0);
    runLeaseCycle();

    restartWithOffsets(0, 0);

    assertThat(runLeaseCycle()).isLessThanOrEqualTo(getTrueFloor() + 2);
  }

  /** A documented limit: a fast clock that only the lost writes saw, or a store an hour back. */
  @ParameterizedTest
  @CsvSource({"600000, 0", "0, -3600000"})
  void tokenCanBeLowerThanALostOne(long wallOffsetBeforeMillis, long storeOffsetAfterMillis) {
    createCluster(Layout.PACKED);
    restartWithOffsets(0, 0);
    long storedToken = runLeaseCycle();
    long snapshotMicros = simulation.scheduler.getMicros();
    simulation.cluster.killAllServers();
    simulation.scheduler.runForMillis(-storeOffsetAfterMillis);
    restartWithOffsets(wallOffsetBeforeMillis, 0);
    long lostToken = runLeaseCycle();

    rollBack(snapshotMicros);
    restartWithOffsets(0, storeOffsetAfterMillis);

    assertThat(runLeaseCycle()).isStrictlyBetween(storedToken + 1, lostToken);
  }

  private void createCluster(Layout layout) {
    simulation = Simulations.createSimulation(layout, 3);
    operator = new RecoveryRun(simulation);
    simulation.cluster.killAllServers();
    simulation.cluster.usePresentTime();
    simulation.cluster.getBucket().disableChecks();
  }

  private void restartWithOffsets(long wallOffsetMillis, long storeOffsetMillis) {
    Cluster cluster = simulation.cluster;
    cluster.killAllServers();
    cluster
        .getStore()
        .setFaults(Faults.NONE.withHistory(HISTORY_MILLIS).withClockOffset(storeOffsetMillis));
    for (String address : cluster.getScenario().getAddresses()) {
      cluster.setWallOffsetMillis(address, wallOffsetMillis);
    }
    cluster.startAllServers();
    simulation.scheduler.runForMillis(15_000);
  }

  private void rollBack(long snapshotMicros) {
    simulation.cluster.killAllServers();
    simulation.cluster.clearStateDirectories();
    simulation.scheduler.runForMillis(5_000);
    RollbackRun.restoreBucket(simulation.scheduler, simulation.cluster, snapshotMicros);
  }

  private long getTrueFloor() {
    return NumberFloors.computeOffset(simulation.cluster.getStoreWallMillis());
  }

  private long runLeaseCycle() {
    Request.Builder acquire = Request.newBuilder();
    acquire.getAcquireBuilder().setKey("key").setRequestId("request-" + requestCount++);
    long token = operator.awaitResult(acquire).getAcquire().getToken();
    Request.Builder release = Request.newBuilder();
    release.getReleaseBuilder().setKey("key").setToken(token);
    release.getReleaseBuilder().setRequestId("request-" + requestCount++);
    assertThat(operator.awaitResult(release).hasRelease()).isTrue();
    return token;
  }
}
