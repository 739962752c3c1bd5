package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.table.RequestRecords;
import dev.wayline.simulation.OutageRun.Outage;
import dev.wayline.simulator.model.StoreRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestReporter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Time in which no server could commit does not count toward expiry, and other time does. */
@ParameterizedClass
@EnumSource(Layout.class)
final class OutageTest {
  private static final int TTL_MILLIS = 60_000;
  private static final int OUTAGE_MILLIS = 20_000;

  /** Enough keys for every server to own some, at any share. */
  private static final List<String> KEYS =
      IntStream.range(0, 50).mapToObj(index -> "key" + index).toList();

  private final ScriptedCluster script;
  private final OutageRun run;

  OutageTest(Layout layout) {
    script = new ScriptedCluster(layout);
    run = new OutageRun(script.simulation);
  }

  @ParameterizedTest
  @EnumSource
  void jobsResumeAfterThreeMinutes(Outage outage) {
    assertThat(run.runJobs(outage, 180_000, 15_000)).allMatch(job -> job.getResumptionCount() == 1);
    script.clients.checkFinalHistory();
  }

  @Test
  void leasesThatRunOutBeforeTheOutageIsNoticedResume() {
    assertThat(run.runJobs(Outage.STORE, OUTAGE_MILLIS, 900))
        .allMatch(job -> job.getResumptionCount() > 0);
    script.clients.checkFinalHistory();
  }

  @ParameterizedTest
  @EnumSource
  void jobsWithAShortTtlResume(Outage outage) {
    assertThat(run.runJobs(outage, OUTAGE_MILLIS, 1_500))
        .allMatch(job -> job.getResumptionCount() > 0);
    script.clients.checkFinalHistory();
  }

  @ParameterizedTest
  @MethodSource("listBriefOutages")
  void jobsOutliveABriefOutage(Outage outage, int outageMillis) {
    run.runJobs(outage, outageMillis, /* ttlMillis= */ 400);
    script.clients.checkFinalHistory();
  }

  @ParameterizedTest
  @EnumSource
  void idleHoldersCanRenewAfterABriefOutage(Outage outage) {
    run.runIdleHolders(outage, OutageRun.MIN_IDLE_OUTAGE_MILLIS, KEYS);
    script.clients.checkFinalHistory();
  }

  /** One of the servers owns the key. Its successor sees only the end of the outage. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void idleHolderCanRenewIfItsRootMovesDuringAnOutage(int serverIndex) {
    ServerProcess server = script.cluster.getProcesses().get(serverIndex);
    ClientCall read = script.clients.createCall(GetLeaseRequest.newBuilder().setKey("key"));
    script.scheduler.scheduleMillis(1_200, () -> server.getNode().leaveCluster(() -> {}));
    script.scheduler.scheduleMillis(1_900, () -> read.start(_ -> {}));

    run.runIdleHolders(Outage.STORE, OutageRun.MIN_IDLE_OUTAGE_MILLIS, List.of("key"));
    script.clients.checkFinalHistory();
  }

  /**
   * The key moves before its deadline, so no server commits for that. Its new owner meets the
   * outage only later, but within the grace period of the move.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void idleHolderCanRenewIfAStallBeginsSoonAfterItsRootHasMoved(int serverIndex) {
    ServerProcess server = script.cluster.getProcesses().get(serverIndex);
    script.scheduler.scheduleMillis(400, () -> server.getNode().leaveCluster(() -> {}));
    script.scheduler.scheduleMillis(
        2_800,
        () ->
            KEYS.forEach(
                key ->
                    script
                        .clients
                        .createCall(GetLeaseRequest.newBuilder().setKey(key))
                        .start(_ -> {})));

    run.runIdleHolders(Outage.ROOT_WRITES, 15_000, List.of("key"));
    script.clients.checkFinalHistory();
  }

  @Test
  void holdersOfUnmovedKeysHaveTimeToLeaveACrashedServer() {
    var acquire = AcquireRequest.newBuilder().setTtlMs(1_000);
    KEYS.forEach(key -> script.clients.createCall(acquire.setKey(key)).start(_ -> {}));
    script.scheduler.runForMillis(500);
    script.cluster.drawProcess().kill();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(2_500);

    List<Response> releases = new ArrayList<>();
    KEYS.forEach(key -> script.createRelease(key, 1).start(releases::add));
    script.measureMillisUntil(() -> releases.size() == KEYS.size());

    assertThat(releases).noneMatch(Response::hasFailure);
  }

  /** A waiter gets the key of a dead holder after a few writes, whatever their latency. */
  @ParameterizedTest
  @CsvSource({"0, 700", "400, 3000", "900, 8000"})
  void deadHoldersLeaseEndsSoonAfterItsDeadline(
      int writeDelayMillis, long maxDelayMillis, TestReporter reporter) {
    script.cluster.setWriteDelayMillis(writeDelayMillis);
    script.scheduler.runForMillis(10_000);
    var acquire = AcquireRequest.newBuilder().setKey("key").setTtlMs(20_000).setWaitMs(60_000);
    ClientCall grant = script.clients.createCall(acquire);
    long validMillis = grant.awaitSuccess().getAcquire().getValidForMs();
    long deadlineMillis = grant.getAttemptMillis() + validMillis;
    script.clients.createCall(acquire).awaitSuccess();
    long delayMillis = script.scheduler.getMillis() - deadlineMillis;
    reporter.publishEntry("delay_ms", Long.toString(delayMillis));
    assertThat(delayMillis).isLessThan(maxDelayMillis);
  }

  /** After the outage, a write that was sent during it still waits for its timeout. */
  @ParameterizedTest
  @MethodSource("listGracefulStops")
  void jobsResumeIfTheirRootsMoveWhileWritesAreStalled(int serverIndex, int stopMillis) {
    ServerProcess server = script.cluster.getProcesses().get(serverIndex);
    List<SuspendingJob> jobs = new ArrayList<>();
    for (String key : KEYS.subList(0, 6)) {
      jobs.add(SuspendingJob.acquireKey(script.simulation, key, 4_000));
    }
    for (String key : List.of("task", "")) {
      script.enqueueMessage(key);
      jobs.add(SuspendingJob.dequeueMessage(script.simulation, QUEUE, 4_000));
    }
    script.scheduler.scheduleMillis(stopMillis, () -> server.getNode().leaveCluster(server::kill));

    run.injectOutage(Outage.ROOT_WRITES, OUTAGE_MILLIS);
    script.scheduler.runForMillis(8_000);

    assertThat(jobs).allMatch(SuspendingJob::tryFinish);
    script.clients.checkFinalHistory();
  }

  @ParameterizedTest
  @EnumSource(
      names = {"TOTAL_PAUSE", "ROOT_WRITES"},
      mode = EnumSource.Mode.EXCLUDE)
  void leasesKeepTheirRemainingTime(Outage outage) {
    acquireKeys();
    run.injectOutage(outage, OUTAGE_MILLIS);
    script.scheduler.runForMillis(20_000);

    assertThat(readRemainingMillis())
        .allSatisfy(millis -> assertThat(millis).isBetween(36_000, 43_000));
  }

  @Test
  void storeOutageMovesNoRoot() {
    acquireKeys();
    List<String> loadedRoots = new ArrayList<>();
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          // A load reads whole objects. A writer checks its own by reading one byte.
          if (request instanceof StoreRequest.Get get
              && get.range() == null
              && ObjectNames.isCommitName(get.name())) {
            loadedRoots.add(get.name());
          }
          return true;
        });
    script.scheduler.scheduleMillis(
        100,
        () ->
            KEYS.forEach(
                key ->
                    script
                        .clients
                        .createCall(GetLeaseRequest.newBuilder().setKey(key))
                        .start(_ -> {})));
    run.injectOutage(Outage.STORE, OUTAGE_MILLIS);
    script.scheduler.runForMillis(5_000);
    readRemainingMillis();

    assertThat(loadedRoots).isEmpty();
  }

  @Test
  void isolationOfOneServerExtendsNoLease() {
    acquireKeys();
    String isolated = script.cluster.getProcesses().getFirst().getAddress();
    script.cluster.getStore().setCallerConnected(isolated, false);
    for (String peer : script.cluster.getScenario().getAddresses()) {
      script.cluster.getNetwork().blockLink(new Network.Link(isolated, peer), OUTAGE_MILLIS);
      script.cluster.getNetwork().blockLink(new Network.Link(peer, isolated), OUTAGE_MILLIS);
    }
    script.scheduler.runForMillis(OUTAGE_MILLIS);
    script.cluster.getStore().setCallerConnected(isolated, true);
    script.scheduler.runForMillis(20_000);

    assertThat(readRemainingMillis())
        .allSatisfy(millis -> assertThat(millis).isBetween(18_000, 21_000));
  }

  @Test
  void retriesMeetTheirRecordsAfterAnOutageThatOutlastsTheRetention() {
    script.enqueueMessages(List.of("first", "second"));
    Delivery task = script.dequeueMessages(newDequeue(QUEUE)).getFirst();
    ClientCall completion = script.createComplete(task, "sink", script.clients.createPayload(100));
    ClientCall dequeue = script.clients.createCall(newDequeue(QUEUE).setVisibilityMs(30_000));
    Response completed = completion.awaitSuccess();
    String receipt = dequeue.awaitSuccess().getDequeue().getMessages(0).getReceipt();

    run.injectOutage(Outage.STORE, (int) RequestRecords.RETENTION_MILLIS + 60_000);
    script.scheduler.runForMillis(10_000);

    assertThat(completion.awaitSuccess().getComplete()).isEqualTo(completed.getComplete());
    assertThat(dequeue.awaitSuccess().getDequeue().getMessagesList())
        .extracting(Delivery::getReceipt)
        .containsExactly(receipt);
  }

  static Stream<Arguments> listBriefOutages() {
    return Stream.of(Outage.values())
        .flatMap(outage -> Stream.of(500, 900, 1_600).map(millis -> Arguments.of(outage, millis)));
  }

  static Stream<Arguments> listGracefulStops() {
    return Stream.of(OUTAGE_MILLIS / 2, OUTAGE_MILLIS - 200, OUTAGE_MILLIS + 50)
        .flatMap(millis -> Stream.of(0, 1, 2).map(index -> Arguments.of(index, millis)));
  }

  private void acquireKeys() {
    List<Response> grants = new ArrayList<>();
    for (String key : KEYS) {
      script
          .clients
          .createCall(AcquireRequest.newBuilder().setKey(key).setTtlMs(TTL_MILLIS))
          .start(grants::add);
    }
    script.measureMillisUntil(() -> grants.size() == KEYS.size());
  }

  private List<Integer> readRemainingMillis() {
    List<Integer> remainingMillis = new ArrayList<>();
    for (String key : KEYS) {
      script
          .clients
          .createCall(GetLeaseRequest.newBuilder().setKey(key))
          .start(response -> remainingMillis.add(response.getGetLease().getRemainingMs()));
    }
    script.measureMillisUntil(() -> remainingMillis.size() == KEYS.size());
    return remainingMillis;
  }
}
