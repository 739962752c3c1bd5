package dev.wayline.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.QueueEntry;
import org.junit.jupiter.api.Test;

/** Races between a queue's coordinators, its partitions and its operator. */
class CatalogRulesTest {
  private static final Command.Empty EMPTY = Command.Empty.getDefaultInstance();
  private static final int MAX_COUNT = 64;

  private QueueEntry queue = QueueEntry.newBuilder().setName("queue").build();

  @Test
  void firstUseCreatesOnePartitionAndALateCreationChangesNothing() {
    assertThat(deleteQueue().getVersion()).isZero();
    createQueue();
    assertCountAndIndexLimit(1, 1);
    assertThat(configureMinimum(4)).isEqualTo(createQueue());
    assertThat(deleteQueue()).isEqualTo(createQueue());
  }

  @Test
  void spanOutlastsTheCountUntilThePartitionsAreClosed() {
    growAndShrink();
    assertCountAndIndexLimit(1, 8);
    // Partition 2 still has a delayed message.
    reduceIndexLimit(queue, 3);
    assertCountAndIndexLimit(1, 3);
    reduceIndexLimit(queue, 1);
    assertCountAndIndexLimit(1, 1);
  }

  @Test
  void followUpBetweenClosingAndReductionKeepsTheSpan() {
    // The coordinator has closed partitions 1 to 7 at this version.
    QueueEntry closed = growAndShrink();
    // A follow-up reaches partition 5, which needs a higher version before it may store that.
    assertThat(openPartition(closed, 5).getVersion()).isGreaterThan(closed.getVersion());
    // The coordinator's reduction would now leave the follow-up outside the index limit.
    reduceIndexLimit(closed, 1);
    assertCountAndIndexLimit(1, 8);
  }

  @Test
  void followUpAfterTheReductionWidensTheSpanOnce() {
    QueueEntry closed = growAndShrink();
    reduceIndexLimit(closed, 1);
    QueueEntry opened = openPartition(closed, 5);
    assertCountAndIndexLimit(1, 6);
    // Copies of both commands arrive late.
    reduceIndexLimit(closed, 1);
    assertThat(openPartition(closed, 5)).isEqualTo(opened);
  }

  @Test
  void pausedCoordinatorCannotUndoItsSuccessorsGrowth() {
    QueueEntry stale = growAndShrink();
    setCount(queue, 12);
    reduceIndexLimit(stale, 1);
    setCount(stale, 2);
    assertCountAndIndexLimit(12, 12);
  }

  @Test
  void deletedQueueKeepsItsSpanAndAFollowUpCreatesItAgain() {
    configureMinimum(4);
    assertThat(deleteQueue().getDeleted()).isTrue();
    // Tasks in flight survive the purge, and their follow-ups must still be relayed.
    assertCountAndIndexLimit(1, 4);
    reduceIndexLimit(queue, QueueRoutes.getNeededIndexLimit(queue));
    assertCountAndIndexLimit(1, 0);
    assertThat(openPartition(QueueEntry.getDefaultInstance(), 2).getDeleted()).isFalse();
    assertCountAndIndexLimit(1, 3);
  }

  @Test
  void initialCountNeverChangesBecauseRetriesDependOnIt() {
    configureMinimum(4);
    setCount(queue, 9);
    deleteQueue();
    assertThat(configureMinimum(2).getInitialPartitionCount()).isEqualTo(4);
  }

  @Test
  void onlyALoweredMinimumShrinksAGrownQueue() {
    configureMinimum(2);
    setCount(queue, 9);
    configureMinimum(3);
    assertThat(configureMinimum(0).getSettings().getPartitions()).isEqualTo(3);
    assertCountAndIndexLimit(9, 9);
    configureMinimum(2);
    assertCountAndIndexLimit(2, 9);
    configureMinimum(256);
    assertCountAndIndexLimit(MAX_COUNT, MAX_COUNT);
  }

  private QueueEntry growAndShrink() {
    return setCount(setCount(createQueue(), 8), 1);
  }

  private QueueEntry createQueue() {
    return applyCommand(Command.newBuilder().setCreateQueue(EMPTY));
  }

  private QueueEntry deleteQueue() {
    return applyCommand(Command.newBuilder().setDeleteQueue(EMPTY));
  }

  private QueueEntry configureMinimum(int count) {
    return applyCommand(
        Command.newBuilder().setConfigureQueue(QueueSettings.newBuilder().setPartitions(count)));
  }

  private QueueEntry setCount(QueueEntry known, int count) {
    return applyCommand(Command.newBuilder().setQueue(known).setSetPartitionCount(count));
  }

  private void reduceIndexLimit(QueueEntry known, int partitionIndexLimit) {
    applyCommand(Command.newBuilder().setQueue(known).setReduceIndexLimit(partitionIndexLimit));
  }

  private QueueEntry openPartition(QueueEntry known, int index) {
    return applyCommand(Command.newBuilder().setQueue(known).setOpenPartition(index));
  }

  private QueueEntry applyCommand(Command.Builder command) {
    QueueEntry next = CatalogRules.applyCommand(queue, command.build(), MAX_COUNT);
    assertThat(next.getVersion()).isEqualTo(queue.getVersion() + (next.equals(queue) ? 0 : 1));
    queue = next;
    return next;
  }

  private void assertCountAndIndexLimit(int expectedCount, int expectedIndexLimit) {
    assertThat(queue.getPartitionCount()).as("partition_count").isEqualTo(expectedCount);
    assertThat(queue.getPartitionIndexLimit()).as("span").isEqualTo(expectedIndexLimit);
  }
}
