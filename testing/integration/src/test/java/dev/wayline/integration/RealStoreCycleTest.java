package dev.wayline.integration;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.wayline.integration.faults.StoreCommands.runCommand;
import static dev.wayline.integration.support.Requests.createRandomBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.State;
import dev.wayline.client.Completion;
import dev.wayline.client.Lease;
import dev.wayline.client.ReceivedMessage;
import dev.wayline.client.StateSource;
import dev.wayline.client.WaylineClient;
import dev.wayline.client.WorkQueue;
import dev.wayline.cluster.ClusterOptions.StoreAccess;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.Layout;
import dev.wayline.server.BackupCommand;
import dev.wayline.server.RestoreCommand;
import dev.wayline.store.StoreProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The job cycle on real S3-compatible servers, and on Azure's emulator. */
@Timeout(600)
@Execution(ExecutionMode.CONCURRENT)
final class RealStoreCycleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private record Job(String key, ByteString firstState, ByteString secondState) {
    Job(int stateBytes) {
      this("job-" + stateBytes, createRandomBytes(stateBytes, 1), createRandomBytes(stateBytes, 2));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SEAWEEDFS_4_18, OBJECTS",
    "SEAWEEDFS_4_18, PACKED",
    "AZURITE, OBJECTS",
    "AZURITE, PACKED",
    "MINIO, OBJECTS",
    "MINIO, PACKED"
  })
  void completedJobsSurviveTheLossOfEveryServer(
      StoreProcess.Kind kind, Layout layout, @TempDir Path directory) throws Exception {
    List<Job> jobs = List.of(new Job(200), new Job(50_000_000));
    try (StoreProcess store = StoreProcess.start(kind, directory);
        LocalCluster cluster = startCluster(store.getAccess("test"), layout)) {
      try (WaylineClient producer = new WaylineClient(cluster.getEndpoint(0));
          WaylineClient worker = new WaylineClient(cluster.getEndpoint(1))) {
        for (Job job : jobs) {
          runCycle(producer, worker, job);
        }
      }

      cluster.killServers();
      cluster.startServers();

      try (WaylineClient client = new WaylineClient(cluster.getEndpoint(0))) {
        for (Job job : jobs) {
          assertCompleted(client, job);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"AZURITE, OBJECTS", "MINIO, PACKED"})
  void completedJobsSurviveABackupFromAzureAndARestore(
      StoreProcess.Kind backupKind, Layout layout, @TempDir Path directory) throws Exception {
    List<Job> jobs = List.of(new Job(200), new Job(5_000_000));
    try (StoreProcess azure =
            StoreProcess.start(StoreProcess.Kind.AZURITE, directory.resolve("azure"));
        StoreProcess backupStore = StoreProcess.start(backupKind, directory.resolve("backup"))) {
      try (LocalCluster cluster = startCluster(azure.getAccess("test"), layout);
          WaylineClient client = new WaylineClient(cluster.getEndpoint(0))) {
        for (Job job : jobs) {
          runCycle(client, client, job);
        }
      }

      String backupUrl = backupStore.getAccess("backup").url();
      String endpointUrl = backupStore.getEndpointUrl();
      runCommand(
          0,
          new BackupCommand(),
          azure.getAccess("test"),
          "--to=" + backupUrl,
          "--to-endpoint=" + endpointUrl);
      runCommand(
          0,
          new RestoreCommand(),
          azure.getAccess("restored"),
          "--from=" + backupUrl,
          "--from-endpoint=" + endpointUrl);

      try (LocalCluster cluster = startCluster(azure.getAccess("restored"), layout);
          WaylineClient client = new WaylineClient(cluster.getEndpoint(0))) {
        for (Job job : jobs) {
          assertCompleted(client, job);
        }
      }
    }
  }

  private static void runCycle(WaylineClient producer, WaylineClient worker, Job job)
      throws Exception {
    try (Lease lease = producer.tryAcquireLease(job.key(), TIMEOUT).getOrThrow()) {
      lease.releaseWithState(StateSource.of(job.firstState())).getOrThrow();
    }
    producer.getQueue("tasks").enqueueTask(job.key(), copyFromUtf8("run")).getOrThrow();

    try (ReceivedMessage task = dequeueMessage(worker.getQueue("tasks"))) {
      assertThat(task.getDelivery().getKey()).isEqualTo(job.key());
      assertThat(task.getCheckpoint().getState().getOrThrow().orElseThrow().getData())
          .isEqualTo(job.firstState());
      Completion completion =
          new Completion()
              .setState(StateSource.of(job.secondState()))
              .addMessage("results-" + job.key(), copyFromUtf8("done"));
      task.complete(completion).getOrThrow();
    }
    // Awaits the follow-up, which a kill would otherwise delay by the task's visibility timeout.
    dequeueMessage(producer.getQueue("results-" + job.key())).nack(Duration.ZERO).getOrThrow();
  }

  private static void assertCompleted(WaylineClient client, Job job) throws Exception {
    State state = client.getState(job.key()).getOrThrow();
    assertThat(state.getVersion()).isEqualTo(2);
    assertThat(state.getData()).isEqualTo(job.secondState());
    try (ReceivedMessage followUp = dequeueMessage(client.getQueue("results-" + job.key()))) {
      assertThat(followUp.getBody()).isEqualTo(copyFromUtf8("done"));
      followUp.ack().getOrThrow();
    }
  }

  private static ReceivedMessage dequeueMessage(WorkQueue queue) throws InterruptedException {
    List<ReceivedMessage> messages = queue.dequeue(10, TIMEOUT, TIMEOUT).getOrThrow();
    assertThat(messages).hasSize(1);
    return messages.getFirst();
  }

  private static LocalCluster startCluster(StoreAccess store, Layout layout) {
    return LocalCluster.newBuilder()
        .setServerCount(2)
        .setLayout(layout)
        .setExternalStore(store)
        .start();
  }
}
