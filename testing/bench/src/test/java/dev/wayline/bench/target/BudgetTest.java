package dev.wayline.bench.target;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.wayline.bench.measure.StorePrices;
import dev.wayline.bench.measure.Usage;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BudgetTest {
  @Test
  void stopsWhileThreeOfTheDearestSamplesStillFit() {
    Budget budget = new Budget(1, StorePrices.S3_STANDARD);
    // Each sample adds $0.10.
    for (int sample = 1; sample <= 6; sample++) {
      budget.recordUsage(createUsage(Usage.STORE_WRITES, sample * 20_000));
    }

    assertThatThrownBy(() -> budget.recordUsage(createUsage(Usage.STORE_WRITES, 140_000)))
        .isInstanceOf(Budget.ExhaustedException.class);
    assertThat(budget.getSpentUsd()).isCloseTo(0.7 + Budget.UNMETERED_USD, within(1e-9));
  }

  @ParameterizedTest
  @CsvSource({
    "store_writes, 1e6, 1.13",
    "store_lists, 1e6, 1.13",
    "store_reads, 1e6, 0.03",
    "store_written_bytes, 1e9, 0.0032",
    "store_read_bytes, 1e9, 0.0906"
  })
  void pricesRequestsBytesAndEgress(String column, double total, double expectedUsd) {
    Budget budget = new Budget(100, StorePrices.S3_EXPRESS);

    budget.recordUsage(createUsage(column, total));

    assertThat(budget.getSpentUsd() - Budget.UNMETERED_USD).isCloseTo(expectedUsd, within(1e-9));
  }

  private static Usage createUsage(String column, double total) {
    return new Usage(Map.of(column, total), Map.of());
  }
}
