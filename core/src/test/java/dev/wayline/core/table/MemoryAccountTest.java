package dev.wayline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.memory.StateMemory;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  private final StateMemory total = new StateMemory(800);
  private final MemoryAccount first = new MemoryAccount(total);
  private final MemoryAccount second = new MemoryAccount(total);

  @Test
  void longMergesLeaveMemoryForShortOnes() {
    assertThat(first.tryReserveMergeBuffer(150, true)).isTrue();
    assertThat(second.tryReserveMergeBuffer(150, true)).isFalse();
    assertThat(second.tryReserveMergeBuffer(60, false)).isTrue();
    assertThat(second.tryReserveMergeBuffer(60, false)).isFalse();
  }

  @Test
  void closedRootReturnsItsMergeBuffersOnce() {
    assertThat(first.tryReserveMergeBuffer(1000, true)).isTrue();
    first.close();
    first.releaseMergeBuffer(1000);

    assertThat(second.tryReserveMergeBuffer(1000, true)).isTrue();
    assertThat(second.tryReserveMergeBuffer(1, false)).isFalse();
  }
}
