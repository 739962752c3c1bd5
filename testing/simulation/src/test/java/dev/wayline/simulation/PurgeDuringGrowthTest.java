package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.core.port.PeerTransport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A purge removes exactly the messages from before it, although the queue gains partitions. */
@ParameterizedClass
@EnumSource(Layout.class)
final class PurgeDuringGrowthTest {
  private static final int PARTITION_COUNT = 8;
  private static final int BATCH_COUNT = 16;
  private static final int BATCH_SIZE = 10;
  private static final int MESSAGE_COUNT = BATCH_COUNT * BATCH_SIZE;
  private static final int RELAY_FAILURE_MILLIS = 4_000;

  private final ScriptedCluster script;
  private boolean failsRelays;

  PurgeDuringGrowthTest(Layout layout) {
    script =
        new ScriptedCluster(
            layout,
            cluster ->
                cluster.setNodeFactory(
                    (config, resources) ->
                        new WaylineNode(
                            config, resources.stream().map(this::addRelayFailures).toList())));
  }

  @Test
  void purgeRemovesTheMessagesOfADelayedMove() {
    enqueueBatches(1);
    failsRelays = true;
    script.scheduler.scheduleMillis(RELAY_FAILURE_MILLIS, () -> failsRelays = false);
    var settings =
        QueueSettings.newBuilder().setPartitions(PARTITION_COUNT).setMaxMessagesPerItem(4);
    script
        .clients
        .createCall(ConfigureQueueRequest.newBuilder().setQueue(QUEUE).setSettings(settings))
        .start(_ -> {});
    script.measureMillisUntil(() -> script.cluster.sumCounter(Counter.MOVED_MESSAGES) > 0);

    script.clients.createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    script.scheduler.runForMillis(30_000);

    assertThat(script.getStatistics().getReadyCount()).as("messages after the purge").isZero();
  }

  @Test
  void retryOfAPurgeKeepsTheMessagesOfNewPartitions() {
    script.enqueueMessage("");
    var purge =
        Request.newBuilder()
            .setPurgeQueue(PurgeQueueRequest.newBuilder().setQueue(QUEUE).setRequestId("purge"));
    assertThat(script.sendUnrecorded(purge).getPurgeQueue().getMessageCount()).isEqualTo(1);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(PARTITION_COUNT));
    script.scheduler.runForMillis(5_000);
    enqueueBatches(PARTITION_COUNT);

    assertThat(script.sendUnrecorded(purge).hasPurgeQueue()).isTrue();

    assertThat(script.getStatistics().getReadyCount())
        .as("messages after the retry")
        .isEqualTo(MESSAGE_COUNT);
  }

  private void enqueueBatches(int partitionCount) {
    for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
      var enqueue =
          EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(batchIndex % partitionCount);
      for (int index = 0; index < BATCH_SIZE; index++) {
        enqueue.addMessages(script.createMessage(""));
      }
      script.clients.createCall(enqueue).awaitSuccess();
    }
  }

  private LoopResources addRelayFailures(LoopResources resources) {
    PeerTransport transport =
        (address, request, callback) ->
            failsRelays
                    && (request.getForward().getCommand().hasRelay()
                        || request.getForward().getCommand().hasRelays())
                ? resources.loop().schedule(500, () -> callback.onConnectionFailure(true))
                : resources.peers().call(address, request, callback);
    return new LoopResources(resources.loop(), resources.store(), transport);
  }
}
