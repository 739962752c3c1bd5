package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.node.BucketFormat;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.StoredRows;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each statistic of a queue, summed over its partitions. */
@ParameterizedClass
@CsvSource({"OBJECTS, 1", "OBJECTS, 4", "PACKED, 1", "PACKED, 4"})
final class QueueStatisticsTest {
  private final ScriptedCluster script;

  QueueStatisticsTest(Layout layout, int partitionCount) {
    script = new ScriptedCluster(layout);
    script.configureQueue(
        QueueSettings.newBuilder().setPartitions(partitionCount).setMaxAttempts(2));
    assertThat(script.getStatistics().getPartitionCount()).isEqualTo(partitionCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "key"})
  void messageIsInExactlyOneCountThroughoutItsLife(String key) {
    script
        .createEnqueue(
            QUEUE, List.of(script.createMessage(key).toBuilder().setDelayMs(5_000).build()))
        .awaitSuccess();
    assertThat(describeCountsAfter(0)).isEqualTo("delayed_count: 1");
    assertThat(describeCountsAfter(5_000)).isEqualTo("ready_count: 1");

    Delivery delivery = dequeueMessage();
    assertThat(describeCountsAfter(0)).isEqualTo("in_flight_count: 1");
    script.createNack(delivery, 5_000).awaitSuccess();
    assertThat(describeCountsAfter(500)).isEqualTo("delayed_count: 1");
    script.createNack(dequeueMessage(), 0).awaitSuccess();
    assertThat(describeCountsAfter(500)).isEqualTo("dead_count: 1");
    assertThat(script.getStatistics().getOldestAgeMs()).isZero();

    script.clients.createCall(RedriveQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    assertThat(describeCountsAfter(0)).isEqualTo("ready_count: 1");
    script.dequeueMessages(newDequeue(QUEUE).setVisibilityMs(2_000));
    assertThat(describeCountsAfter(2_500)).isEqualTo("ready_count: 1");
    script.createAck(QUEUE, List.of(dequeueMessage())).awaitSuccess();
    assertThat(describeCountsAfter(500)).isEmpty();
  }

  @Test
  void batchThatLeavesTheDelayedSubqueueIsSubtractedWhole() {
    List<NewMessage> messages =
        IntStream.rangeClosed(0, 10)
            .mapToObj(
                index ->
                    script.createMessage("").toBuilder()
                        .setDelayMs(index < 10 ? 100 : 3_600_000)
                        .build())
            .toList();
    script.createEnqueue(QUEUE, messages).awaitSuccess();
    assertThat(describeCountsAfter(1_000)).isEqualTo("ready_count: 10 delayed_count: 1");

    List<Delivery> deliveries = script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(10));
    script.createAck(QUEUE, deliveries).awaitSuccess();
    assertThat(describeCountsAfter(0)).isEqualTo("delayed_count: 1");
  }

  @Test
  void dueMessagesCountAsReadyWhileTheyMove() {
    for (int count = 0; count < 10; count++) {
      List<NewMessage> messages =
          IntStream.range(0, 100)
              .mapToObj(_ -> script.createMessage("").toBuilder().setDelayMs(100).build())
              .toList();
      script.createEnqueue(QUEUE, messages).awaitSuccess();
    }
    script.scheduler.runForMillis(1_000);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(16));

    for (int count = 0; count < 5; count++) {
      assertThat(describeCountsAfter(0)).isEqualTo("ready_count: 1000");
    }
  }

  @Test
  void wrongDueCountOfAnEarlierReleaseIsRepaired() throws Exception {
    script
        .createEnqueue(
            QUEUE, List.of(script.createMessage("").toBuilder().setDelayMs(3_600_000).build()))
        .awaitSuccess();
    List<RowKey> changedKeys = new ArrayList<>();
    script.rewriteRoots(
        version -> {
          List<Row> rows = StoredRows.listInlineRows(version.getResident());
          for (int index = 0; index < rows.size(); index++) {
            if (rows.get(index).getEntry().getPartition().getDelayed().getMessageCount() > 0) {
              Entry.Builder entry = rows.get(index).getEntry().toBuilder();
              ByteString row = version.getResident().getRows(index);
              ByteString key = row.substring(0, row.size() - entry.build().getSerializedSize());
              entry.getPartitionBuilder().setDueCount(9);
              version.getResidentBuilder().setRows(index, key.concat(entry.build().toByteString()));
              changedKeys.add(rows.get(index).getKey());
            }
          }
        });

    assertThat(changedKeys).hasSize(1);
    assertThat(describeCountsAfter(0)).isEqualTo("delayed_count: 1");
  }

  @Test
  void blockedCountIsThePartOfReadyCountWhoseKeyIsHeld() {
    script.acquireKeys(List.of("held"));
    script.enqueueMessages(List.of("held", "held", "held"));
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(2_000))).isEmpty();
    script.enqueueMessages(List.of("free", ""));
    assertThat(describeCountsAfter(0)).isEqualTo("ready_count: 5 blocked_count: 3");

    script.cluster.killAllServers();
    script.cluster.startAllServers();
    assertThat(describeCountsAfter(10_000)).isEqualTo("ready_count: 5 blocked_count: 3");

    script.createRelease("held", 1).awaitSuccess();
    assertThat(describeCountsAfter(500)).isEqualTo("ready_count: 5");
  }

  @Test
  void consumerCountIsTheNumberOfWaitingCalls() {
    for (int index = 0; index < 5; index++) {
      script.clients.createCall(newDequeue(QUEUE)).start(_ -> {});
    }
    assertThat(describeCountsAfter(1_000)).isEqualTo("consumer_count: 5");
    script.enqueueMessage("");
    assertThat(describeCountsAfter(1_000)).isEqualTo("in_flight_count: 1 consumer_count: 4");
    assertThat(describeCountsAfter(20_000)).isEqualTo("in_flight_count: 1");
  }

  @Test
  void oldestAgeCountsFromTheEndOfTheDelayUntilTheAcknowledgement() {
    script
        .createEnqueue(
            QUEUE, List.of(script.createMessage("").toBuilder().setDelayMs(10_000).build()))
        .awaitSuccess();
    assertThat(readAgeSecondsAfter(5_000)).isZero();
    assertThat(readAgeSecondsAfter(25_000)).isEqualTo(20);
    Delivery oldest = dequeueMessage();
    script.enqueueMessage("");
    assertThat(readAgeSecondsAfter(10_000)).isBetween(30L, 31L);
    script.createAck(QUEUE, List.of(oldest)).awaitSuccess();
    assertThat(readAgeSecondsAfter(0)).isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({"'', '', 0", "'', '', 100", "a, b, 0"})
  void oldestAgeIncludesAMessageThatWasNackedAfterANewerOne(
      String olderKey, String newerKey, int delayMillis) {
    enqueueToFirstPartition(olderKey);
    Delivery older = dequeueMessage();
    script.scheduler.runForMillis(10_000);
    enqueueToFirstPartition(newerKey);
    script.createNack(dequeueMessage(), delayMillis).awaitSuccess();
    script.createNack(older, delayMillis).awaitSuccess();
    assertThat(readAgeSecondsAfter(200)).isBetween(10L, 12L);

    script.cluster.killAllServers();
    script.cluster.startAllServers();
    assertThat(readAgeSecondsAfter(10_000)).isBetween(19L, 23L);

    var deliveries = new ArrayList<Delivery>();
    while (deliveries.size() < 2) {
      deliveries.add(dequeueMessage());
    }
    deliveries.removeIf(delivery -> !delivery.getBody().equals(older.getBody()));
    script.createAck(QUEUE, deliveries).awaitSuccess();
    assertThat(readAgeSecondsAfter(0)).isBetween(9L, 13L);
  }

  @Test
  void oldestAgeIncludesARetryBehindANewerTaskOfItsKey() {
    enqueueToFirstPartition("key");
    Delivery older = dequeueMessage();
    script.scheduler.runForMillis(10_000);
    enqueueToFirstPartition("key");
    enqueueToFirstPartition("key");
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(1_000))).isEmpty();
    script.createNack(older, 2_000).awaitSuccess();
    dequeueMessage();
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setWaitMs(3_000))).isEmpty();

    assertThat(readAgeSecondsAfter(0)).isBetween(14L, 17L);
  }

  @Test
  void outgoingCountIsTheFollowUpsThatTheirQueueHasNotStored() {
    script.enqueueMessage("key");
    Delivery task = dequeueMessage();
    Format format =
        BucketFormat.buildFormat(
            0, script.cluster.getScenario().layout(), NodeConfig.DEFAULT_SHARD_COUNT);
    String destination =
        ObjectNames.getRootName(
            QueueRoutes.of(format, QueueEntry.newBuilder().setName("sink").build()).getRoot(0));
    script.cluster.setStoreRequestFilter((_, request) -> !request.names().contains(destination));
    script.createComplete(task, "sink", script.clients.createPayload(100)).awaitSuccess();
    assertThat(describeCountsAfter(1_000)).isEqualTo("outgoing_count: 1");

    script.cluster.setStoreRequestFilter((_, _) -> true);
    assertThat(describeCountsAfter(10_000)).isEmpty();
  }

  private void enqueueToFirstPartition(String key) {
    var enqueue =
        EnqueueRequest.newBuilder().setQueue(QUEUE).addMessages(script.createMessage(key));
    script.clients.createCall(enqueue.setPartition(0)).awaitSuccess();
  }

  private Delivery dequeueMessage() {
    return script.dequeueMessages(newDequeue(QUEUE)).getFirst();
  }

  private long readAgeSecondsAfter(long delayMillis) {
    script.scheduler.runForMillis(delayMillis);
    return script.getStatistics().getOldestAgeMs() / 1000;
  }

  /** Returns the counts that are not 0. */
  private String describeCountsAfter(long delayMillis) {
    script.scheduler.runForMillis(delayMillis);
    var counts =
        script.getStatistics().toBuilder()
            .clearQueue()
            .clearSettings()
            .clearPartitionCount()
            .clearOldestAgeMs();
    return counts.toString().strip().replace('\n', ' ');
  }
}
