package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import dev.wayline.api.Limits;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.SimulatedStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Draws one run's faults, and injects them until it is stopped. */
final class FaultInjector {
  static final long BEYOND_WINDOW_MILLIS = 2L * Limits.DEDUPLICATION_WINDOW_MILLIS;

  private static final int MAX_FAULT_MILLIS = 20_000;
  private static final String FREQUENT_DAMAGE_COUNTER = "fault FREQUENT_DAMAGE";

  enum Fault {
    CRASH,
    HOST_FAILURE,
    RULE_EXCEPTION,
    GRACEFUL_STOP,
    PAUSE,
    PAUSE_INSIDE_TASK,
    LOOP_STALL,
    /** A pause, or a wait in buffers, that outlasts the request records. */
    LONG_DELAY,
    ONE_WAY_PARTITION,
    /** The server still reaches clients and the store, so its roots have two owners. */
    PEER_ISOLATION,
    STORE_DISCONNECTION,
    STORE_OUTAGE,
    SERVER_ON_COPIED_BUCKET,
    WALL_CLOCK_JUMP,
    CLUSTER_DOWNTIME
  }

  private final VirtualScheduler scheduler;
  private final RandomSource random;
  private final Cluster cluster;
  private final Workload workload;
  private final List<Fault> enabledFaults;
  private final int meanIntervalMillis;
  private final int lateWriteMillis;
  private final Set<ServerProcess> stoppingProcesses = new HashSet<>();
  private long lastRecoveryMillis;

  FaultInjector(VirtualScheduler scheduler, Cluster cluster, Workload workload) {
    this.scheduler = scheduler;
    this.random = scheduler.getRandom();
    this.cluster = cluster;
    this.workload = workload;
    this.enabledFaults = new ArrayList<>(random.drawSubset(Fault.values()));
    this.meanIntervalMillis = random.drawLogUniform(700, 10_000);
    this.lateWriteMillis = random.drawLogUniform(1_000, 60_000);
  }

  /** Returns whether so many reads are damaged that a server may take an object for corrupt. */
  static boolean hasFrequentDamage(VirtualScheduler scheduler) {
    return scheduler.getCounters().contains(FREQUENT_DAMAGE_COUNTER);
  }

  /** Lets servers report an object as corrupted, for the rest of the run. */
  static void expectCorruptionReports(VirtualScheduler scheduler) {
    scheduler.incrementCounter(FREQUENT_DAMAGE_COUNTER);
  }

  /** Runs with faults for {@code durationMillis}, not counting downtime of the whole cluster. */
  void runWithFaults(long durationMillis) {
    cluster.getStore().setFaults(drawStoreFaults());
    cluster.setEverySideServing(random.nextBoolean());
    cluster.setWrongListingFraction(random.drawOptionalFraction(1));
    cluster
        .getNetwork()
        .setFaults(
            random.drawOptionalFraction(0.1),
            random.drawOptionalFraction(0.4),
            random.drawOptionalFraction(0.3));
    double writeFaultFraction = random.drawOptionalFraction(0.03);
    cluster.setStoreRequestFilter(
        (writer, request) -> {
          if (request.isWrite() && random.drawBoolean(writeFaultFraction)) {
            injectFault(random.nextBoolean() ? Fault.CRASH : Fault.PAUSE, writer);
          }
          return true;
        });
    if (random.drawBoolean(0.15)) {
      cluster.getProcesses().forEach(process -> isolateFromPeers(process, durationMillis));
    }
    long remainingMillis = durationMillis;
    while (remainingMillis > 0) {
      long intervalMillis = random.nextLong(2L * meanIntervalMillis);
      remainingMillis -= intervalMillis;
      scheduler.runForMillis(intervalMillis);
      if (!enabledFaults.isEmpty()) {
        injectFault(random.drawElement(enabledFaults), cluster.drawProcess());
      }
    }
  }

  /** Runs until every fault has ended, and every delayed request and write has arrived. */
  void runUntilRecovered() {
    cluster.getStore().setFaults(Faults.NONE);
    cluster.setWrongListingFraction(0);
    cluster.setEverySideServing(false);
    cluster.setStoreRequestFilter((_, _) -> true);
    cluster.getNetwork().setFaults(0, 0, 0);
    for (ServerProcess process : cluster.getProcesses()) {
      cluster.setWallOffsetMillis(process.getAddress(), 0);
      TaskFaults.cancelPendingFault(process);
    }
    long delayMillis = Math.max(lateWriteMillis, Network.MAX_DELAY_MILLIS);
    scheduler.runForMillis(Math.max(delayMillis, lastRecoveryMillis - scheduler.getMillis()));
    verify(
        scheduler.runUntil(
            () -> stoppingProcesses.stream().noneMatch(ServerProcess::isAlive), 60_000),
        "No progress: a graceful stop did not finish");
    cluster.startAllServers();
  }

  private void injectFault(Fault fault, ServerProcess process) {
    String address = process.getAddress();
    SimulatedStore store = cluster.getStore();
    int durationMillis = random.drawLogUniform(100, MAX_FAULT_MILLIS);
    scheduler.traceEvent("fault", fault, address, durationMillis, "ms");
    scheduler.incrementCounter("fault " + fault);
    lastRecoveryMillis = Math.max(lastRecoveryMillis, scheduler.getMillis() + durationMillis);
    switch (fault) {
      case CRASH -> restartServer(process, durationMillis / 4);
      case HOST_FAILURE -> {
        process.killHost();
        restartServer(process, durationMillis / 4);
      }
      case RULE_EXCEPTION -> TaskFaults.injectException(process, random);
      case GRACEFUL_STOP -> {
        if (stoppingProcesses.add(process)) {
          Runnable exit = () -> restartServer(process, durationMillis / 4);
          process
              .getNode()
              .leaveCluster(() -> scheduler.scheduleMillis(random.nextInt(1000), exit));
        }
      }
      case PAUSE -> process.pauseForMillis(durationMillis);
      case PAUSE_INSIDE_TASK -> TaskFaults.injectPause(process, random, durationMillis);
      case LOOP_STALL -> process.pauseLoops(List.of(process.drawLoop()), durationMillis);
      case LONG_DELAY -> {
        enabledFaults.remove(fault);
        if (random.drawBoolean(0.2)) {
          // The clients and the other servers keep working.
          process.pauseForMillis(BEYOND_WINDOW_MILLIS);
          lastRecoveryMillis = scheduler.getMillis() + BEYOND_WINDOW_MILLIS;
        } else {
          runLongDelay(process);
        }
      }
      case ONE_WAY_PARTITION -> blockLink(process, cluster.drawProcess(), durationMillis);
      case PEER_ISOLATION -> isolateFromPeers(process, random.nextInt(MAX_FAULT_MILLIS));
      case STORE_DISCONNECTION -> {
        store.setCallerConnected(address, false);
        scheduler.scheduleMillis(durationMillis, () -> store.setCallerConnected(address, true));
      }
      case STORE_OUTAGE -> {
        store.setFaults(store.getFaults().withOutage(true));
        scheduler.scheduleMillis(
            durationMillis / 2, () -> store.setFaults(store.getFaults().withOutage(false)));
      }
      case SERVER_ON_COPIED_BUCKET -> {
        enabledFaults.remove(fault);
        scheduler.scheduleMillis(
            random.nextInt(MAX_FAULT_MILLIS), cluster.startServerOnCopy()::kill);
      }
      case WALL_CLOCK_JUMP -> {
        int maxMillis = random.drawLogUniform(60_000, 1 << 30);
        cluster.setWallOffsetMillis(address, random.nextLong(-maxMillis, maxMillis));
      }
      case CLUSTER_DOWNTIME -> {
        enabledFaults.remove(fault);
        // Lets pending restarts happen first, or they would end the downtime.
        scheduler.runForMillis(MAX_FAULT_MILLIS / 4);
        cluster.killAllServers();
        scheduler.runForMillis(random.nextBoolean() ? BEYOND_WINDOW_MILLIS : durationMillis);
        cluster.startAllServers();
      }
    }
  }

  /**
   * Holds a server or some messages while the clients work, idle until the request records have
   * expired, and work again.
   */
  private void runLongDelay(ServerProcess process) {
    int workMillis = random.nextInt(2_000, 12_000);
    long idleStartMillis = scheduler.getMillis() + workMillis;
    long holdMillis = 2L * workMillis + BEYOND_WINDOW_MILLIS;
    workload.setIdlePeriod(idleStartMillis, idleStartMillis + BEYOND_WINDOW_MILLIS);
    boolean isPaused = random.nextBoolean();
    if (isPaused) {
      TaskFaults.injectPause(process, random, holdMillis);
    }
    double holdFraction = isPaused ? random.drawOptionalFraction(0.3) : random.nextDouble(0.3);
    cluster.getNetwork().holdMessages(holdFraction, workMillis, scheduler.getMillis() + holdMillis);
    scheduler.runForMillis(workMillis);
    TaskFaults.cancelPendingFault(process);
    // The heartbeats of ten idle minutes cost more than the rest of a run.
    if (random.drawBoolean(0.95)) {
      cluster.startAllServers();
      cluster.getProcesses().forEach(other -> other.pauseForMillis(BEYOND_WINDOW_MILLIS));
    }
    scheduler.runForMillis(holdMillis - workMillis + 2_000);
  }

  private void restartServer(ServerProcess process, long downtimeMillis) {
    process.kill();
    scheduler.scheduleMillis(downtimeMillis, () -> cluster.startServer(process.getAddress()));
  }

  private void isolateFromPeers(ServerProcess process, long durationMillis) {
    for (ServerProcess peer : cluster.getProcesses()) {
      blockLink(process, peer, durationMillis);
      blockLink(peer, process, durationMillis);
    }
  }

  private void blockLink(ServerProcess source, ServerProcess destination, long durationMillis) {
    var link = new Network.Link(source.getAddress(), destination.getAddress());
    cluster.getNetwork().blockLink(link, durationMillis);
  }

  private Faults drawStoreFaults() {
    double staleFraction = random.drawElement(List.of(0.0, 0.05, 0.2, 0.5, 0.8));
    Faults faults =
        random.nextBoolean()
            ? Faults.NONE.withUnboundedReadLag(staleFraction)
            : Faults.NONE.withStaleReads(staleFraction, random.drawLogUniform(100, 30_000));
    if (random.drawBoolean(0.1)) {
      expectCorruptionReports(scheduler);
      faults = faults.withDamagedReads(random.nextDouble(0.2));
    } else {
      faults = faults.withDamagedReads(random.drawOptionalFraction(0.01));
    }
    return faults
        .withRepeatedWrites(random.drawOptionalFraction(0.2))
        .withNotFoundCache((long) random.drawOptionalFraction(5_000))
        .withDeleteLag((long) random.drawOptionalFraction(30_000))
        .withListLag((long) random.drawOptionalFraction(30_000))
        .withListingsDisabled(random.drawBoolean(0.05))
        .withReadsNotFound(random.drawOptionalFraction(0.2))
        .withSlowRequests(random.drawOptionalFraction(0.2), random.drawLogUniform(200, 8_000))
        .withErrors(random.drawOptionalFraction(0.2))
        .withUnknownWrites(random.drawOptionalFraction(0.2))
        .withLateWriteDelay(lateWriteMillis)
        .withConflicts(random.drawOptionalFraction(0.1))
        .withThrottle(random.drawOptionalFraction(0.1));
  }
}
