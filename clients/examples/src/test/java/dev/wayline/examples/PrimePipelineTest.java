package dev.wayline.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.client.ClientOptions;
import dev.wayline.client.WaylineClient;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.Profile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Execution(ExecutionMode.CONCURRENT)
final class PrimePipelineTest {
  private static final Faults STORE_FAULTS =
      Faults.NONE
          .withStaleReads(0.2, 5_000)
          .withListLag(5_000)
          .withDeleteLag(2_000)
          .withNotFoundCache(1_000)
          .withReadErrors(0.02)
          .withReadsNotFound(0.02)
          .withSlowRequests(0.02, 1_000)
          .withErrors(0.02)
          .withUnknownWrites(0.02)
          .withLateWriteDelay(10_000)
          .withConflicts(0.02)
          .withThrottle(0.02);

  @ParameterizedTest
  @EnumSource
  @Timeout(600)
  void reportIsExactWhileWorkersServersAndStoreFail(Layout layout) throws Exception {
    try (LocalCluster cluster = startCluster(layout);
        WaylineClient client =
            new WaylineClient(
                ClientOptions.newBuilder(cluster.getEndpoints())
                    .setCallTimeout(ClientOptions.MAX_CALL_TIMEOUT)
                    .build());
        WorkerProcess first = new WorkerProcess(cluster, getWorkerLog(cluster));
        WorkerProcess second = new WorkerProcess(cluster, getWorkerLog(cluster));
        WorkerProcess third = new WorkerProcess(cluster, getWorkerLog(cluster))) {
      cluster.getStore().setFaults(STORE_FAULTS);
      PrimePipeline.submitPlan(client);
      PrimePipeline.submitPlan(client);

      int roundCount = 0;
      while (!areQueuesEmpty(client)) {
        injectFaults(cluster, List.of(first, second, third), roundCount++);
      }

      assertThat(PrimePipeline.readReport(client)).isEqualTo(PrimePipeline.EXPECTED_REPORT);
      assertThat(roundCount).isGreaterThanOrEqualTo(3);
      assertThat(getWorkerLog(cluster)).content().contains("its lease was lost");
      assertThat(cluster.getStore().getCounters().injectedFailures()).isPositive();
    }
  }

  private static LocalCluster startCluster(Layout layout) {
    return LocalCluster.newBuilder()
        .setLayout(layout)
        .setProfile(Profile.S3_STANDARD)
        .setServerHeapMebibytes(384)
        .addServerJvmFlags("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2")
        .addServerFlags("--cleanup-interval-ms=3000")
        .start();
  }

  private static Path getWorkerLog(LocalCluster cluster) {
    return cluster.getLogDirectory().resolve("workers.log");
  }

  /** Freezes a worker and a server for longer than a lease, and kills another of each. */
  private static void injectFaults(LocalCluster cluster, List<WorkerProcess> workers, int round)
      throws IOException, InterruptedException {
    int frozenIndex = round % 3;
    int killedIndex = (round + 1) % 3;
    Thread.sleep(5_000);
    try (var _ = workers.get(frozenIndex).pauseProcess()) {
      cluster.pauseServer(frozenIndex);
      cluster
          .getStore()
          .setFaults(STORE_FAULTS.withOutage(round == 1).withUnresponsive(round == 2));
      Thread.sleep(4_000);
      cluster.getStore().setFaults(STORE_FAULTS);
      cluster.resumeServer(frozenIndex);
    }
    workers.get(killedIndex).killAndRestart();
    cluster.restartServer(killedIndex);
  }

  /**
   * Reads the stages in order, so that a follow-up cannot pass from an unread queue to a read one.
   */
  private static boolean areQueuesEmpty(WaylineClient client) throws InterruptedException {
    for (String queue :
        List.of(
            PrimePipeline.PLAN_QUEUE, PrimePipeline.SCAN_QUEUE, PrimePipeline.AGGREGATE_QUEUE)) {
      GetQueueResponse status = client.getQueue(queue).getStatus().getOrThrow();
      if (status.getReadyCount()
              + status.getInFlightCount()
              + status.getDelayedCount()
              + status.getOutgoingCount()
          > 0) {
        return false;
      }
    }
    return true;
  }
}
