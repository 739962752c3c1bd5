package dev.wayline.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ProveCommandTest {
  @Test
  void verdictNamesALimitedGenerator() {
    assertThat(ProveCommand.formatVerdict(0)).startsWith("PASSED:");
    assertThat(ProveCommand.formatVerdict(BenchCommand.EXIT_VIOLATION)).startsWith("FAILED:");
    assertThat(ProveCommand.formatVerdict(BenchCommand.EXIT_GENERATOR_LIMITED))
        .contains("LIMITED GENERATOR", "not valid");
  }
}
