package dev.wayline.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ConcurrencyMeterTest {
  private final ConcurrencyMeter meter = new ConcurrencyMeter();

  @Test
  void renewalsBesideTwoWorkersCallsDoNotMakeAClientBusy() {
    for (int renewal = 0; renewal < 10; renewal++) {
      runTicks(/* tickCount= */ 2, /* openCallCount= */ 3);
      runTicks(/* tickCount= */ 8, /* openCallCount= */ 2);
    }

    assertThat(meter.getPeakCount()).isEqualTo(2);
  }

  @Test
  void threeLastingCallsMakeAClientBusy() {
    meter.recordOpenCalls(3);

    for (int tick = 0; tick < 4; tick++) {
      meter.endTick(3);
    }

    assertThat(meter.getPeakCount()).isEqualTo(3);
  }

  @Test
  void oneLargeBurstMakesAClientBusy() {
    runTicks(/* tickCount= */ 1, /* openCallCount= */ 6);

    assertThat(meter.getPeakCount()).isEqualTo(6);
  }

  @Test
  void formerlyBusyClientIgnoresABriefPeak() {
    runTicks(/* tickCount= */ 100, /* openCallCount= */ 50);
    runTicks(/* tickCount= */ 8, /* openCallCount= */ 1);
    meter.resetPeak();

    runTicks(/* tickCount= */ 1, /* openCallCount= */ 3);

    assertThat(meter.getPeakCount()).isEqualTo(2);
  }

  private void runTicks(int tickCount, int openCallCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      meter.recordOpenCalls(openCallCount);
      meter.endTick(0);
    }
  }
}
