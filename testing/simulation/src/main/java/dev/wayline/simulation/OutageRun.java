package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.checker.HistoryRecorder;
import dev.wayline.core.objectstore.ObjectNames;
import java.util.List;

/** Verifies that a lease, a task and a plain message outlive a period without commits. */
final class OutageRun {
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

  /** Runs three jobs through {@code outage} to their ends, and returns them. */
  List<SuspendingJob> runJobs(Outage outage, int outageMillis, int ttlMillis) {
    List<SuspendingJob> jobs =
        List.of(
            SuspendingJob.acquireKey(simulation, LEASE_KEY, ttlMillis),
            startDelivery("outage-tasks", TASK_KEY, ttlMillis),
            startDelivery("outage-messages", "", ttlMillis));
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
          blockPeerLinks(durationMillis);
        }
        cluster.setStoreRequestFilter(
            (_, request) ->
                outage != Outage.NETWORK
                    && !(request.isWrite()
                        && (outage == Outage.STORE_WRITES
                            || ObjectNames.isRootName(request.names().getFirst()))));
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

  private void blockPeerLinks(int durationMillis) {
    List<String> addresses = cluster.getScenario().getAddresses();
    for (String source : addresses) {
      addresses.forEach(
          target ->
              cluster.getNetwork().blockLink(new Network.Link(source, target), durationMillis));
    }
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
