package dev.wayline.core.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ReadAheadBudgetTest {
  private final ReadAheadBudget budget = new ReadAheadBudget(0);

  @Test
  void shortBurstOfMissesReadsNoObject() {
    assertThat(countObjectReads(/* missCount= */ 250, /* intervalMillis= */ 0)).isZero();
  }

  @Test
  void rareMissesReadNoObject() {
    assertThat(countObjectReads(/* missCount= */ 10_000, /* intervalMillis= */ 200)).isZero();
  }

  @Test
  void sustainedMissesReadAboutOneMebibyteIn32() {
    assertThat(countObjectReads(/* missCount= */ 32_000, /* intervalMillis= */ 1))
        .isBetween(950L, 1000L);
  }

  private long countObjectReads(int missCount, long intervalMillis) {
    return LongStream.range(0, missCount)
        .filter(index -> budget.tryAcquireObject(1 << 20, index * intervalMillis))
        .count();
  }
}
