package dev.wayline.core.queue.enqueue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class UniqueIdRulesTest {
  @Test
  void storedAndRepeatedIdsAreRemovedAndGetTheirOriginalsSequences() {
    List<NewMessage> messages =
        IntStream.range(0, 5)
            .mapToObj(
                index -> NewMessage.newBuilder().setKey("k" + index).setDelayMs(index / 4).build())
            .toList();
    // Message 1 has no ID, and ID 7 is stored.
    List<Command.UniqueId> ids =
        List.of(createId(0, 7), createId(2, 8), createId(3, 9), createId(4, 8));

    BitSet duplicateIndexes = UniqueIdRules.findDuplicates(ids, id -> id.getHigh() == 7);
    List<NewBatch> batches =
        UniqueIdRules.removeMessages(EnqueuedBatches.encodeMessages(messages), duplicateIndexes);

    assertThat(duplicateIndexes.stream()).containsExactly(0, 4);
    assertThat(batches).hasSize(1);
    assertThat(EnqueuedBatches.decodeMessages(batches)).isEqualTo(messages.subList(1, 4));
    Outcome outcome =
        Outcome.newBuilder()
            .setFirstSequence(100)
            .addAllDuplicateIndexes(List.of(0, 4))
            .addAllOriginalSequences(List.of(42L, 101L))
            .build();
    assertThat(UniqueIdRules.listSequences(outcome, 5)).containsExactly(42, 100, 101, 102, 101);
  }

  private static Command.UniqueId createId(int messageIndex, long digest) {
    return Command.UniqueId.newBuilder().setMessageIndex(messageIndex).setHigh(digest).build();
  }
}
