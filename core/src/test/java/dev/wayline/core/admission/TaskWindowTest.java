package dev.wayline.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class TaskWindowTest {
  private final TaskWindow window = new TaskWindow();
  private long nowMillis;

  @Test
  void limitsNothingWhileCompletionsArePrompt() {
    assertThat(isFullAfter(/* periodCount= */ 100, /* inFlightCount= */ 10, 400)).isFalse();
    assertThat(window.isFull(1_000_000, 400, nowMillis)).isFalse();
  }

  @Test
  void neverStopsAPartition() {
    assertThat(isFullAfter(1000, /* inFlightCount= */ 1000, 5000)).isTrue();
    assertThat(window.isFull(63, 5000, nowMillis)).isFalse();
  }

  @Test
  void opensAgainOnceTheDelayHasEnded() {
    assertThat(isFullAfter(10, /* inFlightCount= */ 1000, 5000)).isTrue();

    assertThat(isFullAfter(30, /* inFlightCount= */ 1000, 0)).isFalse();
    assertThat(window.isFull(1_000_000, 0, nowMillis)).isFalse();
  }

  private boolean isFullAfter(int periodCount, int inFlightCount, long delayMillis) {
    for (int index = 0; index < periodCount; index++) {
      nowMillis += 250;
      window.isFull(inFlightCount, delayMillis, nowMillis);
    }
    return window.isFull(inFlightCount, delayMillis, nowMillis);
  }
}
