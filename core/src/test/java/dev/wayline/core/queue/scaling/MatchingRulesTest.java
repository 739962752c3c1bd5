package dev.wayline.core.queue.scaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.queue.scaling.MatchingRules.Move;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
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

    assertThat(MatchingRules.moveIdleConsumers(List.of(busy, busy, behind), 0, 3))
        .hasSize(2)
        .allMatch(move -> move.transfer().getConsumerCount() <= 175);
  }

  @Test
  void onlyConsumerGoesToTheLargestBacklog() {
    assertThat(moveIdleConsumers(createIdle(1), createUnserved(1), createUnserved(5)))
        .containsExactly("1 from 0 to 2");
  }

  @Test
  void deepBacklogsShareTheSpareConsumers() {
    assertThat(
            moveIdleConsumers(createIdle(12), createUnserved(1_000_000), createUnserved(1_000_000)))
        .containsExactly("4 from 0 to 1", "4 from 0 to 2");
  }

  @Test
  void batchSizeLimitsTheTransfer() {
    PartitionLoad idle = createIdle(8).toBuilder().setBatchSize(10).build();

    assertThat(moveIdleConsumers(idle, createUnserved(25), createIdle(0), createIdle(0)))
        .containsExactly("3 from 0 to 1");
  }

  @Test
  void onlyAnUnservedPartitionGetsAnEvenShare() {
    assertThat(moveIdleConsumers(createIdle(20), createIdle(0))).isEmpty();
    assertThat(moveIdleConsumers(createIdle(20), createUnserved(1)))
        .containsExactly("10 from 0 to 1");
  }

  @Test
  void throttledPartitionGetsNoConsumersAndKeepsAnEvenShare() {
    assertThat(moveIdleConsumers(createThrottled(900), createThrottled(0))).isEmpty();
    assertThat(moveIdleConsumers(createThrottled(500), createThrottled(400), createUnserved(5000)))
        .containsExactly("200 from 0 to 2", "100 from 1 to 2");
  }

  @Test
  void consumersInTransitCountTowardTheEvenShare() {
    List<PartitionLoad> loads =
        List.of(createThrottled(600), MatchingRules.UNMATCHED_LOAD, createUnserved(5000));

    assertThat(describeMoves(MatchingRules.moveIdleConsumers(loads, 900, 3)))
        .containsExactly("100 from 0 to 2");
  }

  @Test
  void busyConsumerVisitsTheStarvedPartitionThatDeliveredLeastRecently() {
    PartitionLoad served =
        createUnserved(100).toBuilder()
            .setDequeuesPerSecond(8)
            .setBatchSize(1)
            .setHasDeliveries(true)
            .build();
    PartitionLoad starved = createUnserved(1);
    RandomGenerator random = new SplittableRandom(1);

    assertThat(MatchingRules.moveBusyConsumers(List.of(served, served), List.of(9L, 5L), random))
        .isEmpty();
    assertThat(
            describeMoves(
                MatchingRules.moveBusyConsumers(
                    List.of(served, starved, starved), List.of(9L, 5L, 3L), random)))
        .containsExactly("1 from 0 to 2");
  }

  @Test
  void busyConsumersMoveOnlyToAMuchLongerBacklog() {
    PartitionLoad.Builder busy =
        PartitionLoad.newBuilder().setDequeuesPerSecond(160).setBatchSize(1).setHasDeliveries(true);
    PartitionLoad oneSecond = busy.setUnservedCount(160).build();
    PartitionLoad twoSeconds = busy.setUnservedCount(320).build();
    PartitionLoad fourSeconds = busy.setUnservedCount(640).build();
    RandomGenerator random = new SplittableRandom(1);

    assertThat(
            MatchingRules.moveBusyConsumers(
                List.of(oneSecond, twoSeconds), List.of(0L, 0L), random))
        .isEmpty();
    assertThat(
            describeMoves(
                MatchingRules.moveBusyConsumers(
                    List.of(oneSecond, fourSeconds), List.of(0L, 0L), random)))
        .containsExactly("11 from 0 to 1");
  }

  @Test
  void transfersOfBusyConsumersGrowWithThePartitions() {
    PartitionLoad.Builder busy =
        PartitionLoad.newBuilder().setDequeuesPerSecond(160).setBatchSize(1).setHasDeliveries(true);
    List<PartitionLoad> loads =
        IntStream.range(0, 256)
            .mapToObj(index -> busy.setUnservedCount(index < 128 ? 0 : 10 * index).build())
            .toList();

    List<MatchingRules.Move> moves =
        MatchingRules.moveBusyConsumers(
            loads, Collections.nCopies(256, 0L), new SplittableRandom(1));

    assertThat(moves)
        .extracting(move -> move.transfer().getTargetPartition())
        .hasSize(64)
        .doesNotHaveDuplicates()
        .allMatch(index -> index >= 256 - 64);
    assertThat(moves)
        .extracting(MatchingRules.Move::sourceIndex)
        .doesNotHaveDuplicates()
        .allMatch(index -> index < 128);
  }

  @Test
  void untouchedBacklogIsNotReportedAgain() {
    PartitionLoad assumed = createUnserved(7);

    assertThat(MatchingRules.isDifferent(assumed, createUnserved(8))).isFalse();
    assertThat(MatchingRules.isDifferent(assumed, createIdle(0))).isTrue();
  }

  private static PartitionLoad createIdle(int consumerCount) {
    return PartitionLoad.newBuilder().setIdleConsumerCount(consumerCount).setBatchSize(1).build();
  }

  private static PartitionLoad createThrottled(int consumerCount) {
    return createIdle(consumerCount).toBuilder()
        .setIsThrottled(true)
        .setWorkPerSecond(5000)
        .build();
  }

  private static PartitionLoad createUnserved(int messageCount) {
    return PartitionLoad.newBuilder().setUnservedCount(messageCount).build();
  }

  private static List<String> moveIdleConsumers(PartitionLoad... loads) {
    return describeMoves(MatchingRules.moveIdleConsumers(List.of(loads), 0, loads.length));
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
