package dev.wayline.bench.target;

import com.google.common.collect.EvictingQueue;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.wayline.bench.workload.Fault;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.cluster.ProcessUsage;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/** Applies a workload's faults to a local cluster. Thread-safe. */
final class FaultInjector {
  private static final double THROTTLED_FRACTION = 0.5;
  private static final Duration CLOCK_JUMP = Duration.ofSeconds(60);
  private static final Duration SEND_DELAY = Duration.ofMillis(250);
  private static final double SLOW_CPU_FRACTION = 0.25;
  private static final int CPU_SAMPLE_COUNT = 5;

  private final LocalCluster cluster;
  private final Queue<CpuSample> cpuSamples = EvictingQueue.create(CPU_SAMPLE_COUNT);

  private record CpuSample(long nanos, List<ProcessUsage> servers) {}

  FaultInjector(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Call this every second: {@code slow_server} is relative to the server's recent CPU use. */
  synchronized void recordUsage(List<ProcessUsage> servers) {
    cpuSamples.add(new CpuSample(System.nanoTime(), servers));
  }

  /** Returns when the fault has been undone. */
  void runFault(Fault fault, int server) {
    // Not earlier, because the restart after the preload would upgrade all servers at once.
    cluster.enableUpgrade();
    Duration duration = Duration.ofSeconds(fault.durationSeconds());
    switch (fault.kind()) {
      case KILL_SERVER ->
          applyFor(duration, () -> cluster.killServer(server), () -> cluster.startServer(server));
      case PAUSE_SERVER ->
          applyFor(duration, () -> cluster.pauseServer(server), () -> cluster.resumeServer(server));
      case ISOLATE_SERVER ->
          applyFor(
              duration, () -> cluster.isolateServer(server), () -> cluster.reconnectServer(server));
      case SPLIT_SERVER ->
          applyFor(duration, () -> cluster.splitServer(server), () -> cluster.rejoinServer(server));
      case CLOCK_JUMP ->
          applyFor(
              duration,
              () -> cluster.setClockOffset(server, CLOCK_JUMP),
              () -> cluster.setClockOffset(server, Duration.ZERO));
      case STORE_OUTAGE ->
          applyFor(
              duration,
              () -> cluster.getStore().updateFaults(faults -> faults.withOutage(true)),
              () -> cluster.getStore().updateFaults(faults -> faults.withOutage(false)));
      case STORE_THROTTLE ->
          applyFor(
              duration,
              () ->
                  cluster
                      .getStore()
                      .updateFaults(faults -> faults.withThrottle(THROTTLED_FRACTION)),
              () -> cluster.getStore().updateFaults(faults -> faults.withThrottle(0)));
      case SLOW_SERVER ->
          cluster.limitServerCpu(server, SLOW_CPU_FRACTION * computeUsedCores(server), duration);
      case HALF_SPEED_SERVER -> cluster.halveServerSpeed(server, duration);
      case DELAY_SERVER ->
          applyFor(
              duration,
              () -> cluster.setSendDelay(server, SEND_DELAY),
              () -> cluster.setSendDelay(server, Duration.ZERO));
      case FLAP_SERVER -> cluster.flapServer(server, duration);
      case KILL_ALL_SERVERS ->
          applyFor(duration, cluster::killServersAndDropWrites, this::spawnServers);
      case ADD_SERVER -> cluster.addServer();
      case EXTRA_SERVER -> runExtraServer(duration);
      case ROLLING_RESTART -> runRollingRestart(duration);
    }
  }

  /**
   * Does not wait for readiness, because the next fault may kill a server that is still starting.
   */
  private void spawnServers() {
    IntStream.range(0, cluster.getServerCount()).forEach(cluster::spawnServer);
  }

  private static void applyFor(Duration duration, Runnable inject, Runnable undo) {
    inject.run();
    Uninterruptibles.sleepUninterruptibly(duration);
    undo.run();
  }

  private void runExtraServer(Duration duration) {
    long startNanos = System.nanoTime();
    int server = cluster.addServer();
    Uninterruptibles.sleepUninterruptibly(duration.minusNanos(System.nanoTime() - startNanos));
    // One that has exited by itself counts as a crash.
    if (cluster.isServerRunning(server)) {
      cluster.removeServer(server);
    }
  }

  /** Spreads the restarts evenly over {@code duration}, but never has two servers down. */
  private void runRollingRestart(Duration duration) {
    int serverCount = cluster.getServerCount();
    for (int server = 0; server < serverCount; server++) {
      long startNanos = System.nanoTime();
      cluster.stopServer(server);
      cluster.startServer(server);
      Uninterruptibles.sleepUninterruptibly(
          duration.dividedBy(serverCount).minusNanos(System.nanoTime() - startNanos));
    }
  }

  private synchronized double computeUsedCores(int server) {
    CpuSample oldest = cpuSamples.element();
    Duration cpuTime =
        cluster.getServerUsage(server).cpuTime().minus(oldest.servers.get(server).cpuTime());
    return (double) cpuTime.toNanos() / (System.nanoTime() - oldest.nanos);
  }
}
