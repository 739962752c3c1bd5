package dev.wayline.core.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PauseHistoryTest {
  private static final int PEER_COUNT = 11;

  private final PauseHistory history = new PauseHistory();

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "three peers pause in turn,       a b c,     6, 10, true",
    "two peers do,                    a b,       6, 10, false",
    "one peer flaps,                  a a a a,   6, 10, false",
    "the network returns to all,      a b c d e, 6,  0, false",
    "peers answer in time,            a b c,     3, 10, false",
    "peers return from outages,       a b c,    25, 10, false",
    "the pauses are 20 s apart,       a b c,     6, 100, false"
  })
  void pausesAreGeneralOnlyIfSeveralPeersHaveThemAtDifferentTimes(
      String description,
      String addresses,
      int silentTickCount,
      int gapTickCount,
      boolean isGeneral) {
    for (String address : addresses.split(" ", -1)) {
      countTicks(gapTickCount);
      history.recordResponse(address, silentTickCount);
    }
    countTicks(1);

    assertThat(history.isGeneral()).as(description).isEqualTo(isGeneral);
  }

  @Test
  void generalPausesEndAfter30Seconds() {
    for (int index = 0; index < PEER_COUNT; index++) {
      history.recordResponse("peer" + index, 6);
      countTicks(10);
    }
    assertThat(history.isGeneral()).isTrue();

    countTicks(150);

    assertThat(history.isGeneral()).isFalse();
  }

  private void countTicks(int tickCount) {
    IntStream.range(0, tickCount).forEach(_ -> history.countTick(PEER_COUNT));
  }
}
