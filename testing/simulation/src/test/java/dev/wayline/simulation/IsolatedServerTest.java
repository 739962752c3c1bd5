package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A server reaches the store and its clients but no peer, and writes one root for as long as it
 * serves. Like the libraries, a holder tries the next server after a failure.
 */
@ParameterizedClass
@EnumSource(Layout.class)
final class IsolatedServerTest {
  private static final String KEY = "key";
  private static final int TTL_MILLIS = 5_000;
  private static final int PARTITION_MILLIS = 300_000;

  private ScriptedCluster script;
  private final List<String> addresses;
  private final Map<String, Long> longestRenewalsMillis = new HashMap<>();
  private String holderAddress;
  private boolean hasExpired;
  private boolean isHolderAlive = true;

  IsolatedServerTest(Layout layout) {
    script = new ScriptedCluster(layout);
    addresses = script.cluster.getProcesses().stream().map(ServerProcess::getAddress).toList();
    holderAddress = addresses.getLast();
  }

  @Test
  void holderThatRenewsThroughAnotherServerKeepsItsLease() {
    acquireKeyAndIsolateServer();

    script.scheduler.runUntil(() -> hasExpired, PARTITION_MILLIS);

    assertThat(hasExpired).isFalse();
  }

  @Test
  void holderThatRenewsThroughAnotherServerKeepsItsLeaseBelowFeatureLevel4() {
    script = new ScriptedCluster(script.cluster.getScenario().layout(), Cluster::useRelease04);
    acquireKeyAndIsolateServer();

    script.scheduler.runUntil(() -> hasExpired, PARTITION_MILLIS);

    assertThat(hasExpired).isFalse();
  }

  @Test
  void holderKeepsItsLeaseBelowFeatureLevel4WhileOnlyItsServersWritesAreSlow() {
    script = new ScriptedCluster(script.cluster.getScenario().layout(), Cluster::useRelease04);
    acquireKeyAndIsolateServer();
    delayWritesOfConnectedServers(900);

    script.scheduler.runUntil(() -> hasExpired, PARTITION_MILLIS);

    assertThat(hasExpired).isFalse();
  }

  /** A server of 0.4.0 ignores the list. */
  @Test
  void holderKeepsItsLeaseWhileBothSidesServeAndOnlyItsServersWritesAreSlow() {
    script.cluster.setEverySideServing(true);
    acquireKeyAndIsolateServer();
    delayWritesOfConnectedServers(900);

    script.scheduler.runUntil(() -> hasExpired, PARTITION_MILLIS);

    KnownIssue.expectFailure(() -> assertThat(hasExpired).isFalse());
  }

  @Test
  void loneSurvivorBelowFeatureLevel4KeepsServingAndEndsLeases() {
    script = new ScriptedCluster(script.cluster.getScenario().layout(), Cluster::useRelease04);
    script
        .clients
        .createCall(AcquireRequest.newBuilder().setKey(KEY).setTtlMs(TTL_MILLIS))
        .awaitSuccess();
    addresses.stream().limit(2).forEach(address -> script.cluster.getProcess(address).killHost());
    ServerProcess survivor = script.cluster.getProcess(addresses.getLast());

    assertThat(script.scheduler.runUntil(() -> !survivor.getNode().isReady(), TTL_MILLIS))
        .isFalse();
    observeLease(addresses.getLast());
    assertThat(script.measureMillisUntil(() -> hasExpired)).isLessThan(1_000);
  }

  @Test
  void holderKeepsItsLeaseWhileWritesAreSlow() {
    acquireKeyAndIsolateServer();
    script.cluster.setWriteDelayMillis(900);

    script.scheduler.runUntil(() -> hasExpired, PARTITION_MILLIS);

    assertThat(hasExpired).isFalse();
  }

  @Test
  void holderKeepsItsLeaseWhileOnlyItsServersWritesAreSlow() {
    acquireKeyAndIsolateServer();
    delayWritesOfConnectedServers(900);

    script.scheduler.runUntil(() -> hasExpired, PARTITION_MILLIS);

    assertThat(hasExpired).isFalse();
  }

  /** The holder starts at the isolated server, and must move. */
  @ParameterizedTest
  @ValueSource(ints = {1_500, 3_000, 20_000})
  void holderThatRenewsThroughTheIsolatedServerKeepsItsLeaseAfterAnOutage(int outageMillis) {
    acquireKeyThroughIsolatedServerBeforeOutage(outageMillis);

    script.scheduler.runUntil(() -> hasExpired, 30_000);

    assertThat(hasExpired).isFalse();
  }

  @Test
  void deadHoldersLeaseExpiresAfterAnOutageDuringThePartition() {
    acquireKeyThroughIsolatedServerBeforeOutage(3_000);
    isHolderAlive = false;

    assertThat(script.measureMillisUntil(() -> hasExpired)).isLessThan(TTL_MILLIS + 8_000);
  }

  private void acquireKeyThroughIsolatedServerBeforeOutage(int outageMillis) {
    holderAddress = addresses.getLast();
    acquireKeyAndIsolateServer(holderAddress, addresses.getFirst());
    script.scheduler.runForMillis(9_000);
    script.cluster.setStoreRequestFilter((_, _) -> false);
    script.scheduler.runForMillis(outageMillis);
    script.cluster.setStoreRequestFilter((_, _) -> true);
  }

  @Test
  void renewalInAnUncontendedRootEndsWithinAShortTtl() {
    acquireKeyAndIsolateServer();
    script.scheduler.runForMillis(10_000);

    holdShortLease();

    assertThat(longestRenewalsMillis.get("short")).isLessThan(800);
  }

  @Test
  void renewalInAContendedRootEndsWithinAShortTtl() {
    acquireKeyAndIsolateServer();
    delayWritesOfConnectedServers(100);
    script.scheduler.runForMillis(10_000);
    longestRenewalsMillis.clear();

    script.scheduler.runForMillis(30_000);

    assertThat(longestRenewalsMillis.get(KEY)).isLessThan(800);
  }

  @Test
  void shortLeaseSurvivesThePartition() {
    acquireKeyAndIsolateServer();
    script.scheduler.runForMillis(10_000);

    holdShortLease();

    assertThat(hasExpired).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 200, 500})
  void extendedDeliverySurvivesAmongOverdueOnes(int delayMillis) {
    script.enqueueMessage("");
    String receipt =
        script.dequeueMessages(newDequeue(QUEUE).setVisibilityMs(20_000)).getFirst().getReceipt();
    for (int index = 0; index < 5; index++) {
      script.enqueueMessage("");
      script.dequeueMessages(newDequeue(QUEUE).setVisibilityMs(15_000 + index * 7_300));
    }
    acquireKeyAndIsolateServer();
    delayWritesOfConnectedServers(delayMillis);
    startEnqueues();

    extendDelivery(receipt);
    script.scheduler.runUntil(() -> hasExpired, 60_000);

    assertThat(hasExpired).isFalse();
  }

  /** After 120 s, a silent server is removed from the member list. */
  @ParameterizedTest
  @ValueSource(ints = {6_000, 21_000, 141_000, 148_000})
  void holderKeepsItsLeaseAfterItsServerRestarts(int restartMillis) {
    acquireKeyAndIsolateServer();
    holderAddress = addresses.get(1);
    script.scheduler.runForMillis(restartMillis);

    script.cluster.getProcess(addresses.getLast()).kill();
    script.cluster.startServer(addresses.getLast());
    script.scheduler.runForMillis(4_000);
    holderAddress = addresses.getLast();
    script.cluster.getProcess(addresses.get(1)).kill();
    delayWritesOfConnectedServers(200);
    script.scheduler.runUntil(() -> hasExpired, 30_000);

    assertThat(hasExpired).isFalse();
  }

  /** The other server's periodic read of members precedes the deadline only in the first case. */
  @ParameterizedTest
  @ValueSource(ints = {261_000, 266_000})
  void holderKeepsItsLeaseThroughANewServerThatNeverReachedAPeer(int downtimeMillis) {
    renewThroughNewServer(downtimeMillis, () -> {});

    assertThat(hasExpired).isFalse();
  }

  /** The reads show neither the member list nor the serving list, as in a new bucket. */
  @Test
  void holderKeepsItsLeaseThroughANewServerWhileReadsLag() {
    renewThroughNewServer(
        266_000,
        () -> script.cluster.getStore().setFaults(RollbackRun.HEALTHY.withFixedReadLag(15_000)));

    assertThat(hasExpired).isFalse();
  }

  @Test
  void holderKeepsItsLeaseThroughARunningServerWhileReadsLag() {
    holderAddress = addresses.getFirst();
    acquireKeyAndIsolateServer();
    script.scheduler.runForMillis(4_000);
    script.cluster.getStore().setFaults(RollbackRun.HEALTHY.withFixedReadLag(8_000));
    holderAddress = addresses.getLast();

    script.scheduler.runUntil(() -> hasExpired, 60_000);

    assertThat(hasExpired).isFalse();
  }

  private void renewThroughNewServer(int downtimeMillis, Runnable beforeStart) {
    addresses.stream().skip(1).forEach(address -> script.cluster.getProcess(address).kill());
    script.scheduler.runForMillis(downtimeMillis);
    holderAddress = addresses.getFirst();
    script.cluster.restrictClientsTo(holderAddress);
    acquireKeyAndIsolateServer();
    beforeStart.run();

    script.cluster.startServer(addresses.getLast());
    script.scheduler.runForMillis(4_000);
    holderAddress = addresses.getLast();
    delayWritesOfConnectedServers(200);
    script.scheduler.runUntil(() -> hasExpired, 30_000);
  }

  @Test
  void serverThatLosesItsPeersAndTheStoreSendsItsClientsAwayWithinASecond() {
    acquireKeyAndIsolateServer();
    script.cluster.getStore().setCallerConnected(addresses.getFirst(), false);

    assertThat(script.measureMillisUntil(this::isFirstServerShed)).isLessThanOrEqualTo(1_000);
  }

  @Test
  void serverThatLostItsPeersEarlierOutlastsAShortOutage() {
    startLeaseReads(addresses.getFirst());
    addresses.stream().skip(1).forEach(address -> script.cluster.getProcess(address).killHost());
    script.scheduler.runForMillis(10_000);

    script.cluster.getStore().setCallerConnected(addresses.getFirst(), false);

    assertThat(script.scheduler.runUntil(this::isFirstServerShed, 1_000)).isFalse();
  }

  private boolean isFirstServerShed() {
    return script.cluster.getProcess(addresses.getFirst()).getNode().getShedFraction() == 1;
  }

  @Test
  void deadHoldersLeaseExpiresDuringThePartition() {
    acquireKeyAndIsolateServer();
    isHolderAlive = false;

    assertThat(script.measureMillisUntil(() -> hasExpired)).isLessThan(TTL_MILLIS + 1_000);
  }

  /** The isolated server may be the writer of the serving list, in any phase. */
  @Test
  void deadHoldersLeaseExpiresOnTimeWhileTheOtherSidesWritesAreSlow() {
    assertThat(measureLongestExpiry(/* isServingSideSlow= */ false)).isLessThan(TTL_MILLIS + 1_000);
  }

  @Test
  void deadHoldersLeaseExpiresOnTimeWhileOtherServersWritesAreSlow() {
    long elapsedMillis = measureLongestExpiry(/* isServingSideSlow= */ true);

    KnownIssue.expectFailure(() -> assertThat(elapsedMillis).isLessThan(TTL_MILLIS + 3_000));
  }

  private long measureLongestExpiry(boolean isServingSideSlow) {
    return LongStream.of(0, 300, 600)
        .map(
            phaseMillis ->
                new IsolatedServerTest(script.cluster.getScenario().layout())
                    .measureExpiryWithSlowPeers(phaseMillis, isServingSideSlow))
        .max()
        .orElseThrow();
  }

  @Test
  void deadHoldersLeaseExpiresOnTimeWhileReadsLag() {
    script.cluster.getStore().setFaults(RollbackRun.HEALTHY.withFixedReadLag(15_000));
    acquireKeyAndIsolateServer();
    isHolderAlive = false;

    long elapsedMillis = script.measureMillisUntil(() -> hasExpired);

    // Both sides write until the minority stops, so the bound is that of the test with two writers.
    assertThat(elapsedMillis).isLessThan(TTL_MILLIS + 2_000 + 3_000);
  }

  private long measureExpiryWithSlowPeers(long phaseMillis, boolean isServingSideSlow) {
    script.scheduler.runForMillis(phaseMillis);
    acquireKeyAndIsolateServer();
    script.cluster.setWriteDelayMillis(
        address -> address.equals(addresses.getFirst()) == isServingSideSlow ? 0 : 900);
    isHolderAlive = false;
    return script.measureMillisUntil(() -> hasExpired);
  }

  /** An owner that commits after a backoff of up to 2 s grants the grace period of 3 s. */
  @Test
  void deadHoldersLeaseExpiresWhileBothOwnersWrite() {
    acquireKeyAndIsolateServer();
    isHolderAlive = false;
    startLeaseReads(addresses.getLast());

    assertThat(script.measureMillisUntil(() -> hasExpired)).isLessThan(TTL_MILLIS + 2_000 + 3_000);
  }

  @Test
  void leaseExpiresAfterTheCrashOfItsHoldersServer() {
    acquireKeyAndIsolateServer();
    delayWritesOfConnectedServers(200);
    script.scheduler.runForMillis(3_200);

    isHolderAlive = false;
    List.copyOf(script.cluster.getProcesses()).getLast().kill();

    assertThat(script.measureMillisUntil(() -> hasExpired)).isLessThan(TTL_MILLIS + 3_000);
  }

  private void acquireKeyAndIsolateServer() {
    acquireKeyAndIsolateServer(addresses.getFirst(), addresses.getFirst());
  }

  private void acquireKeyAndIsolateServer(String isolatedAddress, String readerAddress) {
    script
        .clients
        .createCall(AcquireRequest.newBuilder().setKey(KEY).setTtlMs(TTL_MILLIS))
        .awaitSuccess();
    Network network = script.cluster.getNetwork();
    for (String address : addresses.stream().filter(not(isolatedAddress::equals)).toList()) {
      network.blockLink(new Network.Link(isolatedAddress, address), PARTITION_MILLIS);
      network.blockLink(new Network.Link(address, isolatedAddress), PARTITION_MILLIS);
    }
    startLeaseReads(readerAddress);
    observeLease(readerAddress);
    script.scheduler.scheduleMillis(TTL_MILLIS / 3, () -> renewLease(KEY, TTL_MILLIS));
  }

  /** A commit confirms each read, so the server at {@code address} always has a CAS in flight. */
  private void startLeaseReads(String address) {
    sendRequest(
        address,
        Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey(KEY)),
        response -> hasExpired |= response.hasGetLease() && !response.getGetLease().getHeld());
    script.scheduler.scheduleMillis(20, () -> startLeaseReads(address));
  }

  /** A refusal sends these reads to a server that serves. */
  private void observeLease(String address) {
    sendRequest(
        address,
        Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey(KEY)),
        response -> {
          hasExpired |= response.hasGetLease() && !response.getGetLease().getHeld();
          String nextAddress = response.hasFailure() ? findNextAddress(address) : address;
          script.scheduler.scheduleMillis(20, () -> observeLease(nextAddress));
        });
  }

  private String findNextAddress(String address) {
    return addresses.get((addresses.indexOf(address) + 1) % addresses.size());
  }

  private void holdShortLease() {
    script.cluster.restrictClientsTo(addresses.getLast());
    script
        .clients
        .createCall(AcquireRequest.newBuilder().setKey("short").setTtlMs(800))
        .awaitSuccess();
    renewLease("short", 800);
    script.scheduler.runUntil(() -> hasExpired, 30_000);
  }

  private void delayWritesOfConnectedServers(int delayMillis) {
    script.cluster.setWriteDelayMillis(
        address -> address.equals(addresses.getFirst()) ? 0 : delayMillis);
  }

  private void startEnqueues() {
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).addMessages(script.createMessage(""));
    sendRequest(addresses.getFirst(), Request.newBuilder().setEnqueue(enqueue), _ -> {});
    script.scheduler.scheduleMillis(20, this::startEnqueues);
  }

  private void extendDelivery(String receipt) {
    var extend = ExtendRequest.newBuilder().setQueue(QUEUE).addReceipts(receipt);
    sendRequest(
        addresses.getLast(),
        Request.newBuilder().setExtend(extend.setVisibilityMs(3_000)),
        response -> {
          hasExpired |= response.hasExtend() && response.getExtend().getResults(0).hasError();
          script.scheduler.scheduleMillis(
              response.hasFailure() ? 20 : 750, () -> extendDelivery(receipt));
        });
  }

  private void renewLease(String key, int ttlMillis) {
    if (!isHolderAlive) {
      return;
    }
    long startMillis = script.scheduler.getMillis();
    String address = holderAddress;
    sendRequest(
        address,
        Request.newBuilder().setRenew(RenewRequest.newBuilder().setKey(key).setToken(1)),
        response -> {
          hasExpired |= response.getFailure().getCode() == FailureCode.FENCED;
          if (response.hasFailure()) {
            holderAddress = findNextAddress(address);
          }
          longestRenewalsMillis.merge(key, script.scheduler.getMillis() - startMillis, Math::max);
          script.scheduler.scheduleMillis(
              response.hasFailure() ? 200 : ttlMillis / 3, () -> renewLease(key, ttlMillis));
        });
  }

  private void sendRequest(String address, Request.Builder request, Consumer<Response> onResponse) {
    script.cluster.restrictClientsTo(address);
    script.startUnrecorded(request, onResponse);
  }
}
