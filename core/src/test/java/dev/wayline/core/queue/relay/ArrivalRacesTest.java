package dev.wayline.core.queue.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Move;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.queue.partition.EnqueueRules;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scripted races of the rules by which messages enter a partition. */
class ArrivalRacesTest {
  private static final Command.Enqueue ENQUEUE =
      Command.Enqueue.newBuilder()
          .addBatches(NewBatch.getDefaultInstance())
          .setSelector(7)
          .setIsUnpinned(true)
          .build();

  private final RelayQueue source = new RelayQueue();

  @Test
  void lateCopyOfARelayAddsNothingToItsSuccessor() {
    // The source's first owner sends part 1, and the destination starts to stage it.
    Command.Relay first = createRelay(1);
    assertThat(RelayRules.selectNewParts(first, 0)).containsExactly(first.getPartsList());

    // Its next owner sends parts 1 and 2, which are staged while the mark is still 0.
    Command.Relay second = createRelay(1, 2);
    assertThat(RelayRules.decideRelay(first, 0, 0)).isEqualTo(new RelayRules.Accept(1));
    assertThat(RelayRules.decideRelay(second, 0, 1)).isEqualTo(new RelayRules.Restart());

    assertThat(RelayRules.selectNewParts(second, 1)).containsExactly(List.of(second.getParts(1)));
    assertThat(RelayRules.decideRelay(second, 1, 1)).isEqualTo(new RelayRules.Accept(2));

    // A buffered copy of the first relay must not lower the mark.
    assertThat(RelayRules.decideRelay(first, 2, 2)).isEqualTo(new RelayRules.Duplicate());
  }

  @Test
  void confirmationDropsOnlyTheRowsThatWereSent() {
    source.addRow(new RelayQueue.PendingRow(1, 10, 1, false));
    assertThat(source.pollEffect(0, RelayQueue.INTERVAL_MILLIS))
        .isEqualTo(new RelayQueue.Send(List.of(1L)));

    source.addRow(new RelayQueue.PendingRow(2, 10, 1, false));
    assertThat(source.pollEffect(50, RelayQueue.INTERVAL_MILLIS))
        .isEqualTo(new RelayQueue.AwaitReply());
    source.confirmRelay();
    assertThat(source.pollEffect(100, RelayQueue.INTERVAL_MILLIS))
        .isEqualTo(new RelayQueue.Pause(200));

    // A move ends the pause, but does not overtake the follow-up.
    source.addRow(new RelayQueue.PendingRow(3, 10, 1, true));
    assertThat(source.pollEffect(150, RelayQueue.INTERVAL_MILLIS))
        .isEqualTo(new RelayQueue.Send(List.of(2L, 3L)));
    source.confirmRelay();
    assertThat(source.pollEffect(450, RelayQueue.INTERVAL_MILLIS))
        .isEqualTo(new RelayQueue.Finish());
  }

  @Test
  void sourceThatIsBehindDoesNotPause() {
    source.addRow(new RelayQueue.PendingRow(1, RelayQueue.MAX_RELAY_BYTES, 1, false));
    source.addRow(new RelayQueue.PendingRow(2, 10, 1, false));

    assertThat(source.pollEffect(0, RelayQueue.INTERVAL_MILLIS))
        .isEqualTo(new RelayQueue.Send(List.of(1L)));
    source.confirmRelay();
    assertThat(source.pollEffect(1, RelayQueue.INTERVAL_MILLIS))
        .isEqualTo(new RelayQueue.Send(List.of(2L)));
  }

  @Test
  void relayIsLimitedByItsMessageCount() {
    for (int number = 1; number <= 3; number++) {
      source.addRow(
          new RelayQueue.PendingRow(number, 10, RelayQueue.MAX_RELAY_MESSAGE_COUNT / 2, false));
    }

    assertThat(source.pollEffect(0, RelayQueue.INTERVAL_MILLIS))
        .isEqualTo(new RelayQueue.Send(List.of(1L, 2L)));
  }

  @Test
  void enqueueFollowsItsPartitionThroughRetirementAndReopening() {
    QueueEntry.Builder queue =
        QueueEntry.newBuilder().setVersion(1).setPartitionCount(2).setPartitionIndexLimit(2);
    assertThat(decideEnqueue(queue, 0, false)).isEqualTo(new EnqueueRules.Append());

    // While the item is being written, partition 1 is retired and closes at version 2.
    queue.setVersion(2).setPartitionCount(1);
    assertThat(EnqueueRules.mayStore(queue.build(), 1, 2, ENQUEUE.getBatchesList())).isFalse();
    assertThat(decideEnqueue(queue, 2, false)).isEqualTo(new EnqueueRules.Redirect(0));

    queue.setVersion(3).setPartitionCount(4).setPartitionIndexLimit(4);
    assertThat(decideEnqueue(queue, 2, false)).isEqualTo(new EnqueueRules.Append());
    assertThat(decideEnqueue(queue, 2, true)).isEqualTo(new EnqueueRules.Redirect(3));
  }

  @Test
  void onlyNewMessagesCreateADeletedQueueAgain() {
    QueueEntry.Builder queue =
        QueueEntry.newBuilder()
            .setVersion(2)
            .setPartitionCount(2)
            .setPartitionIndexLimit(2)
            .setDeleted(true);
    NewBatch moved = NewBatch.newBuilder().setMove(Move.getDefaultInstance()).build();

    assertThat(decideEnqueue(queue, 0, false)).isEqualTo(new EnqueueRules.Open());
    assertThat(EnqueueRules.mayStore(queue.build(), 1, 0, List.of(moved))).isTrue();
  }

  private static EnqueueRules.Decision decideEnqueue(
      QueueEntry.Builder queue, long closedVersion, boolean isOverloaded) {
    return EnqueueRules.decideEnqueue(
        QueueRoutes.of(Format.getDefaultInstance(), queue.build()),
        1,
        closedVersion,
        isOverloaded,
        ENQUEUE);
  }

  private static Command.Relay createRelay(long... numbers) {
    Command.Relay.Builder relay = Command.Relay.newBuilder();
    for (long number : numbers) {
      relay.addPartsBuilder().setQueue("queue").setNumber(number);
    }
    return relay.build();
  }
}
