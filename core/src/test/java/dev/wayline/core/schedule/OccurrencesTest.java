package dev.wayline.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.base.Splitter;
import dev.wayline.api.v1.Schedule;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OccurrencesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          30 2 * * *    | Europe/Berlin | 2027-03-27T12:00:00Z | 03-28T03:00:00+02:00 03-29T02:30:00+02:00
          */30 * * * *  | Europe/Berlin | 2027-03-28T00:29:59.999Z | 03-28T01:30:00+01:00 03-28T03:00:00+02:00 03-28T03:30:00+02:00
          30 2 * * *    | Europe/Berlin | 2027-10-30T12:00:00Z | 10-31T02:30:00+02:00 11-01T02:30:00+01:00
          */30 * * * *  | Europe/Berlin | 2027-10-31T01:10:00Z | 10-31T03:00:00+01:00
          0 0 13 * FRI  | UTC           | 2027-01-09T00:00:00Z | 01-13T00:00:00Z 01-15T00:00:00Z 01-22T00:00:00Z
          0 0 31 * *    | Asia/Kolkata  | 2027-01-31T00:00:00Z | 03-31T00:00:00+05:30 05-31T00:00:00+05:30
          0 0 29 2 *    | UTC           | 2027-01-01T00:00:00Z | 02-29T00:00:00Z
          0 9 * * 0,7   | UTC           | 2027-01-09T00:00:00Z | 01-10T09:00:00Z 01-17T09:00:00Z
          0 9 * * sun-THU | UTC         | 2027-01-08T00:00:00Z | 01-10T09:00:00Z 01-11T09:00:00Z
          0 9 * * SUN-SUN | UTC         | 2027-01-08T00:00:00Z | 01-10T09:00:00Z 01-17T09:00:00Z
          0 9 * * 5-7   | UTC           | 2027-01-09T00:00:00Z | 01-09T09:00:00Z 01-10T09:00:00Z 01-15T09:00:00Z
          """)
  void followsTheZonesClocks(String cron, String zone, Instant start, String expectedTimes) {
    Occurrences occurrences = createOccurrences(cron, zone);
    long timeMillis = start.toEpochMilli();
    for (String expected : Splitter.on(' ').split(expectedTimes)) {
      timeMillis = occurrences.findNext(timeMillis);
      assertThat(occurrences.formatTime(timeMillis)).endsWith(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', UTC, cron",
    "0 0 2 * * *, UTC, cron",
    "60 * * * *, UTC, cron",
    "*/0 * * * *, UTC, cron",
    "0 0 30 2 *, UTC, No date",
    "0 2 * * *, '', time_zone",
    "0 2 * * *, Europe/Berlim, time_zone"
  })
  void refusesInvalidFields(String cron, String zone, String expectedText) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createOccurrences(cron, zone))
        .withMessageContaining(expectedText);
  }

  private static Occurrences createOccurrences(String cron, String zone) {
    return new Occurrences(Schedule.newBuilder().setCron(cron).setTimeZone(zone).build());
  }
}
