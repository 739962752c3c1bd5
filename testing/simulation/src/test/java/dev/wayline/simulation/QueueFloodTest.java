package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestReporter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An unused queue gets 40,000 messages a second. CPU time is free here, but store requests are not.
 */
@ParameterizedClass
@EnumSource(Layout.class)
final class QueueFloodTest {
  private static final int FLOOD_MILLIS = 5_000;

  private final ScriptedCluster script;

  /** Only {@code totalWriteCount} includes the rollback marker writes. */
  private record IdleCost(Map<Counter, Long> counts, long totalWriteCount) {}

  QueueFloodTest(Layout layout) {
    script = new ScriptedCluster(layout);
    script.cluster.getBucket().disableChecks();
    script.clients.flagAllFirstAttempts();
    for (int index = 0; index < 40; index++) {
      script.startConsumer(
          newDequeue(QUEUE).setMaxMessages(1_000),
          deliveries -> script.createAck(QUEUE, deliveries));
      // Polls that end together share a commit, so a baseline of those could never be met again.
      script.scheduler.runForMillis(500);
    }
  }

  @Test
  void idleCostReturnsWithinTenMinutes(TestReporter reporter) {
    script.scheduler.runForMillis(30_000);
    IdleCost before = measureIdleCost();

    startFlood();
    script.scheduler.runForMillis(FLOOD_MILLIS);
    assertThat(script.getStatistics().getPartitionCount()).isGreaterThan(4);
    script.scheduler.runForMillis(600_000);

    IdleCost after = measureIdleCost();
    reporter.publishEntry(Map.of("before", before.toString(), "after", after.toString()));
    assertThat(after.totalWriteCount()).isLessThan(before.totalWriteCount() + 60);
    before
        .counts()
        .forEach(
            (counter, count) ->
                assertThat(after.counts().get(counter))
                    .as("%s", counter)
                    .isLessThan(count * 11 / 10 + 20));
    assertThat(script.getStatistics().getPartitionCount()).isEqualTo(1);
    assertThat(script.listFailures()).isEmpty();
    script.clients.checkFinalHistory();
  }

  @Test
  void delayedMessageInARetiredPartitionCostsLittleAndIsDelivered(TestReporter reporter) {
    script.scheduler.runForMillis(30_000);
    IdleCost before = measureIdleCost();
    script.configureQueue(QueueSettings.newBuilder().setPartitions(64));
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(2);
    script
        .clients
        .createCall(enqueue.addMessages(script.createMessage("").toBuilder().setDelayMs(900_000)))
        .awaitSuccess();
    script.configureQueue(QueueSettings.newBuilder().setPartitions(1));
    script.scheduler.runForMillis(600_000);

    IdleCost after = measureIdleCost();
    reporter.publishEntry(Map.of("before", before.toString(), "after", after.toString()));
    // Each partition in the span costs four writes in this time, and 61 of them are empty.
    assertThat(after.totalWriteCount()).isLessThan(before.totalWriteCount() + 100);
    assertThat(after.counts().get(Counter.STORE_WRITES))
        .isLessThan(requireNonNull(before.counts().get(Counter.STORE_WRITES)) * 11 / 10 + 20);
    script.scheduler.runForMillis(63_000);
    script.clients.checkFinalHistory();
  }

  @Test
  void latencyOfOtherQueuesAtMostDoubles(TestReporter reporter) {
    Map<ByteString, Long> sendMillisByBody = new HashMap<>();
    List<Long> latencies = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      String queue = "other" + index % 50;
      script.startConsumer(
          newDequeue(queue),
          deliveries -> {
            latencies.add(
                script.scheduler.getMillis()
                    - requireNonNull(sendMillisByBody.remove(deliveries.getFirst().getBody())));
            return script.createAck(queue, deliveries);
          });
    }
    script.scheduler.runForMillis(5_000);
    LongSupplier measureP99Millis =
        () -> {
          latencies.clear();
          for (int index = 0; index < FLOOD_MILLIS / 10; index++) {
            NewMessage task = script.createMessage("key" + script.scheduler.getMillis());
            sendMillisByBody.put(task.getBody(), script.scheduler.getMillis());
            script.createEnqueue("other" + index % 50, List.of(task)).start(_ -> {});
            script.scheduler.runForMillis(10);
          }
          script.measureMillisUntil(sendMillisByBody::isEmpty);
          return (long) Quantiles.percentiles().index(99).compute(latencies);
        };

    long quietMillis = measureP99Millis.getAsLong();
    startFlood();
    long floodedMillis = measureP99Millis.getAsLong();

    reporter.publishEntry("p99_ms", quietMillis + " -> " + floodedMillis);
    assertThat(floodedMillis).isLessThan(2 * quietMillis);
  }

  /** Returns the growth of the servers' counters in four minutes. */
  private IdleCost measureIdleCost() {
    Map<Counter, Long> start =
        Maps.toMap(
            List.of(
                Counter.COMMITS,
                Counter.FLUSHES,
                Counter.STORE_WRITES,
                Counter.STORE_READS,
                Counter.COMMANDS),
            this::sumCounter);
    long startWriteCount = script.cluster.sumCounter(Counter.STORE_WRITES);
    script.scheduler.runForMillis(240_000);
    return new IdleCost(
        new TreeMap<>(
            Maps.transformEntries(start, (counter, count) -> sumCounter(counter) - count)),
        script.cluster.sumCounter(Counter.STORE_WRITES) - startWriteCount);
  }

  /**
   * Omits the rollback marker writes, whose number depends on how the commits are spread over time.
   */
  private long sumCounter(Counter counter) {
    return script.cluster.sumCounter(counter)
        - (counter == Counter.STORE_WRITES ? script.cluster.getRollbackMarkerWriteCount() : 0);
  }

  private void startFlood() {
    for (int millis = 0; millis < FLOOD_MILLIS; millis += 5) {
      script.scheduler.scheduleMillis(
          millis,
          () ->
              script
                  .createEnqueue(
                      QUEUE, Stream.generate(() -> script.createMessage("")).limit(200).toList())
                  .start(_ -> {}));
    }
  }
}
