package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.checker.HistoryRecorder;
import dev.wayline.core.objectstore.ObjectNames;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Verifies that a lease, a task and a plain message outlive a period without commits. */
final class OutageRun {
  /** Outlasts an idle holder's lease by the second that earns the full grace period. */
  static final int MIN_IDLE_OUTAGE_MILLIS = 2_000;

  private static final int IDLE_TTL_MILLIS = 900;

  /** Within the grace period of 3 s, whatever the clocks' rates. */
  private static final int IDLE_RENEWAL_DELAY_MILLIS = 2_800;

  private static final String LEASE_KEY = "outage-lease";
  private static final String TASK_KEY = "outage-task";
  private static final int READ_INTERVAL_MILLIS = 200;

  /** Outlasts the restart of the servers and the time that holders get to renew. */
  private static final int RECOVERY_MILLIS = 8_000;

  enum Outage {
    STORE,
    /** The store still answers reads. */
    STORE_WRITES,
    /** Only the writes of roots fail, so the servers see no outage. */
    ROOT_WRITES,
    /** Each server loses the store and its peers, and gives up its roots. */
    NETWORK,
    /** A process that has not seen the outage begin takes roots over. */
    STORE_AND_ONE_CRASH,
    TOTAL_CRASH,
    TOTAL_PAUSE
  }

  private final Simulation simulation;
  private final VirtualScheduler scheduler;
  private final Cluster cluster;
  private final Clients clients;
  private boolean isFinished;

  OutageRun(Simulation simulation) {
    this.simulation = simulation;
    this.scheduler = simulation.scheduler;
    this.cluster = simulation.cluster;
    this.clients = simulation.clients;
  }

  void runRandomOutage() {
    RandomSource random = scheduler.getRandom();
    Outage outage = random.drawElement(List.of(Outage.values()));
    int outageMillis =
        random.nextBoolean() ? random.nextInt(100, 3_000) : random.nextInt(3_000, 30_000);
    if (outageMillis >= MIN_IDLE_OUTAGE_MILLIS && random.drawBoolean(0.3)) {
      runIdleHolders(outage, outageMillis, List.of("outage-idle"));
    }
    runJobs(outage, outageMillis, random.drawLogUniform(500, 10_000));
    if (random.drawBoolean(0.3)) {
      runSecondOutage();
    }
  }

  /**
   * Lets the history checker see a clock that makes up for its previous stop, and so ends a valid
   * lease.
   */
  private void runSecondOutage() {
    var acquire = AcquireRequest.newBuilder().setKey(LEASE_KEY).setTtlMs(10_000);
    long token = clients.createCall(acquire).awaitSuccess().getAcquire().getToken();
    // The commit of this read makes the key's owner notice the outage.
    clients.createCall(GetLeaseRequest.newBuilder().setKey(LEASE_KEY)).start(_ -> {});
    injectOutage(Outage.STORE, 2_500);
    scheduler.runForMillis(6_000);
    var _ =
        clients
            .createCall(ReleaseRequest.newBuilder().setKey(LEASE_KEY).setToken(token))
            .awaitResponse();
  }

  /** Runs a job of each kind through {@code outage} to its end, and returns them. */
  List<SuspendingJob> runJobs(Outage outage, int outageMillis, int ttlMillis) {
    List<Supplier<SuspendingJob>> starters =
        List.of(
            () -> SuspendingJob.acquireKey(simulation, LEASE_KEY, ttlMillis),
            () -> startDelivery("outage-tasks", TASK_KEY, ttlMillis),
            () -> startDelivery("outage-messages", "", ttlMillis));
    // A small memory budget fills with one job's renewal records, and then admits no second job.
    List<SuspendingJob> jobs =
        cluster.getScenario().lacksMemory()
            ? List.of(scheduler.getRandom().drawElement(starters).get())
            : starters.stream().map(Supplier::get).toList();
    scheduler.runForMillis(1_000 + scheduler.getRandom().nextInt(ttlMillis));
    readLeases();
    injectOutage(outage, outageMillis);
    scheduler.runForMillis(RECOVERY_MILLIS);
    isFinished = true;
    for (SuspendingJob job : jobs) {
      verify(
          job.tryFinish(),
          "Interrupted job: %s, with a TTL of %s ms, did not outlive %s for %s ms",
          job,
          ttlMillis,
          outage,
          outageMillis);
    }
    return jobs;
  }

  /**
   * Verifies that leases on {@code keys}, whose deadlines pass during {@code outage} without any
   * call, can be renewed late in the grace period.
   */
  void runIdleHolders(Outage outage, int outageMillis, List<String> keys) {
    Map<String, Response> grants =
        callAll(keys, key -> AcquireRequest.newBuilder().setKey(key).setTtlMs(IDLE_TTL_MILLIS));
    injectOutage(outage, outageMillis);
    scheduler.runForMillis(IDLE_RENEWAL_DELAY_MILLIS);
    callAll(
            keys,
            key ->
                RenewRequest.newBuilder()
                    .setKey(key)
                    .setToken(requireNonNull(grants.get(key)).getAcquire().getToken()))
        .forEach(
            (key, renewal) ->
                verify(
                    !renewal.hasFailure(),
                    "Early expiry: the lease on %s did not outlive %s for %s ms: %s",
                    key,
                    outage,
                    outageMillis,
                    renewal.getFailure().getCode()));
  }

  private Map<String, Response> callAll(
      List<String> keys, Function<String, Message.Builder> createOperation) {
    Map<String, Response> responses = new TreeMap<>();
    for (String key : keys) {
      clients
          .createCall(createOperation.apply(key))
          .start(response -> responses.put(key, response));
    }
    verify(
        scheduler.runUntil(() -> responses.size() == keys.size(), 600_000),
        "No progress: calls on %s are still open",
        keys);
    return responses;
  }

  /** Returns when the cause of {@code outage} has ended. */
  void injectOutage(Outage outage, int durationMillis) {
    switch (outage) {
      case STORE, STORE_AND_ONE_CRASH -> {
        cluster.getStore().setFaults(cluster.getStore().getFaults().withOutage(true));
        scheduler.runForMillis(durationMillis);
        cluster.getStore().setFaults(cluster.getStore().getFaults().withOutage(false));
        if (outage == Outage.STORE_AND_ONE_CRASH) {
          cluster.drawProcess().kill();
        }
      }
      case STORE_WRITES, ROOT_WRITES, NETWORK -> {
        if (outage == Outage.NETWORK) {
          cluster.blockPeerLinks(durationMillis);
        }
        cluster.setStoreRequestFilter(
            (_, request) ->
                outage != Outage.NETWORK
                    && !(request.isWrite()
                        && (outage == Outage.STORE_WRITES
                            || ObjectNames.isCommitName(request.names().getFirst()))));
        scheduler.runForMillis(durationMillis);
        cluster.setStoreRequestFilter((_, _) -> true);
      }
      case TOTAL_CRASH -> {
        cluster.killAllServers();
        scheduler.runForMillis(durationMillis);
      }
      case TOTAL_PAUSE -> {
        cluster.getProcesses().forEach(process -> process.pauseForMillis(durationMillis));
        scheduler.runForMillis(durationMillis);
      }
    }
    cluster.startAllServers();
  }

  private SuspendingJob startDelivery(String queue, String key, int visibilityMillis) {
    QueueSettings.Builder settings = QueueSettings.newBuilder().setMaxAttempts(1);
    clients
        .createCall(ConfigureQueueRequest.newBuilder().setQueue(queue).setSettings(settings))
        .awaitSuccess();
    EnqueueRequest.Builder enqueue = EnqueueRequest.newBuilder().setQueue(queue);
    enqueue
        .addMessagesBuilder()
        .setKey(key)
        .setBody(clients.createPayload(HistoryRecorder.BODY_ID_BYTES));
    clients.createCall(enqueue).awaitSuccess();
    return SuspendingJob.dequeueMessage(simulation, queue, visibilityMillis);
  }

  /** Any call on a key ends its lease if that is due, so these reads race with the renewals. */
  private void readLeases() {
    if (!isFinished) {
      for (String key : List.of(LEASE_KEY, TASK_KEY)) {
        clients
            .createCall(GetLeaseRequest.newBuilder().setKey(key))
            .withRetries(false)
            .start(_ -> {});
      }
      scheduler.scheduleMillis(READ_INTERVAL_MILLIS, this::readLeases);
    }
  }
}
