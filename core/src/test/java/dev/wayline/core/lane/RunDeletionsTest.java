package dev.wayline.core.lane;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageId;
import dev.wayline.core.proto.Run;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunDeletionsTest {
  private static final int PARTITION_INDEX = 3;

  @Test
  void remainingMessagesKeepTheirIdsAndBodiesAfterRepeatedDeletions() {
    Entry run = deleteMessages(deleteMessages(createRun(), Set.of(0, 2)), Set.of(1, 3));

    assertThat(MessageRules.getLastSequence(run)).isEqualTo(6);
    assertThat(listIds(run)).containsExactly("3-2", "3-5");
    Entry compacted = RunDeletions.compactRun(run, run.getPayload().getData());
    assertThat(listIds(compacted)).containsExactly("3-2", "3-5");
    assertThat(compacted.getPayload().getData()).isEqualTo(encodeBodies("25"));
    assertThat(RunDeletions.hasDeletedMessages(compacted)).isFalse();
  }

  @Test
  void indexesCountFromTheFirstUndeliveredMessage() {
    Entry.Builder consumed = createRun().toBuilder();
    consumed
        .getRunBuilder()
        .setNextSequence(3)
        .setRemainingCount(4)
        .setOffset(encodeBodies("12").size());
    Entry run = deleteMessages(consumed.build(), Set.of(1));

    assertThat(listIds(run)).containsExactly("3-3", "3-5", "3-6");
    assertThat(RunDeletions.compactRun(run, run.getPayload().getData()).getPayload().getData())
        .isEqualTo(encodeBodies("356"));
  }

  @Test
  void deletionOfEveryMessageLeavesNoRow() {
    assertThat(RunDeletions.deleteMessages(PARTITION_INDEX, createRun(), Set.of(0, 1, 2, 3, 4, 5)))
        .isNull();
  }

  @Test
  void deletedIdAndIdOfAnotherPartitionAreNotFound() {
    NavigableSet<MessageId> ids = new TreeSet<>(MessageIds.ORDER);
    Stream.of("2-4", "3-2", "3-3", "3-7")
        .forEach(text -> ids.add(requireNonNull(MessageIds.parseId(text))));

    assertThat(MessageIds.findIds(PARTITION_INDEX, deleteMessages(createRun(), Set.of(1)), ids))
        .containsOnlyKeys(1)
        .containsValue(MessageIds.parseId("3-3"));
  }

  private static Entry createRun() {
    return Entry.newBuilder()
        .setPayload(Payloads.createInline(encodeBodies("123456")))
        .setRun(Run.newBuilder().setNextSequence(1).setRemainingCount(6))
        .build();
  }

  /** Returns a run's payload with a message for each character. */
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
    return Runs.encodeMessages(messages).getFirst().getData();
  }

  private static Entry deleteMessages(Entry run, Set<Integer> indexes) {
    return requireNonNull(RunDeletions.deleteMessages(PARTITION_INDEX, run, indexes));
  }

  private static List<String> listIds(Entry run) {
    return IntStream.range(0, MessageRules.countMessages(run))
        .mapToObj(index -> MessageIds.formatId(MessageIds.getId(PARTITION_INDEX, run, index)))
        .toList();
  }
}
