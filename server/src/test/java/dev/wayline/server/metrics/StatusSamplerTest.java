package dev.wayline.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusSamplerTest {
  @ParameterizedTest
  @CsvSource({"0.25, 150000", "0.5, 200000", "0.7, 600000", "0.99, 1000000"})
  void quantileIsInterpolatedAndEndsAtTheLastFiniteBound(double quantile, long expectedMicros) {
    var countsByBound =
        new TreeMap<>(Map.of(0.1, 0L, 0.2, 5L, 1.0, 4L, Double.POSITIVE_INFINITY, 1L));
    assertThat(StatusSampler.computeQuantileMicros(countsByBound, quantile))
        .isEqualTo(expectedMicros);
  }
}
