package dev.wayline.simulation;

import static dev.wayline.simulation.KnownIssue.expectFailure;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs of ordered queues, of priorities and of the order of waiters. */
final class KnownOrderIssuesTest {
  private static final String KEY = "key";

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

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
  void waitersWithChosenIdsKeepTheirOrderAcrossAFailover() {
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
