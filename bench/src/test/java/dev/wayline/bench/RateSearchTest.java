package dev.wayline.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1, 0.99, 1, 3.7})
  void endsJustBelowTheCapacity(double capacity) {
    RateSearch search = new RateSearch();
    double highestPassed = 0;
    for (double factor = 1;
        factor > 0;
        factor = search.chooseNextFactor(factor, factor <= capacity)) {
      highestPassed = factor <= capacity ? factor : highestPassed;
    }
    assertThat(highestPassed).isBetween(capacity / 1.06, capacity);
  }
}
