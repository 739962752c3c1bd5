package dev.wayline.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class WorkloadTest {
  private static final Path SMOKE = Path.of("../../workloads/smoke.json");

  @TempDir Path directory;

  static List<Path> listWorkloadFiles() throws IOException {
    try (Stream<Path> files = Files.list(SMOKE.getParent())) {
      return files.filter(file -> file.toString().endsWith(".json")).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listWorkloadFiles")
  void readsEveryFile(Path file) {
    assertThat(file).hasFileName(WorkloadReader.readWorkload(file).name() + ".json");
  }

  @Test
  void acceptsByteOrderMarkAndCrlf() throws IOException {
    String text = "\uFEFF" + Files.readString(SMOKE).replace("\n", "\r\n");
    assertThat(parseWorkload(text))
        .usingRecursiveComparison()
        .isEqualTo(WorkloadReader.readWorkload(SMOKE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "workers": 200,        | "workers": 200, "wrokers": 1, | wrokers
          "workers": 200,        | "workers": 200, "workers": 1, | Duplicate field 'workers'
          "workers": 200,        | "workers": 2.5,               | $.workers
          "pause_millis": 6000   | "pause_millis": null          | $.job.pause_millis
          "initial_backlog": 500,| ''                            | $.queues.initial_backlog
          "crash_fraction": 0.01 | "crash_fraction": 2           | crash_fraction is 2.0; it must be from 0 to 1
          "min": 50,             | "min": 501,                   | $.job.work_millis[0]: min is 501
          kill_server            | kill                          | $.faults[0].kind
          s3-standard            | s3                            | profile is s3
          """)
  void namesTheInvalidField(String original, String replacement, String expectedMessage)
      throws IOException {
    String text = Files.readString(SMOKE).replace(original, replacement);
    assertThatThrownBy(() -> parseWorkload(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void scalesRatesClientsAndSizes() {
    Workload scaled = WorkloadReader.readWorkload(SMOKE).withScale(2, 3, 0.01);
    assertThat(scaled.getPeakCyclesPerSecond()).isEqualTo(100);
    assertThat(scaled.workers()).isEqualTo(600);
    assertThat(scaled.queues().consumers()).isEqualTo(48);
    assertThat(scaled.keys().count()).isEqualTo(20);
    assertThat(scaled.connections()).isEqualTo(1);
  }

  @Test
  void schedulesArrivalsAcrossRateSteps() {
    var steps =
        List.of(
            new Workload.RateStep(0, 1),
            new Workload.RateStep(1, 0),
            new Workload.RateStep(3, 2),
            new Workload.RateStep(9, 5));
    var schedule = new ArrivalSchedule(steps, 0, 2, 4);
    assertThat(LongStream.range(0, 6).mapToDouble(schedule::computeArrivalSeconds))
        .containsExactly(0.0, 1.0, 2.0, 5.0, 5.5, Double.POSITIVE_INFINITY);
  }

  @Test
  void rampsTheRateDuringTheWarmUp() {
    var schedule = new ArrivalSchedule(List.of(new Workload.RateStep(0, 2)), 4, 5, 1);
    assertThat(LongStream.of(0, 1, 4, 5, 7, 8).mapToDouble(schedule::computeArrivalSeconds))
        .containsExactly(0.0, 2.0, 4.0, 4.5, 5.5, Double.POSITIVE_INFINITY);
  }

  @Test
  void drawsRangesByWeight() {
    var distribution =
        new Distribution(
            List.of(new Distribution.Range(3, 0, 8), new Distribution.Range(1, 20, 20)));
    RandomGenerator random = new SplittableRandom(1);
    double mean =
        IntStream.generate(() -> distribution.drawValue(random))
            .limit(100_000)
            .average()
            .orElseThrow();
    assertThat(distribution.getMean()).isEqualTo(8);
    assertThat(mean).isCloseTo(8, within(0.1));
  }

  @ParameterizedTest
  @CsvSource({"0, 0.25", "1, 0.48"})
  void drawsAndSplitsByZipfWeight(double exponent, double firstProbability) {
    var distribution = new ZipfDistribution(4, exponent);
    RandomGenerator random = new SplittableRandom(1);
    long firstCount =
        IntStream.generate(() -> distribution.drawIndex(random))
            .limit(100_000)
            .filter(index -> index == 0)
            .count();
    assertThat(firstCount / 1e5).isCloseTo(firstProbability, within(0.01));
    assertThat(distribution.splitTotal(100)[0]).isEqualTo(Math.round(100 * firstProbability));
    assertThat(Arrays.stream(distribution.splitTotal(7)).sum()).isEqualTo(7);
  }

  private Workload parseWorkload(String text) throws IOException {
    return WorkloadReader.readWorkload(Files.writeString(directory.resolve("workload.json"), text));
  }
}
