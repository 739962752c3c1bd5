package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.QueueEntry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Completions with follow-ups to so many queues that a full server limits their result transfers.
 */
final class WideCompletionTest {
  private static final int TASK_COUNT = 20;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullServerAcceptsThemAndDeliversTheirFollowUpsLater(boolean sharesRoot) {
    ScriptedCluster script = new ScriptedCluster(Layout.PACKED);
    script.cluster.getBucket().disableChecks();
    Format format = script.cluster.getFormat();
    RootId partitionRoot =
        QueueRoutes.of(format, QueueEntry.newBuilder().setName(QUEUE).build()).getRoot(0);
    script.enqueueMessages(
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "task" + index)
            .filter(key -> RootId.forKey(format, key).equals(partitionRoot) == sharesRoot)
            .limit(TASK_COUNT)
            .toList());
    List<Delivery> tasks = script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(TASK_COUNT));
    assertThat(tasks).hasSize(TASK_COUNT);
    script.acquireKeys(IntStream.range(0, 100).mapToObj(index -> "held" + index).toList());
    script.cluster.setScenario(script.cluster.getScenario().withStateBytes(64 << 10));
    script.cluster.killAllServers();
    script.cluster.startServer("s0:1");
    script.cluster.restrictClientsTo("s0:1");
    script.scheduler.runForMillis(15_000);

    for (Delivery task : tasks) {
      var complete = CompleteRequest.newBuilder().setQueue(QUEUE).setReceipt(task.getReceipt());
      IntStream.rangeClosed(0, 100)
          .forEach(index -> complete.addFollowUpsBuilder().setQueue("sink" + index));
      Response response = script.sendUnrecorded(Request.newBuilder().setComplete(complete));
      assertThat(response.hasComplete()).as("%s", response).isTrue();
    }
    assertThat(script.getStatistics().getInFlightCount()).isPositive();

    script.scheduler.runForMillis(400_000);
    var getSink =
        Request.newBuilder().setGetQueue(GetQueueRequest.newBuilder().setQueue("sink100"));
    assertThat(script.sendUnrecorded(getSink).getGetQueue().getReadyCount()).isEqualTo(TASK_COUNT);
    assertThat(script.getStatistics().getInFlightCount()).isZero();
  }
}
