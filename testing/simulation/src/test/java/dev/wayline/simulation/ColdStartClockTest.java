package dev.wayline.simulation;

import static dev.wayline.simulation.KnownIssue.expectFailure;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.GetClusterTimeRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.StoreRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart of all servers with wrong wall clocks shortens no delay. */
final class ColdStartClockTest {
  private static final int DELAY_MILLIS = 30_000;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long STORE_LAG_MILLIS = 20_000;
  private static final String NEW_ADDRESS = "new:1";

  private ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
  private int delayMillis = DELAY_MILLIS;
  private long enqueueMillis;

  @Test
  void restartWithClocksAheadKeepsAnExistingDelay() {
    enqueueDelayedMessage();

    restartServers(HOUR_MILLIS);

    assertDeliveredOnTime();
  }

  /** Release 0.3.0 does not save the cluster time in {@code clocks}. */
  @Test
  void upgradeWithClocksAheadKeepsAnExistingDelay() {
    script = new ScriptedCluster(Layout.OBJECTS, Cluster::useRelease04);
    enqueueDelayedMessage();
    script.cluster.killAllServers();
    OldBucket.downgradeBucket(script.cluster, 2);

    restartServers(HOUR_MILLIS);

    assertDeliveredOnTime();
  }

  @Test
  void restartWithClocksAheadBeforeTheFirstSaveKeepsAnExistingDelay() {
    startWithoutSavingClocks();
    enqueueDelayedMessage();

    restartServers(HOUR_MILLIS);

    assertDeliveredOnTime();
  }

  /** The readings equal those of correct clocks beside a store whose clock is behind. */
  @Test
  void restartWithClocksSlightlyAheadBeforeTheFirstSaveKeepsAnExistingDelay() {
    startWithoutSavingClocks();
    enqueueDelayedMessage();

    restartServers(STORE_LAG_MILLIS);

    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE).setWaitMs(15_000));
    expectFailure(() -> assertThat(deliveries).isEmpty());
  }

  @Test
  void startAtANewAddressBeforeTheFirstSaveKeepsAnExistingDelay() {
    startWithoutSavingClocks();
    enqueueDelayedMessage();

    replaceServersWithNewAddress(0);

    assertDeliveredOnTime();
  }

  @Test
  void startAtANewAddressWithAClockAheadBeforeTheFirstSaveKeepsAnExistingDelay() {
    startWithoutSavingClocks();
    enqueueDelayedMessage();

    replaceServersWithNewAddress(HOUR_MILLIS);

    assertDeliveredOnTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {-STORE_LAG_MILLIS, 0, STORE_LAG_MILLIS})
  void downtimeOfAnUpgradeCounts(long wallOffsetMillis) {
    // The migration adds 20 s to the downtime.
    delayMillis = DELAY_MILLIS + 20_000;
    script =
        new ScriptedCluster(
            Layout.OBJECTS,
            cluster -> {
              cluster.useRelease04();
              setWallOffsets(cluster, wallOffsetMillis);
            });
    enqueueDelayedMessage();
    script.cluster.killAllServers();
    script.scheduler.runForMillis(DELAY_MILLIS / 2);
    OldBucket.downgradeBucket(script.cluster, 2);

    restartServers(wallOffsetMillis);

    assertDeliveredOnTime();
  }

  /** Other roots can have a cluster time that has drifted since the catalog's last write. */
  @Test
  void driftSinceAnOldCatalogIsKeptAtAnUpgrade() {
    script = new ScriptedCluster(Layout.OBJECTS, Cluster::useRelease04);
    script.enqueueMessage("");
    script.cluster.killAllServers();
    script.scheduler.runForMillis(24 * HOUR_MILLIS);
    OldBucket.downgradeBucket(script.cluster, 2);

    restartServers(STORE_LAG_MILLIS);

    Response time = script.clients.createCall(GetClusterTimeRequest.newBuilder()).awaitSuccess();
    assertThat(time.getGetClusterTime().getTimeMs() - Cluster.WALL_ORIGIN_MILLIS)
        .isGreaterThan(script.scheduler.getMillis() + STORE_LAG_MILLIS - 1_000);
  }

  @Test
  void restartWithClocksAheadAndNoListingKeepsAnExistingDelay() {
    enqueueDelayedMessage();
    dropListings();

    restartServers(HOUR_MILLIS);

    assertDeliveredOnTime();
  }

  @Test
  void restartWithClocksBehindKeepsANewDelay() {
    script.acquireKeys(List.of("key"));
    script.scheduler.runForMillis(DELAY_MILLIS + 5_000);
    readLease();
    restartServers(-HOUR_MILLIS);
    enqueueDelayedMessage();

    // The key's root has a later cluster time than any that the servers read when they start.
    readLease();

    assertDeliveredOnTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lagOfTheClusterTimeDoesNotCountAsDowntime(boolean dropsListings) {
    script.scheduler.runForMillis(5_000);
    script.cluster.killAllServers();
    script.scheduler.runForMillis(25_000);
    restartServers(-20_000);
    setWallOffsets(script.cluster, 0);
    script.scheduler.runForMillis(2_000);
    enqueueDelayedMessage();
    if (dropsListings) {
      dropListings();
    }

    restartServers(0);

    assertDeliveredOnTime();
  }

  @Test
  void lagOfTheStoreClockDoesNotCountAsDowntime() {
    startWithStoreClockBehind();
    script.cluster.killAllServers();
    script.scheduler.runForMillis(25_000);
    restartServers(STORE_LAG_MILLIS);
    enqueueDelayedMessage();
    dropListings();

    restartServers(STORE_LAG_MILLIS);

    assertDeliveredOnTime();
  }

  @Test
  void storeClockThatIsBehindStillLimitsTheDowntime() {
    startWithStoreClockBehind();
    enqueueDelayedMessage();

    restartServers(HOUR_MILLIS);

    assertDeliveredOnTime();
  }

  @Test
  void correctionOfASlowClockDoesNotCountAsDowntime() {
    script = new ScriptedCluster(Layout.OBJECTS, cluster -> setWallOffsets(cluster, -600_000));
    script.scheduler.runForMillis(5_000);
    enqueueDelayedMessage();

    restartServers(0);

    assertDeliveredOnTime();
  }

  /** A backup confirms that object by writing it again. */
  @Test
  void downtimeBeforeARewriteOfTheSavedClocksCounts() {
    enqueueDelayedMessage();
    script.cluster.killAllServers();
    script.scheduler.runForMillis(DELAY_MILLIS / 3);
    rewriteObject(ObjectNames.CLOCKS);

    restartServers(0);

    assertDeliveredOnTime();
  }

  @Test
  void firstStartAfterARestoreWithClocksSlightlyAheadKeepsAnExistingDelay() {
    enqueueDelayedMessage();

    restoreBucket(15_000);

    assertDeliveredOnTime();
  }

  /** No other clock can then tell the wrong ones from an hour without servers. */
  @Test
  void restartWithTheStoresClockAheadTooKeepsAnExistingDelay() {
    enqueueDelayedMessage();
    script.cluster.killAllServers();
    script.cluster.getStore().setFaults(Faults.NONE.withClockOffset(HOUR_MILLIS));

    restartServers(HOUR_MILLIS);

    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE).setWaitMs(15_000));
    expectFailure(() -> assertThat(deliveries).isEmpty());
  }

  @Test
  void firstStartAfterARestoreKeepsAnExistingDelay() {
    enqueueDelayedMessage();

    restoreBucket(0);

    assertDeliveredOnTime();
  }

  @Test
  void firstStartAfterARestoreWithClocksAheadKeepsAnExistingDelay() {
    enqueueDelayedMessage();

    restoreBucket(HOUR_MILLIS);

    assertDeliveredOnTime();
  }

  /** The key's root has a later cluster time than the catalog and the store's clock. */
  @Test
  void firstStartAfterARestoreWithTheStoreClockBehindKeepsANewDelay() {
    startWithStoreClockBehind();
    script.configureQueue(QueueSettings.newBuilder());
    script.scheduler.runForMillis(2 * STORE_LAG_MILLIS);
    script.acquireKeys(List.of("key"));
    restoreBucket(STORE_LAG_MILLIS);
    enqueueDelayedMessage();

    readLease();

    assertDeliveredOnTime();
  }

  /** Extends the 2 s before the first write of {@code clocks} to the whole test. */
  private void startWithoutSavingClocks() {
    script =
        new ScriptedCluster(
            Layout.OBJECTS,
            cluster ->
                cluster.setStoreRequestFilter(
                    (_, request) ->
                        !(request.isWrite() && request.names().contains(ObjectNames.CLOCKS))));
  }

  private void startWithStoreClockBehind() {
    script =
        new ScriptedCluster(Layout.OBJECTS, cluster -> setWallOffsets(cluster, STORE_LAG_MILLIS));
    script.scheduler.runForMillis(5_000);
  }

  private void dropListings() {
    script.cluster.setStoreRequestFilter(
        (_, request) -> !(request instanceof StoreRequest.ListPage));
  }

  private static void setWallOffsets(Cluster cluster, long offsetMillis) {
    for (String address : cluster.getScenario().getAddresses()) {
      cluster.setWallOffsetMillis(address, offsetMillis);
    }
  }

  private void readLease() {
    script.clients.createCall(GetLeaseRequest.newBuilder().setKey("key")).awaitSuccess();
  }

  private void enqueueDelayedMessage() {
    enqueueMillis = script.scheduler.getMillis();
    NewMessage message = script.createMessage("").toBuilder().setDelayMs(delayMillis).build();
    script.createEnqueue(QUEUE, List.of(message)).awaitSuccess();
  }

  private void restartServers(long wallOffsetMillis) {
    script.cluster.killAllServers();
    setWallOffsets(script.cluster, wallOffsetMillis);
    script.cluster.startAllServers();
    script.scheduler.runForMillis(5_000);
  }

  private void restoreBucket(long wallOffsetMillis) {
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    stopped.backUp();
    script.cluster.replaceBucket(stopped.restore(0), stopped.restored.objects);
    // replaceBucket gives every object a modification time of 0.
    rewriteObject(ObjectNames.getRootName(RootId.CATALOG));
    rewriteObject(ObjectNames.CLOCKS);
    restartServers(wallOffsetMillis);
  }

  private void rewriteObject(String name) {
    byte[] body = requireNonNull(script.cluster.getStore().readObject(name));
    long wallMillis = Cluster.WALL_ORIGIN_MILLIS + script.scheduler.getMillis();
    script
        .cluster
        .getStore()
        .restoreObject(
            new ObjectSummary(name, body.length, "rewritten", wallMillis),
            Body.of(body),
            script.scheduler.getMicros());
  }

  private void replaceServersWithNewAddress(long wallOffsetMillis) {
    script.cluster.killAllServers();
    script.cluster.setWallOffsetMillis(NEW_ADDRESS, wallOffsetMillis);
    script.cluster.startServer(NEW_ADDRESS);
    script.cluster.restrictClientsTo(NEW_ADDRESS);
    script.scheduler.runForMillis(5_000);
  }

  /** The servers' monotonic clocks are wrong by up to 1%. */
  private void assertDeliveredOnTime() {
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(2 * DELAY_MILLIS))).hasSize(1);
    assertThat(script.scheduler.getMillis() - enqueueMillis)
        .isBetween(delayMillis * 99L / 100, delayMillis + 3_000L);
  }
}
