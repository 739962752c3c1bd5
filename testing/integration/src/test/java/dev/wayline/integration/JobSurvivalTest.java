package dev.wayline.integration;

import static dev.wayline.integration.support.Waits.pollUntil;
import static dev.wayline.integration.support.Waits.waitUntil;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.client.WaylineClient;
import dev.wayline.cluster.ClusterOptions;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.cluster.ServerDistribution;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.Profile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * No fault of a server or the store restarts a job. Real workers of every client run behind a load
 * balancer, with {@code max_attempts=1}. Long jobs span all the faults, and chains of short ones
 * keep dequeues and completions in flight.
 *
 * <p>For a longer outage: {@code -Dwayline.faults=STORE_OUTAGE -Dwayline.outageSeconds=180}.
 */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class JobSurvivalTest {
  private enum Fault {
    FROZEN_SERVER,
    ROLLING_RESTART,
    TOTAL_CRASH,
    STORE_OUTAGE
  }

  private record RunningWorker(JobQueue queue, Shell.Script script) {}

  private static final String RELEASE_PROPERTY = "wayline.previousRelease";
  private static final Duration VISIBILITY = Duration.ofSeconds(10);
  private static final Duration OUTAGE =
      Duration.ofSeconds(Long.getLong("wayline.outageSeconds", 30));
  private static final List<String> SHORT_JOBS = List.of("short1", "short2", "short3", "short4");
  private static final List<String> LONG_JOBS = List.of("long1", "long2", "long3", "message");
  private static final List<String> JOBS =
      Stream.concat(LONG_JOBS.stream(), SHORT_JOBS.stream()).toList();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose private LocalCluster cluster;
  @AutoClose private LoadBalancer loadBalancer;
  @AutoClose private WaylineClient client;
  @AutoClose private Shell shell;
  private final List<RunningWorker> workers = new ArrayList<>();

  @ParameterizedTest
  @EnumSource
  void eachJobStartsOnceAndCompletes(Layout layout) throws Exception {
    startCluster(createOptions(layout));
    shell = new Shell(directory, Shell.DISTRIBUTION);
    startWorkers();
    waitForProgress("the start");

    for (Fault fault : selectFaults()) {
      injectFault(fault);
      waitForProgress(fault.name());
    }

    assertEachJobStartedOnce();
  }

  /** The servers and all clients are those of the built checkout in RELEASE_PROPERTY at first. */
  @ParameterizedTest
  @EnumSource
  @EnabledIfSystemProperty(named = RELEASE_PROPERTY, matches = ".+")
  void jobsOfThePreviousReleaseSurviveTheRollingUpgrade(Layout layout) throws Exception {
    Path release = Path.of(System.getProperty(RELEASE_PROPERTY));
    Path distribution = release.resolve(".tools/distribution");
    startCluster(
        createOptions(layout).setInitialDistribution(ServerDistribution.loadDirectory(release)));
    shell = new Shell(directory, distribution);
    shell.setVariable("WAYLINE_CACHE_DIR", directory.resolve("class-cache"));
    shell.setVariable("PYTHONPATH", release.resolve("clients/python/src"));
    shell.setVariable(
        "CLASSPATH",
        distribution.resolve("lib/*") + ":" + Path.of("target/test-classes").toAbsolutePath());
    startWorkers();
    waitForProgress("the start");
    assertThat(getFeatureLevels()).isNotEmpty().doesNotContain(FeatureLevel.LATEST);

    cluster.enableUpgrade();
    for (int index = 0; index < cluster.getServerCount(); index++) {
      cluster.stopServer(index);
      cluster.startServer(index);
      waitForProgress("the upgrade of server " + index);
    }
    pollUntil(this::getFeatureLevels, levels -> levels.equals(Set.of(FeatureLevel.LATEST)));
    waitForProgress("the rise of the feature level");

    assertEachJobStartedOnce();
  }

  private Set<Integer> getFeatureLevels() throws InterruptedException {
    return client.getClusterStatus().getOrThrow().getServersList().stream()
        .map(ServerStatus::getFeatureLevel)
        .collect(toSet());
  }

  private void assertEachJobStartedOnce() throws Exception {
    for (RunningWorker worker : workers) {
      assertThat(worker.queue.finishJobs())
          .as("dead letters; %s", worker.script.readErrors())
          .isZero();
      for (String job : JOBS) {
        int lastStep = JobQueue.isTask(job) ? worker.queue.readLastCompletedStep(job) : 0;
        assertThat(worker.queue.readStartedSteps(job))
            .as(worker.queue.getKey(job))
            .isEqualTo(IntStream.rangeClosed(0, lastStep).boxed().toList());
      }
    }
  }

  private ClusterOptions createOptions(Layout layout) {
    return LocalCluster.newBuilder()
        .setServerCount(3)
        .setLayout(layout)
        .setProfile(Profile.S3_STANDARD)
        .setServerHeapMebibytes(512)
        .addServerFlags("--threads=2")
        .addServerJvmFlags("-XX:TieredStopAtLevel=1")
        .addStoreJvmFlags("-XX:TieredStopAtLevel=1")
        .setLogDirectory(directory.resolve("logs"));
  }

  private void startCluster(ClusterOptions options) throws Exception {
    cluster = options.start();
    loadBalancer = LoadBalancer.start(cluster.getEndpoints(), directory);
    client = new WaylineClient(String.join(",", cluster.getEndpoints()));
  }

  private void startWorkers() throws Exception {
    shell.setEndpoints(List.of(loadBalancer.endpoint()));
    for (WorkerProgram program : WorkerProgram.values()) {
      JobQueue queue = new JobQueue(client, program.name(), directory);
      queue.setMaxAttempts(1);
      for (String job : JOBS) {
        queue.enqueueJob(job);
      }
      // The extra slot always has a poll open.
      int concurrency = JOBS.size() + 1;
      workers.add(
          new RunningWorker(
              queue,
              program.startWorker(
                  shell, queue.name(), VISIBILITY, concurrency, Duration.ofHours(1))));
    }
  }

  private static List<Fault> selectFaults() {
    String names = System.getProperty("wayline.faults");
    return names == null
        ? List.of(Fault.values())
        : Splitter.on(',').splitToStream(names).map(Fault::valueOf).toList();
  }

  private void injectFault(Fault fault) throws Exception {
    switch (fault) {
      case FROZEN_SERVER -> {
        // Each in turn, so that every worker's server and every key's owner is among them.
        for (int index = 0; index < cluster.getServerCount(); index++) {
          cluster.pauseServer(index);
          Thread.sleep(VISIBILITY.plusSeconds(2));
          waitForProgress("the pause of server " + index);
          cluster.resumeServer(index);
          cluster.waitUntilReady(index);
        }
      }
      case ROLLING_RESTART -> cluster.runRollingRestart();
      case TOTAL_CRASH -> {
        cluster.killServers();
        Thread.sleep(VISIBILITY.multipliedBy(2));
        cluster.startServers();
      }
      case STORE_OUTAGE -> {
        cluster.getStore().setFaults(Faults.NONE.withUnresponsive(true));
        Thread.sleep(OUTAGE.dividedBy(2));
        cluster.getStore().setFaults(Faults.NONE.withOutage(true));
        Thread.sleep(OUTAGE.dividedBy(2));
        cluster.getStore().setFaults(Faults.NONE);
      }
    }
  }

  /** Waits until every long job has started and every chain has advanced. */
  private void waitForProgress(String phase) throws Exception {
    for (RunningWorker worker : workers) {
      JobQueue queue = worker.queue;
      for (String job : JOBS) {
        int minStartCount = SHORT_JOBS.contains(job) ? queue.readStartedSteps(job).size() + 1 : 1;
        waitUntil(
            "%s after %s".formatted(queue.getKey(job), phase),
            () -> {
              assertThat(queue.getStatus().getDeadCount())
                  .as(
                      "dead letters of %s after %s; %s",
                      queue.name(), phase, worker.script.readErrors())
                  .isZero();
              return queue.readStartedSteps(job).size() >= minStartCount;
            });
      }
    }
  }
}
