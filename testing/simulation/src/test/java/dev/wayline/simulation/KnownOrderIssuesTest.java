package dev.wayline.simulation;

import static dev.wayline.simulation.KnownIssue.expectFailure;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.ObjectSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs of ordered queues, of priorities and of the order of waiters. */
final class KnownOrderIssuesTest {
  private static final String KEY = "key";

  // Only this level lets a queue with messages get the order.
  private ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS, Cluster::useRelease04);

  @Test
  void highPriorityTaskPrecedesABacklogThatIsBeingConverted() {
    // The limit keeps the backlog in one partition.
    var settings = QueueSettings.newBuilder().setMaxInFlight(1);
    script.cluster.getBucket().disableChecks();
    script.configureQueue(settings);
    script.enqueueMessages(IntStream.range(0, 10_000).mapToObj(index -> KEY + index).toList());
    script.configureQueue(settings.setOrderedByKey(true));
    NewMessage high = script.createMessage("urgent").toBuilder().setPriority("high").build();
    script.createEnqueue(QUEUE, List.of(high)).awaitSuccess();

    Delivery first = script.dequeueMessages(newDequeue(QUEUE)).getFirst();

    expectFailure(() -> assertThat(first.getBody()).isEqualTo(high.getBody()));
  }

  @Test
  void delayedTaskBehindABacklogThatIsBeingConvertedCountsAsDelayed() {
    var settings = QueueSettings.newBuilder().setMaxInFlight(1);
    script.cluster.getBucket().disableChecks();
    script.configureQueue(settings);
    for (int batch = 0; batch < 3; batch++) {
      String prefix = KEY + batch + "-";
      script.enqueueMessages(IntStream.range(0, 10_000).mapToObj(index -> prefix + index).toList());
    }
    script.configureQueue(settings.setOrderedByKey(true));
    NewMessage delayed = script.createMessage(KEY).toBuilder().setDelayMs(600_000).build();
    script.createEnqueue(QUEUE, List.of(delayed)).awaitSuccess();

    long delayedCount = script.getStatistics().getDelayedCount();

    assertThat(delayedCount).isOne();
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(30_000);
    // Once it is converted, it waits behind no task of its key, and is counted once.
    script.scheduler.runForMillis(60_000);
    assertThat(script.getStatistics().getDelayedCount()).isOne();
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(30_000);
  }

  @Test
  void delayedTaskBehindABacklogStillCountsAsDelayedAfterARestart() {
    // The conversion waits for this batch.
    String firstName = enqueueLargeRun("first");
    restartServers();
    script.cluster.setStoreRequestFilter((_, request) -> !request.names().contains(firstName));
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    script.cluster.useLatestRelease();
    restartServers();
    script.scheduler.runForMillis(60_000);
    NewMessage delayed = script.createMessage(KEY).toBuilder().setDelayMs(600_000).build();
    script.createEnqueue(QUEUE, List.of(delayed)).awaitSuccess();

    restartServers();

    assertThat(script.getStatistics().getDelayedCount()).isOne();
  }

  @Test
  void damagedTaskFromAfterTheSettingDoesNotStopTheConversion() {
    // The conversion waits for the first run, so the second one joins the backlog.
    String firstName = enqueueLargeRun("first");
    restartServers();
    script.cluster.setStoreRequestFilter((_, request) -> !request.names().contains(firstName));
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    String damagedName = enqueueLargeRun("damaged");
    ByteString unrelated = script.enqueueMessage("other");
    FaultInjector.expectCorruptionReports(script.scheduler);
    script.cluster.getStore().corruptObject(damagedName, 50_000);
    script.cluster.getStore().corruptObject(damagedName, 60_000);
    script.cluster.setStoreRequestFilter((_, _) -> true);
    restartServers();

    List<ByteString> bodies = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      var dequeue = Request.newBuilder().setDequeue(newDequeue(QUEUE).setWaitMs(1_000));
      script.sendUnrecorded(dequeue).getDequeue().getMessagesList().stream()
          .map(Delivery::getBody)
          .forEach(bodies::add);
      script.scheduler.runForMillis(500);
    }

    assertThat(bodies).isNotEmpty();
    expectFailure(() -> assertThat(bodies.contains(unrelated)).isTrue());
  }

  /** Enqueues a run of two tasks, and returns the name of its object. */
  private String enqueueLargeRun(String key) {
    List<ObjectSummary> earlierObjects = script.cluster.getStore().listObjects("");
    NewMessage task =
        NewMessage.newBuilder().setKey(key).setBody(script.clients.createPayload(400_000)).build();
    script.createEnqueue(QUEUE, List.of(task, script.createMessage(key + 2))).awaitSuccess();
    script.scheduler.runForMillis(5_000);
    return script.cluster.getStore().listObjects("").stream()
        .filter(object -> object.size() > 400_000 && !earlierObjects.contains(object))
        .collect(MoreCollectors.onlyElement())
        .name();
  }

  @Test
  void waitersWithChosenIdsKeepTheirOrderAcrossAFailover() {
    script = new ScriptedCluster(Layout.OBJECTS);
    int waiterCount = 8;
    List<Integer> grantedIndexes = new ArrayList<>();
    script.acquireKeys(List.of(KEY));
    for (int index = 0; index < waiterCount; index++) {
      startWaiter(index, grantedIndexes);
      script.scheduler.runForMillis(300);
    }
    restartServers();

    script.createRelease(KEY, 1).awaitSuccess();

    script.measureMillisUntil(() -> grantedIndexes.size() == waiterCount);
    expectFailure(() -> assertThat(grantedIndexes).isSorted());
  }

  private void startWaiter(int index, List<Integer> grantedIndexes) {
    var acquire = AcquireRequest.newBuilder().setKey(KEY).setWaitMs(1_300);
    script
        .clients
        .createCall(acquire.setWaiterId("waiter" + index))
        .start(
            response -> {
              if (response.hasAcquire()) {
                grantedIndexes.add(index);
                script.createRelease(KEY, response.getAcquire().getToken()).start(_ -> {});
              } else {
                startWaiter(index, grantedIndexes);
              }
            });
  }

  private void restartServers() {
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(15_000);
  }
}
