package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When servers reach the store but not each other, exactly one side serves. */
final class ServingSideTest {
  private static final int SPLIT_MILLIS = 60_000;

  private Simulation simulation;
  private Cluster cluster;
  private VirtualScheduler scheduler;
  private List<String> addresses;

  ServingSideTest() {
    startCluster(3);
  }

  /** Any server may be the writer of the list, in any phase of its interval. */
  static Stream<Arguments> listSplits() {
    List<Arguments> splits = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      for (int phaseMillis = 0; phaseMillis < 1_600; phaseMillis += 400) {
        splits.add(Arguments.of(index, phaseMillis, 0));
        splits.add(Arguments.of(index, phaseMillis, 8_000));
      }
    }
    return splits.stream();
  }

  /** The majority gives holders 3 s from when it notices the split, after 0.8 s. */
  @ParameterizedTest
  @MethodSource("listSplits")
  void minorityStopsInTimeAndMajorityNever(int index, int phaseMillis, int readLagMillis) {
    setReadLag(readLagMillis);
    scheduler.runForMillis(phaseMillis);
    List<String> minority = List.of(addresses.get(index));
    List<String> majority = listOthers(minority);

    splitOff(minority);

    verifyServing(majority, 3_400);
    assertThat(scheduler.runUntil(() -> !listServing().equals(majority), 50_000)).isFalse();
    scheduler.runForMillis(SPLIT_MILLIS - 50_000);
    assertThat(listServing()).isEqualTo(addresses);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "4, 2", "5, 3"})
  void firstAddressBreaksATieButNoMajority(int serverCount, int laterCount) {
    startCluster(serverCount);
    List<String> later = addresses.subList(serverCount - laterCount, serverCount);

    splitOff(later);
    scheduler.runForMillis(20_000);

    assertThat(listServing()).isEqualTo(2 * laterCount > serverCount ? later : listOthers(later));
  }

  /** No list is stored then, and a version of the object may come from the minority itself. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void minorityOfTwoStopsBelowFeatureLevel4AndTakesOverTogether(int index) {
    startCluster(5, Cluster::useRelease04);
    List<String> minority = Stream.of(index, (index + 1) % 5).sorted().map(addresses::get).toList();

    splitOff(minority);
    verifyServing(listOthers(minority), 5_000);
    listOthers(minority).forEach(address -> cluster.getProcess(address).killHost());
    scheduler.runForMillis(6_000);

    verifyServing(minority, 10_000);
  }

  @Test
  void excludedServerTakesItsRootsBackInSteps() {
    String address = addresses.getFirst();
    splitOff(List.of(address));

    scheduler.runForMillis(SPLIT_MILLIS + 4_000);
    assertThat(readWeight(address)).isBetween(1, 3);
    scheduler.runForMillis(12_000);
    assertThat(readWeight(address)).isEqualTo(8);
  }

  @Test
  void brokenLinkExcludesNobody() {
    for (int index = 0; index < 3; index++) {
      blockLinks(addresses.get(index), addresses.get((index + 1) % 3), 10_000);

      verifyServing(addresses, 15_000);
    }
  }

  /** That is how an overload of the control loops looks. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8_000})
  void oneServerKeepsServingWhenAllHeartbeatsAreLost(int readLagMillis) {
    setReadLag(readLagMillis);

    cluster.blockPeerLinks(SPLIT_MILLIS);

    assertThat(scheduler.runUntil(() -> listServing().isEmpty(), 50_000)).isFalse();
    assertThat(listServing()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void eitherOfTwoServersSurvivesTheOtherWithoutAnInterruption(int index, boolean isHostDown) {
    startCluster(2);
    ServerProcess lost = cluster.getProcess(addresses.get(index));
    List<String> survivors = listOthers(List.of(lost.getAddress()));
    acquireKey(1_000);

    if (isHostDown) {
      lost.killHost();
    } else {
      lost.kill();
    }

    verifyServing(survivors, 4_500);
    assertThat(readLease(survivors.getFirst()).getGetLease())
        .isNotEqualTo(GetLeaseResponse.getDefaultInstance())
        .matches(lease -> !lease.getHeld());
    verifyServing(survivors, 20_000);
  }

  /** The survivor may have missed the last version of the list. */
  @Test
  void survivorOfACrashKeepsServingWhileReadsLag() {
    for (int phaseMillis = 0; phaseMillis < 1_600; phaseMillis += 100) {
      startCluster(2);
      setReadLag(8_000);
      scheduler.runForMillis(phaseMillis);

      cluster.getProcess(addresses.getFirst()).kill();

      verifyServing(List.of(addresses.getLast()), 15_000);
    }
  }

  @Test
  void excludedServerTakesOverWhenTheOtherSideStops() {
    List<String> minority = List.of(addresses.getFirst());
    splitOff(minority);
    scheduler.runForMillis(10_000);

    listOthers(minority).forEach(address -> cluster.getProcess(address).killHost());

    assertThat(scheduler.runUntil(() -> listServing().equals(minority), 5_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 2_000, 3_000, 6_000, 9_000, 12_000, 15_000, 18_000, 20_000, 25_000})
  void outageCausesNoTakeover(int outageMillis) {
    List<String> minority = List.of(addresses.getFirst());
    splitOff(minority);
    scheduler.runForMillis(10_000);

    new OutageRun(simulation).injectOutage(OutageRun.Outage.STORE, outageMillis);

    assertThat(scheduler.runUntil(() -> listServing().containsAll(minority), 20_000)).isFalse();
    assertThat(listServing()).isEqualTo(listOthers(minority));
  }

  @Test
  void pausedMajorityGivesWayToTheServerThatTookOver() {
    List<String> minority = List.of(addresses.getFirst());
    splitOff(minority);
    scheduler.runForMillis(10_000);

    listOthers(minority).forEach(address -> cluster.getProcess(address).pauseForMillis(10_000));
    scheduler.runForMillis(10_000 + 2_000);

    assertThat(scheduler.runUntil(() -> !listServing().equals(minority), 20_000)).isFalse();
  }

  @Test
  void serverAtANewAddressServesAtOnceAfterATotalCrash() {
    cluster.killAllServers();

    cluster.startServer("new:1");

    assertThat(scheduler.runUntil(cluster.getProcess("new:1").getNode()::isReady, 2_000)).isTrue();
    assertThat(scheduler.runUntil(() -> !cluster.getProcess("new:1").getNode().isReady(), 20_000))
        .isFalse();
  }

  /** Its commits could be blocking the renewals on the other side. */
  @Test
  void serverWithoutQuorumEndsNoLease() {
    acquireKey(1_000);
    String address = addresses.getFirst();
    cluster.setStoreRequestFilter(
        (caller, request) ->
            caller.getAddress().equals(address) != request.names().contains("clocks"));

    splitOff(List.of(address));
    scheduler.runForMillis(15_000);
    assertThat(readLease(address).getGetLease().getHeld()).isTrue();

    scheduler.runForMillis(20_000);
    assertThat(readLease(address).getGetLease().getHeld()).isFalse();
  }

  @Test
  void excludedServerRefusesItsWaitingCallsAndSendsItsClientsAway() {
    acquireKey(600_000);
    String address = addresses.getFirst();
    List<Response> responses = new ArrayList<>();
    var waiter = AcquireRequest.newBuilder().setKey("key").setWaitMs(20_000);
    var watch = GetStateRequest.newBuilder().setKey("key").setAfterVersion(0).setWaitMs(20_000);
    sendRequest(address, Request.newBuilder().setAcquire(waiter), responses);
    sendRequest(address, Request.newBuilder().setGetState(watch), responses);
    scheduler.runForMillis(500);

    splitOff(List.of(address));
    scheduler.runForMillis(2_500);

    assertThat(responses).hasSize(2).allMatch(Response::hasFailure);
    assertThat(readLease(address).getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(cluster.getProcess(address).getNode().getShedFraction()).isEqualTo(1);
  }

  private void startCluster(int serverCount) {
    startCluster(serverCount, _ -> {});
  }

  private void startCluster(int serverCount, Consumer<Cluster> prepareCluster) {
    simulation = Simulations.createSimulation(Layout.PACKED, serverCount, prepareCluster);
    cluster = simulation.cluster;
    scheduler = simulation.scheduler;
    addresses = cluster.getScenario().getAddresses();
    cluster.getStore().setFaults(RollbackRun.HEALTHY);
    scheduler.runForMillis(20_000);
  }

  private void setReadLag(int lagMillis) {
    if (lagMillis > 0) {
      cluster.getStore().setFaults(RollbackRun.HEALTHY.withFixedReadLag(lagMillis));
    }
  }

  private void splitOff(List<String> side) {
    for (String address : side) {
      listOthers(side).forEach(other -> blockLinks(address, other, SPLIT_MILLIS));
    }
  }

  private void blockLinks(String first, String second, int durationMillis) {
    cluster.getNetwork().blockLink(new Network.Link(first, second), durationMillis);
    cluster.getNetwork().blockLink(new Network.Link(second, first), durationMillis);
  }

  private List<String> listOthers(List<String> side) {
    return addresses.stream().filter(address -> !side.contains(address)).toList();
  }

  private List<String> listServing() {
    return cluster.getProcesses().stream()
        .filter(process -> process.isAlive() && process.getNode().isReady())
        .map(ServerProcess::getAddress)
        .toList();
  }

  /** {@code expected} must serve throughout {@code durationMillis}, and at its end nobody else. */
  private void verifyServing(List<String> expected, int durationMillis) {
    scheduler.runUntil(() -> !listServing().containsAll(expected), durationMillis);
    assertThat(listServing()).isEqualTo(expected);
  }

  private void acquireKey(int ttlMillis) {
    simulation
        .clients
        .createCall(AcquireRequest.newBuilder().setKey("key").setTtlMs(ttlMillis))
        .awaitSuccess();
  }

  private int readWeight(String address) {
    var read = GetClusterStatusRequest.newBuilder().setLocalOnly(true);
    return awaitResponse(address, Request.newBuilder().setGetClusterStatus(read))
        .getGetClusterStatus()
        .getServers(0)
        .getShareEighths();
  }

  private Response readLease(String address) {
    return awaitResponse(
        address, Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey("key")));
  }

  private Response awaitResponse(String address, Request.Builder request) {
    List<Response> responses = new ArrayList<>();
    sendRequest(address, request, responses);
    assertThat(scheduler.runUntil(() -> !responses.isEmpty(), 5_000)).isTrue();
    return responses.getFirst();
  }

  private void sendRequest(String address, Request.Builder request, List<Response> responses) {
    cluster.restrictClientsTo(address);
    new ClientConnection(
            scheduler,
            cluster,
            request.build(),
            /* isStreamed= */ false,
            /* isCancelled= */ false,
            (response, _) -> responses.add(response))
        .sendRequest("unrecorded", Network.Traffic.OTHER);
  }
}
