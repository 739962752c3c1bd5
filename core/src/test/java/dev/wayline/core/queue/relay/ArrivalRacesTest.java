package dev.wayline.core.queue.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Move;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.Outgoing;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.queue.partition.EnqueueRules;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Scripted races of the rules by which messages enter a partition. */
class ArrivalRacesTest {
  private static final Command.Enqueue ENQUEUE =
      Command.Enqueue.newBuilder()
          .addBatches(NewBatch.getDefaultInstance())
          .setSelector(7)
          .setIsUnpinned(true)
          .build();

  private static final RowKey MARK_KEY = RowKind.RELAY_MARK.toKey();

  private final RelayQueue source =
      new RelayQueue(new RelayQueue.Destination(RootId.forShard(0), 0));

  private List<OutgoingPart> lastSentParts = List.of();

  @Test
  void lateCopyOfARelayAddsNothingToItsSuccessor() {
    // The source's first owner sends part 1, and its next owner parts 1 and 2.
    Command.Relay first = createRelay(1);
    Command.Relay second = createRelay(1, 2);
    assertThat(selectNewParts(first, 0))
        .isEqualTo(new RelayRules.Selection(List.of(first.getPartsList()), Map.of(MARK_KEY, 1L)));
    assertThat(selectNewParts(second, 1))
        .isEqualTo(
            new RelayRules.Selection(List.of(List.of(second.getParts(1))), Map.of(MARK_KEY, 2L)));
    // A buffered copy of the first relay must not lower the mark.
    assertThat(selectNewParts(first, 2)).isEqualTo(new RelayRules.Selection(List.of(), Map.of()));
  }

  @Test
  void twoRelaysOfOneSourceInACommandAddEachPartOnce() {
    Command.Relay second = createRelay(1, 2);
    assertThat(
            RelayRules.selectNewParts(
                List.of(createRelay(1), second, createRelay(1)),
                List.of(MARK_KEY, MARK_KEY, MARK_KEY),
                List.of(0L, 0L, 0L)))
        .isEqualTo(new RelayRules.Selection(List.of(second.getPartsList()), Map.of(MARK_KEY, 2L)));
  }

  @Test
  void confirmationDropsOnlyThePartsThatWereSent() {
    addPart(1, 10, 1, false);
    assertThat(startRelay()).containsExactly(1L);
    addPart(2, 10, 1, false);
    assertThat(source.isReady()).isFalse();
    source.confirmRelay(lastSentParts, _ -> {});
    assertThat(source.isReady()).isTrue();
    assertThat(source.isUrgent()).isFalse();
    // A move ends the wait for a turn, but does not overtake the follow-up.
    addPart(3, 10, 1, true);
    assertThat(source.isUrgent()).isTrue();
    assertThat(startRelay()).containsExactly(2L, 3L);
    source.confirmRelay(lastSentParts, _ -> {});
    assertThat(source.isEmpty()).isTrue();
  }

  @Test
  void secondRelayOfMovesRepeatsTheFirstAndEachPartIsConfirmedOnce() {
    List<Long> confirmedNumbers = new ArrayList<>();
    addPart(1, 10, 1, true);
    List<OutgoingPart> first = source.startRelay();
    assertThat(source.canOverlap()).isFalse();
    addPart(2, 10, 1, true);
    assertThat(source.canOverlap()).isTrue();
    assertThat(startRelay()).containsExactly(1L, 2L);
    addPart(3, 10, 1, true);
    assertThat(source.canOverlap()).isFalse();

    // The second reply overtakes the first.
    source.confirmRelay(lastSentParts, part -> confirmedNumbers.add(part.number));
    source.confirmRelay(first, part -> confirmedNumbers.add(part.number));

    assertThat(confirmedNumbers).containsExactly(1L, 2L);
    assertThat(startRelay()).containsExactly(3L);
    addPart(4, 1 << 20, 1, true);
    assertThat(source.canOverlap()).isFalse();
  }

  @Test
  void sourceThatIsBehindDoesNotPause() {
    addPart(1, RelayQueue.MAX_RELAY_BYTES, 1, false);
    addPart(2, 10, 1, false);
    assertThat(startRelay()).containsExactly(1L);
    source.confirmRelay(lastSentParts, _ -> {});
    assertThat(source.isUrgent()).isTrue();
    assertThat(startRelay()).containsExactly(2L);
  }

  @Test
  void relayIsLimitedByItsMessageCount() {
    for (int number = 1; number <= 3; number++) {
      addPart(number, 10, RelayQueue.MAX_RELAY_MESSAGE_COUNT / 2, false);
    }
    assertThat(startRelay()).containsExactly(1L, 2L);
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

  private void addPart(long number, int byteCount, int messageCount, boolean isMove) {
    Outgoing header = Outgoing.newBuilder().setMessageCount(messageCount).setIsMove(isMove).build();
    source.addPart(new OutgoingPart(number, header, byteCount));
  }

  private List<Long> startRelay() {
    lastSentParts = source.startRelay();
    return Lists.transform(lastSentParts, part -> part.number);
  }

  private static RelayRules.Selection selectNewParts(Command.Relay relay, long mark) {
    return RelayRules.selectNewParts(List.of(relay), List.of(MARK_KEY), List.of(mark));
  }

  private static Command.Relay createRelay(long... numbers) {
    Command.Relay.Builder relay = Command.Relay.newBuilder();
    for (long number : numbers) {
      relay.addPartsBuilder().setQueue("queue").setNumber(number);
    }
    return relay.build();
  }
}
