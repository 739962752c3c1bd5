package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Messages that need more item objects than the store accepts within a call's timeout. */
final class SlowRelayTest {
  private static final int MESSAGE_COUNT = Limits.MAX_BATCH_COUNT;

  /** Allows one change of the destination's owner. */
  private static final int MAX_EPOCH_COUNT = 2;

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
  private final Set<String> writtenNames = new HashSet<>();

  @Test
  void followUpsArriveAndNoRepeatWritesTheirItemsAgain() {
    delayWrites();
    // With max_in_flight the queue keeps one partition, so no move writes a message again.
    script.configureQueue(QueueSettings.newBuilder().setMaxMessagesPerItem(1).setMaxInFlight(1));
    script.createEnqueue("source", List.of(script.createMessage("key"))).awaitSuccess();
    Delivery task = script.dequeueMessages(newDequeue("source")).getFirst();
    var complete = CompleteRequest.newBuilder().setQueue("source").setReceipt(task.getReceipt());
    for (int count = 0; count < MESSAGE_COUNT; count++) {
      complete.addFollowUpsBuilder().setQueue(QUEUE).setBody(script.clients.createPayload(20));
    }
    script.clients.createCall(complete).withDeliveries(List.of(task)).awaitSuccess();

    script.scheduler.runForMillis(90_000);

    assertThat(script.getStatistics().getReadyCount()).isEqualTo(MESSAGE_COUNT);
    // A new owner starts again, under a new epoch. The name's last part is the object's nonce.
    Map<String, Long> countsByEpoch =
        writtenNames.stream()
            .collect(
                groupingBy(
                    name -> name.substring(name.lastIndexOf('/'), name.lastIndexOf('-')),
                    counting()));
    String largestEpoch =
        Collections.max(countsByEpoch.entrySet(), Map.Entry.comparingByValue()).getKey();
    String destinationPrefix = largestEpoch.substring(0, largestEpoch.lastIndexOf('_') + 1);
    assertThat(countsByEpoch.keySet())
        .filteredOn(epoch -> epoch.startsWith(destinationPrefix))
        .hasSizeLessThanOrEqualTo(MAX_EPOCH_COUNT);
    assertThat(writtenNames.size()).isLessThanOrEqualTo(MAX_EPOCH_COUNT * MESSAGE_COUNT + 500);
    assertThat(countsByEpoch.get(largestEpoch))
        .isBetween((long) MESSAGE_COUNT, MESSAGE_COUNT + 500L);
  }

  @Test
  void enqueueThatHasTimedOutWritesNoFurtherItems() {
    script.configureQueue(QueueSettings.newBuilder().setMaxMessagesPerItem(1));
    List<NewMessage> messages =
        Stream.generate(() -> script.createMessage("")).limit(MESSAGE_COUNT).toList();
    delayWrites();

    ClientCall enqueue =
        script.createEnqueue(QUEUE, messages).withTimeoutMillis(2_000).withRetries(false);
    assertThat(enqueue.awaitResponse().hasFailure()).isTrue();
    script.scheduler.runForMillis(30_000);

    assertThat(writtenNames.size()).isBetween(1, MESSAGE_COUNT / 10);
  }

  private void delayWrites() {
    script.cluster.setWriteDelayMillis(1_500);
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          if (request.isWrite() && request.names().getFirst().contains("/data/")) {
            writtenNames.add(request.names().getFirst());
          }
          return true;
        });
    // The sudden latency moves roots between the servers for a while.
    script.scheduler.runForMillis(30_000);
  }
}
