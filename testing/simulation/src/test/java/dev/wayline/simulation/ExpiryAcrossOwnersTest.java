package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lease that nobody touches keeps counting, although no later owner has met its granter. */
final class ExpiryAcrossOwnersTest {
  private static final int TTL_MILLIS = 60_000;
  private static final int MAX_LATENESS_MILLIS = 3_000;

  private final Simulation simulation = Simulations.createSimulation(3);
  private final VirtualScheduler scheduler = simulation.scheduler;
  private long grantMillis;

  @BeforeEach
  void acquireKey() {
    scheduler.runForMillis(15_000);
    grantMillis = scheduler.getMillis();
    awaitGrant();
  }

  @Test
  void afterEveryServerWasReplacedInTurn() {
    for (ServerProcess process : simulation.cluster.getProcesses()) {
      scheduler.runForMillis(15_000);
      process.kill();
      simulation.cluster.startAllServers();
    }

    assertExpiry(0);
  }

  @Test
  void afterEveryServerCrashed() {
    scheduler.runForMillis(40_000);
    simulation.cluster.killAllServers();
    scheduler.runForMillis(5_000);
    simulation.cluster.startAllServers();

    assertExpiry(5_000);
  }

  @Test
  void afterEveryServerCrashedLongAfterTheLastGrant() {
    var acquire = AcquireRequest.newBuilder().setKey("long").setTtlMs(5 * TTL_MILLIS);
    simulation.clients.createCall(acquire).awaitSuccess();
    scheduler.runForMillis(4 * TTL_MILLIS + 30_000);
    simulation.cluster.killAllServers();
    simulation.cluster.startAllServers();
    scheduler.runForMillis(10_000);

    var getLease = GetLeaseRequest.newBuilder().setKey("long");
    assertThat(
            simulation.clients.createCall(getLease).awaitSuccess().getGetLease().getRemainingMs())
        .isBetween(15_000, 20_000 + 2 * MAX_LATENESS_MILLIS);
  }

  @Test
  void whileEachOwnerLastsLessThanAGracePeriod() {
    var getLease = GetLeaseRequest.newBuilder().setKey("key");
    scheduler.runForMillis(TTL_MILLIS - 5_000);
    while (simulation.clients.createCall(getLease).awaitSuccess().getGetLease().getHeld()) {
      assertThat(scheduler.getMillis() - grantMillis).isLessThan(TTL_MILLIS + 20_000);
      for (ServerProcess process : simulation.cluster.getProcesses()) {
        awaitReadyPeer(process);
        process.kill();
        simulation.cluster.startAllServers();
        simulation.clients.createCall(getLease).awaitSuccess();
        scheduler.runForMillis(500);
      }
    }

    assertThat(awaitGrant()).isEqualTo(2);
  }

  /**
   * A start takes over 1 s. Without a ready peer, a kill is an outage, in which nothing expires.
   */
  private void awaitReadyPeer(ServerProcess process) {
    BooleanSupplier hasReadyPeer =
        () ->
            simulation.cluster.getProcesses().stream()
                .anyMatch(peer -> !peer.equals(process) && peer.getNode().isReady());
    assertThat(scheduler.runUntil(hasReadyPeer, 2_000)).isTrue();
  }

  private void assertExpiry(long downtimeMillis) {
    scheduler.runForMillis(5_000);
    assertThat(awaitGrant()).isEqualTo(2);
    assertThat(scheduler.getMillis() - grantMillis)
        .isBetween(TTL_MILLIS * 99L / 100, TTL_MILLIS + downtimeMillis + MAX_LATENESS_MILLIS);
  }

  private long awaitGrant() {
    var acquire = AcquireRequest.newBuilder().setKey("key").setTtlMs(TTL_MILLIS).setWaitMs(60_000);
    return simulation.clients.createCall(acquire).awaitSuccess().getAcquire().getToken();
  }
}
