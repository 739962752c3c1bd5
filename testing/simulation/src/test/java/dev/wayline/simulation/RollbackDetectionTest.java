package dev.wayline.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.SimulatedStore;
import dev.wayline.simulator.model.StoreRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store goes back in ways that no outage announces. */
final class RollbackDetectionTest {
  private static final String KEY = "held";
  private static final long BEFORE_FORMAT_MICROS = -1;

  private final Simulation simulation =
      Simulations.createSimulation(
          Layout.OBJECTS,
          1,
          prepared -> {
            prepared.usePresentTime();
            prepared.getStore().setFaults(RollbackRun.HEALTHY);
          });
  private final VirtualScheduler scheduler = simulation.scheduler;
  private final Cluster cluster = simulation.cluster;
  private final SimulatedStore store = cluster.getStore();
  private final String rootName = getRootName(KEY);
  private int loadKeyCount;
  private long firstToken;
  private long lostToken;

  @BeforeEach
  void acquireKey() {
    cluster.getBucket().disableChecks();
    scheduler.runForMillis(10_000);
    firstToken = awaitResponse(createAcquire()).getAcquire().getToken();
    assertThat(firstToken).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void busyServerGrantsNoHeldKeyOnAnEmptiedStore(boolean createsOnIfMatch) {
    cluster.setCreatesOnIfMatch(createsOnIfMatch);
    restartServer();
    runLoad(3_000);
    rollBack(BEFORE_FORMAT_MICROS);

    assertRefusedWithAlarm(createAcquire());
  }

  @Test
  void busyServerAcknowledgesNoCallOnARootThatLostNothing() {
    long backupMicros = scheduler.getMicros();
    runLoad(3_000);
    rollBack(backupMicros);

    assertRefusedWithAlarm(
        Request.newBuilder().setRenew(RenewRequest.newBuilder().setKey(KEY).setToken(firstToken)));
  }

  /** The repeat of the write that marks the rollback fails, so only a read shows the mark. */
  @Test
  void repeatedWriteOfTheMarkerStillRaisesTheAlarm() {
    long backupMicros = scheduler.getMicros();
    runLoad(3_000);
    scheduler.runForMillis(10_000);
    store.setFaults(RollbackRun.HEALTHY.withRepeatedWrites(1));
    rollBack(backupMicros);
    scheduler.runForMillis(8_000);

    assertThat(cluster.sumCounter(Counter.ROLLBACK_ALARMS)).isOne();
  }

  /** On any other store, the CAS of a root that was just written is itself the check. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rootThatWasJustWrittenAcceptsNoCallOnAnEmptiedStore(boolean createsOnIfMatch) {
    cluster.setCreatesOnIfMatch(createsOnIfMatch);
    restartServer();
    runLoad(3_000);
    Request.Builder renew =
        Request.newBuilder().setRenew(RenewRequest.newBuilder().setKey(KEY).setToken(firstToken));
    assertThat(awaitResponse(renew).hasRenew()).isTrue();
    rollBack(BEFORE_FORMAT_MICROS);

    assertRefusedWithAlarm(renew);
  }

  /** At some phases a periodic check happens to follow the commit. */
  @ParameterizedTest
  @ValueSource(ints = {3_000, 3_500, 4_000, 4_500})
  void rollbackToAStaleReadDuringItsCommitGrantsNoHeldKey(int loadMillis) {
    releaseKey();
    long backupMicros = scheduler.getMicros();
    scheduler.runForMillis(10_000);
    acquireAgain();
    restartServer();
    runLoad(loadMillis);
    long lagMillis = scheduler.getMillis() - backupMicros / 1000 - 1_000;
    cluster.setWriteDelayMillis(200);
    cluster.setStoreRequestFilter(
        (_, request) -> {
          boolean isRoot = request.names().getFirst().equals(rootName);
          if (isRoot && request.isWrite()) {
            cluster.setStoreRequestFilter((_, _) -> true);
            scheduler.scheduleMillis(190, () -> rollBack(backupMicros));
          } else if (isRoot) {
            store.setFaults(RollbackRun.HEALTHY.withFixedReadLag(lagMillis));
            scheduler.scheduleMillis(50, () -> store.setFaults(RollbackRun.HEALTHY));
          }
          return true;
        });

    assertRefusedWithAlarm(createAcquire());
  }

  /** A deletion waits for its check in the same way. */
  @Test
  void staleRollbackMarkerReadAfterAnOutageReleasesNoHeldCommit() {
    long backupMicros = scheduler.getMicros();
    runLoad(3_000);
    cluster.setStoreRequestFilter((_, request) -> !isRollbackMarkerRequest(request));
    List<Response> responses = new ArrayList<>();
    var renew = RenewRequest.newBuilder().setKey(KEY).setToken(firstToken);
    sendRequest(Request.newBuilder().setRenew(renew), responses::add);
    runLoad(150);
    store.setFaults(RollbackRun.HEALTHY.withOutage(true));
    scheduler.runForMillis(1_000);
    assertThat(responses).isEmpty();

    rollBack(backupMicros);
    store.setFaults(RollbackRun.HEALTHY.withFixedReadLag(1_000));
    cluster.setStoreRequestFilter(
        (_, request) -> !isRollbackMarkerRequest(request) || !request.isWrite());
    scheduler.runForMillis(1_000);
    cluster.setStoreRequestFilter((_, _) -> true);
    scheduler.runUntil(() -> !responses.isEmpty(), 60_000);

    assertThat(responses.getFirst().hasFailure()).isTrue();
  }

  @Test
  void loneServerDetectsTheRollbackOfAnEndpointThatTookOnlyChunks() {
    cluster.setStoreEndpointCount(2);
    restartServer();
    assertThat(awaitResponse(createWrite()).hasPutState()).isTrue();
    scheduler.runForMillis(10_000);
    long backupMicros = scheduler.getMicros();
    Request.Builder write = createWrite();
    write.getPutStateBuilder().setSequence(2).setData(simulation.clients.createPayload(1 << 20));
    assertThat(awaitResponse(write).hasPutState()).isTrue();
    scheduler.runForMillis(5_000);

    int rootEndpointIndex = ObjectNames.getEndpointIndex(rootName.charAt(0), 2);
    List<Runnable> restorations = new ArrayList<>();
    for (ObjectSummary object : store.listObjects("")) {
      if (ObjectNames.getEndpointIndex(object.name().charAt(0), 2) == rootEndpointIndex) {
        Body body = Body.of(requireNonNull(store.readObject(object.name())));
        restorations.add(() -> store.restoreObject(object, body, scheduler.getMicros()));
      }
    }
    rollBack(backupMicros);
    restorations.forEach(Runnable::run);
    scheduler.runForMillis(1_000);

    assertRefusedWithAlarm(
        Request.newBuilder().setRenew(RenewRequest.newBuilder().setKey(KEY).setToken(firstToken)));
  }

  @Test
  void writeThatRevealsARollbackIsNotStored() {
    long backupMicros = scheduler.getMicros();
    assertThat(awaitResponse(createWrite()).getPutState().getVersion()).isOne();
    restartServer();
    runLoad(3_000);
    rollBack(backupMicros);
    byte[] restoredRoot = store.readObject(rootName);

    assertRefusedWithAlarm(createWrite());
    assertThat(store.readObject(rootName)).isEqualTo(restoredRoot);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1})
  void emptyStoreWhoseIfMatchCreatesObjectsIsDetected(double repeatedWriteFraction) {
    restartServer();
    cluster.setCreatesOnIfMatch(true);
    store.setFaults(RollbackRun.HEALTHY.withRepeatedWrites(repeatedWriteFraction));
    rollBack(BEFORE_FORMAT_MICROS);
    scheduler.runForMillis(8_000);

    assertRefusedWithAlarm(createAcquire());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300})
  void serverThatStartsBesideAnIdleOneRefusesTheBucket(int pollPhaseMillis) {
    restartServer();
    scheduler.runForMillis(pollPhaseMillis);
    // The member list of that time does not name the running server.
    rollBack(0);
    Scenario scenario = cluster.getScenario();
    cluster.setScenario(
        new Scenario(
            scenario.layout(),
            scenario.serverCount(),
            scenario.shardCount(),
            scenario.storeProfile(),
            scenario.tagKind(),
            scenario.hasMd5Tags(),
            /* hasSeedAddresses= */ false,
            scenario.cacheBytes(),
            scenario.cleanupIntervalMillis(),
            scenario.rootFlushBytes(),
            scenario.chunkBytes(),
            scenario.limits()));
    cluster.startServer("new:1");

    assertThat(scheduler.runUntil(cluster.getProcess("new:1").getNode()::isReady, 20_000))
        .isFalse();
  }

  @Test
  void rootThatAloneWentBackRaisesTheAlarmOfItsOwner() {
    rollBackRootAfterSecondGrant();

    assertRefusedWithAlarm(createAcquire());
  }

  @Test
  void rootThatAloneWentBackIsNotServedByThePeerThatInheritsIt() {
    cluster.startServer("s1:1");
    cluster.startServer("s2:1");
    scheduler.runForMillis(30_000);
    rollBackRootAfterSecondGrant();

    for (int count = 0; count < 40; count++) {
      sendRequest(createAcquire(), response -> assertThat(response.hasAcquire()).isFalse());
      runLoad(250);
    }

    assertThat(cluster.sumCounter(Counter.ROLLBACK_ALARMS)).isEqualTo(3);
  }

  /**
   * Each check is then a write, so no read shows the newest tag of a busy peer's rollback marker.
   */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 5_000})
  void rootThatAloneWentBackStopsEveryServerWhileReadsLag(int lagMillis) {
    cluster.startServer("s1:1");
    cluster.startServer("s2:1");
    scheduler.runForMillis(30_000);
    rollBackRootAfterSecondGrant();
    store.setFaults(RollbackRun.HEALTHY.withFixedReadLag(lagMillis));
    runLoad(6_000);

    for (int count = 0; count < 160; count++) {
      sendRequest(createAcquire(), response -> assertThat(response.hasAcquire()).isFalse());
      runLoad(250);
    }

    assertThat(cluster.sumCounter(Counter.ROLLBACK_ALARMS)).isEqualTo(3);
  }

  @Test
  void rootThatAloneWentBackIsNotGrantedAgainAfterItsServerCrashesWithinTheReadLag() {
    cluster.startServer("s1:1");
    cluster.startServer("s2:1");
    scheduler.runForMillis(30_000);
    rollBackRootAfterSecondGrant();
    store.setFaults(RollbackRun.HEALTHY.withFixedReadLag(5_000));
    runLoad(6_000);
    List<Response> responses = new ArrayList<>();

    for (int count = 0; count < 160; count++) {
      sendRequest(createAcquire(), responses::add);
      runLoad(250);
      listThreeServers().stream()
          .filter(process -> !process.getNode().isReady())
          .forEach(ServerProcess::kill);
    }

    assertThat(responses).noneMatch(Response::hasAcquire);
  }

  /** The repeat of the write that marks the root fails its condition. */
  @Test
  void repeatedProofRaisesTheAlarmWithinTheReadLag() {
    rollBackRootAfterSecondGrant();
    store.setFaults(RollbackRun.HEALTHY.withFixedReadLag(15_000));
    runLoad(16_000);
    cluster.setStoreRequestFilter(
        (_, request) -> {
          double fraction = request.names().contains(rootName) ? 1 : 0;
          store.setFaults(
              RollbackRun.HEALTHY.withFixedReadLag(15_000).withRepeatedWrites(fraction));
          return true;
        });

    for (int count = 0; count < 14; count++) {
      sendRequest(createAcquire(), response -> assertThat(response.hasAcquire()).isFalse());
      scheduler.runForMillis(1_000);
    }

    assertThat(cluster.sumCounter(Counter.ROLLBACK_ALARMS)).isOne();
  }

  /**
   * Each server's fence succeeds only once the others have stopped writing their rollback markers.
   */
  @Test
  void rootsOfSeveralServersThatWentBackStopThemAllWhileReadsLag() {
    cluster.startServer("s1:1");
    cluster.startServer("s2:1");
    scheduler.runForMillis(30_000);
    Map<String, byte[]> oldBodiesByKey = new TreeMap<>();
    for (int index = 0; index < 12; index++) {
      String key = KEY + index;
      long token = awaitResponse(createAcquireOf(key)).getAcquire().getToken();
      oldBodiesByKey.put(key, requireNonNull(store.readObject(getRootName(key))));
      Request.Builder release = Request.newBuilder();
      release.getReleaseBuilder().setKey(key).setToken(token);
      assertThat(awaitResponse(release).hasRelease()).isTrue();
      assertThat(awaitResponse(createAcquireOf(key)).hasAcquire()).isTrue();
    }
    rollBack(scheduler.getMicros());
    oldBodiesByKey.forEach((key, body) -> restoreRoot(getRootName(key), body));
    store.setFaults(RollbackRun.HEALTHY.withFixedReadLag(1_000));
    runLoad(6_000);

    oldBodiesByKey.keySet().forEach(key -> sendRequest(createAcquireOf(key), _ -> {}));
    runLoad(20_000);

    assertThat(listThreeServers()).noneMatch(process -> process.getNode().isReady());
  }

  @Test
  void rootThatAloneWentBackBeforeARestartRepeatsNoToken() {
    rollBackRootAfterSecondGrant();

    assertHigherTokenAfterRestart();
  }

  @Test
  void rollbackWhileNoServerRanRepeatsNoToken() {
    releaseKey();
    long backupMicros = scheduler.getMicros();
    acquireAgain();
    runLoad(5_000);
    cluster.killAllServers();
    scheduler.runForMillis(5_000);
    rollBack(backupMicros);

    assertHigherTokenAfterRestart();
  }

  @Test
  void rollbackOfTheLastCommitBeforeARestartRepeatsNoToken() {
    releaseKey();
    scheduler.runForMillis(5_000);
    // Its check precedes the backup, and the next commit follows too soon to have its own.
    awaitResponse(Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey(KEY)));
    long backupMicros = scheduler.getMicros();
    acquireAgain();
    rollBack(backupMicros);
    scheduler.runForMillis(5_000);

    assertHigherTokenAfterRestart();
  }

  /** As on SeaweedFS, the acknowledged writes of the last seconds were only in the page cache. */
  @Test
  void messageSurvivesAPowerLossOfAStoreThatDoesNotSync() {
    long syncMicros = scheduler.getMicros();
    Request.Builder request = Request.newBuilder();
    request.getEnqueueBuilder().setQueue(ScriptedCluster.QUEUE).addMessagesBuilder();
    assertThat(awaitResponse(request).hasEnqueue()).isTrue();
    cluster.killAllServers();
    store.dropPendingWrites();
    rollBack(syncMicros);
    cluster.clearStateDirectories();
    restartServer();
    Response response =
        awaitResponse(request.setDequeue(ScriptedCluster.newDequeue(ScriptedCluster.QUEUE)));

    KnownIssue.expectFailure(() -> assertThat(response.getDequeue().getMessagesCount()).isOne());
  }

  private void assertHigherTokenAfterRestart() {
    cluster.killAllServers();
    cluster.clearStateDirectories();
    restartServer();
    assertThat(awaitResponse(createAcquire()).getAcquire().getToken()).isGreaterThan(lostToken);
  }

  private static boolean isRollbackMarkerRequest(StoreRequest request) {
    return request.names().getFirst().contains("/witness/");
  }

  private void acquireAgain() {
    lostToken = awaitResponse(createAcquire()).getAcquire().getToken();
    assertThat(lostToken).isGreaterThan(firstToken);
  }

  private void releaseKey() {
    var release = ReleaseRequest.newBuilder().setKey(KEY).setToken(firstToken);
    assertThat(awaitResponse(Request.newBuilder().setRelease(release)).hasRelease()).isTrue();
  }

  private void rollBackRootAfterSecondGrant() {
    releaseKey();
    byte[] body = requireNonNull(store.readObject(rootName));
    acquireAgain();
    // Marks the alarm as expected.
    rollBack(scheduler.getMicros());
    restoreRoot(rootName, body);
  }

  private void restoreRoot(String name, byte[] body) {
    String tag = Digests.computeMd5Hex(ByteString.copyFrom(body));
    store.restoreObject(
        new ObjectSummary(name, body.length, tag, 0), Body.of(body), scheduler.getMicros());
  }

  private List<ServerProcess> listThreeServers() {
    return List.of(
        cluster.getProcess("s0:1"), cluster.getProcess("s1:1"), cluster.getProcess("s2:1"));
  }

  private String getRootName(String key) {
    return ObjectNames.getRootName(RootId.forKey(cluster.getFormat(), key));
  }

  /** Empties the cache of roots, as a failover does. */
  private void restartServer() {
    cluster.killAllServers();
    cluster.startAllServers();
    scheduler.runForMillis(10_000);
  }

  /** Leaves no silence that would count as an interruption. */
  private void runLoad(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += 50) {
      var read = GetLeaseRequest.newBuilder().setKey("load" + loadKeyCount++);
      sendRequest(Request.newBuilder().setGetLease(read), _ -> {});
      scheduler.runForMillis(50);
    }
  }

  private void rollBack(long backupMicros) {
    RollbackRun.restoreBucket(scheduler, cluster, backupMicros);
  }

  private void assertRefusedWithAlarm(Request.Builder request) {
    Response response = awaitResponse(request);
    assertThat(response.hasFailure()).as("a refusal in %s", response).isTrue();
    assertThat(cluster.sumCounter(Counter.ROLLBACK_ALARMS)).isOne();
  }

  private static Request.Builder createAcquire() {
    return createAcquireOf(KEY);
  }

  private static Request.Builder createAcquireOf(String key) {
    return Request.newBuilder()
        .setAcquire(AcquireRequest.newBuilder().setKey(key).setTtlMs(Limits.MAX_TTL_MILLIS));
  }

  private Request.Builder createWrite() {
    var put = PutStateRequest.newBuilder().setKey(KEY).setToken(firstToken).setSequence(1);
    return Request.newBuilder().setPutState(put.setData(simulation.clients.createPayload(100)));
  }

  private Response awaitResponse(Request.Builder request) {
    List<Response> responses = new ArrayList<>();
    sendRequest(request, responses::add);
    scheduler.runUntil(() -> !responses.isEmpty(), 60_000);
    return responses.getFirst();
  }

  private void sendRequest(Request.Builder request, Consumer<Response> onResponse) {
    RecoveryRun.sendRequest(scheduler, cluster, request, onResponse);
  }
}
