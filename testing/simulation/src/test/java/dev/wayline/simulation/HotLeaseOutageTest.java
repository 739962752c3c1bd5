package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Faults;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** How soon the load of {@code OutageScenarioTest} recovers, which only virtual time can assert. */
@ParameterizedClass
@EnumSource(Layout.class)
final class HotLeaseOutageTest {
  private static final String HOT_KEY = "hot";
  private static final int WINDOW_MILLIS = 5_000;

  private final ScriptedCluster script;
  private int hotGrantCount;
  private int otherGrantCount;

  private record Grants(int hotCount, int otherCount) {}

  HotLeaseOutageTest(Layout layout) {
    script = new ScriptedCluster(layout, 3, _ -> {});
  }

  @Test
  void cyclesRecoverWithin20Seconds() {
    for (int index = 0; index < 100; index++) {
      runCycle("other/" + index, 1_000);
    }
    for (int index = 0; index < 3_000; index++) {
      script.scheduler.runForMillis(1);
      runCycle(HOT_KEY, 0);
    }
    script.scheduler.runForMillis(1_000);
    Grants healthy = countGrants();

    script.cluster.getStore().setFaults(Faults.NONE.withOutage(true));
    script.scheduler.runForMillis(10_000);
    script.cluster.getStore().setFaults(Faults.NONE);
    script.scheduler.runForMillis(20_000 - WINDOW_MILLIS);

    Grants recovered = countGrants();
    assertThat(healthy.hotCount).isGreaterThan(30);
    assertThat(healthy.otherCount).isGreaterThan(450);
    assertThat(recovered.hotCount).isGreaterThan(healthy.hotCount / 2);
    assertThat(recovered.otherCount).isGreaterThan(healthy.otherCount * 2 / 3);
  }

  private Grants countGrants() {
    hotGrantCount = 0;
    otherGrantCount = 0;
    script.scheduler.runForMillis(WINDOW_MILLIS);
    return new Grants(hotGrantCount, otherGrantCount);
  }

  /** Acquires and releases {@code key}, at most once in each {@code periodMillis}. */
  private void runCycle(String key, int periodMillis) {
    long nextStartMillis = script.scheduler.getMillis() + periodMillis;
    Runnable scheduleNextCycle =
        () ->
            script.scheduler.scheduleMillis(
                Math.max(0, nextStartMillis - script.scheduler.getMillis()),
                () -> runCycle(key, periodMillis));
    script
        .clients
        .createCall(AcquireRequest.newBuilder().setKey(key).setTtlMs(5_000).setWaitMs(60_000))
        .start(
            response -> {
              if (!response.hasAcquire()) {
                scheduleNextCycle.run();
                return;
              }
              if (key.equals(HOT_KEY)) {
                hotGrantCount++;
              } else {
                otherGrantCount++;
              }
              script
                  .createRelease(key, response.getAcquire().getToken())
                  .start(_ -> scheduleNextCycle.run());
            });
  }
}
