package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.LONG_TTL_MILLIS;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.backup.ReferenceCheck;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.table.RootCodec;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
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

/** Changes take effect after the recovery of a bucket in which only some roots went back. */
@ParameterizedClass
@EnumSource(Layout.class)
final class CatalogRollbackTest {
  private static final String CATALOG_NAME = ObjectNames.getRootName(RootId.CATALOG);
  private static final int LOST_CHANGE_COUNT = 5;

  private ScriptedCluster script;

  CatalogRollbackTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queueFollowsNewSettings(boolean isCreationLost) {
    if (!isCreationLost) {
      configureQueue(QueueSettings.newBuilder());
    }
    loseCatalogChanges(() -> configureQueue(QueueSettings.newBuilder()));

    configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));
    enqueueMessage(0);
    enqueueMessage(0);

    assertThat(countDeliveries()).isOne();
  }

  @Test
  void newSettingsKeepThePartitionsThatTheCatalogLost() {
    // The rollback itself leaves an open partition outside the catalog's span.
    script.cluster.getBucket().disableChecks();
    configureQueue(QueueSettings.newBuilder());
    loseCatalogChanges(
        () -> {
          configureQueue(QueueSettings.newBuilder().setPartitions(2));
          enqueueMessage(1);
        });

    configureQueue(QueueSettings.newBuilder().setMaxAttempts(3));

    assertThat(countDeliveries()).isEqualTo(LOST_CHANGE_COUNT);
  }

  @Test
  void queueWhoseDeletionWasLostAcceptsMessages() {
    configureQueue(QueueSettings.newBuilder());
    loseCatalogChanges(
        () -> sendRequest(request -> request.getDeleteQueueBuilder().setQueue(QUEUE)));

    enqueueMessage(0);

    assertThat(countDeliveries()).isOne();
  }

  @Test
  void keyFollowsANewHistoryCount() {
    putHistoryCount(1);
    loseCatalogChanges(
        () -> {
          putHistoryCount(1);
          writeState();
          writeState();
        });

    putHistoryCount(10);
    for (int index = 0; index < 10; index++) {
      writeState();
    }

    assertThat(countVersions()).isGreaterThanOrEqualTo(10);
  }

  @Test
  void keyFollowsTheHistoryCountThatTheCatalogHasKept() {
    putHistoryCount(10);
    loseCatalogChanges(
        () -> {
          putHistoryCount(1);
          writeState();
          writeState();
        });

    for (int index = 0; index < 10; index++) {
      writeState();
    }

    assertThat(countVersions()).isGreaterThanOrEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void intactPartitionIsDeliveredAfterTheCatalogAndPartition0WentBack(boolean changesLayout) {
    configureQueue(QueueSettings.newBuilder());
    Map<String, ByteString> snapshot = takeSnapshot();
    configureQueue(QueueSettings.newBuilder().setPartitions(3));
    enqueueMessage(2);

    recoverRoots(snapshot, List.of(CATALOG_NAME, getPartitionName(0)));
    if (changesLayout) {
      StoppedBucket.convertBucket(script, 4);
    }

    assertThat(countDeliveries()).isOne();
  }

  @Test
  void changeOfLayoutKeepsAQueueWhoseCreationWasLost() {
    sendRequest(request -> request.getConfigureQueueBuilder().setQueue("other"));
    Map<String, ByteString> snapshot = takeSnapshot();
    enqueueMessage(0);

    recoverRoots(snapshot, List.of(CATALOG_NAME));
    StoppedBucket.convertBucket(script, 4);

    assertThat(countDeliveries()).isOne();
  }

  @Test
  void changeOfLayoutRefusesACatalogThatWasNotRepaired() {
    sendRequest(request -> request.getConfigureQueueBuilder().setQueue("other"));
    ByteString catalog = takeSnapshot().get(CATALOG_NAME);
    enqueueMessage(0);
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    stopped.bucket.objects.put(CATALOG_NAME, catalog);
    stopped.backUp();

    assertThatThrownBy(() -> stopped.restore(4)).hasMessageContaining("run `wayline recover`");
  }

  @Test
  void secondDeletionRemovesThePartitionsThatWentBack() {
    configureQueue(QueueSettings.newBuilder().setPartitions(3));
    enqueueMessage(2);
    Map<String, ByteString> snapshot = takeSnapshot();
    sendRequest(request -> request.getDeleteQueueBuilder().setQueue(QUEUE));
    script.scheduler.runForMillis(20_000);
    recoverRoots(snapshot, List.of(getPartitionName(2)));

    sendRequest(request -> request.getDeleteQueueBuilder().setQueue(QUEUE));
    configureQueue(QueueSettings.newBuilder().setPartitions(3));

    assertThat(countDeliveries()).isZero();
  }

  @Test
  void retiredPartitionIsDeliveredAfterItWentBack() {
    configureQueue(QueueSettings.newBuilder().setPartitions(3));
    enqueueMessage(2);
    Map<String, ByteString> snapshot = takeSnapshot();
    sendRequest(request -> request.getPurgeQueueBuilder().setQueue(QUEUE));
    configureQueue(QueueSettings.newBuilder().setPartitions(1));
    script.scheduler.runForMillis(20_000);

    recoverRoots(snapshot, List.of(getPartitionName(0), getPartitionName(2)));

    assertThat(countDeliveries()).isOne();
  }

  @Test
  void deletedQueueIsListedAfterAnEnqueueToPartitionsThatWentBack() {
    Map<String, ByteString> snapshot = takeSnapshotWithRetiringPartitions();
    sendRequest(request -> request.getDeleteQueueBuilder().setQueue(QUEUE));
    script.scheduler.runForMillis(20_000);
    recoverAllPartitions(snapshot);
    script.scheduler.runForMillis(5_000);

    enqueueMessage(0);

    Response listing = sendRequest(Request.Builder::getListQueuesBuilder);
    assertThat(listing.getListQueues().getQueuesCount()).isOne();
    assertThat(countDeliveries()).isEqualTo(5);
  }

  @Test
  void partitionsThatWentBackFollowTheSettingsOfTheCatalog() {
    Map<String, ByteString> snapshot = takeSnapshotWithRetiringPartitions();
    configureQueue(QueueSettings.newBuilder().setMaxInFlight(1));
    script.scheduler.runForMillis(20_000);

    recoverAllPartitions(snapshot);
    script.scheduler.runForMillis(5_000);

    assertThat(countDeliveries()).isOne();
  }

  /** Partition 0 sends its entry to the retiring partitions, which puts it into the caches. */
  private Map<String, ByteString> takeSnapshotWithRetiringPartitions() {
    configureQueue(QueueSettings.newBuilder().setPartitions(4));
    IntStream.range(0, 4).forEach(this::enqueueMessage);
    configureQueue(QueueSettings.newBuilder().setPartitions(1));
    return takeSnapshot();
  }

  private void recoverAllPartitions(Map<String, ByteString> snapshot) {
    recoverRoots(snapshot, IntStream.range(0, 4).mapToObj(this::getPartitionName).toList());
  }

  private Map<String, ByteString> takeSnapshot() {
    Map<String, ByteString> objects = new HashMap<>();
    StoppedBucket.copyObjects(script.cluster, objects);
    return objects;
  }

  private String getPartitionName(int index) {
    QueueEntry queue = QueueEntry.newBuilder().setName(QUEUE).build();
    return ObjectNames.getRootName(
        QueueRoutes.of(script.cluster.getFormat(), queue).getRoot(index));
  }

  /** Takes {@code rootNames} back to {@code snapshot}, and runs both steps of a recovery. */
  private void recoverRoots(Map<String, ByteString> snapshot, List<String> rootNames) {
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    snapshot.forEach(stopped.bucket.objects::putIfAbsent);
    rootNames.forEach(
        name ->
            stopped.bucket.objects.put(name, snapshot.getOrDefault(name, RootCodec.EMPTY_ROOT)));
    new ReferenceCheck(stopped.bucket.toFutureStore(), stopped.getFormat()).checkRoots();
    script.cluster.replaceBucket(stopped.getFormat(), stopped.bucket.objects);
    RecoveryRun recovery = new RecoveryRun(script.simulation);
    recovery.recoverBucket(RollbackRun.HEALTHY);
    recovery.restartServers();
  }

  private void loseCatalogChanges(Runnable change) {
    sendRequest(request -> request.getConfigureQueueBuilder().setQueue("other"));
    byte[] catalog = script.cluster.getStore().readObject(CATALOG_NAME);
    for (int index = 0; index < LOST_CHANGE_COUNT; index++) {
      change.run();
    }
    script.cluster.killAllServers();
    script.scheduler.runForMillis(5_000);
    ObjectSummary summary = new ObjectSummary(CATALOG_NAME, catalog.length, "restored", 0);
    script.cluster.getStore().restoreObject(summary, Body.of(catalog), 0);
    RecoveryRun recovery = new RecoveryRun(script.simulation);
    recovery.recoverBucket(RollbackRun.HEALTHY);
    recovery.restartServers();
  }

  private void configureQueue(QueueSettings.Builder settings) {
    sendRequest(
        request -> request.getConfigureQueueBuilder().setQueue(QUEUE).setSettings(settings));
  }

  private void enqueueMessage(int partition) {
    sendRequest(
        request ->
            request
                .getEnqueueBuilder()
                .setQueue(QUEUE)
                .setPartition(partition)
                .addMessagesBuilder());
  }

  /** Dequeues until a reply is empty. */
  private int countDeliveries() {
    int count = 0;
    while (sendRequest(request -> request.setDequeue(newDequeue(QUEUE)))
            .getDequeue()
            .getMessagesCount()
        > 0) {
      count++;
    }
    return count;
  }

  private void putHistoryCount(int count) {
    sendRequest(
        request -> request.getPutKeyPolicyBuilder().setPrefix("key").setHistoryCount(count));
  }

  private int countVersions() {
    return sendRequest(request -> request.getListStateVersionsBuilder().setKey("key"))
        .getListStateVersions()
        .getVersionsCount();
  }

  private void writeState() {
    long token =
        sendRequest(request -> request.getAcquireBuilder().setKey("key").setTtlMs(LONG_TTL_MILLIS))
            .getAcquire()
            .getToken();
    // A server drops no version until it has read the policies, as a listing makes it do.
    countVersions();
    sendRequest(
        request -> request.getPutStateBuilder().setKey("key").setToken(token).setRelease(true));
  }

  /** Bypasses the history checker, because the rollback itself breaks the promises. */
  private Response sendRequest(Consumer<Request.Builder> setOperation) {
    Request.Builder request = Request.newBuilder();
    setOperation.accept(request);
    Response response = script.sendUnrecorded(request);
    assertThat(response.hasFailure()).as("%s", response).isFalse();
    return response;
  }
}
