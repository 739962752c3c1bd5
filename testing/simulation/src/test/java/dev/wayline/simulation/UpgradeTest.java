package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.node.BucketRecovery;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Members;
import dev.wayline.core.proto.PeerResponse;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.ObjectSummary;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Servers of different releases on one bucket. */
final class UpgradeTest {
  private static final String LEGACY_ADDRESS = "legacy:1";
  private static final long BUCKET_ID = 7;

  private final Format legacyFormat =
      Format.newBuilder().setBucketId(BUCKET_ID).setLayout("objects").build();
  private final Simulation simulation = Simulations.createSimulation(3);
  private final VirtualScheduler scheduler = simulation.scheduler;
  private final Cluster cluster = simulation.cluster;
  private boolean isLegacyServerRunning = true;

  @Test
  void serversWaitForALegacyServerAndThenCloseTheBucketToIt() throws Exception {
    storeLegacyBucket();

    cluster.startAllServers();

    assertThat(scheduler.runUntil(this::isAnyServerReady, 300_000)).isFalse();
    assertThat(Format.parseFrom(readMessage(ObjectNames.FORMAT))).isEqualTo(legacyFormat);
    isLegacyServerRunning = false;

    assertThat(scheduler.runUntil(this::isAnyServerReady, 10_000)).isTrue();
    assertThat(Format.parseFrom(readMessage(ObjectNames.FORMAT)))
        .isEqualTo(legacyFormat.toBuilder().setStorageVersion(2).build());
  }

  @Test
  void recoveryLeavesTheUpgradeToAServer() throws Exception {
    storeLegacyBucket();
    // Marks the alarm as expected.
    RollbackRun.restoreBucket(scheduler, cluster, scheduler.getMicros());

    assertThat(recoverBucket()).contains("0.1.0");
    cluster.startAllServers();
    assertThat(scheduler.runUntil(this::isAnyServerReady, 30_000)).isFalse();
    assertThat(Format.parseFrom(readMessage(ObjectNames.FORMAT))).isEqualTo(legacyFormat);
    isLegacyServerRunning = false;
    assertThat(scheduler.runUntil(this::isAnyServerReady, 30_000)).isFalse();

    assertThat(recoverBucket()).isEqualTo("generation 1");
    cluster.killAllServers();
    cluster.startAllServers();
    assertThat(scheduler.runUntil(this::isAnyServerReady, 30_000)).isTrue();
  }

  /** A paused legacy server could otherwise apply a retry in another partition of its queue. */
  @Test
  void noServerIsReadyWhileALegacyServerCouldCommitAPartition() throws Exception {
    storeLegacyBucket();
    isLegacyServerRunning = false;
    RootVersion.Builder catalog = RootVersion.newBuilder().setSequence(1);
    QueueEntry.Builder queue = catalog.addV1EntriesBuilder().getQueueBuilder();
    queue.setName("queue").setVersion(1).getSettingsBuilder().setPartitions(3);
    storeObject(ObjectNames.getRootName(RootId.CATALOG), Envelope.Kind.ROOT, catalog.build());
    cluster.getStore().setFaults(Faults.NONE.withStaleReads(0.5, 2_000));
    cluster.startAllServers();

    assertThat(scheduler.runUntil(this::isAnyServerReady, 30_000)).isTrue();

    QueueRoutes routes = QueueRoutes.of(legacyFormat, queue.build());
    for (RootId root : List.of(RootId.CATALOG, routes.getRoot(0), routes.getRoot(2))) {
      assertThat(readEnvelope(ObjectNames.getRootName(root)).formatVersion()).isEqualTo(2);
    }
  }

  /** A legacy server replaces a list that it cannot read, or that lacks it, every 15 s. */
  @Test
  void memberListStaysAcceptableToALegacyServerThatHasReplacedIt() throws Exception {
    scheduler.runForMillis(5_000);
    storeLegacyMembers();

    scheduler.runForMillis(20_000);

    Envelope envelope = readEnvelope(ObjectNames.MEMBERS);
    Members members = Members.parseFrom(envelope.message());
    assertThat(members.getMembersList()).hasSize(3);
    assertThat(members.getLegacyAddressesList()).containsExactly(LEGACY_ADDRESS);
    assertThat(envelope.formatVersion()).isEqualTo(1);
  }

  /** Returns the new generation, or the reason for the refusal. */
  private String recoverBucket() {
    LoopResources operator = cluster.createOperatorResources();
    List<String> results = new ArrayList<>();
    BucketRecovery recovery = new BucketRecovery(operator.loop(), operator.store(), results::add);
    operator
        .loop()
        .execute(
            () ->
                recovery.recoverBucket(
                    1, 0, format -> results.add("generation " + format.getGeneration())));
    scheduler.runUntil(() -> !results.isEmpty(), 60_000);
    return results.getFirst();
  }

  private void storeLegacyBucket() {
    cluster.killAllServers();
    storeObject(ObjectNames.FORMAT, Envelope.Kind.FORMAT, legacyFormat);
    storeLegacyMembers();
    cluster.setNodeFactory(
        (config, resources) ->
            new WaylineNode(config, resources.stream().map(this::addLegacyServer).toList()));
  }

  private void storeLegacyMembers() {
    storeObject(
        ObjectNames.MEMBERS,
        Envelope.Kind.MEMBERS,
        Members.newBuilder().addLegacyAddresses(LEGACY_ADDRESS).build());
  }

  private LoopResources addLegacyServer(LoopResources resources) {
    PeerTransport transport =
        (address, request, callback) -> {
          if (!address.equals(LEGACY_ADDRESS)) {
            return resources.peers().call(address, request, callback);
          }
          PeerResponse.Builder response = PeerResponse.newBuilder();
          if (request.getBucketId() == BUCKET_ID) {
            response.getStatusBuilder().setAddress(address);
          }
          resources
              .loop()
              .execute(
                  isLegacyServerRunning
                      ? () -> callback.onResponse(response.build())
                      : () -> callback.onConnectionFailure(false));
          return Cancellable.NONE;
        };
    return new LoopResources(resources.loop(), resources.store(), transport);
  }

  private boolean isAnyServerReady() {
    return cluster.getProcesses().stream().anyMatch(process -> process.getNode().isReady());
  }

  private ByteString readMessage(String name) throws CorruptObjectException {
    return readEnvelope(name).message();
  }

  private Envelope readEnvelope(String name) throws CorruptObjectException {
    byte[] body = cluster.getStore().readObject(name);
    assertThat(body).as(name).isNotNull();
    return Envelope.decodeObject(ByteString.copyFrom(body));
  }

  private void storeObject(String name, Envelope.Kind kind, Message message) {
    byte[] body = Envelope.withFormatVersion(Envelope.encodeObject(kind, message), 1).toByteArray();
    cluster
        .getStore()
        .restoreObject(
            new ObjectSummary(name, body.length, "legacy", 0),
            Body.of(body),
            scheduler.getMicros());
  }
}
