package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.core.port.Layout;
import dev.wayline.simulation.OutageRun.Outage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A server without memory evicts held keys. Their leases get the usual grace periods. */
final class EvictedLeaseTest {
  private static final String KEY = "key";

  /** One root exhausts this budget. */
  private static final int STATE_BYTES = 512;

  /** Outlasts the eviction of an idle key, which takes 8 s. */
  private static final int IDLE_TTL_MILLIS = 12_000;

  private final Simulation simulation =
      Simulations.createSimulation(
          Layout.OBJECTS,
          1,
          starting -> starting.setScenario(starting.getScenario().withStateBytes(STATE_BYTES)));
  private final VirtualScheduler scheduler = simulation.scheduler;

  @ParameterizedTest
  @EnumSource(names = {"STORE", "ROOT_WRITES"})
  void idleHolderCanRenewAfterAnOutageAtItsDeadline(Outage outage) {
    acquireKey(IDLE_TTL_MILLIS);
    scheduler.runForMillis(IDLE_TTL_MILLIS - 300);

    new OutageRun(simulation).injectOutage(outage, 1_400);
    scheduler.runForMillis(2_800);

    assertRenewalSucceeds();
  }

  @Test
  void idleLeaseExpiresWithoutAnOutage() {
    acquireKey(IDLE_TTL_MILLIS);
    scheduler.runForMillis(IDLE_TTL_MILLIS + 700);

    assertThat(createRenewal().awaitResponse().getFailure().getCode())
        .isEqualTo(FailureCode.FENCED);
  }

  @Test
  void holderCanRenewAfterAStallOfOnlyItsRoot() {
    acquireKey(2_000);
    String rootName =
        simulation.cluster.getBucket().listRootNames().stream()
            .filter(name -> name.contains("/key/"))
            .collect(MoreCollectors.onlyElement());
    // These reads trigger evictions, and their commits prevent a stall of the whole server.
    for (int index = 0; index < 300; index++) {
      ClientCall read =
          simulation.clients.createCall(GetLeaseRequest.newBuilder().setKey("other" + index));
      scheduler.scheduleMillis(40L * index, () -> read.start(_ -> {}));
    }
    simulation.cluster.setStoreRequestFilter(
        (_, request) -> !request.isWrite() || !request.names().contains(rootName));
    scheduler.scheduleMillis(4_000, () -> simulation.cluster.setStoreRequestFilter((_, _) -> true));

    createRenewal().awaitSuccess();
    scheduler.runForMillis(2_000);

    assertRenewalSucceeds();
  }

  private void acquireKey(int ttlMillis) {
    scheduler.runForMillis(15_000);
    simulation
        .clients
        .createCall(AcquireRequest.newBuilder().setKey(KEY).setTtlMs(ttlMillis))
        .awaitSuccess();
  }

  private ClientCall createRenewal() {
    return simulation.clients.createCall(RenewRequest.newBuilder().setKey(KEY).setToken(1));
  }

  private void assertRenewalSucceeds() {
    assertThat(createRenewal().awaitSuccess().getRenew().getValidForMs()).isPositive();
  }
}
