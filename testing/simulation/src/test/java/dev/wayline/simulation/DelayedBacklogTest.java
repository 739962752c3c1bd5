package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.simulator.model.StoreRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Messages with random delays leave in another order than that in which they were stored. */
final class DelayedBacklogTest {
  private static final int BATCH_SIZE = 1000;

  /** The bodies are twelve times the size of a server's cache. */
  private static final int MESSAGE_COUNT = 30_000;

  private static final int BODY_BYTES = 400;

  /** The count differs between seeds by a factor of three. */
  @ParameterizedTest
  @EnumSource
  void drainNeedsNoReadForEachMessage(Layout layout) {
    long[] readCounts =
        LongStream.rangeClosed(1, 7).map(seed -> countDrainReads(layout, seed)).toArray();

    long maxCount = Longs.max(readCounts);
    assertThat(maxCount).as(Arrays.toString(readCounts)).isLessThan(MESSAGE_COUNT / 4);
    KnownIssue.expectFailureIf(
        layout == Layout.PACKED, () -> assertThat(maxCount).isLessThan(MESSAGE_COUNT / 10));
  }

  private static long countDrainReads(Layout layout, long seed) {
    ScriptedCluster script =
        new ScriptedCluster(
            Simulations.createSimulation(seed, layout, 3, NodeConfig.DEFAULT_SHARD_COUNT, _ -> {}));
    Set<ByteString> bodies = enqueueMessages(script);
    List<String> readNames = new ArrayList<>();
    script.cluster.setStoreRequestFilter(
        (_, request) -> !(request instanceof StoreRequest.Get get) || readNames.add(get.name()));

    long earlierEntryCount = script.cluster.sumCounter(Counter.LOG_ENTRIES);
    drainMessages(script, bodies, 20, 100);

    // Each entry of a commit log can need one read of the rollback marker.
    long entryCount = script.cluster.sumCounter(Counter.LOG_ENTRIES) - earlierEntryCount;
    return readNames.size() - entryCount;
  }

  /** The queue grows meanwhile, so most messages move to other partitions before they are due. */
  @ParameterizedTest
  @EnumSource
  void readsRarelyShortenABatchAfterARestart(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    Set<ByteString> bodies = enqueueMessages(script);
    script.cluster.setScenario(script.cluster.getScenario().withMemory(256 << 20, 40 << 20));
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);

    drainMessages(script, bodies, 2, BATCH_SIZE);

    assertThat(script.scheduler.getCounters().count("ACK OK"))
        .isLessThan(2 * MESSAGE_COUNT / BATCH_SIZE);
  }

  /** Returns the bodies once all messages are due. */
  private static Set<ByteString> enqueueMessages(ScriptedCluster script) {
    script.cluster.getBucket().disableChecks();
    Set<ByteString> bodies = new HashSet<>();
    while (bodies.size() < MESSAGE_COUNT) {
      List<NewMessage> batch = new ArrayList<>();
      while (batch.size() < BATCH_SIZE) {
        batch.add(
            NewMessage.newBuilder()
                .setBody(script.clients.createPayload(BODY_BYTES))
                .setDelayMs(script.scheduler.getRandom().nextInt(1, 60_000))
                .build());
        bodies.add(batch.getLast().getBody());
      }
      script.createEnqueue(QUEUE, batch).awaitSuccess();
    }
    script.scheduler.runForMillis(60_000);
    return bodies;
  }

  private static void drainMessages(
      ScriptedCluster script, Set<ByteString> remainingBodies, int consumerCount, int batchSize) {
    for (int consumer = 0; consumer < consumerCount; consumer++) {
      script.startConsumer(
          ScriptedCluster.newDequeue(QUEUE).setMaxMessages(batchSize),
          deliveries -> {
            deliveries.forEach(delivery -> remainingBodies.remove(delivery.getBody()));
            return script.createAck(QUEUE, deliveries);
          });
    }
    script.measureMillisUntil(remainingBodies::isEmpty);
  }
}
