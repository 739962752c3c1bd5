package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.node.BucketRecovery;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Members;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.ObjectSummary;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers of different releases on one bucket. */
final class UpgradeTest {
  private static final String LEGACY_ADDRESS = "legacy:1";
  private static final long BUCKET_ID = 7;

  private final Format legacyFormat =
      Format.newBuilder().setBucketId(BUCKET_ID).setLayout("objects").build();
  private final Simulation simulation =
      Simulations.createSimulation(Layout.OBJECTS, 3, Cluster::useRelease04);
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

    assertThat(scheduler.runUntil(this::isAnyServerReady, 30_000)).isTrue();
    assertThat(Format.parseFrom(readMessage(ObjectNames.FORMAT)))
        .isEqualTo(legacyFormat.toBuilder().setStorageVersion(2).setFeatureLevel(3).build());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void serversWaitForAServerOfAnEarlierLevelAndThenCloseTheBucketToIt(int level) throws Exception {
    storeOldBucket(level);
    ByteString oldFormat = readMessage(ObjectNames.FORMAT);
    runOldServer();

    cluster.startAllServers();

    assertThat(scheduler.runUntil(this::isAnyServerReady, 300_000)).isFalse();
    assertThat(readMessage(ObjectNames.FORMAT)).isEqualTo(oldFormat);
    assertThat(readMembers().getFeatureLevel()).isEqualTo(level);
    isLegacyServerRunning = false;

    assertThat(scheduler.runUntil(this::isAnyServerReady, 60_000)).isTrue();
    // The server that replaces the last old one raises both to the latest level.
    assertThat(Format.parseFrom(readMessage(ObjectNames.FORMAT)).getFeatureLevel())
        .isIn(3, FeatureLevel.LATEST);
    assertThat(readMembers().getFeatureLevel()).isIn(3, FeatureLevel.LATEST);
  }

  @ParameterizedTest
  @ValueSource(strings = {ObjectNames.MEMBERS, "/witness/", ObjectNames.FORMAT})
  void migrationResumesAfterACrashBeforeAnyOfItsWrites(String name) throws Exception {
    storeOldBucket(1);
    List<Members.Member> oldMembers = readMembers().getMembersList();
    cluster.setStoreRequestFilter(
        (_, request) ->
            !request.isWrite()
                || request.names().stream().noneMatch(written -> written.contains(name)));
    cluster.startAllServers();
    assertThat(scheduler.runUntil(this::isAnyServerReady, 60_000)).isFalse();
    cluster.killAllServers();
    cluster.setStoreRequestFilter((_, _) -> true);
    cluster.getStore().setFaults(Faults.NONE.withStaleReads(0.5, 2_000));

    cluster.startAllServers();

    assertThat(scheduler.runUntil(this::isAnyServerReady, 60_000)).isTrue();
    assertThat(oldMembers)
        .hasSize(3)
        .allSatisfy(
            member ->
                assertThat(
                        cluster
                            .getStore()
                            .readObject(
                                ObjectNames.getRollbackMarkerName(0, member.getProcessId())))
                    .asString()
                    .isEqualTo("fenced"));
  }

  private void storeOldBucket(int level) {
    scheduler.runForMillis(10_000);
    cluster.killAllServers();
    scheduler.runForMillis(5_000);
    OldBucket.downgradeBucket(cluster, level);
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
    assertThat(scheduler.runUntil(this::isAnyServerReady, 60_000)).isFalse();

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

    assertThat(scheduler.runUntil(this::isAnyServerReady, 50_000)).isTrue();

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
    cluster.useLatestRelease();
    storeObject(ObjectNames.FORMAT, Envelope.Kind.FORMAT, legacyFormat);
    storeLegacyMembers();
    runLegacyServer();
  }

  /** Acts as the member list's refresh in release 0.1.0. */
  private void runLegacyServer() {
    if (isLegacyServerRunning) {
      if (!readMembers().getLegacyAddressesList().contains(LEGACY_ADDRESS)) {
        storeLegacyMembers();
      }
      scheduler.scheduleMillis(15_000, this::runLegacyServer);
    }
  }

  /** Acts as the member list's refresh in the releases 0.2.0 and 0.3.0. */
  private void runOldServer() {
    if (isLegacyServerRunning) {
      Members members = readMembers();
      if (members.getLegacyAddressesCount() > 0) {
        storeBody(
            ObjectNames.MEMBERS,
            Envelope.encodeObject(
                Envelope.Kind.MEMBERS, members.toBuilder().clearLegacyAddresses().build()));
      }
      scheduler.scheduleMillis(15_000, this::runOldServer);
    }
  }

  private Members readMembers() {
    return assertDoesNotThrow(() -> Members.parseFrom(readMessage(ObjectNames.MEMBERS)));
  }

  private void storeLegacyMembers() {
    storeObject(
        ObjectNames.MEMBERS,
        Envelope.Kind.MEMBERS,
        Members.newBuilder().addLegacyAddresses(LEGACY_ADDRESS).build());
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
    storeBody(name, Envelope.withFormatVersion(Envelope.encodeObject(kind, message), 1));
  }

  private void storeBody(String name, ByteString content) {
    byte[] body = content.toByteArray();
    cluster
        .getStore()
        .restoreObject(
            new ObjectSummary(name, body.length, "legacy", 0),
            Body.of(body),
            scheduler.getMicros());
  }
}
