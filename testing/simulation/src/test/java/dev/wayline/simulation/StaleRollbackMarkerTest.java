package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.TagKind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads lag, so each check is a write, and one with an unknown outcome loses an opaque tag. */
final class StaleRollbackMarkerTest {
  private static final int KEY_COUNT = 40;
  private static final int RENEWAL_COUNT = 1200;

  private final Simulation simulation =
      new Simulation(
          new VirtualScheduler(new RandomSource(1), null, null),
          new Scenario(
              Layout.OBJECTS,
              /* serverCount= */ 1,
              NodeConfig.DEFAULT_SHARD_COUNT,
              Profile.S3_STANDARD,
              TagKind.OPAQUE,
              /* hasMd5Tags= */ false,
              /* hasSeedAddresses= */ true,
              /* cacheBytes= */ 1 << 20,
              /* cleanupIntervalMillis= */ 600_000,
              NodeConfig.DEFAULT_ROOT_FLUSH_BYTES,
              NodeConfig.DEFAULT_CHUNK_BYTES,
              CoreLimits.forHeap(1 << 30)),
          cluster -> cluster.getStore().setFaults(RollbackRun.HEALTHY));
  private final VirtualScheduler scheduler = simulation.scheduler;

  @Test
  void lostTagOfTheRollbackMarkerDelaysFewRenewals() {
    long delayedCount = countDelayedRenewals(/* errorFraction= */ 0.01);

    KnownIssue.expectFailure(() -> assertThat(delayedCount).isLessThan(RENEWAL_COUNT / 20));
  }

  @Test
  void rejectedHedgeOfTheRollbackMarkerDelaysFewRenewals() {
    assertThat(countDelayedRenewals(/* errorFraction= */ 0)).isLessThan(RENEWAL_COUNT / 20);
  }

  private long countDelayedRenewals(double errorFraction) {
    scheduler.runForMillis(10_000);
    for (int index = 0; index < KEY_COUNT; index++) {
      var acquire = AcquireRequest.newBuilder().setKey("key" + index);
      simulation.clients.createCall(acquire.setTtlMs(Limits.MAX_TTL_MILLIS)).awaitSuccess();
    }
    scheduler.runForMillis(10_000);
    simulation
        .cluster
        .getStore()
        .setFaults(
            RollbackRun.HEALTHY
                .withFixedReadLag(5_000)
                .withSlowRequests(0.02, 1_000)
                .withErrors(errorFraction));

    List<Long> latencies = new ArrayList<>();
    for (int index = 0; index < RENEWAL_COUNT; index++) {
      long startMillis = scheduler.getMillis();
      simulation
          .clients
          .createCall(RenewRequest.newBuilder().setKey("key" + index % KEY_COUNT).setToken(1))
          .start(_ -> latencies.add(scheduler.getMillis() - startMillis));
      scheduler.runForMillis(100);
    }
    scheduler.runUntil(simulation.clients::isIdle, 60_000);

    assertThat(latencies).hasSize(RENEWAL_COUNT);
    return latencies.stream().filter(millis -> millis > 2_000).count();
  }
}
