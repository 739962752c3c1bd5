package dev.wayline.core.queue.relay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.EnqueuedBatch;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.MoveTotals;
import dev.wayline.core.proto.Origin;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import dev.wayline.core.queue.storage.MessageIds;
import dev.wayline.core.queue.storage.MessageRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoveRulesTest {
  private static final long FIRST_SEQUENCE = 100;
  private static final int TASK_COUNT = 50;

  @Test
  void everyTaskKeepsItsIdThroughTwoSplits() {
    Map<String, Long> sequencesByKey = new HashMap<>();
    Entry staying = createBatch();
    for (int partitionCount : List.of(2, 4)) {
      MoveRules.Split split = (MoveRules.Split) splitEnqueuedBatch(0, partitionCount, staying);
      split
          .batchesByPartition()
          .values()
          .forEach(
              batch ->
                  collectIds(
                      batch.getData(),
                      batch.getMessageCount(),
                      batch.getMove().getOrigin(),
                      sequencesByKey));
      staying = requireNonNull(split.remainder());
      assertThat(MessageRules.getLastSequence(staying)).isEqualTo(FIRST_SEQUENCE + TASK_COUNT - 1);
    }
    assertThat(splitEnqueuedBatch(0, 4, staying)).isEqualTo(new MoveRules.Stay());
    collectIds(
        staying.getPayload().getData(),
        staying.getEnqueuedBatch().getRemainingCount(),
        staying.getEnqueuedBatch().getOrigin(),
        sequencesByKey);

    assertThat(sequencesByKey)
        .hasSize(TASK_COUNT)
        .allSatisfy(
            (key, sequence) ->
                assertThat(sequence).isEqualTo(FIRST_SEQUENCE + Long.parseLong(key)));
  }

  @Test
  void runThatHasMovedStays() {
    Entry moved =
        Entry.newBuilder()
            .setEnqueuedBatch(
                EnqueuedBatch.newBuilder().setOrigin(Origin.newBuilder().setPartition(3)))
            .build();

    assertThat(MoveRules.isMovable(moved, 1)).isFalse();
    assertThat(MoveRules.isMovable(moved, 3)).isTrue();
  }

  @Test
  void packedTasksWaitUntilEveryShardHasAPartition() {
    assertThat(splitEnqueuedBatch(8, 4, createBatch())).isEqualTo(new MoveRules.AwaitGrowth());
    assertThat(splitEnqueuedBatch(8, 8, createBatch())).isInstanceOf(MoveRules.Split.class);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          sent, received, floor, expected
             9,        4,     0,        5
             4,        9,     0,       -5
             9,        4,  1000,        0
          1003,        4,  1000,        3
          """)
  void countsInTransitOnlyWithinTheSpanAndTheGeneration(
      long sent, long received, long numberFloor, long expectedCount) {
    long sentBeyondIndexLimit = numberFloor + 77;
    List<MoveTotals> totals =
        List.of(
            MoveTotals.newBuilder().addSent(0).addSent(sent).addSent(sentBeyondIndexLimit).build(),
            MoveTotals.newBuilder().addReceived(received).build());

    assertThat(MoveRules.countInTransit(totals, numberFloor)).isEqualTo(expectedCount);
  }

  private static Entry createBatch() {
    List<NewMessage> tasks =
        IntStream.range(0, TASK_COUNT)
            .mapToObj(index -> NewMessage.newBuilder().setKey(Integer.toString(index)).build())
            .toList();
    return Entry.newBuilder()
        .setPayload(
            Payloads.createInline(EnqueuedBatches.encodeMessages(tasks).getFirst().getData()))
        .setEnqueuedBatch(
            EnqueuedBatch.newBuilder()
                .setNextSequence(FIRST_SEQUENCE)
                .setRemainingCount(TASK_COUNT))
        .build();
  }

  private static MoveRules.Decision splitEnqueuedBatch(
      int shardCount, int partitionCount, Entry batch) {
    QueueRoutes routes =
        QueueRoutes.of(
            Format.newBuilder().setShardCount(shardCount).build(),
            QueueEntry.newBuilder().setPartitionCount(partitionCount).build());
    return MoveRules.splitEnqueuedBatch(
        routes,
        0,
        key -> routes.selectIndex(partitionCount, 0, key),
        batch,
        batch.getPayload().getData());
  }

  private static void collectIds(
      ByteString data, int count, Origin origin, Map<String, Long> sequencesByKey) {
    EnqueuedBatches.Reader reader = new EnqueuedBatches.Reader(data, 0);
    for (int followingCount = count - 1; followingCount >= 0; followingCount--) {
      long sequence = MessageIds.sliceOrigin(origin, 1, followingCount).getLastSequence();
      assertThat(sequencesByKey.put(reader.readMessage().key(), sequence)).isNull();
    }
  }
}
