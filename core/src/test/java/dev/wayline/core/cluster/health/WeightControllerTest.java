package dev.wayline.core.cluster.health;

import static dev.wayline.core.cluster.placement.Owner.FULL_WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.cluster.placement.PlacementPlanner;
import dev.wayline.core.port.WarmUp;
import dev.wayline.core.proto.Health;
import dev.wayline.core.proto.Heartbeat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WeightControllerTest {
  private static final int TICKS_PER_SECOND = 5;
  private static final Health IDLE = createHealth(0, 0, 0);

  /** The lag is an idle loop's tick. */
  private static final Health BUSY = createHealth(10, 0, 2000);

  private static final Health SATURATED = createHealth(20, 1000, 2000);

  private final ManualWarmUp warmUp = new ManualWarmUp();
  private final WeightController controller = new WeightController(warmUp);

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "peers have capacity,                 500,    0,  400,  10,   0, 0, 0",
    "a CPU limit leaves little lag,        60,  575,  210,  10,   0, 0, 0",
    "saturated peers still do better,      60, 1500,  210,  10, 300, 0, 0",
    "peers are as saturated,               60,  575,  210,  10, 400, 0, 8",
    "all machines stall,                  500,    0,  400, 100,   0, 0, 8",
    "it has more commands,                500,    0, 6000,  10,   0, 0, 8",
    "it does as much as its peers,        500,    0, 2000,  10,   0, 0, 8",
    "two peers are moving roots,          500,    0,  400,  10,   0, 2, 8"
  })
  void laggingServerGivesUpAllItsRootsOnlyIfThatHelps(
      String description,
      int lagMillis,
      int admissionMillis,
      int commandCount,
      int peerLagMillis,
      int peerAdmissionMillis,
      int movingCount,
      int expectedWeight) {
    joinIdleCluster();
    Heartbeat peer = createPeer(createHealth(peerLagMillis, peerAdmissionMillis, 2000));
    List<Heartbeat> peers = new ArrayList<>(Collections.nCopies(11 - movingCount, peer));
    peers.addAll(Collections.nCopies(movingCount, peer.toBuilder().setWeight(1).build()));

    runSeconds(2, createHealth(lagMillis, admissionMillis, commandCount), peers);

    assertThat(controller.getWeight()).as(description).isEqualTo(expectedWeight);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "both peers have capacity,     2000,   0, 4",
    "one peer is saturated too,    2000, 900, 8",
    "it does more than its peers,  1600,   0, 8"
  })
  void saturatedServerGivesUpRootsOnlyIfPeersAreFaster(
      String description, int peerCommandCount, int secondDelayMillis, int expectedWeight) {
    joinIdleCluster();

    runSeconds(
        12,
        SATURATED,
        List.of(
            createPeer(createHealth(10, 0, peerCommandCount)),
            createPeer(createHealth(10, secondDelayMillis, peerCommandCount))));

    assertThat(controller.getWeight()).as(description).isEqualTo(expectedWeight);
    assertThat(controller.getShedFraction()).isEqualTo(1 - expectedWeight / 8f);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "peers are idle,                 1000,   0, 0,  3, 4",
    "peers are near saturation,      1000, 100, 0,  3, 4",
    "it may only have stalled,       1000,   0, 0,  2, 8",
    "peers are overloaded too,       1000, 200, 0, 30, 8",
    "two peers have no roots,        1000,   0, 2,  4, 4",
    "they keep it from giving up,    1000,   0, 2, 30, 3",
    "it may only have had a burst,   1800,   0, 0,  2, 8"
  })
  void slowerMachineOfALargeClusterLosesWeight(
      String description,
      int commandCount,
      int peerAdmissionMillis,
      int emptyPeerCount,
      int secondCount,
      int expectedWeight) {
    joinIdleCluster();
    Heartbeat peer = createPeer(createHealth(10, peerAdmissionMillis, 2000));
    List<Heartbeat> peers = new ArrayList<>(Collections.nCopies(11 - emptyPeerCount, peer));
    peers.addAll(
        Collections.nCopies(emptyPeerCount, createPeer(IDLE).toBuilder().setWeight(0).build()));

    runSeconds(secondCount, createHealth(20, 1000, commandCount), peers);

    assertThat(controller.getWeight()).as(description).isEqualTo(expectedWeight);
  }

  @ParameterizedTest
  @CsvSource({"90000, 0", "400000, 8"})
  void storeLatencyMovesRootsOnlyIfTheStoreIsPromptForThePeers(int peerMicros, int expectedWeight) {
    joinIdleCluster();

    runSeconds(
        2,
        BUSY.toBuilder().setStoreLatencyUs(1_000_000).build(),
        createPeers(BUSY.toBuilder().setStoreLatencyUs(peerMicros).build()));

    assertThat(controller.getWeight()).isEqualTo(expectedWeight);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "only this server is slow,                   0, 0",
    "one peer has a slow link too,               1, 0",
    "the logs of a third are on a slow endpoint, 4, 8"
  })
  void storeLatencyMovesNoRootsIfManyPeersShareIt(
      String description, int slowPeerCount, int expectedWeight) {
    joinIdleCluster();
    Heartbeat slowPeer = createPeer(BUSY.toBuilder().setStoreLatencyUs(350_000).build());
    Heartbeat peer = createPeer(BUSY.toBuilder().setStoreLatencyUs(140_000).build());
    List<Heartbeat> peers = new ArrayList<>(Collections.nCopies(11 - slowPeerCount, peer));
    peers.addAll(Collections.nCopies(slowPeerCount, slowPeer));

    runSeconds(2, BUSY.toBuilder().setStoreLatencyUs(500_000).build(), peers);

    assertThat(controller.getWeight()).as(description).isEqualTo(expectedWeight);
  }

  @ParameterizedTest
  @CsvSource({"100, 8", "270, 0"})
  void roundTripMovesRootsOnlyIfItCostsMoreThanTheMoves(int roundTripMillis, int expectedWeight) {
    joinIdleCluster();

    runSeconds(
        2,
        BUSY.toBuilder().setRoundTripMs(roundTripMillis).build(),
        createPeers(BUSY.toBuilder().setRoundTripMs(20).build()));

    assertThat(controller.getWeight()).isEqualTo(expectedWeight);
  }

  @Test
  void weightReturnsOnlyWithoutDelayAndAfterTheBackoff() {
    joinIdleCluster();
    runSeconds(12, SATURATED, createPeers(BUSY));
    runSeconds(30, BUSY, createPeers(BUSY));
    assertThat(controller.getWeight()).isEqualTo(4);
    runSeconds(100, createHealth(10, 35, 1000), createPeers(BUSY));
    assertThat(controller.getWeight()).isEqualTo(4);

    runSeconds(40, BUSY, createPeers(BUSY));

    assertThat(controller.getWeight()).isEqualTo(FULL_WEIGHT);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "it has spare capacity,       0, 10, 8",
    "it rises in steps,           0,  4, 6",
    "the peers only had a burst,  0,  1, 4",
    "it is saturated too,       300, 20, 4"
  })
  void slowerMachineSkipsItsBackoffForSaturatedPeers(
      String description, int admissionMillis, int secondCount, int expectedWeight) {
    joinIdleCluster();
    runSeconds(12, SATURATED, createPeers(BUSY));
    assertThat(controller.getWeight()).isEqualTo(4);

    runSeconds(secondCount, createHealth(10, admissionMillis, 1000), createPeers(SATURATED));

    assertThat(controller.getWeight()).as(description).isEqualTo(expectedWeight);
  }

  @Test
  void slowerMachineProbesEverMoreRarely() {
    joinIdleCluster();
    List<Integer> increaseSeconds = new ArrayList<>();
    for (int second = 0; second < 900; second++) {
      int weight = controller.getWeight();
      runSeconds(
          1, createHealth(10, weight > 4 ? 500 : 0, 250 * Math.min(weight, 4)), createPeers(BUSY));
      assertThat(controller.getWeight()).isGreaterThanOrEqualTo(4);
      if (controller.getWeight() > weight) {
        increaseSeconds.add(second);
      }
    }

    assertThat(increaseSeconds).hasSize(4);
    assertThat(increaseSeconds.get(3) - increaseSeconds.get(2)).isGreaterThan(300);
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 0", "false, 0, 8", "true, 300, 8"})
  void stallMovesRootsOnlyIfThePeersHaveTakenThem(
      boolean hasTimedOut, int peerAdmissionMillis, int expectedWeight) {
    joinIdleCluster();

    controller.recordStall(
        createPeers(createHealth(10, peerAdmissionMillis, 2000)), hasTimedOut, /* isLong= */ false);

    assertThat(controller.getWeight()).isEqualTo(expectedWeight);
  }

  @ParameterizedTest
  @CsvSource({"false, 59, true", "false, 61, false", "true, 4, true", "true, 6, false"})
  void onlyShortStallsIndicateALastingOverload(
      boolean isLong, int elapsedSeconds, boolean isOverloadExpected) {
    joinIdleCluster();

    controller.recordStall(createPeers(IDLE), /* hasTimedOut= */ true, isLong);
    runSeconds(elapsedSeconds, IDLE, createPeers(IDLE));

    assertThat(controller.isOverloaded(IDLE)).isEqualTo(isOverloadExpected);
  }

  @Test
  void serverJoinsBusyClusterAfterItsWarmUpAndIsReadyAtItsFullWeight() {
    runSeconds(30, IDLE, createPeers(BUSY));
    assertThat(warmUp.isRunning()).isTrue();
    assertThat(controller.getWeight()).isZero();
    assertThat(controller.getShedFraction()).isEqualTo(1);

    warmUp.stop();
    for (int tick = 0; tick < 50 && controller.getWeight() < FULL_WEIGHT; tick++) {
      assertThat(controller.isJoining()).isTrue();
      controller.countTick(BUSY, createPeers(BUSY));
    }

    assertThat(controller.getWeight()).isEqualTo(FULL_WEIGHT);
    assertThat(controller.isJoining()).isFalse();
    assertThat(controller.getShedFraction()).isZero();
  }

  @Test
  void joiningServerTakesNoMoreThanItCanCarryAndStillBecomesReady() {
    runSeconds(1, IDLE, createPeers(BUSY));
    warmUp.stop();
    for (int second = 0; second < 30; second++) {
      runSeconds(1, createHealth(10, controller.getWeight() < 4 ? 0 : 35, 1000), createPeers(BUSY));
    }

    assertThat(controller.getWeight()).isBetween(4, 5);
    assertThat(controller.isJoining()).isFalse();
  }

  @Test
  void saturatedPeersEndTheWarmUp() {
    runSeconds(1, IDLE, createPeers(BUSY));
    runSeconds(2, IDLE, createPeers(SATURATED));

    assertThat(warmUp.isRunning()).isFalse();
    assertThat(controller.getWeight()).isEqualTo(1);
    assertThat(controller.isJoining()).isTrue();
  }

  @Test
  void lossOfAllPeersEndsTheWarmUpAtOnce() {
    runSeconds(1, IDLE, createPeers(BUSY));
    controller.countTick(IDLE, List.of());

    assertThat(warmUp.isRunning()).isFalse();
    assertThat(controller.getWeight()).isEqualTo(FULL_WEIGHT);
    assertThat(controller.isJoining()).isFalse();
  }

  @Test
  void newServersThatOutnumberTheOldOnesWarmUpToo() {
    Heartbeat warmingPeer = createPeer(IDLE).toBuilder().setWeight(0).build();

    runSeconds(5, IDLE, List.of(createPeer(BUSY), warmingPeer, warmingPeer));

    assertThat(warmUp.isRunning()).isTrue();
    assertThat(controller.getWeight()).isZero();
  }

  @Test
  void nobodyWarmsUpAfterATotalCrash() {
    controller.countTick(IDLE, List.of(createPeer(BUSY).toBuilder().setUptimeMs(2000).build()));

    assertThat(warmUp.isRunning()).isFalse();
    assertThat(controller.getWeight()).isEqualTo(FULL_WEIGHT);
    assertThat(controller.isJoining()).isFalse();
  }

  @Test
  void serverLeavesBusyClusterGradually() {
    joinIdleCluster();
    controller.startLeaving(20, createPeers(BUSY));

    for (int tick = 1; tick < 100; tick++) {
      controller.countTick(BUSY, createPeers(BUSY));
      assertThat(controller.getWeight()).isEqualTo(tick <= 8 ? 5 : tick <= 16 ? 2 : 0);
      assertThat(controller.getShedFraction()).isEqualTo(Math.min(1, tick / 20f));
    }
  }

  @Test
  void eachStepOfAWarmServerWaitsForThePreviousTable() {
    runSeconds(1, IDLE, createPeers(BUSY));
    warmUp.stop();
    List<Integer> weights = new ArrayList<>();
    for (int tick = 0; tick < 50; tick++) {
      controller.countTick(BUSY, createPeers(BUSY));
      weights.add(controller.getWeight());
    }

    assertThat(weights).containsOnly(2, 4, 6, 8);
    for (int weight : List.of(2, 4, 6)) {
      assertThat(Collections.frequency(weights, weight))
          .isGreaterThanOrEqualTo(PlacementPlanner.PUBLICATION_TICK_COUNT - 1);
    }
  }

  @Test
  void distantServerGivesUpItsRootsWhileAPeerIsReturning() {
    joinIdleCluster();
    Heartbeat returning = createPeer(createHealth(10, 0, 500)).toBuilder().setWeight(2).build();

    runSeconds(
        1, BUSY.toBuilder().setRoundTripMs(250).build(), List.of(returning, createPeer(BUSY)));

    assertThat(controller.getWeight()).isZero();
  }

  @Test
  void briefSlownessInAGeneralOverloadKeepsTheWeight() {
    joinIdleCluster();
    runSeconds(20, SATURATED, createPeers(SATURATED));

    // The peers' delay ends at once, because their work waits for this server.
    runSeconds(2, createHealth(255, 0, 400), createPeers(BUSY));

    assertThat(controller.getWeight()).isEqualTo(FULL_WEIGHT);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the peers could not take its roots,   2, 85, 100,  8, 8",
    "the slowness lasts,                   2, 85, 100, 11, 4",
    "it is denied CPU time,                2, 85,  25,  3, 4",
    "the peers have spare CPU time,        2, 60, 100,  3, 4",
    "many peers have enough together,     11, 85, 100,  3, 4"
  })
  void decreaseInANearlyFullClusterNeedsLongerEvidence(
      String description,
      int peerCount,
      int peerCpuPercent,
      int ownCpuPercent,
      int secondCount,
      int expectedWeight) {
    joinIdleCluster();
    Health peerHealth = BUSY.toBuilder().setCpuPercent(peerCpuPercent).build();
    List<Heartbeat> peers = Collections.nCopies(peerCount, createPeer(peerHealth));
    runSeconds(20, peerHealth, peers);

    Health slow = createHealth(20, 300, 1000).toBuilder().setCpuPercent(ownCpuPercent).build();
    runSeconds(secondCount, slow, peers);

    assertThat(controller.getWeight()).as(description).isEqualTo(expectedWeight);
  }

  @Test
  void lastingFaultInAGeneralOverloadGivesUpAllRoots() {
    joinIdleCluster();
    runSeconds(60, SATURATED, createPeers(SATURATED));

    runSeconds(4, createHealth(1500, 0, 100), createPeers(createHealth(10, 300, 2000)));

    assertThat(controller.getWeight()).isZero();
  }

  @Test
  void clientsLeaveAnIdleServerAtOnce() {
    joinIdleCluster();
    controller.startLeaving(8, createPeers(IDLE));
    assertThat(controller.getShedFraction()).isEqualTo(1);

    runSeconds(5, IDLE, createPeers(IDLE));

    assertThat(controller.getWeight()).isEqualTo(FULL_WEIGHT);
  }

  private void joinIdleCluster() {
    controller.countTick(IDLE, createPeers(IDLE));
    assertThat(warmUp.isRunning()).isFalse();
    assertThat(controller.isJoining()).isFalse();
    runSeconds(40, BUSY, createPeers(BUSY));
  }

  private void runSeconds(int secondCount, Health own, List<Heartbeat> peers) {
    for (int tick = 0; tick < secondCount * TICKS_PER_SECOND; tick++) {
      controller.countTick(own, peers);
    }
  }

  private static List<Heartbeat> createPeers(Health health) {
    return List.of(createPeer(health), createPeer(health));
  }

  private static Heartbeat createPeer(Health health) {
    return Heartbeat.newBuilder()
        .setWeight(FULL_WEIGHT)
        .setLoopCount(4)
        .setUptimeMs(60_000)
        .setHealth(health)
        .build();
  }

  private static Health createHealth(int lagMillis, int admissionMillis, int commandCount) {
    return Health.newBuilder()
        .setLoopLagMs(lagMillis)
        .setAdmissionDelayMs(admissionMillis)
        .setCommandsPerTick(commandCount)
        .build();
  }

  private static final class ManualWarmUp implements WarmUp {
    private boolean isRunning;

    @Override
    public void start() {
      isRunning = true;
    }

    @Override
    public boolean isRunning() {
      return isRunning;
    }

    @Override
    public void stop() {
      isRunning = false;
    }
  }
}
