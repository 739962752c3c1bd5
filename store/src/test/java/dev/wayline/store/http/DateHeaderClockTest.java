package dev.wayline.store.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class DateHeaderClockTest {
  private final AtomicLong monotonicMillis = new AtomicLong(5);
  private final DateHeaderClock clock = new DateHeaderClock(monotonicMillis::get);

  @Test
  void continuesFromTheFirstResponseOfTheLatestSecond() {
    clock.recordHeader("Fri, 15 Jan 2027 08:00:07 GMT");
    clock.recordHeader("Fri, 15 Jan 2027 08:00:00 GMT");
    monotonicMillis.addAndGet(700);
    clock.recordHeader("Fri, 15 Jan 2027 08:00:00 GMT");

    assertThat(clock.getWallMillis()).isEqualTo(1_800_000_000_700L);
  }

  @Test
  void missingOrInvalidHeaderGivesNoTime() {
    clock.recordHeader(null);
    clock.recordHeader("today");

    assertThat(clock.getWallMillis()).isZero();
  }
}
