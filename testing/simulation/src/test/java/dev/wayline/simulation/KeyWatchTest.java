package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A partition's poll on a held key ends with its reason, and never keeps a free key from others.
 */
@ParameterizedClass
@EnumSource(Layout.class)
final class KeyWatchTest {
  private static final String KEY = "key";

  private final ScriptedCluster script;

  KeyWatchTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void queuesWithoutConsumersDoNotBlockAReleasedKey(boolean isPurged) {
    script.acquireKeys(List.of(KEY));
    for (int index = 0; index < 60; index++) {
      String queue = QUEUE + index;
      script.createEnqueue(queue, List.of(script.createMessage(KEY))).awaitSuccess();
      assertThat(script.dequeueMessages(newDequeue(queue).setWaitMs(0))).isEmpty();
      if (isPurged) {
        script.clients.createCall(PurgeQueueRequest.newBuilder().setQueue(queue)).awaitSuccess();
      }
    }
    script.createRelease(KEY, 1).awaitSuccess();
    long startMillis = script.scheduler.getMillis();

    script.clients.createCall(AcquireRequest.newBuilder().setKey(KEY)).awaitSuccess();

    assertThat(script.scheduler.getMillis() - startMillis).isLessThan(isPurged ? 400 : 1_000);
  }

  @Test
  void shortDequeueGetsATaskWhoseKeyIsReservedForAnIdleQueue() {
    script.acquireKeys(List.of(KEY));
    for (String queue : List.of("idle", QUEUE)) {
      script.createEnqueue(queue, List.of(script.createMessage(KEY))).awaitSuccess();
      assertThat(script.dequeueMessages(newDequeue(queue).setWaitMs(500))).isEmpty();
    }
    script.createRelease(KEY, 1).awaitSuccess();

    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0));

    assertThat(deliveries).hasSize(1);
  }

  @Test
  void shortDequeueGetsANewTaskWhoseKeyIsReservedForAnIdleQueue() {
    script.acquireKeys(List.of(KEY));
    script.createEnqueue("idle", List.of(script.createMessage(KEY))).awaitSuccess();
    assertThat(script.dequeueMessages(newDequeue("idle").setWaitMs(500))).isEmpty();
    script.enqueueMessage(KEY);
    script.createRelease(KEY, 1).awaitSuccess();

    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(0))).hasSize(1);
  }

  @Test
  void queuesWithTasksOfOneKeyTakeTurns() {
    List<String> queues = List.of("a", "b", "c", "d");
    List<String> servedQueues = new ArrayList<>();
    script.acquireKeys(List.of(KEY));
    for (String queue : queues) {
      script
          .createEnqueue(
              queue, IntStream.range(0, 20).mapToObj(_ -> script.createMessage(KEY)).toList())
          .awaitSuccess();
      script.startConsumer(
          newDequeue(queue),
          deliveries -> {
            servedQueues.add(queue);
            return script.createAck(queue, deliveries);
          });
    }
    script.scheduler.runForMillis(2_000);

    script.createRelease(KEY, 1).awaitSuccess();

    script.measureMillisUntil(() -> servedQueues.size() >= 3 * queues.size());
    assertThat(servedQueues).containsAll(queues);
  }

  /** {@link KeyWatches} fails the run when the polls of discarded roots accumulate. */
  @Test
  void discardedRootsCancelTheirPolls() {
    List<String> keys = IntStream.range(0, 50).mapToObj(index -> KEY + index).toList();
    script.acquireKeys(keys);
    script.enqueueMessages(keys);
    List<ByteString> bodies = script.startConsumer();
    script.scheduler.runForMillis(3_000);

    for (int count = 0; count < 12; count++) {
      for (ServerProcess process : script.cluster.getProcesses()) {
        TaskFaults.injectException(process, script.scheduler.getRandom());
      }
      ByteString body = script.enqueueMessage("");
      script.measureMillisUntil(() -> bodies.contains(body));
    }

    script.cluster.getProcesses().forEach(TaskFaults::cancelPendingFault);
    assertThat(script.getStatistics().getBlockedCount()).isEqualTo(keys.size());
    assertThat(keys).anyMatch(script.cluster.getNetwork().keyWatches::isWatched);
    script.clients.createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    assertThat(keys).noneMatch(script.cluster.getNetwork().keyWatches::isWatched);
  }
}
