package dev.wayline.simulation;

import static dev.wayline.simulation.LimitedQueues.computeMaxBurst;
import static dev.wayline.simulation.LimitedQueues.computeMaxConcurrency;
import static dev.wayline.simulation.LimitedQueues.newConcurrency;
import static dev.wayline.simulation.LimitedQueues.newRate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.PutLimitRequest;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shared limits hold under the random runs' faults, and no unit is lost to them. */
final class LimitFaultsTest {
  private static final int MESSAGE_COUNT = 120;

  /** {@code LIMIT_SEEDS} sets the length of a longer search. */
  static LongStream listSeeds() {
    return LongStream.range(0, Long.parseLong(System.getenv().getOrDefault("LIMIT_SEEDS", "12")));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void limitsHoldUnderFaults(long seed) {
    RandomSource random = new RandomSource(seed);
    Scenario scenario = Scenario.draw(random).withStateBytes(64 << 20);
    Simulation simulation = new Simulation(random, scenario, null);
    VirtualScheduler scheduler = simulation.scheduler;
    scheduler.runForMillis(10_000);
    LimitedQueues queues = new LimitedQueues(simulation);
    queues.setVisibilityMillis(20_000);
    int maxConcurrent = random.nextInt(2, 7);
    int rate = random.nextInt(1, 4);
    int burst = random.nextInt(2, 10);
    queues.putLimit(newConcurrency("slots", maxConcurrent + 3));
    queues.putLimit(newRate("tokens", 2 * rate, 2 * burst));
    queues.fillQueue("concurrent", random.nextInt(1, 5), MESSAGE_COUNT, "slots");
    queues.fillQueue("both", random.nextInt(1, 5), MESSAGE_COUNT, "slots", "tokens");
    queues.fillQueue("paced", random.nextInt(1, 5), MESSAGE_COUNT, "tokens");
    List<String> names = List.of("concurrent", "both", "paced");
    for (String name : names) {
      queues.startWorkers(name, 8, random.nextInt(1, 3), () -> random.drawLogUniform(50, 8000));
    }
    AtomicLong slotsLoweredMillis =
        putLater(simulation, queues, newConcurrency("slots", maxConcurrent));
    AtomicLong tokensLoweredMillis = putLater(simulation, queues, newRate("tokens", rate, burst));
    if (scenario.layout() == Layout.PACKED) {
      simulation.cluster.requestShardCount(scenario.shardCount() << random.nextInt(3));
      scheduler.scheduleMillis(
          30_000, () -> simulation.cluster.requestShardCount(scenario.shardCount()));
    }

    FaultInjector faults =
        new FaultInjector(
            scheduler, simulation.cluster, new Workload(scheduler, simulation.clients));
    faults.runWithFaults(60_000);
    faults.runUntilRecovered();
    for (int second = 0; second < 900; second++) {
      if (names.stream().anyMatch(name -> queues.countMessages(name) < MESSAGE_COUNT)) {
        scheduler.runForMillis(1000);
      }
    }

    assertThat(computeMaxConcurrency(queues.listDeliveries(0, "concurrent", "both")))
        .isLessThanOrEqualTo(maxConcurrent + 3);
    assertThat(
            computeMaxConcurrency(
                queues.listDeliveries(slotsLoweredMillis.get(), "concurrent", "both")))
        .isLessThanOrEqualTo(maxConcurrent);
    assertThat(computeMaxBurst(queues.listDeliveries(0, "paced", "both"), 2 * rate))
        .isLessThanOrEqualTo(2 * burst);
    assertThat(
            computeMaxBurst(
                queues.listDeliveries(tokensLoweredMillis.get(), "paced", "both"), rate))
        .isLessThanOrEqualTo(burst);
    assertThat(names)
        .allSatisfy(
            name -> assertThat(queues.countMessages(name)).as(name).isEqualTo(MESSAGE_COUNT));

    long startMillis = scheduler.getMillis();
    queues.setVisibilityMillis(ScriptedCluster.LONG_TTL_MILLIS);
    queues.fillQueue("last", 1, 10, "slots", "tokens");
    queues.startWorkers("last", 10, 1, () -> 600_000);
    scheduler.runForMillis(60_000);
    assertThat(queues.listDeliveries(startMillis, "last")).hasSize(maxConcurrent);
  }

  /** Returns the time of the put's success, once it has one. */
  private static AtomicLong putLater(
      Simulation simulation, LimitedQueues queues, PutLimitRequest.Builder limit) {
    VirtualScheduler scheduler = simulation.scheduler;
    AtomicLong appliedMillis = new AtomicLong(Long.MAX_VALUE);
    scheduler.scheduleMillis(
        scheduler.getRandom().nextInt(30_000),
        () ->
            queues.startCall(
                queues.createPut(limit).build(),
                (response, _) -> {
                  assertThat(response.hasPutLimit()).as("%s", response).isTrue();
                  appliedMillis.set(scheduler.getMillis());
                }));
    return appliedMillis;
  }
}
