package dev.wayline.core.queue.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageFilter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListingRulesTest {
  private static final MessageFilter FIRST_ROUND =
      MessageFilter.newBuilder().addLastSequences(10).addLastSequences(20).build();
  private static final MessageFilter SECOND_ROUND =
      FIRST_ROUND.toBuilder().setSelectsArrivals(true).build();

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "stayed,                     0, 10, 0, 10, true,  false",
    "arrived before the listing, 0, 10, 1, 20, true,  false",
    "arrived during it,          0, 11, 1, 20, false, true",
    "arrived in a new partition, 2, 1,  1, 20, false, true",
    "enqueued during it,         0, 11, 0, 11, false, false",
    "enqueued and moved,         0, 11, 1, 21, false, false"
  })
  void eachOlderRowIsInOneRound(
      String description,
      int partitionIndex,
      long sequence,
      int idPartition,
      long idSequence,
      boolean isInFirst,
      boolean isInSecond) {
    Entry.Builder batch = Entry.newBuilder();
    batch
        .getEnqueuedBatchBuilder()
        .setNextSequence(sequence)
        .setRemainingCount(1)
        .getOriginBuilder()
        .setPartition(idPartition)
        .setLastSequence(idSequence);

    assertThat(ListingRules.isInRound(FIRST_ROUND, partitionIndex, batch.build()))
        .as(description)
        .isEqualTo(isInFirst);
    assertThat(ListingRules.isInRound(SECOND_ROUND, partitionIndex, batch.build()))
        .as(description)
        .isEqualTo(isInSecond);
  }

  @Test
  void positionInARunSurvivesTheDeliveryOfItsFirstMessages() {
    Entry.Builder batch = Entry.newBuilder();
    batch.getEnqueuedBatchBuilder().setNextSequence(1).setRemainingCount(10);
    assertThat(ListingRules.countBefore(0, batch.build(), 6)).isEqualTo(5);
    batch.getEnqueuedBatchBuilder().setNextSequence(4).setRemainingCount(7);
    assertThat(ListingRules.countBefore(0, batch.build(), 6)).isEqualTo(2);
  }
}
