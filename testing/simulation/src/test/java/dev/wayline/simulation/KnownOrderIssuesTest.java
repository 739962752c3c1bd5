package dev.wayline.simulation;

import static dev.wayline.simulation.KnownIssue.expectFailure;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs of ordered queues, of priorities and of the order of waiters. */
final class KnownOrderIssuesTest {
  private static final String KEY = "key";

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

  @Test
  void queueThatGetsItsOrderWithABacklogKeepsPriorities() {
    enqueueMessage("a", "normal");
    script.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    ByteString highBody = enqueueMessage("b", "high");

    ByteString firstBody = dequeueMessage().getBody();

    expectFailure(() -> assertThat(firstBody).isEqualTo(highBody));
  }

  @Test
  void queueAtItsLimitOfKeyLocksDeliversAPlainMessage() {
    // This budget allows 125 locks, which only the order of feature level 2 needs.
    var oldScript =
        new ScriptedCluster(
            Layout.OBJECTS,
            cluster -> {
              cluster.setScenario(cluster.getScenario().withStateBytes(1_000_000));
              cluster.useRelease03();
            });
    oldScript.configureQueue(QueueSettings.newBuilder().setOrderedByKey(true));
    DequeueRequest.Builder dequeue = newDequeue(QUEUE).setWaitMs(200);
    for (int index = 0; index < 125; index++) {
      NewMessage task = oldScript.createMessage(KEY + index);
      oldScript
          .createEnqueue(QUEUE, List.of(task.toBuilder().setDelayMs(86_400_000).build()))
          .awaitSuccess();
      assertThat(oldScript.dequeueMessages(dequeue)).isEmpty();
    }
    oldScript.enqueueMessage("");

    Response response = oldScript.clients.createCall(dequeue).withRetries(false).awaitResponse();

    assertThat(response.hasFailure() || response.getDequeue().getMessagesCount() > 0)
        .as("the reply is not empty")
        .isTrue();
    expectFailure(() -> assertThat(response.getDequeue().getMessagesList()).hasSize(1));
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

  private ByteString enqueueMessage(String key, String priority) {
    NewMessage message = script.createMessage(key).toBuilder().setPriority(priority).build();
    script.createEnqueue(QUEUE, List.of(message)).awaitSuccess();
    return message.getBody();
  }

  private Delivery dequeueMessage() {
    return script.dequeueMessages(newDequeue(QUEUE)).getFirst();
  }

  private void restartServers() {
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(15_000);
  }
}
