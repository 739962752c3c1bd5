package dev.wayline.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.base.Stopwatch;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LocalClusterTest {
  @AfterEach
  void assertNoProcessRemains() {
    assertThat(ProcessHandle.current().children()).isEmpty();
  }

  @Test
  void failedStartQuotesTheServersLog() {
    ClusterOptions options = createOptions().addServerFlags("--no-such-flag");

    assertThatIllegalStateException()
        .isThrownBy(options::start)
        .withMessageContaining("server-0 exited")
        .withMessageContaining("--no-such-flag");
  }

  @Test
  void startEndsWithoutAnErrorIfAnotherThreadKillsTheServer() throws Exception {
    try (LocalCluster cluster = createOptions().start()) {
      cluster.killServer(0);
      // The server cannot become ready.
      cluster.getStore().updateFaults(faults -> faults.withOutage(true));
      CompletableFuture<Void> start = CompletableFuture.runAsync(() -> cluster.startServer(0));
      while (!cluster.isServerRunning(0) && !start.isDone()) {
        Thread.sleep(10);
      }

      cluster.killServer(0);

      assertThat(start).succeedsWithin(Duration.ofMinutes(2));
    }
  }

  @Test
  void occupiedPortIsNotMistakenForAReadyServer() throws Exception {
    try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(Ports.HOST))) {
      ClusterOptions options = createOptions().setFirstPort(socket.getLocalPort());

      assertThatIllegalStateException()
          .isThrownBy(options::start)
          .withMessageContaining(socket.getLocalPort() + ": port in use");
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void storeIsPinnedToTheHighestCoreAndReportsItsUsage() {
    List<Integer> cores = CoreAllocator.getAllowedCores();
    try (LocalCluster cluster = createOptions().setServerCount(0).setCoresPerStore(1).start()) {
      ProcessUsage usage = cluster.getStoreUsage().getFirst();

      assertThat(ProcessUsage.readStatusField(usage.pid(), "Cpus_allowed_list"))
          .hasValue(cores.getLast().toString());
      assertThat(cluster.getFreeCores()).isEqualTo(cores.subList(0, cores.size() - 1));
      assertThat(usage.cpuTime()).isPositive();
      assertThat(usage.residentBytes()).isGreaterThan(10 << 20);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void instrumentedServerCountsSegmentsAndDelaysReplies() {
    Duration delay = Duration.ofMillis(250);
    try (LocalCluster cluster = createOptions().instrumentSockets().start()) {
      cluster.setSendDelay(0, delay);
      long initialCount = cluster.getSentSegmentCount();
      Stopwatch stopwatch = Stopwatch.createStarted();
      int probeCount = 0;
      do {
        assertThat(++probeCount).as("probes without a counted segment").isLessThan(100);
        cluster.waitUntilReady(0);
      } while (cluster.getSentSegmentCount() == initialCount);

      assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(delay.multipliedBy(probeCount));
    }
  }

  private static ClusterOptions createOptions() {
    return LocalCluster.newBuilder()
        .setServerCount(1)
        .setLogDirectory(Path.of("target", "cluster-logs"));
  }
}
