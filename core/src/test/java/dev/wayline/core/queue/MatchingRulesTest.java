package dev.wayline.core.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.queue.MatchingRules.Move;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class MatchingRulesTest {
  @Test
  void backlogTakesOnlyAFairShareOfBusyPartitionsConsumers() {
    PartitionLoad busy =
        PartitionLoad.newBuilder()
            .setIdleConsumerCount(300)
            .setWorkPerSecond(5000)
            .setBatchSize(10)
            .build();
    PartitionLoad behind = PartitionLoad.newBuilder().setUnservedCount(50_000).build();

    assertThat(MatchingRules.moveIdleConsumers(List.of(busy, busy, behind), 3))
        .hasSize(2)
        .allMatch(move -> move.transfer().getConsumerCount() <= 175);
  }

  @Test
  void onlyConsumerGoesToTheOldestMessages() {
    List<Move> moves =
        MatchingRules.moveIdleConsumers(
            List.of(createIdle(1), createUnserved(5, 100), createUnserved(1, 900)), 3);

    assertThat(describeMoves(moves)).containsExactly("1 from 0 to 2");
  }

  @Test
  void deepBacklogsShareTheIdleConsumers() {
    List<Move> moves =
        MatchingRules.moveIdleConsumers(
            List.of(createIdle(10), createUnserved(1_000_000, 900), createUnserved(1_000_000, 100)),
            3);

    assertThat(describeMoves(moves)).containsExactly("5 from 0 to 1", "5 from 0 to 2");
  }

  @Test
  void batchSizeLimitsTheTransfer() {
    PartitionLoad idle = createIdle(50).toBuilder().setBatchSize(10).build();

    assertThat(
            describeMoves(MatchingRules.moveIdleConsumers(List.of(idle, createUnserved(25, 0)), 2)))
        .containsExactly("3 from 0 to 1");
  }

  @Test
  void idleConsumersSpreadOnlyOverTheActivePartitionsOfABusyQueue() {
    PartitionLoad busy = createIdle(0).toBuilder().setWorkPerSecond(1).build();

    assertThat(
            MatchingRules.moveIdleConsumers(
                List.of(createIdle(20), createIdle(0), createIdle(0)), 2))
        .isEmpty();
    assertThat(
            describeMoves(
                MatchingRules.moveIdleConsumers(List.of(createIdle(20), busy, createIdle(0)), 2)))
        .containsExactly("10 from 0 to 1");
  }

  @Test
  void busyConsumerVisitsTheStarvedPartitionThatDeliveredLeastRecently() {
    PartitionLoad served =
        createUnserved(100, 1000).toBuilder()
            .setDequeuesPerSecond(8)
            .setHasDeliveries(true)
            .build();
    PartitionLoad starved = createUnserved(1, 1000);
    RandomGenerator random = new SplittableRandom(1);

    assertThat(MatchingRules.moveBusyConsumer(List.of(served, served), List.of(9L, 5L), random))
        .isEmpty();
    assertThat(
            describeMoves(
                MatchingRules.moveBusyConsumer(
                    List.of(served, starved, starved), List.of(9L, 5L, 3L), random)))
        .containsExactly("1 from 0 to 2");
  }

  @Test
  void untouchedBacklogIsNotReportedAgain() {
    PartitionLoad assumed = MatchingRules.extrapolateLoad(createUnserved(7, 100), 50_000);

    assertThat(MatchingRules.isDifferent(assumed, createUnserved(7, 50_100))).isFalse();
    assertThat(MatchingRules.isDifferent(assumed, createIdle(0))).isTrue();
  }

  private static PartitionLoad createIdle(int consumerCount) {
    return PartitionLoad.newBuilder().setIdleConsumerCount(consumerCount).setBatchSize(1).build();
  }

  private static PartitionLoad createUnserved(int messageCount, int delayMillis) {
    return PartitionLoad.newBuilder()
        .setUnservedCount(messageCount)
        .setDelayMs(delayMillis)
        .build();
  }

  private static List<String> describeMoves(List<Move> moves) {
    return moves.stream()
        .map(
            move ->
                "%d from %d to %d"
                    .formatted(
                        move.transfer().getConsumerCount(),
                        move.sourceIndex(),
                        move.transfer().getTargetPartition()))
        .toList();
  }
}
