package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.LONG_TTL_MILLIS;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes take effect after the recovery of a bucket in which only the catalog went back. */
@ParameterizedClass
@EnumSource(Layout.class)
final class CatalogRollbackTest {
  private static final String CATALOG_NAME = ObjectNames.getRootName(RootId.CATALOG);
  private static final int LOST_CHANGE_COUNT = 5;

  private final ScriptedCluster script;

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
