package dev.wayline.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WaiterOrderTest {
  @Test
  void detectsOnlyGrantsThatClearlyOvertakeAWaiter() {
    WaiterOrder waiters = new WaiterOrder();
    waiters.addWaiter("first", 0);
    assertThat(waiters.hasEarlierWaiter(WaiterOrder.TOLERANCE_MICROS)).isFalse();
    assertThat(waiters.hasEarlierWaiter(WaiterOrder.TOLERANCE_MICROS + 1)).isTrue();
    waiters.removeWaiter("first");
    assertThat(waiters.hasEarlierWaiter(WaiterOrder.TOLERANCE_MICROS + 1)).isFalse();
  }
}
