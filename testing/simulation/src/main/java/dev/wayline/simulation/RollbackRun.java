package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.rollback.RollbackDetector;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.SimulatedStore;
import java.util.List;

/**
 * A run in which the store comes back from an outage with an old or an empty disk. From then on no
 * call may succeed and no object may be deleted, and restarted servers must refuse the bucket.
 */
final class RollbackRun {
  /** The seeds that are multiples of this run it. */
  static final int SEED_INTERVAL = 25;

  private static final String COUNTER = "fault ROLLBACK";
  private static final int CHUNKED_VALUE_BYTES = 100_000;
  static final Faults HEALTHY = Faults.NONE.withHistory(3_600_000);

  private final VirtualScheduler scheduler;
  private final RandomSource random;
  private final Cluster cluster;
  private final Clients clients;
  private final SimulatedStore store;
  private boolean isRolledBack;
  private int keyCount;

  RollbackRun(Simulation simulation) {
    this.scheduler = simulation.scheduler;
    this.random = scheduler.getRandom();
    this.cluster = simulation.cluster;
    this.clients = simulation.clients;
    this.store = cluster.getStore();
  }

  /**
   * Returns whether {@code message}, of an error or a refusal, is the due response to a rollback.
   */
  static boolean isExpectedAlarm(VirtualScheduler scheduler, String message) {
    return scheduler.getCounters().contains(COUNTER)
        && (message.equals(RollbackDetector.ALARM_MESSAGE)
            || message.startsWith("The bucket has been recovered"));
  }

  void runScenario() {
    cluster.setCreatesOnIfMatch(random.nextBoolean());
    store.setFaults(HEALTHY);
    var acquire = AcquireRequest.newBuilder().setKey("value").setTtlMs(Limits.MAX_TTL_MILLIS);
    long token = clients.createCall(acquire).awaitSuccess().getAcquire().getToken();
    writeValue(token, 1);
    scheduler.runForMillis(10_000);
    long backupMicros = random.drawBoolean(0.3) ? -1 : scheduler.getMicros();
    // The first value's chunks are due for deletion after the rollback.
    writeValue(token, 2);
    runLoad(random.nextInt(6_000, 12_000));
    // Once its last check has ended, a server sends no write that the outage could fail.
    scheduler.runForMillis(random.nextBoolean() ? 0 : 6_000);

    store.setFaults(
        random.nextBoolean() ? HEALTHY.withOutage(true) : HEALTHY.withUnresponsive(true));
    store.dropPendingWrites();
    int outageMillis = random.drawLogUniform(1_000, 40_000);
    if (random.nextBoolean()) {
      runLoad(outageMillis);
    } else {
      scheduler.runForMillis(outageMillis);
    }
    List<ObjectSummary> restoredObjects = rollBack(backupMicros);

    scheduler.runForMillis(random.nextBoolean() ? 0 : 40_000);
    runLoad(60_000);
    for (ObjectSummary object : restoredObjects) {
      verify(
          store.readObject(object.name()) != null,
          "%s was deleted after a rollback",
          object.name());
    }
    verifyNoServerIsReady("stays ready");

    store.setFaults(HEALTHY);
    cluster.killAllServers();
    cluster.startAllServers();
    runLoad(10_000);
    verifyNoServerIsReady("becomes ready after a restart");
  }

  private void writeValue(long token, int sequence) {
    var put = PutStateRequest.newBuilder().setKey("value").setToken(token).setSequence(sequence);
    clients.createCall(put.setData(clients.createPayload(CHUNKED_VALUE_BYTES))).awaitSuccess();
  }

  /** Acquires new keys, of which no server knows a version that would reveal the rollback. */
  private void runLoad(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += 100) {
      boolean mustFail = isRolledBack;
      clients
          .createCall(AcquireRequest.newBuilder().setKey("k" + keyCount++))
          .withRetries(false)
          .start(
              response ->
                  verify(
                      !mustFail || response.hasFailure(), "A rolled-back store granted a lease"));
      scheduler.runForMillis(100);
    }
  }

  /** Returns the immutable objects of the restored bucket. */
  private List<ObjectSummary> rollBack(long backupMicros) {
    isRolledBack = true;
    List<ObjectSummary> objects = restoreBucket(scheduler, cluster, backupMicros);
    store.setFaults(
        HEALTHY
            .withStaleReads(random.drawOptionalFraction(0.5), 5_000)
            .withRepeatedWrites(random.nextBoolean() ? 0.5 : 0)
            .withErrors(random.drawOptionalFraction(0.1)));
    return objects;
  }

  /** Lets servers raise the alarm, for the rest of the run. */
  static void expectAlarm(VirtualScheduler scheduler) {
    scheduler.incrementCounter(COUNTER);
  }

  /** Takes the store back to {@code backupMicros}, and returns its immutable objects. */
  static List<ObjectSummary> restoreBucket(
      VirtualScheduler scheduler, Cluster cluster, long backupMicros) {
    scheduler.traceEvent("store", "goes back to", backupMicros / 1e6);
    expectAlarm(scheduler);
    SimulatedStore store = cluster.getStore();
    store.rollBack(backupMicros, scheduler.getMicros());
    cluster.getBucket().restoreFeatureLevels(store::readObject);
    cluster.getBucket().clearLogs();
    List<ObjectSummary> objects =
        store.listObjects("").stream()
            .filter(
                object ->
                    ObjectNames.parseDataName(object.name()) != null
                        || ObjectNames.parseLogEntryName(object.name()) != null)
            .toList();
    for (ObjectSummary object : objects) {
      cluster
          .getBucket()
          .recordPut(object, Body.of(requireNonNull(store.readObject(object.name()))), null);
    }
    return objects;
  }

  private void verifyNoServerIsReady(String description) {
    for (ServerProcess process : cluster.getProcesses()) {
      verify(
          !process.getNode().isReady(),
          "%s %s on a rolled-back store",
          process.getAddress(),
          description);
    }
  }
}
