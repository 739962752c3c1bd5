package dev.wayline.core.queue.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.EnqueuedBatch;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageId;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchDeletionsTest {
  private static final int PARTITION_INDEX = 3;

  @Test
  void remainingMessagesKeepTheirIdsAndBodiesAfterRepeatedDeletions() {
    Entry batch = deleteMessages(deleteMessages(createBatch(), Set.of(0, 2)), Set.of(1, 3));

    assertThat(MessageRules.getLastSequence(batch)).isEqualTo(6);
    assertThat(listIds(batch)).containsExactly("3-2", "3-5");
    Entry compacted = BatchDeletions.compactBatch(batch, batch.getPayload().getData());
    assertThat(listIds(compacted)).containsExactly("3-2", "3-5");
    assertThat(compacted.getPayload().getData()).isEqualTo(encodeBodies("25"));
    assertThat(BatchDeletions.hasDeletedMessages(compacted)).isFalse();
  }

  @Test
  void indexesCountFromTheFirstUndeliveredMessage() {
    Entry.Builder consumed = createBatch().toBuilder();
    consumed
        .getEnqueuedBatchBuilder()
        .setNextSequence(3)
        .setRemainingCount(4)
        .setOffset(encodeBodies("12").size());
    Entry batch = deleteMessages(consumed.build(), Set.of(1));

    assertThat(listIds(batch)).containsExactly("3-3", "3-5", "3-6");
    assertThat(
            BatchDeletions.compactBatch(batch, batch.getPayload().getData()).getPayload().getData())
        .isEqualTo(encodeBodies("356"));
  }

  @Test
  void deletionOfEveryMessageLeavesNoRow() {
    assertThat(
            BatchDeletions.deleteMessages(PARTITION_INDEX, createBatch(), Set.of(0, 1, 2, 3, 4, 5)))
        .isNull();
  }

  @Test
  void deletedIdAndIdOfAnotherPartitionAreNotFound() {
    NavigableSet<MessageId> ids = new TreeSet<>(MessageIds.ORDER);
    Stream.of("2-4", "3-2", "3-3", "3-7")
        .forEach(text -> ids.add(requireNonNull(MessageIds.parseId(text))));

    assertThat(MessageIds.findIds(PARTITION_INDEX, deleteMessages(createBatch(), Set.of(1)), ids))
        .containsOnlyKeys(1)
        .containsValue(MessageIds.parseId("3-3"));
  }

  private static Entry createBatch() {
    return Entry.newBuilder()
        .setPayload(Payloads.createInline(encodeBodies("123456")))
        .setEnqueuedBatch(EnqueuedBatch.newBuilder().setNextSequence(1).setRemainingCount(6))
        .build();
  }

  /** Returns a batch's payload with a message for each character. */
  private static ByteString encodeBodies(String bodies) {
    List<NewMessage> messages =
        bodies
            .chars()
            .mapToObj(
                body ->
                    NewMessage.newBuilder()
                        .setBody(ByteString.copyFromUtf8(Character.toString(body)))
                        .build())
            .toList();
    return EnqueuedBatches.encodeMessages(messages).getFirst().getData();
  }

  private static Entry deleteMessages(Entry batch, Set<Integer> indexes) {
    return requireNonNull(BatchDeletions.deleteMessages(PARTITION_INDEX, batch, indexes));
  }

  private static List<String> listIds(Entry batch) {
    return IntStream.range(0, MessageRules.countMessages(batch))
        .mapToObj(index -> MessageIds.formatId(MessageIds.getId(PARTITION_INDEX, batch, index)))
        .toList();
  }
}
