package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.cluster.membership.Membership;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Members;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rolling upgrade from feature level 3 to 4, and a server that is paused during a migration. */
final class FeatureLevelTest {
  private final Simulation simulation = Simulations.createSimulation(3);
  private final VirtualScheduler scheduler = simulation.scheduler;
  private final Cluster cluster = simulation.cluster;

  @BeforeEach
  void startOldRelease() {
    cluster.killAllServers();
    cluster.useRelease04();
    cluster.startAllServers();
    scheduler.runForMillis(20_000);
    simulation
        .clients
        .createCall(AcquireRequest.newBuilder().setKey("key").setTtlMs(600_000))
        .awaitSuccess();
  }

  @Test
  void levelIsStoredOnlyAfterTheLastUpgrade() throws Exception {
    for (ServerProcess process : cluster.getProcesses()) {
      assertThat(renewAndReadLevels()).containsExactly(3, 3, 3);
      upgradeServer(process);
    }

    assertThat(renewAndReadLevels()).containsExactly(4, 4, 4);
  }

  @Test
  void levelIsActiveWhenTheLastUpgradedServerIsReady() throws Exception {
    cluster.getProcesses().subList(0, 2).forEach(this::upgradeServer);
    String address = cluster.getProcesses().getLast().getAddress();
    cluster.getProcess(address).kill();
    cluster.setMaxFeatureLevel(address, FeatureLevel.RELEASE_0_5);

    cluster.startServer(address);

    assertThat(scheduler.runUntil(() -> cluster.getProcess(address).getNode().isReady(), 10_000))
        .isTrue();
    scheduler.runForMillis(1_000);
    assertThat(renewAndReadLevels()).containsExactly(4, 4, 4);
  }

  @Test
  void activationWaitsForAnOldServerThatWasDroppedFromTheMemberList() throws Exception {
    cluster.getProcesses().getFirst().pauseForMillis(300_000);
    cluster.getProcesses().subList(1, 3).forEach(this::upgradeServer);
    // A renewal through the paused server would outlast the delay under test.
    cluster.restrictClientsTo(cluster.getProcesses().getLast().getAddress());
    while (renewAndReadLevels().getFirst() == 3) {
      assertThat(scheduler.getMillis()).isLessThan(250_000);
      scheduler.runForMillis(1_000);
    }

    scheduler.runForMillis(Membership.MEMBERS_REFRESH_MILLIS);

    assertThat(renewAndReadLevels()).containsExactly(4, 3, 3);
  }

  /** The servers refresh the member list at different times, so each phase has another winner. */
  @ParameterizedTest
  @CsvSource({"1, 0", "1, 4000", "1, 8000", "1, 12000", "2, 0", "2, 8000"})
  void partitionBetweenTheReleasesKeepsTheLevel(int upgradedCount, int phaseMillis)
      throws Exception {
    cluster.getProcesses().subList(0, upgradedCount).forEach(this::upgradeServer);
    scheduler.runForMillis(phaseMillis);
    List<ServerProcess> processes = cluster.getProcesses();
    for (ServerProcess upgraded : processes.subList(0, upgradedCount)) {
      processes.subList(upgradedCount, 3).forEach(old -> blockLinks(upgraded, old));
    }

    scheduler.runForMillis(420_000);

    assertThat(processes).allMatch(ServerProcess::isAlive);
    assertThat(renewAndReadLevels()).containsExactly(3, 3, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {20_000, 400_000})
  void upgradeOfAServerThatDroppedTheMajorityKeepsTheLevel(int partitionMillis) throws Exception {
    cluster.killAllServers();
    cluster.useRelease05();
    cluster.startAllServers();
    scheduler.runForMillis(60_000);
    List<ServerProcess> majority = cluster.getProcesses().subList(1, 3);
    ServerProcess isolated = cluster.getProcesses().getFirst();
    majority.forEach(other -> blockLinks(isolated, other, partitionMillis));
    scheduler.runForMillis(20_000);
    isolated.kill();
    // A server of 0.5.0 stores this list when it has been cut off for two minutes.
    Members listed = Members.parseFrom(readMessage(ObjectNames.MEMBERS));
    storeMembers(listed.toBuilder().clearMembers().addMembers(listed.getMembers(0)).build());

    cluster.setMaxFeatureLevel(isolated.getAddress(), FeatureLevel.RELEASE_0_6);
    cluster.startServer(isolated.getAddress());
    scheduler.runForMillis(100_000);

    assertThat(majority).allMatch(ServerProcess::isAlive);
    assertThat(renewAndReadLevels()).containsExactly(4, 4, 4);
  }

  @Test
  void resetMemberListDoesNotLowerTheLevel() throws Exception {
    cluster.getProcesses().forEach(this::upgradeServer);
    cluster.killAllServers();
    // A server of 0.4.0 replaces a damaged list with this one.
    storeMembers(Members.newBuilder().setFeatureLevel(FeatureLevel.RELEASE_0_4).build());
    String address = cluster.getProcesses().getFirst().getAddress();

    cluster.setMaxFeatureLevel(address, FeatureLevel.RELEASE_0_4);
    cluster.startServer(address);
    scheduler.runForMillis(20_000);

    assertThat(cluster.getProcess(address).isAlive()).isFalse();
    cluster.setMaxFeatureLevel(address, FeatureLevel.RELEASE_0_5);
    cluster.startAllServers();
    scheduler.runForMillis(5_000);
    assertThat(renewAndReadLevels()).containsExactly(4, 4, 4);
  }

  @Test
  void oldServerThatResumesAfterTheActivationExits() throws Exception {
    ServerProcess paused = cluster.getProcesses().getFirst();
    paused.pauseForMillis(300_000);
    cluster.getProcesses().subList(1, 3).forEach(this::upgradeServer);
    scheduler.runForMillis(150_000);
    assertThat(renewAndReadLevels()).containsExactly(4, 4, 4);
    assertThat(paused.isAlive()).isTrue();

    assertThat(scheduler.runUntil(() -> !paused.isAlive(), 70_000)).isTrue();
    assertThat(renewAndReadLevels()).containsExactly(4, 4, 4);
  }

  @Test
  void serverOfLevel1ThatResumesAndCannotReadTheMemberListGrantsNoNewKey() {
    ServerProcess paused = cluster.getProcesses().getFirst();
    paused.pauseForMillis(400_000);
    cluster.getProcesses().subList(1, 3).forEach(ServerProcess::kill);
    scheduler.runForMillis(5_000);
    OldBucket.downgradeBucket(cluster, 1);
    cluster.startAllServers();
    scheduler.runForMillis(85_000);
    scheduler.setFencedProcess(paused);
    // A server of that level would not give way to the other side, as this one does.
    cluster.setEverySideServing(true);
    cluster.setStoreRequestFilter(
        (process, request) ->
            !process.equals(paused) || !request.names().contains(ObjectNames.MEMBERS));
    cluster.getProcesses().subList(1, 3).forEach(other -> blockLinks(paused, other));
    scheduler.runForMillis(330_000);

    VirtualLoop loop = paused.drawLoop();
    var acquire = Request.newBuilder().setAcquire(AcquireRequest.newBuilder().setKey("new"));
    List<Response> responses = new ArrayList<>();
    loop.execute(
        () -> paused.getNode().getService(loop.getIndex()).call(acquire.build(), responses::add));
    scheduler.runForMillis(15_000);

    assertThat(responses).singleElement().matches(Response::hasFailure);
    cluster.restrictClientsTo(cluster.getProcesses().getLast().getAddress());
    renewKey();
  }

  private void storeMembers(Members members) {
    byte[] body = Envelope.encodeObject(Envelope.Kind.MEMBERS, members).toByteArray();
    cluster
        .getStore()
        .restoreObject(
            new ObjectSummary(ObjectNames.MEMBERS, body.length, "0", 0), Body.of(body), 0);
  }

  private void blockLinks(ServerProcess first, ServerProcess second) {
    blockLinks(first, second, 400_000);
  }

  private void blockLinks(ServerProcess first, ServerProcess second, int durationMillis) {
    Network network = cluster.getNetwork();
    network.blockLink(new Network.Link(first.getAddress(), second.getAddress()), durationMillis);
    network.blockLink(new Network.Link(second.getAddress(), first.getAddress()), durationMillis);
  }

  private void renewKey() {
    simulation
        .clients
        .createCall(RenewRequest.newBuilder().setKey("key").setToken(1))
        .awaitSuccess();
  }

  private void upgradeServer(ServerProcess process) {
    process.getNode().leaveCluster(process::kill);
    scheduler.runForMillis(5_000);
    cluster.setMaxFeatureLevel(process.getAddress(), FeatureLevel.RELEASE_0_5);
    cluster.startAllServers();
    scheduler.runForMillis(40_000);
  }

  /** Returns the levels in the member list, the format and the key's root. */
  private List<Integer> renewAndReadLevels() throws Exception {
    renewKey();
    Format format = Format.parseFrom(readMessage(ObjectNames.FORMAT));
    String rootName = ObjectNames.getRootName(RootId.forKey(format, "key"));
    return List.of(
        Members.parseFrom(readMessage(ObjectNames.MEMBERS)).getFeatureLevel(),
        format.getFeatureLevel(),
        RootVersion.parseFrom(readMessage(rootName)).getFeatureLevel());
  }

  private ByteString readMessage(String name) throws CorruptObjectException {
    return Envelope.decodeObject(ByteString.copyFrom(cluster.getStore().readObject(name)))
        .message();
  }
}
