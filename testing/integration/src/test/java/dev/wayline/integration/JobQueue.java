package dev.wayline.integration;

import static dev.wayline.integration.support.Waits.pollUntil;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.client.WaylineClient;
import dev.wayline.client.WorkQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A queue of the jobs of {@link JavaJobWorker}, and what its workers record in {@code directory}.
 */
record JobQueue(WaylineClient client, String name, Path directory) {
  void setMaxAttempts(int maxAttempts) throws InterruptedException {
    // Not updateSettings, which the previous release lacks.
    getQueue()
        .configure(QueueSettings.newBuilder().setMaxAttempts(maxAttempts).build())
        .getOrThrow();
  }

  /** Enqueues step 0 of {@code job}, as a task unless {@code job} starts with "message". */
  void enqueueJob(String job) throws IOException, InterruptedException {
    Files.createFile(getStartsFile(job));
    ByteString body = ByteString.copyFromUtf8(getKey(job) + " 0");
    (isTask(job) ? getQueue().enqueueTask(getKey(job), body) : getQueue().enqueueMessage(body))
        .getOrThrow();
  }

  static boolean isTask(String job) {
    return !job.startsWith("message");
  }

  String getKey(String job) {
    return name + "-" + job;
  }

  List<Integer> readStartedSteps(String job) throws IOException {
    return Files.readAllLines(getStartsFile(job)).stream().map(Integer::valueOf).toList();
  }

  int readLastCompletedStep(String job) throws InterruptedException {
    return Integer.parseInt(client.getState(getKey(job)).getOrThrow().getData().toStringUtf8());
  }

  GetQueueResponse getStatus() throws InterruptedException {
    return getQueue().getStatus().getOrThrow();
  }

  /** Ends every job and chain in {@code directory}, and returns this queue's dead letter count. */
  long finishJobs() throws IOException {
    Files.writeString(directory.resolve("finish"), "");
    return pollUntil(
            this::getStatus,
            status ->
                status.getReadyCount()
                        + status.getInFlightCount()
                        + status.getDelayedCount()
                        + status.getOutgoingCount()
                    == 0)
        .getDeadCount();
  }

  private WorkQueue getQueue() {
    return client.getQueue(name);
  }

  private Path getStartsFile(String job) {
    return directory.resolve(getKey(job) + ".starts");
  }
}
