package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.base.Throwables;
import com.google.common.base.VerifyException;
import com.google.common.collect.Multiset;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.CommitLogMode;
import dev.wayline.core.port.Layout;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run: a workload under faults, then recovery and an audit. */
final class Simulation {
  final VirtualScheduler scheduler;
  final Cluster cluster;
  final Clients clients;
  final Audit audit;

  /** {@code failure} is null if the run passed. */
  record Result(long seed, @Nullable RuntimeException failure, Multiset<String> counters) {
    String describeFailure() {
      return "seed %d: %s%nReplay: testing/simulation/run --first-seed %d --seeds 1 --trace"
          .formatted(seed, describeException(Objects.requireNonNull(failure)), seed);
    }

    private static String describeException(Throwable exception) {
      Throwable cause = Throwables.getRootCause(exception);
      return cause instanceof VerifyException
          ? String.valueOf(cause.getMessage())
          : cause
              + " at "
              + Arrays.stream(cause.getStackTrace())
                  .filter(frame -> frame.getClassName().startsWith("dev.wayline"))
                  .limit(6)
                  .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                  .toList();
    }
  }

  Simulation(RandomSource random, Scenario scenario, @Nullable Consumer<String> traceSink) {
    this(new VirtualScheduler(random, traceSink, null), scenario);
  }

  Simulation(VirtualScheduler scheduler, Scenario scenario) {
    this(scheduler, scenario, _ -> {});
  }

  /** {@code prepareCluster} runs before the servers start. */
  Simulation(VirtualScheduler scheduler, Scenario scenario, Consumer<Cluster> prepareCluster) {
    this.scheduler = scheduler;
    this.cluster = new Cluster(scheduler, scenario);
    this.clients = new Clients(scheduler, cluster);
    this.audit = new Audit(scheduler, cluster, clients);
    ServerLog.redirectCurrentThread(scheduler);
    scheduler.traceEvent("run", scenario);
    prepareCluster.accept(cluster);
    cluster.startAllServers();
  }

  static Result runSeed(long seed, @Nullable Consumer<String> traceSink) {
    RandomSource random = new RandomSource(seed);
    boolean isUpgrade = RollingUpgrade.isUpgradeSeed(seed);

    Simulation simulation =
        new Simulation(
            new VirtualScheduler(random, traceSink, null),
            Scenario.draw(random),
            cluster -> {
              cluster.usePresentTime();
              cluster.setCommitLogMode(selectCommitLogMode(seed));
              if (isUpgrade) {
                RollingUpgrade.useOldRelease(cluster, seed);
              }
            });
    RuntimeException failure = null;
    try {
      if (seed % RollbackRun.SEED_INTERVAL == 0) {
        new RollbackRun(simulation).runScenario();
        Scenario scenario = simulation.cluster.getScenario().withSufficientMemory();
        new RecoveryRun(
                new Simulation(
                    new VirtualScheduler(random, traceSink, null),
                    scenario,
                    Cluster::usePresentTime))
            .runScenario();
        new ColdRollbackRun(new Simulation(random, scenario, traceSink)).runScenario();
      } else {
        simulation.runRandomWorkload(isUpgrade, isReshardingSeed(seed));
      }
    } catch (RuntimeException e) {
      failure = e;
    }
    return new Result(seed, failure, simulation.scheduler.getCounters());
  }

  /** The workload is too light to reach a log often by its load. */
  private static CommitLogMode selectCommitLogMode(long seed) {
    return seed % 3 != 0 ? CommitLogMode.ALWAYS : CommitLogMode.UNDER_LOAD;
  }

  private static boolean isReshardingSeed(long seed) {
    return seed % 5 < 3;
  }

  /** Keeps changing the shard count, between the format's and 8 times that. */
  private void requestShardCounts(BooleanSupplier isStopped) {
    if (!isStopped.getAsBoolean()) {
      RandomSource random = scheduler.getRandom();
      cluster.requestShardCount(cluster.getScenario().shardCount() << random.nextInt(4));
      scheduler.runAfterMicros(
          1000L * random.nextInt(2_000, 20_000), () -> requestShardCounts(isStopped));
    }
  }

  private void runRandomWorkload(boolean isUpgrade, boolean changesShardCount) {
    RandomSource random = scheduler.getRandom();
    Workload workload = new Workload(scheduler, clients);
    FaultInjector faults = new FaultInjector(scheduler, cluster, workload);
    KeyOperator keyOperator = new KeyOperator(this, workload);
    keyOperator.start();
    workload.start();
    boolean isResharding = changesShardCount && cluster.getScenario().layout() == Layout.PACKED;
    AtomicBoolean hasStopped = new AtomicBoolean(!isResharding);
    requestShardCounts(hasStopped::get);
    // A result transfer that is later than its completion's reply makes a partition refuse its
    // `next`.
    cluster
        .getNetwork()
        .setResultTransferDelayMillis(random.drawBoolean(0.25) ? random.nextInt(800, 2_000) : 0);
    long upgradeMillis = isUpgrade ? RollingUpgrade.startUpgrades(scheduler, cluster) : 0;
    // A few runs outlast the deduplication window, so that request records expire under load.
    faults.runWithFaults(
        random.drawBoolean(0.01)
            ? FaultInjector.BEYOND_WINDOW_MILLIS
            : upgradeMillis + random.nextInt(10_000, 60_000));

    scheduler.traceEvent("run", "faults and clients stop");
    for (Counter counter : Counter.values()) {
      scheduler
          .getCounters()
          .add(
              "server " + counter,
              counter.name().endsWith("BYTES") ? 0 : (int) cluster.sumCounter(counter));
    }
    workload.stop();
    hasStopped.set(true);
    cluster.getNetwork().setResultTransferDelayMillis(0);
    faults.runUntilRecovered();
    verify(scheduler.runUntil(clients::isIdle, 600_000), "No progress: calls are still open");

    scheduler.traceEvent("run", "the audit starts");
    if (cluster.getScenario().layout() == Layout.OBJECTS && random.drawBoolean(0.2)) {
      new Format1Downgrade(scheduler, cluster).downgradeAndSweep();
    }
    if (random.nextBoolean() || cluster.getScenario().lacksMemory()) {
      cluster.killAllServers();
      cluster.startAllServers();
    }
    audit.awaitFollowUps(Workload.SINK_QUEUE, workload.getConfirmedSinkBodies());
    audit.awaitLongLeases(workload.getLongLeaseKeys());
    keyOperator.auditKeys();
    new MoveAudit(scheduler, clients).verifyCountsAndPurge();
    if (random.drawBoolean(0.25)) {
      // Servers that have just been started must find each other first.
      scheduler.runForMillis(5_000);
      new OutageRun(this).runRandomOutage();
    }
    workload.getPipelines().finishGroups(audit);
    if (isResharding) {
      cluster.awaitShardCount(cluster.getScenario().shardCount() << random.nextInt(2));
    }
    // The checkpoints of the drain must be read before they expire.
    drainAndReadKeys(workload.getKeys(), workload.getQueues());
    keyOperator.awaitExpiry(Set.of());
    finishAudit(workload.getKeys(), workload.getQueues());
    // Last, because servers may report corruption from here on.
    if (random.drawBoolean(0.1)) {
      Clients lateClients = new Clients(scheduler, cluster);
      var _ = new DamagedValueRun(scheduler, cluster, lateClients).tryDamageAndReplace();
      lateClients.checkFinalHistory();
    }
  }

  private void drainAndReadKeys(List<String> keys, List<String> queues) {
    audit.drainQueues(Stream.concat(queues.stream(), Stream.of(Workload.SINK_QUEUE)).toList());
    // Before the keys are acquired, because that ends their tokens and so helps the cleanup.
    audit.awaitCleanup();
    audit.readKeys(keys);
  }

  void finishAudit(List<String> keys, List<String> queues) {
    drainAndReadKeys(keys, queues);
    audit.awaitWakeUp(queues.getFirst(), keys.getFirst());
    NextAudit nextAudit = new NextAudit(this, queues.getFirst(), keys.getFirst());
    nextAudit.verifyRefusedCompletion();
    nextAudit.verifyLateResultTransfer();
    // A purge of a workload queue would let the checker excuse its lost messages.
    audit.verifyPurgeEndsWatch("purged", keys.getFirst());
    clients.checkFinalHistory();
  }
}
