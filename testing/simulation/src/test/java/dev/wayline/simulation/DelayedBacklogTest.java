package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Messages with random delays leave in another order than that in which they were stored. */
final class DelayedBacklogTest {
  private static final int BATCH_SIZE = 1000;

  /** The bodies are twelve times the size of a server's cache. */
  private static final int MESSAGE_COUNT = 30_000;

  private static final int BODY_BYTES = 400;

  @ParameterizedTest
  @EnumSource
  void drainNeedsNoReadForEachMessage(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.cluster.getBucket().disableChecks();
    Set<ByteString> remainingBodies = new HashSet<>();
    while (remainingBodies.size() < MESSAGE_COUNT) {
      List<NewMessage> batch = new ArrayList<>();
      while (batch.size() < BATCH_SIZE) {
        batch.add(
            NewMessage.newBuilder()
                .setBody(script.clients.createPayload(BODY_BYTES))
                .setDelayMs(script.scheduler.getRandom().nextInt(1, 60_000))
                .build());
        remainingBodies.add(batch.getLast().getBody());
      }
      script.createEnqueue(QUEUE, batch).awaitSuccess();
    }
    script.scheduler.runForMillis(60_000);
    long previousReadCount = script.cluster.sumCounter(Counter.STORE_READS);

    for (int consumer = 0; consumer < 20; consumer++) {
      script.startConsumer(
          ScriptedCluster.newDequeue(QUEUE).setMaxMessages(100),
          deliveries -> {
            deliveries.forEach(delivery -> remainingBodies.remove(delivery.getBody()));
            return script.createAck(QUEUE, deliveries);
          });
    }
    script.measureMillisUntil(remainingBodies::isEmpty);

    // It is 2,000 to 4,400 by seed.
    assertThat(script.cluster.sumCounter(Counter.STORE_READS) - previousReadCount)
        .isLessThan(MESSAGE_COUNT / 5);
  }
}
