package dev.wayline.core.queue.delivery;

import static dev.wayline.core.proto.MessagePriority.HIGH;
import static dev.wayline.core.proto.MessagePriority.LOW;
import static dev.wayline.core.proto.MessagePriority.NORMAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.proto.Transfer;
import dev.wayline.core.queue.scaling.MatchingRules.Move;
import dev.wayline.core.queue.scaling.PriorityMatchingRules;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PriorityMatchingTest {
  private static final Transfer TO_LOW =
      Transfer.newBuilder()
          .setTargetPartition(3)
          .setConsumerCount(1000)
          .setTargetPriority(LOW)
          .build();
  private static final Transfer TO_HIGH =
      TO_LOW.toBuilder().setTargetPriority(HIGH).setIsForPriority(true).build();

  private final ConsumerRedirects transfers = new ConsumerRedirects();

  @Test
  void queueWithoutPrioritiesKeepsItsLoadsAndMoves() {
    List<PartitionLoad> loads = List.of(createLoad(NORMAL, 9, 0), createLoad(NORMAL, 9, 100));
    assertThat(PriorityMatchingRules.hideLowerPriorities(loads)).isSameAs(loads);
    assertThat(planMoves(loads)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "100, 1"})
  void oneMessageAsksEverySlowSourceButOnlyOneFastSource(int dequeuesPerSecond, int expectedCount) {
    PartitionLoad source = createLoad(LOW, 500, dequeuesPerSecond);
    assertThat(planMoves(List.of(source, source, createLoad(NORMAL, 1, 0))))
        .hasSize(expectedCount)
        .allMatch(
            move ->
                move.transfer().getTargetPartition() == 2
                    && move.transfer().getConsumerCount() == 1);
  }

  @Test
  void homePartitionWithoutConsumersSendsOnlyTheDequeuesThatStartThere() {
    PartitionLoad initialPartition =
        createLoad(LOW, 500, 0).toBuilder().clearHasDeliveries().build();
    transfers.addTransfer(
        planMoves(List.of(initialPartition, createLoad(HIGH, 9, 0))).getFirst().transfer());
    assertThat(countTransfers(LOW, 0)).isZero();
    assertThat(transfers.pollTarget(LOW, false, 0)).isEqualTo(1);
  }

  @Test
  void eachTargetNamesTheNextOne() {
    assertThat(planMoves(List.of(createLoad(HIGH, 3, 0), createLoad(HIGH, 3, 0))))
        .map(move -> List.of(move.sourceIndex(), move.transfer().getTargetPartition()))
        .containsExactlyInAnyOrder(List.of(0, 1), List.of(1, 0));
  }

  @Test
  void idleConsumersSeeOnlyTheHighestPriority() {
    assertThat(
            PriorityMatchingRules.hideLowerPriorities(
                List.of(createLoad(NORMAL, 500, 0), createLoad(HIGH, 1, 0))))
        .extracting(PartitionLoad::getUnservedCount)
        .containsExactly(0, 1);
  }

  @Test
  void partitionWithTheLowerPriorityKeepsItsShare() {
    transfers.addTransfer(TO_HIGH);
    assertThat(countTransfers(LOW, 0)).isEqualTo(160);
  }

  @Test
  void partitionWithTheHigherPriorityYieldsThatShare() {
    transfers.addTransfer(TO_LOW);
    assertThat(countTransfers(HIGH, 0)).isEqualTo(10);
    assertThat(countTransfers(LOW, 0)).isEqualTo(170);
  }

  @Test
  void transferForAPriorityNeedsItsReasonAndExpires() {
    transfers.addTransfer(TO_HIGH);
    assertThat(countTransfers(HIGH, 0)).isZero();
    assertThat(countTransfers(LOW, ConsumerRedirects.PRIORITY_TRANSFER_MILLIS)).isZero();
    assertThat(transfers.isEmpty()).isTrue();
  }

  /** Returns how many of 170 dequeues are sent away. */
  private long countTransfers(MessagePriority localPriority, long clockMillis) {
    return IntStream.range(0, 170)
        .filter(
            _ ->
                transfers.pollTarget(localPriority, true, clockMillis)
                    != ConsumerRedirects.NO_TARGET)
        .count();
  }

  private static List<Move> planMoves(List<PartitionLoad> loads) {
    return PriorityMatchingRules.addPriorityMoves(loads, List.of(), 1, new Random(1));
  }

  private static PartitionLoad createLoad(
      MessagePriority priority, int unservedCount, int dequeuesPerSecond) {
    return PartitionLoad.newBuilder()
        .setTopPriority(priority)
        .setUnservedCount(unservedCount)
        .setHasDeliveries(true)
        .setDequeuesPerSecond(dequeuesPerSecond)
        .build();
  }
}
