package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DeterminismTest {
  private static final int SEED_COUNT = 8;

  /** Another JVM has other identity hash codes, and iterates {@code Set.of} in another order. */
  @Test
  void producesSameTraceInAnotherProcess(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("trace");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--class-path=" + System.getProperty("java.class.path"),
                SimulationCommand.class.getName(),
                "--seeds=" + SEED_COUNT,
                "--trace")
            .redirectOutput(output.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    List<String> expectedLines = new ArrayList<>();
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      Simulation.runSeed(seed, expectedLines::add);
    }

    assertThat(process.waitFor()).isZero();
    List<String> lines = Files.readAllLines(output);
    for (int index = 0; index < lines.size(); index++) {
      assertThat(lines.get(index)).isEqualTo(expectedLines.get(index));
    }
    assertThat(lines.size()).isEqualTo(expectedLines.size()).isGreaterThan(1000);
  }
}
