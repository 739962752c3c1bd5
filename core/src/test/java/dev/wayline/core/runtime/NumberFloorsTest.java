package dev.wayline.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.node.BucketRecovery;
import dev.wayline.core.proto.Format;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NumberFloorsTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long START_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
  private static final long END_MILLIS = Instant.parse("2065-01-01T00:00:00Z").toEpochMilli();

  @Test
  void floorRisesByAtLeast500EachSecondUntil2065AndStaysInItsGeneration() {
    Format format = Format.newBuilder().setGeneration(BucketRecovery.MAX_GENERATION).build();
    for (long millis = START_MILLIS; millis < END_MILLIS; millis += DAY_MILLIS) {
      long floor = NumberFloors.computeTimeFloor(format, millis);

      assertThat(NumberFloors.computeTimeFloor(format, millis + DAY_MILLIS))
          .isBetween(floor + DAY_MILLIS / 2, (1L << 53) - (1L << 37));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -1, 0, 4_102_444_800_000L, Long.MAX_VALUE})
  void invalidTimeUsesNoNumbers(long wallMillis) {
    Format format = Format.newBuilder().setGeneration(3).setNumberOffset(7).build();

    assertThat(NumberFloors.computeTimeFloor(format, wallMillis)).isEqualTo((3L << 40) + 7);
    assertThat(NumberFloors.computeMinGeneration(wallMillis)).isZero();
  }

  @Test
  void floorRisesFromTheOffsetThatRelease04Stored() {
    Format format =
        Format.newBuilder().setGeneration(1).setNumberOffset(START_MILLIS % (1L << 39)).build();

    assertThat(NumberFloors.computeTimeFloor(format, START_MILLIS + 5))
        .isEqualTo(NumberFloors.getRecoveryFloor(format) + 5);
  }
}
