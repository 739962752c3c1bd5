package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.LocalState;
import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.simulation.Network.Link;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A server gives way to running processes that it has never reached, but not to dead ones. Like the
 * libraries, a holder tries the next server after a failure.
 */
@ParameterizedClass
@EnumSource(Layout.class)
final class PeerDiscoveryTest {
  private static final String KEY = "key";
  private static final String FIRST_ADDRESS = "s0:1";
  private static final String SECOND_ADDRESS = "s1:1";
  private static final String THIRD_ADDRESS = "s2:1";
  private static final List<String> OLD_ADDRESSES = List.of(SECOND_ADDRESS, THIRD_ADDRESS);

  /** After this time, no server reports because of a stopped process. */
  private static final int DOWNTIME_MILLIS = 260_000;

  private final Map<Link, ConnectionFault> faultsByLink = new HashMap<>();
  private final ScriptedCluster script;
  private final Cluster cluster;
  private boolean hasExpired;

  /** Affects the calls in one direction, but not the responses to the opposite calls. */
  enum ConnectionFault {
    DROPPED,
    REFUSED
  }

  PeerDiscoveryTest(Layout layout) {
    script = new ScriptedCluster(layout, this::installConnectionFaults);
    cluster = script.cluster;
  }

  @ParameterizedTest
  @EnumSource(ConnectionFault.class)
  void newServerWithoutContactKeepsLeasesThatItsPeersRenew(ConnectionFault fault) {
    for (int phaseMillis = 0; phaseMillis < 15_000; phaseMillis += 5_000) {
      PeerDiscoveryTest run = new PeerDiscoveryTest(cluster.getScenario().layout());
      run.stopFirstServer(phaseMillis);
      run.acquireKey(SECOND_ADDRESS, 5_000);
      run.renewPeriodically(SECOND_ADDRESS, 1_600);

      run.startIsolatedServer(fault);
      run.script.scheduler.runForMillis(40_000);

      assertThat(run.hasExpired).as("expired in phase %d ms", phaseMillis).isFalse();
    }
  }

  /** No earlier conflict shows the new server to the others. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5_000, 10_000})
  void newServerWithoutContactWaitsForARenewalShortlyBeforeTheDeadline(int phaseMillis) {
    assertThat(isLateRenewalLost(ConnectionFault.DROPPED, phaseMillis, 8_500)).isFalse();
    assertThat(
            new PeerDiscoveryTest(cluster.getScenario().layout())
                .isLateRenewalLost(ConnectionFault.DROPPED, phaseMillis, 8_950))
        .isFalse();
  }

  /** A firewall's refusal looks like that of a stopped process. */
  @Test
  void newServerWithRefusedConnectionsWaitsForARenewalShortlyBeforeTheDeadline() {
    boolean isLost =
        IntStream.range(0, 15)
            .map(index -> index * 1_030)
            .anyMatch(
                phaseMillis ->
                    new PeerDiscoveryTest(cluster.getScenario().layout())
                        .isLateRenewalLost(ConnectionFault.REFUSED, phaseMillis, 8_950));

    assertThat(isLost).isFalse();
  }

  private boolean isLateRenewalLost(ConnectionFault fault, int phaseMillis, int delayMillis) {
    stopFirstServer(phaseMillis);
    script.scheduler.scheduleMillis(delayMillis, () -> renewPeriodically(SECOND_ADDRESS, 3_000));
    acquireKey(SECOND_ADDRESS, 9_000);
    startIsolatedServer(fault);
    script.scheduler.runForMillis(40_000);
    return hasExpired;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5_000, 10_000})
  void newServerWithoutContactDelaysNoExpiry(int phaseMillis) {
    stopFirstServer(phaseMillis);
    acquireKey(SECOND_ADDRESS, 9_000);

    startIsolatedServer(ConnectionFault.DROPPED);
    readPeriodically(SECOND_ADDRESS, KEY);

    assertThat(script.measureMillisUntil(() -> hasExpired)).isLessThan(9_000 + 2_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stoppedPeersDelayNoExpiryOnANewServer(boolean areHostsDown) {
    cluster.getProcesses().forEach(areHostsDown ? ServerProcess::killHost : ServerProcess::kill);
    cluster.startServer(FIRST_ADDRESS);
    script.scheduler.runForMillis(6_500);

    assertThat(measureExpiryDelayMillis(FIRST_ADDRESS)).isLessThan(1_000);
  }

  @Test
  void peersThatStopAfterANewServerHasSeenThemDelayNoExpiry() {
    long delayMillis =
        IntStream.of(0, 5_000, 10_000)
            .mapToLong(
                phaseMillis ->
                    new PeerDiscoveryTest(cluster.getScenario().layout())
                        .measureExpiryDelayAfterPeersStop(phaseMillis))
            .max()
            .orElseThrow();

    assertThat(delayMillis).isLessThan(4_000);
  }

  private long measureExpiryDelayAfterPeersStop(int phaseMillis) {
    stopFirstServer(phaseMillis);
    startIsolatedServer(ConnectionFault.DROPPED);
    script.scheduler.runForMillis(4_000);
    OLD_ADDRESSES.forEach(address -> cluster.getProcess(address).killHost());
    script.scheduler.runForMillis(3_000);
    return measureExpiryDelayMillis(FIRST_ADDRESS);
  }

  /** The reads replay the last writes of {@code clocks}, as if their writer were running. */
  @ParameterizedTest
  @ValueSource(strings = {FIRST_ADDRESS, SECOND_ADDRESS})
  void laggingReadsDelayNoExpiryAfterTheLossOfAllHosts(String address) {
    cluster.getStore().setFaults(RollbackRun.HEALTHY);
    script.scheduler.runForMillis(10_000);
    cluster.getProcesses().forEach(ServerProcess::killHost);
    cluster.getStore().setFaults(RollbackRun.HEALTHY.withFixedReadLag(5_000));

    cluster.startServer(address);
    script.scheduler.runForMillis(8_000);

    assertThat(measureExpiryDelayMillis(address)).isLessThan(2_000);
  }

  /** The reads show member lists of two earlier generations of processes. */
  @Test
  void laggingReadsDelayNoExpiryAfterARestartOfAllServers() {
    cluster.getStore().setFaults(RollbackRun.HEALTHY);
    script.scheduler.runForMillis(10_000);
    cluster.killAllServers();
    cluster.startAllServers();
    script.scheduler.runForMillis(5_000);
    cluster.killAllServers();
    cluster.getStore().setFaults(RollbackRun.HEALTHY.withStaleReads(0.5, 30_000));

    cluster.startServer(FIRST_ADDRESS);
    script.scheduler.runForMillis(8_000);

    verifyExpiryDelays();
  }

  @Test
  void laggingReadsDelayNoExpiryAfterARollingRestart() {
    cluster.getStore().setFaults(RollbackRun.HEALTHY);
    for (String address : List.of(FIRST_ADDRESS, SECOND_ADDRESS, THIRD_ADDRESS)) {
      cluster.getProcess(address).kill();
      script.scheduler.runForMillis(3_000);
      cluster.startServer(address);
      script.scheduler.runForMillis(3_000);
    }
    cluster.getProcess(THIRD_ADDRESS).kill();
    script.scheduler.runForMillis(4_000);

    cluster.getStore().setFaults(RollbackRun.HEALTHY.withStaleReads(0.5, 25_000));

    verifyExpiryDelays();
  }

  private void verifyExpiryDelays() {
    for (int index = 0; index < 8; index++) {
      assertThat(measureExpiryDelayMillis(FIRST_ADDRESS)).as("expiry %d", index).isLessThan(2_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holderKeepsItsLeaseIfCallsFailInOneDirectionFromTheStart(boolean isCallerNew) {
    cluster.getProcess(THIRD_ADDRESS).kill();
    stopFirstServer(0);
    String callerAddress = isCallerNew ? FIRST_ADDRESS : SECOND_ADDRESS;
    String calleeAddress = isCallerNew ? SECOND_ADDRESS : FIRST_ADDRESS;
    faultsByLink.put(new Link(calleeAddress, callerAddress), ConnectionFault.DROPPED);
    cluster.startServer(FIRST_ADDRESS);
    script.scheduler.runForMillis(30_000);
    cluster.setWriteDelayMillis(address -> address.equals(callerAddress) ? 60 : 0);

    for (int index = 0; index < 8; index++) {
      String key = KEY + index;
      // The older server has the quorum.
      acquireKey(SECOND_ADDRESS, key, 5_000);
      readPeriodically(calleeAddress, key);
      renewPeriodically(callerAddress, key, 1_600);
    }
    script.scheduler.runForMillis(60_000);

    assertThat(hasExpired).isFalse();
  }

  /** The others still reach the first server, and must learn from it that it has no route. */
  @Test
  void holderKeepsItsLeaseAfterAnOutageWhileItsServerCannotCallItsPeers() {
    for (String address : OLD_ADDRESSES) {
      faultsByLink.put(new Link(FIRST_ADDRESS, address), ConnectionFault.DROPPED);
    }
    script.scheduler.runForMillis(10_000);
    for (int index = 0; index < 8; index++) {
      String key = KEY + index;
      acquireKey(SECOND_ADDRESS, key, 5_000);
      readPeriodically(SECOND_ADDRESS, key);
      renewPeriodically(FIRST_ADDRESS, key, 1_600);
    }
    script.scheduler.runForMillis(9_000);

    new OutageRun(script.simulation).injectOutage(OutageRun.Outage.STORE, 3_000);
    script.scheduler.runForMillis(30_000);

    assertThat(hasExpired).isFalse();
  }

  private void stopFirstServer(int phaseMillis) {
    cluster.getProcess(FIRST_ADDRESS).kill();
    script.scheduler.runForMillis(DOWNTIME_MILLIS + phaseMillis);
  }

  /** The new server writes the key's root continuously, and wins every CAS. */
  private void startIsolatedServer(ConnectionFault fault) {
    for (String address : OLD_ADDRESSES) {
      faultsByLink.put(new Link(FIRST_ADDRESS, address), fault);
      faultsByLink.put(new Link(address, FIRST_ADDRESS), fault);
    }
    cluster.setWriteDelayMillis(address -> address.equals(FIRST_ADDRESS) ? 0 : 200);
    cluster.startServer(FIRST_ADDRESS);
    readPeriodically(FIRST_ADDRESS, KEY);
  }

  /** Returns the time from the deadline of an abandoned lease to the next grant. */
  private long measureExpiryDelayMillis(String address) {
    acquireKey(address, 1_000);
    long startMillis = script.scheduler.getMillis();
    var acquire = AcquireRequest.newBuilder().setKey(KEY).setTtlMs(1_000).setWaitMs(30_000);
    long token = script.clients.createCall(acquire).awaitSuccess().getAcquire().getToken();
    long delayMillis = script.scheduler.getMillis() - startMillis - 1_000;
    script.createRelease(KEY, token).awaitSuccess();
    return delayMillis;
  }

  private void acquireKey(String address, int ttlMillis) {
    acquireKey(address, KEY, ttlMillis);
  }

  private void acquireKey(String address, String key, int ttlMillis) {
    cluster.restrictClientsTo(address);
    script
        .clients
        .createCall(AcquireRequest.newBuilder().setKey(key).setTtlMs(ttlMillis))
        .awaitSuccess();
  }

  private void readPeriodically(String address, String key) {
    sendRequest(
        address,
        Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey(key)),
        response -> hasExpired |= response.hasGetLease() && !response.getGetLease().getHeld());
    script.scheduler.scheduleMillis(20, () -> readPeriodically(address, key));
  }

  private void renewPeriodically(String address, int intervalMillis) {
    renewPeriodically(address, KEY, intervalMillis);
  }

  private void renewPeriodically(String address, String key, int intervalMillis) {
    sendRequest(
        address,
        Request.newBuilder().setRenew(RenewRequest.newBuilder().setKey(key).setToken(1)),
        response -> {
          hasExpired |= response.getFailure().getCode() == FailureCode.FENCED;
          String otherAddress = address.equals(FIRST_ADDRESS) ? SECOND_ADDRESS : FIRST_ADDRESS;
          String nextAddress = response.hasFailure() ? otherAddress : address;
          script.scheduler.scheduleMillis(
              response.hasFailure() ? 200 : intervalMillis,
              () -> renewPeriodically(nextAddress, key, intervalMillis));
        });
  }

  private void sendRequest(String address, Request.Builder request, Consumer<Response> onResponse) {
    cluster.restrictClientsTo(address);
    script.startUnrecorded(request, onResponse);
  }

  private void installConnectionFaults(Cluster newCluster) {
    newCluster.setNodeFactory(
        (config, resources) ->
            new WaylineNode(
                config,
                resources.stream().map(loop -> addFaults(config.address(), loop)).toList(),
                newCluster.getMaxFeatureLevel(config.address()),
                LocalState.NONE));
  }

  private LoopResources addFaults(String source, LoopResources resources) {
    PeerTransport transport =
        (address, request, callback) -> {
          ConnectionFault fault = faultsByLink.get(new Link(source, address));
          if (fault == null) {
            return resources.peers().call(address, request, callback);
          }
          // A connection attempt whose packets are dropped times out after 2 s.
          return resources
              .loop()
              .schedule(
                  fault == ConnectionFault.REFUSED ? 1 : 2_000,
                  () -> callback.onConnectionFailure(false));
        };
    return new LoopResources(resources.loop(), resources.store(), transport);
  }
}
