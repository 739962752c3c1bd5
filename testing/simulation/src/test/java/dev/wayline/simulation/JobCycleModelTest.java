package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The counts of a job cycle, which bound its CPU time and its packets. */
final class JobCycleModelTest {
  @Test
  void countsPerCycleDoNotGrowWithTheCluster() {
    Map<String, Double> small = measureCluster(3);
    Map<String, Double> large = measureCluster(12);

    assertThat(large.get("partitions")).isEqualTo(24);
    for (String name : List.of("commands", "commits", "store_written_bytes", "cycle_p99")) {
      assertThat(large.get(name)).as(name).isLessThan(1.25 * small.get(name));
    }
  }

  @Test
  void relaysFollowTheLoopsAndNotTheShards() {
    JobCycleModel model =
        startModel(
            Layout.PACKED, "--servers 1 --cores 1 --shards 32 --rate 600 --enqueue-batch 500");
    model.measureFigures(6);
    Map<String, Double> figures = model.measureFigures(4);

    assertThat(figures.get("partitions")).isEqualTo(32);
    // A relay from each shard to each destination would make 8 commands a cycle.
    assertThat(figures.get("commands")).isLessThan(6.5);
    assertThat(figures.get("delivery_p99")).isLessThan(1000);
  }

  @Test
  void relaysFollowTheLatencyOfAFastStore() {
    JobCycleModel model =
        startModel(
            Layout.PACKED, "--servers 1 --cores 1 --rate 100 --consumers 1 --profile s3-express");
    model.measureFigures(4);

    // On the virtual clock. The interval for S3 Standard would make it about 200 ms.
    assertThat(model.measureFigures(4).get("delivery_p50")).isLessThan(120);
  }

  @Test
  void tasksStayInTheirKeysShardsWhileTheShardCountDoubles() {
    JobCycleModel model =
        startModel(
            Layout.PACKED,
            "--servers 2 --cores 1 --shards 32 --rate 500 --enqueue-batch 250 --doubling-second 6");
    model.measureFigures(9);
    Map<String, Double> figures = model.measureFigures(3);

    assertThat(figures.get("partitions")).isEqualTo(64);
    assertThat(figures.get("finished_key_moves")).isLessThan(32);
    assertThat(figures.get("same_root_tasks")).isGreaterThan(0.85);
  }

  @Test
  void overloadOfTasksKeepsTheGoodputAndTheFollowUpsPrompt() {
    JobCycleModel model =
        startModel(Layout.OBJECTS, "--servers 1 --cores 1 --rate 400 --slowdown 3 --rate-factor 4");
    model.measureFigures(10);

    Map<String, Double> figures = model.measureFigures(5);

    assertThat(figures.get("busiest_loop")).isGreaterThan(0.99);
    assertThat(figures.get("cycles_per_second")).isGreaterThan(200);
    assertThat(figures.get("delivery_p99")).isLessThan(4000);
    assertThat(figures.get("lost_leases")).isZero();
  }

  @Test
  void slowerMachineDoesNotLimitAClusterThatHasCapacity() {
    JobCycleModel model =
        startModel(
            Layout.PACKED,
            "--servers 4 --cores 1 --shards 24 --rate 500 --slowdown 5 --first-server-slowdown 2");
    model.measureFigures(30);
    Map<String, Double> figures = model.measureFigures(5);

    assertThat(figures.get("cycles_per_second")).isGreaterThan(475);
    assertThat(figures.get("wait_p99")).isLessThan(1000);
  }

  @Test
  void workersOfABacklogWaitOnlyForTheirCompletionAndTheirNextClaim() {
    JobCycleModel model =
        startModel(Layout.OBJECTS, "--rate 80 --initial-tasks 3000 --rate-factor 0");
    model.measureFigures(5);

    // Two commits of about 62 ms, and the wait for the partition's commit in progress.
    assertThat(model.measureFigures(5).get("gap_p50")).isBetween(122.0, 187.0);
  }

  @ParameterizedTest
  @CsvSource({
    "OBJECTS, '', 500",
    "OBJECTS, --fan-out, 800",
    "PACKED, '', 400",
    "PACKED, --fan-out, 700"
  })
  void batchesOfNewClientsAndFanOutsAreServedAtTheirRate(
      Layout layout, String flag, int maxCycleMillis) {
    JobCycleModel model =
        startModel(layout, "--shards 12 --rate 1500 --slowdown 3 --enqueue-batch 250 " + flag);
    model.measureFigures(4);

    Map<String, Double> figures = model.measureFigures(2);

    assertThat(figures.get("partitions")).isGreaterThan(1);
    assertThat(figures.get("cycle_p50")).isBetween(100.0, (double) maxCycleMillis);
  }

  @Test
  void batchOfANewClientIsNotRedirectedAndItsKeysAreReadAhead() {
    JobCycleModel model =
        startModel(Layout.OBJECTS, "--rate 400 --partition-work 270 --enqueue-batch 100");
    model.measureFigures(10);
    long redirectCount = model.simulation.cluster.sumCounter(Counter.ENQUEUE_REDIRECTS);
    long preloadCount = model.simulation.cluster.sumCounter(Counter.PRELOADED_KEYS);

    Map<String, Double> figures = model.measureFigures(5);

    assertThat(model.simulation.cluster.sumCounter(Counter.ENQUEUE_REDIRECTS))
        .isEqualTo(redirectCount);
    assertThat(model.simulation.cluster.sumCounter(Counter.PRELOADED_KEYS) - preloadCount)
        .isGreaterThan(1500);
    // The acquisitions use those reads.
    assertThat(figures.get("store_reads")).isLessThan(1.7);
  }

  @Test
  void keyThatWasReadAheadIsNotReadAgainByALateAcquisition() {
    JobCycleModel model =
        startModel(
            Layout.OBJECTS,
            "--servers 1 --cores 1 --rate 300 --workers 8 --partition-work 270 --enqueue-batch 100");
    Cluster cluster = model.simulation.cluster;
    model.measureFigures(5);
    long preloadCount = cluster.sumCounter(Counter.PRELOADED_KEYS);
    long readCount = cluster.sumCounter(Counter.STORE_READS);

    cluster.setWriteDelayMillis(400);
    model.simulation.scheduler.runForMillis(3000);
    cluster.setWriteDelayMillis(0);
    model.simulation.scheduler.runForMillis(2000);

    assertThat(cluster.sumCounter(Counter.PRELOADED_KEYS) - preloadCount).isGreaterThan(500);
    // 1,500 tasks have arrived. The other reads are checks and hedges.
    assertThat(cluster.sumCounter(Counter.STORE_READS) - readCount).isLessThan(2000);
  }

  @Test
  void idleFleetSpreadsBeforeItsFirstTask() {
    JobCycleModel model = startModel(Layout.OBJECTS, "--rate 1200 --rate-factor 0");
    model.measureFigures(5);
    long redirectCount = model.simulation.cluster.sumCounter(Counter.DEQUEUE_REDIRECTS);

    Map<String, Double> figures = model.measureFigures(20);

    assertThat(figures.get("partitions")).isEqualTo(4);
    assertThat(redirectCount).isGreaterThan(3000);
    assertThat(model.simulation.cluster.sumCounter(Counter.DEQUEUE_REDIRECTS))
        .isEqualTo(redirectCount);
  }

  @Test
  void batchesMeetTheirKeysAndTheirWorkersOnOneServer() {
    JobCycleModel model =
        startModel(Layout.OBJECTS, "--rate 400 --partition-work 300 --enqueue-batch 50");
    model.measureFigures(20);

    Map<String, Double> figures = model.measureFigures(5);

    // With three servers and no locality, two thirds of all commands are forwarded.
    assertThat(figures.get("forwards") / figures.get("commands")).isLessThan(0.45);
    assertThat(figures.get("TASK_DEQUEUE")).isLessThan(1.15);
  }

  @ParameterizedTest
  @EnumSource
  void backlogMakesAQueueGrowBeforeItHasAWorker(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.cluster.getBucket().disableChecks();
    // Each batch is too small, and too far from the next, for its rate to add a partition.
    for (int batch = 0; batch < 30; batch++) {
      script.enqueueMessages(
          IntStream.range(500 * batch, 500 * (batch + 1)).mapToObj(Integer::toString).toList());
      script.scheduler.runForMillis(1500);
    }

    assertThat(script.getStatistics().getPartitionCount())
        .isEqualTo(layout == Layout.PACKED ? 64 : 2);
    assertThat(script.cluster.sumCounter(Counter.MOVED_MESSAGES)).isGreaterThan(5000);
  }

  private static Map<String, Double> measureCluster(int serverCount) {
    JobCycleModel model =
        startModel(
            Layout.PACKED,
            "--cores 2 --servers %d --shards %d --rate %d"
                .formatted(serverCount, 2 * serverCount, 150 * serverCount));
    model.measureFigures(4);
    return model.measureFigures(3);
  }

  private static JobCycleModel startModel(Layout layout, String arguments) {
    ModelOptions options = ModelOptions.parseArguments(arguments.split(" "));
    options.layout = layout;
    return new JobCycleModel(options);
  }
}
