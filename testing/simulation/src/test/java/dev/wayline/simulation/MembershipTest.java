package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.port.Node;
import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.Heartbeat;
import dev.wayline.core.proto.PeerResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Watches the heartbeats of a cluster in which the first server may be unhealthy. */
final class MembershipTest {
  private static final String FIRST_ADDRESS = "s0:1";
  private static final int FULL_SHARE = 8;

  private final Map<String, Heartbeat> heartbeats = new TreeMap<>();
  private Simulation simulation;
  private int delayMillis;
  private int storeDelayMillis;
  private long heartbeatBytes;

  enum Fault {
    SLOW,
    DISTANT,
    FLAPPING
  }

  @ParameterizedTest
  @EnumSource
  void unhealthyServerLosesItsRootsAndClientsAndRegainsThemInSteps(Fault fault) {
    startCluster(3);
    ServerProcess first = simulation.cluster.getProcess(FIRST_ADDRESS);

    injectFault(fault, List.of(first), 3_000);

    assertThat(heartbeats.values()).extracting(Heartbeat::getWeight).containsExactly(0, 8, 8);
    assertThat(first.getNode().getShedFraction()).isEqualTo(1);
    assertThat(first.getNode().isReady()).isFalse();
    List<Long> viewNumbers = listViewNumbers();
    injectFault(fault, List.of(first), 60_000);
    assertThat(heartbeats.get(FIRST_ADDRESS).getWeight()).isZero();
    if (fault != Fault.FLAPPING) {
      assertThat(listViewNumbers()).isEqualTo(viewNumbers);
    }

    delayMillis = 0;
    assertRiseInSteps();
    assertThat(first.getNode().getShedFraction()).isZero();
  }

  @Test
  void serverWhoseStoreReturnsBeforeItsPeersOwnsNothingAndThenRisesInSteps() {
    startCluster(3);
    Node first = simulation.cluster.getProcess(FIRST_ADDRESS).getNode();
    simulation.cluster.getStore().setCallerConnected(FIRST_ADDRESS, false);
    for (String peer : heartbeats.keySet()) {
      simulation.cluster.getNetwork().blockLink(new Network.Link(FIRST_ADDRESS, peer), 22_000);
      simulation.cluster.getNetwork().blockLink(new Network.Link(peer, FIRST_ADDRESS), 22_000);
    }
    readLeases(20_000);
    simulation.cluster.getStore().setCallerConnected(FIRST_ADDRESS, true);
    readLeases(2_000);

    assertThat(first.isReady()).isFalse();
    assertThat(first.getShedFraction()).isEqualTo(1);
    assertRiseInSteps();
  }

  /**
   * The outage lowers the survivor's read rate limit to less than its rollback checks need. After
   * one of over 1 s the survivor may wait for its peer as well, and then nothing expires.
   */
  @ParameterizedTest
  @ValueSource(ints = {500, 600, 700, 800, 900})
  void serverRestartedAfterAStoreOutageIsAdmittedBeforeItRefusesCalls(int outageMillis) {
    startCluster(2);
    List<String> failureMessages = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      ClientCall call =
          simulation
              .clients
              .createCall(GetLeaseRequest.newBuilder().setKey("key" + index))
              .withRetries(false);
      simulation.scheduler.scheduleMillis(
          20L * index,
          () -> call.start(response -> failureMessages.add(response.getFailure().getMessage())));
    }

    new OutageRun(simulation).injectOutage(OutageRun.Outage.STORE_AND_ONE_CRASH, outageMillis);
    simulation.scheduler.runForMillis(20_000);

    assertThat(failureMessages)
        .hasSize(300)
        .filteredOn(message -> message.contains("no reachable owner"))
        .size()
        .isZero();
  }

  @Test
  void serverThatWasPausedRisesInSteps() {
    startCluster(3);
    simulation.cluster.getProcess(FIRST_ADDRESS).pauseForMillis(20_000);
    simulation.scheduler.runForMillis(20_000);

    assertRiseInSteps();
  }

  @Test
  void serverThatWasPausedReplacesASilentPeerWithinTheFailureTimeout() {
    startCluster(3);
    ServerProcess first = simulation.cluster.getProcess(FIRST_ADDRESS);
    first.pauseForMillis(20_000);
    simulation.scheduler.runForMillis(45_000);
    long digestOfAllOwners = heartbeats.get(FIRST_ADDRESS).getOwnersDigest();

    simulation.cluster.getProcess("s2:1").pauseForMillis(20_000);
    simulation.scheduler.runForMillis(1_100);

    assertThat(heartbeats.get(FIRST_ADDRESS).getOwnersDigest())
        .isNotEqualTo(digestOfAllOwners)
        .isEqualTo(heartbeats.get("s1:1").getOwnersDigest());
  }

  @Test
  void serverWithASlowStoreLinkHasNoRootsUnderLightLoad() {
    startCluster(3);
    storeDelayMillis = 250;
    readLeases(15_000);
    assertThat(heartbeats.values()).extracting(Heartbeat::getWeight).containsExactly(0, 8, 8);

    List<Long> viewNumbers = listViewNumbers();
    readLeases(60_000);
    assertThat(listViewNumbers()).isEqualTo(viewNumbers);
    ServerStatus status =
        simulation
            .clients
            .createCall(GetClusterStatusRequest.newBuilder())
            .awaitSuccess()
            .getGetClusterStatus()
            .getServers(0);
    assertThat(status.getShareEighths()).isZero();
    assertThat(status.getStoreWriteLatencyUs()).isGreaterThan(250_000);
    assertThat(status.getPeerRoundTripsMsMap()).containsOnlyKeys("s1:1", "s2:1");
    assertThat(status.getLoopLagsMsList()).isNotEmpty();

    storeDelayMillis = 0;
    assertRiseInSteps();
  }

  @Test
  void generalSlownessMovesNothing() {
    startCluster(3);
    List<Long> viewNumbers = listViewNumbers();

    injectFault(Fault.SLOW, simulation.cluster.getProcesses(), 60_000);
    simulation.scheduler.runForMillis(10_000);

    assertThat(listViewNumbers()).isEqualTo(viewNumbers);
  }

  /** Each write outlasts the time after which the store counts as silent. */
  @ParameterizedTest
  @ValueSource(ints = {1_400, 1_500, 1_600, 1_800, 2_000, 2_500})
  void steadilySlowWritesMoveNothingUntilAServerIsCutOff(int writeDelayMillis) {
    startCluster(3);
    simulation.cluster.setWriteDelayMillis(writeDelayMillis);
    readLeases(10_000);
    simulation.scheduler.runForMillis(60_000);
    List<Long> viewNumbers = listViewNumbers();

    for (int round = 0; round < 30; round++) {
      readLeases(400);
      simulation.scheduler.runForMillis(3_000 + 100 * round);
    }

    assertThat(listViewNumbers()).isEqualTo(viewNumbers);
    simulation.cluster.getStore().setCallerConnected(FIRST_ADDRESS, false);
    readLeases(8_000);
    assertThat(heartbeats.get(FIRST_ADDRESS).getOwning()).isFalse();
  }

  @Test
  void stallDuringGeneralSlownessCostsNoShare() {
    startCluster(3);
    List<ServerProcess> processes = simulation.cluster.getProcesses();
    injectFault(Fault.SLOW, processes, 5_000);

    for (int round = 0; round < 3; round++) {
      processes.getFirst().pauseForMillis(1_000);
      injectFault(Fault.SLOW, processes, 2_000);
    }

    assertThat(heartbeats.values()).extracting(Heartbeat::getWeight).containsOnly(FULL_SHARE);
  }

  @Test
  void mostServersNeverGiveUpTogether() {
    startCluster(3);

    injectFault(Fault.FLAPPING, simulation.cluster.getProcesses().subList(0, 2), 10_000);
    simulation.scheduler.runForMillis(1_000);

    assertThat(heartbeats.values())
        .filteredOn(heartbeat -> heartbeat.getWeight() == 0)
        .hasSizeLessThan(2);
  }

  @Test
  void slowServerTakesEverythingWhenNoOtherIsLeft() {
    startCluster(2);
    ServerProcess first = simulation.cluster.getProcess(FIRST_ADDRESS);
    injectFault(Fault.SLOW, List.of(first), 5_000);
    assertThat(first.getNode().isReady()).isFalse();

    simulation.cluster.getProcesses().getLast().kill();
    injectFault(Fault.SLOW, List.of(first), 3_000);

    assertThat(first.getNode().isReady()).isTrue();
  }

  @Test
  void heartbeatsOfOnePairDoNotGrowWithTheCluster() {
    assertThat(measureBytesPerPair(20)).isLessThan(measureBytesPerPair(3) * 11 / 10);
  }

  private void assertRiseInSteps() {
    List<Integer> shares = new ArrayList<>();
    for (int second = 0; second < 25; second++) {
      simulation.scheduler.runForMillis(1_000);
      shares.add(heartbeats.get(FIRST_ADDRESS).getWeight());
    }
    assertThat(shares).isSorted().contains(0, 1, 2, 3, 4, 5, 6, 7, FULL_SHARE);
  }

  /** Causes five commits a second in the whole cluster. */
  private void readLeases(int durationMillis) {
    for (int index = 0; index < durationMillis / 200; index++) {
      simulation
          .clients
          .createCall(GetLeaseRequest.newBuilder().setKey("key" + index))
          .start(_ -> {});
      simulation.scheduler.runForMillis(200);
    }
  }

  private ObjectStore delayRequests(LoopResources resources) {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          if (storeDelayMillis == 0 || method.getReturnType() != void.class) {
            return method.invoke(resources.store(), arguments);
          }
          resources
              .loop()
              .schedule(
                  storeDelayMillis,
                  () -> ReflectionSupport.invokeMethod(method, resources.store(), arguments));
          return null;
        });
  }

  private long measureBytesPerPair(int serverCount) {
    startCluster(serverCount);
    heartbeatBytes = 0;
    simulation.scheduler.runForMillis(5_000);
    return heartbeatBytes / serverCount / (serverCount - 1);
  }

  private void startCluster(int serverCount) {
    heartbeats.clear();
    simulation = Simulations.createSimulation(serverCount);
    simulation.cluster.killAllServers();
    simulation.cluster.setNodeFactory(
        (config, resources) ->
            new WaylineNode(
                config,
                resources.stream().map(loop -> watchCalls(config.address(), loop)).toList()));
    simulation.cluster.startAllServers();
    simulation.scheduler.runForMillis(25_000);
    assertThat(heartbeats.values()).extracting(Heartbeat::getWeight).containsOnly(FULL_SHARE);
    assertThat(heartbeats.values().stream().map(Heartbeat::getTableVersion).distinct()).hasSize(1);
  }

  private void injectFault(Fault fault, List<ServerProcess> processes, int durationMillis) {
    int periodMillis = fault == Fault.FLAPPING ? 1330 : 400;
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += periodMillis) {
      if (fault == Fault.DISTANT) {
        delayMillis = 250;
      } else {
        processes.forEach(process -> process.pauseForMillis(periodMillis * 3L / 4));
      }
      simulation.scheduler.runForMillis(periodMillis);
    }
  }

  private List<Long> listViewNumbers() {
    return heartbeats.values().stream().map(Heartbeat::getViewNumber).toList();
  }

  private LoopResources watchCalls(String source, LoopResources resources) {
    PeerTransport transport =
        (address, request, callback) -> {
          if (!request.hasHeartbeat()) {
            return resources.peers().call(address, request, callback);
          }
          heartbeats.put(source, request.getHeartbeat());
          boolean isDelayed = source.equals(FIRST_ADDRESS) || address.equals(FIRST_ADDRESS);
          PeerTransport.Callback watcher =
              new PeerTransport.Callback() {
                @Override
                public void onResponse(PeerResponse response) {
                  heartbeatBytes += request.getSerializedSize() + response.getSerializedSize();
                  resources
                      .loop()
                      .schedule(isDelayed ? delayMillis : 0, () -> callback.onResponse(response));
                }

                @Override
                public void onConnectionFailure(boolean mayBeDelivered) {
                  callback.onConnectionFailure(mayBeDelivered);
                }
              };
          return resources.peers().call(address, request, watcher);
        };
    return new LoopResources(
        resources.loop(),
        source.equals(FIRST_ADDRESS) ? delayRequests(resources) : resources.store(),
        transport);
  }
}
