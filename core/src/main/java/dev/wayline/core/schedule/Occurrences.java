package dev.wayline.core.schedule;

import static com.google.common.base.Preconditions.checkArgument;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.wayline.api.v1.Schedule;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Optional;

/**
 * The times at which a cron expression matches the clocks of a time zone. A local time that is
 * repeated occurs the first time, and those that are skipped occur once, at the change.
 */
public final class Occurrences {
  static final long NEVER = Long.MAX_VALUE;

  private static final CronParser PARSER =
      new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));

  private final ExecutionTime localTimes;
  private final ZoneId zone;

  /** Throws {@link IllegalArgumentException} for an invalid expression or time zone. */
  public Occurrences(Schedule schedule) {
    try {
      zone = ZoneId.of(schedule.getTimeZone());
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "time_zone is \"%s\"; it must be a name such as Europe/Berlin or UTC"
              .formatted(schedule.getTimeZone()),
          e);
    }
    try {
      // The library takes SUN for 7, and so refuses a range that starts with it.
      String cron =
          schedule.getCron().replaceAll("(?i)(SUN|0)-SUN", "0-0").replaceAll("(?i)SUN-", "0-");
      localTimes = ExecutionTime.forCron(PARSER.parse(cron).validate());
      checkArgument(findNext(0) != NEVER, "No date matches it");
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "cron is \"%s\"; it needs a minute, hour, day, month and weekday. %s"
              .formatted(schedule.getCron(), e.getMessage()),
          e);
    }
  }

  /**
   * Returns whether Unix cron needs both day fields of the valid {@code cron} to match, because one
   * starts with a star, where this class needs either.
   */
  public static boolean hasAmbiguousDays(String cron) {
    List<String> fields =
        Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(cron);
    List<String> dayFields = List.of(fields.get(2), fields.get(4));
    return dayFields.stream().anyMatch(field -> field.startsWith("*"))
        && dayFields.stream().noneMatch(field -> field.matches("\\*(/0*1)?"));
  }

  /** Returns the days since 1970 of {@code text}, or throws {@link IllegalArgumentException}. */
  public static long parseDate(String field, String text) {
    try {
      LocalDate date = LocalDate.parse(text);
      checkArgument(date.getYear() >= 1970 && date.getYear() <= 9999, "%s is out of range", field);
      return date.toEpochDay();
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(field + " must be a date such as 2027-01-31", e);
    }
  }

  /** Returns the first occurrence after {@code timeMillis}, or {@link #NEVER}. */
  long findNext(long timeMillis) {
    // In UTC the library sees no change of the clocks, so the rules for those are the ones here.
    Optional<ZonedDateTime> match =
        localTimes.nextExecution(
            toZonedTime(timeMillis).withZoneSameLocal(ZoneOffset.UTC).withNano(0));
    for (; match.isPresent(); match = localTimes.nextExecution(match.get())) {
      long occurrenceMillis = toMillis(match.get().toLocalDateTime());
      if (occurrenceMillis > timeMillis) {
        return occurrenceMillis;
      }
    }
    return NEVER;
  }

  long getStartOfDayMillis(long epochDay) {
    return toMillis(LocalDate.ofEpochDay(epochDay).atStartOfDay());
  }

  String formatTime(long timeMillis) {
    return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(toZonedTime(timeMillis));
  }

  private ZonedDateTime toZonedTime(long timeMillis) {
    return Instant.ofEpochMilli(timeMillis).atZone(zone);
  }

  private long toMillis(LocalDateTime time) {
    ZoneOffsetTransition change = zone.getRules().getTransition(time);
    return (change != null && change.isGap() ? change.getInstant() : time.atZone(zone).toInstant())
        .toEpochMilli();
  }
}
