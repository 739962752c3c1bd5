package dev.wayline.integration.scenarios;

import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createRelease;
import static dev.wayline.integration.support.Waits.waitUntil;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.wayline.client.ClientOptions;
import dev.wayline.client.ExchangeClient;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.MachineLoad;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** 3,000 clients contend for one key and 100 use their own, across a store outage. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
final class OutageScenarioTest {
  private static final int WINDOW_SECONDS = 5;

  /** Two writes for each of 100 cycles, and at most 15 hand-offs of the hot key. */
  private static final double REQUIRED_WRITES_PER_SECOND = 2 * 100 + 15;

  private final Grants hotGrants = new Grants();
  private final Grants otherGrants = new Grants();
  private final List<Counts> timeline = new ArrayList<>();
  private volatile boolean isRunning = true;

  private static final class Grants {
    final AtomicLong count = new AtomicLong();
    final AtomicLong latencyNanos = new AtomicLong();
  }

  private record Counts(
      long nanos, long storeRequests, long hotCycles, long otherCycles, long otherLatencyNanos) {
    double getMeanOtherLatencyNanos() {
      return (double) otherLatencyNanos / otherCycles;
    }

    double getStoreRequestsPerSecond() {
      return storeRequests * 1e9 / nanos;
    }
  }

  @ForEachLayout
  void contendersCauseNoRetryStorm(Layout layout) throws Exception {
    try (Scenario scenario =
        Scenario.start(Scenario.createOptions(layout, 3).setProfile(Profile.S3_STANDARD))) {
      ClientOptions.Builder options = ClientOptions.newBuilder(scenario.cluster.getEndpoints());
      for (int index = 0; index < 100; index++) {
        runCycle(
            scenario.createClient(options).getExchangeClient(),
            "other/" + index,
            1_000,
            otherGrants);
      }

      for (int index = 0; index < 3_000; index++) {
        runCycle(scenario.createClient(options).getExchangeClient(), "hot", 0, hotGrants);
      }
      waitUntil(
          "2,900 waiters",
          () -> scenario.getClient(0).getLease("hot").getOrThrow().getWaiterCount() >= 2_900);
      Counts healthy = recordTimeline(scenario, WINDOW_SECONDS + 1);
      int outageIndex = timeline.size();

      scenario.store.setFaults(Faults.NONE.withOutage(true));
      recordTimeline(scenario, 10);
      scenario.store.setFaults(Faults.NONE);
      Counts recovered = recordTimeline(scenario, 20);

      assertThat(healthy.getStoreRequestsPerSecond()).isLessThan(1.2 * REQUIRED_WRITES_PER_SECOND);
      for (int index = outageIndex; index < timeline.size(); index++) {
        assertThat(getWindow(index).getStoreRequestsPerSecond())
            .as(
                "store requests in the window that ends %d s after the outage began",
                index - outageIndex + 1)
            .isLessThanOrEqualTo(1.5 * REQUIRED_WRITES_PER_SECOND);
      }
      // The budget of the outage would hide a spike that recurs in every window.
      assertThat(recovered.getStoreRequestsPerSecond())
          .isLessThan(1.2 * REQUIRED_WRITES_PER_SECOND);
      // HotLeaseOutageTest has the next two bounds on any machine.
      assumeFalse(MachineLoad.isOverloaded(), "Both windows need the same CPU time");
      assertThat(recovered.hotCycles()).isGreaterThan(healthy.hotCycles() / 2);
      assertThat(recovered.otherCycles()).isGreaterThan(healthy.otherCycles() * 2 / 3);
      // Pacing hides any latency below 1 s from the cycle count.
      waitUntil(
          "the other keys' normal latency",
          () ->
              recordTimeline(scenario, 1).getMeanOtherLatencyNanos()
                  < 1.5 * healthy.getMeanOtherLatencyNanos());
    } finally {
      isRunning = false;
    }
  }

  /** Acquires and releases {@code key}, at most once in each {@code periodMillis}. */
  private void runCycle(ExchangeClient client, String key, int periodMillis, Grants grants) {
    if (!isRunning) {
      return;
    }
    long startNanos = System.nanoTime();
    long nextStartNanos = startNanos + MILLISECONDS.toNanos(periodMillis);
    Runnable scheduleNextCycle =
        () -> {
          var _ =
              client
                  .getEventLoop()
                  .schedule(
                      () -> runCycle(client, key, periodMillis, grants),
                      nextStartNanos - System.nanoTime(),
                      NANOSECONDS);
        };
    client.send(
        createAcquire(key, 5_000, 60_000),
        grant -> {
          if (grant.response().hasAcquire()) {
            grants.count.incrementAndGet();
            grants.latencyNanos.addAndGet(System.nanoTime() - startNanos);
            client.send(
                createRelease(key, grant.response().getAcquire().getToken()),
                release -> scheduleNextCycle.run());
          } else {
            scheduleNextCycle.run();
          }
        });
  }

  /** Samples the totals once a second, and returns the last window. */
  private Counts recordTimeline(Scenario scenario, int sampleCount) throws InterruptedException {
    for (int index = 0; index < sampleCount; index++) {
      Thread.sleep(1_000);
      timeline.add(
          new Counts(
              System.nanoTime(),
              scenario.store.getCounters().getRequestCount(),
              hotGrants.count.get(),
              otherGrants.count.get(),
              otherGrants.latencyNanos.get()));
    }
    return getWindow(timeline.size() - 1);
  }

  private Counts getWindow(int endIndex) {
    Counts start = timeline.get(endIndex - WINDOW_SECONDS);
    Counts end = timeline.get(endIndex);
    return new Counts(
        end.nanos() - start.nanos(),
        end.storeRequests() - start.storeRequests(),
        end.hotCycles() - start.hotCycles(),
        end.otherCycles() - start.otherCycles(),
        end.otherLatencyNanos() - start.otherLatencyNanos());
  }
}
