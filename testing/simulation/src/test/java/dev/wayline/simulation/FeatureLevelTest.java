package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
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

/** A rolling upgrade from feature level 1 to 2. */
final class FeatureLevelTest {
  private final Simulation simulation = Simulations.createSimulation(3);
  private final VirtualScheduler scheduler = simulation.scheduler;
  private final Cluster cluster = simulation.cluster;

  @BeforeEach
  void startOldRelease() {
    cluster.killAllServers();
    cluster.usePreviousRelease();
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
      assertThat(renewAndReadLevels()).containsExactly(1, 0, 0);
      upgradeServer(process);
    }

    assertThat(renewAndReadLevels()).containsExactly(2, 2, 2);
  }

  @Test
  void newMessageFieldsAndOperationsWaitForTheLevel() {
    List<Message.Builder> requests =
        List.of(
            createEnqueue(NewMessage.newBuilder().setPriority("high")),
            createEnqueue(NewMessage.newBuilder().putAttributes("name", "value")),
            ListMessagesRequest.newBuilder().setQueue("queue"),
            RedriveQueueRequest.newBuilder().setQueue("queue").addMessageIds("0-1"),
            DeleteMessagesRequest.newBuilder().setQueue("queue").addMessageIds("0-1"));
    assertThat(requests)
        .map(request -> simulation.clients.createCall(request).withRetries(false).awaitResponse())
        .allMatch(response -> response.getFailure().getMessage().contains("needs feature level 2"));

    cluster.getProcesses().forEach(this::upgradeServer);
    requests.forEach(request -> simulation.clients.createCall(request).awaitSuccess());
  }

  @Test
  void resetMemberListDoesNotLowerTheLevel() throws Exception {
    cluster.getProcesses().forEach(this::upgradeServer);
    cluster.killAllServers();
    // Release 0.2.0 replaces a damaged list with this one.
    Members reset = Members.newBuilder().setFeatureLevel(1).build();
    byte[] body = Envelope.encodeObject(Envelope.Kind.MEMBERS, reset).toByteArray();
    cluster
        .getStore()
        .restoreObject(
            new ObjectSummary(ObjectNames.MEMBERS, body.length, "0", 0), Body.of(body), 0);
    String address = cluster.getProcesses().getFirst().getAddress();

    cluster.setMaxFeatureLevel(address, FeatureLevel.RELEASE_0_2);
    cluster.startServer(address);
    scheduler.runForMillis(20_000);

    assertThat(cluster.getProcess(address).isAlive()).isFalse();
    cluster.setMaxFeatureLevel(address, FeatureLevel.RELEASE_0_3);
    cluster.startAllServers();
    scheduler.runForMillis(5_000);
    assertThat(renewAndReadLevels()).containsExactly(2, 2, 2);
  }

  @Test
  void oldServerThatResumesAfterTheActivationExits() throws Exception {
    ServerProcess paused = cluster.getProcesses().getFirst();
    paused.pauseForMillis(300_000);
    scheduler.setFencedProcess(paused);
    cluster.getProcesses().subList(1, 3).forEach(this::upgradeServer);
    scheduler.runForMillis(150_000);
    assertThat(renewAndReadLevels()).containsExactly(2, 2, 2);
    assertThat(paused.isAlive()).isTrue();

    assertThat(scheduler.runUntil(() -> !paused.isAlive(), 70_000)).isTrue();
    assertThat(renewAndReadLevels()).containsExactly(2, 2, 2);
  }

  @Test
  void oldServerThatResumesAndCannotReadTheMemberListGrantsNoNewKey() {
    ServerProcess paused = cluster.getProcesses().getFirst();
    paused.pauseForMillis(400_000);
    cluster.getProcesses().subList(1, 3).forEach(this::upgradeServer);
    scheduler.setFencedProcess(paused);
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

  private void blockLinks(ServerProcess first, ServerProcess second) {
    Network network = cluster.getNetwork();
    network.blockLink(new Network.Link(first.getAddress(), second.getAddress()), 400_000);
    network.blockLink(new Network.Link(second.getAddress(), first.getAddress()), 400_000);
  }

  private void renewKey() {
    simulation
        .clients
        .createCall(RenewRequest.newBuilder().setKey("key").setToken(1))
        .awaitSuccess();
  }

  private EnqueueRequest.Builder createEnqueue(NewMessage.Builder message) {
    return EnqueueRequest.newBuilder()
        .setQueue("queue")
        .addMessages(message.setBody(simulation.clients.createPayload(8)));
  }

  private void upgradeServer(ServerProcess process) {
    process.getNode().leaveCluster(process::kill);
    scheduler.runForMillis(5_000);
    cluster.setMaxFeatureLevel(process.getAddress(), FeatureLevel.RELEASE_0_3);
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
