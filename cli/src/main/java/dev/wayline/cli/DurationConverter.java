package dev.wayline.cli;

import dev.wayline.api.Limits;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Parses durations such as {@code 500ms} and {@code 1.5h}. Every result fits a {@code _ms} field.
 */
final class DurationConverter implements ITypeConverter<Duration> {
  static final Duration DEFAULT_TTL = Duration.ofMillis(Limits.DEFAULT_TTL_MILLIS);
  static final Duration UNLIMITED = Duration.ofNanos(Long.MAX_VALUE);

  private static final Pattern DURATION = Pattern.compile("(\\d+(?:\\.\\d+)?)(ms|s|m|h|d)");

  /** Parses a retention, which alone has a 64-bit field. */
  static final class RetentionConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return parseDuration(text, Limits.MAX_RETENTION_MILLIS);
    }
  }

  /** Parses a duration whose zero a server would refuse or, in release 0.4.0, replace. */
  static final class PositiveConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      Duration duration = parseDuration(text, Integer.MAX_VALUE);
      if (duration.isZero()) {
        throw new TypeConversionException("'" + text + "' is not positive");
      }
      return duration;
    }
  }

  @Override
  public Duration convert(String text) {
    return parseDuration(text, Integer.MAX_VALUE);
  }

  private static Duration parseDuration(String text, long maxMillis) {
    if (text.equals("0")) {
      return Duration.ZERO;
    }
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches()) {
      throw new TypeConversionException(
          "'" + text + "' is not a number with a unit (ms, s, m, h or d), such as 30s");
    }
    long unitMillis =
        switch (matcher.group(2)) {
          case "ms" -> 1;
          case "s" -> 1_000;
          case "m" -> 60_000;
          case "h" -> 3_600_000;
          default -> 86_400_000;
        };
    BigDecimal millis = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unitMillis));
    if (millis.stripTrailingZeros().scale() > 0
        || millis.compareTo(BigDecimal.valueOf(maxMillis)) > 0) {
      throw new TypeConversionException(
          "'" + text + "' is not a whole number of milliseconds up to " + maxMillis);
    }
    return Duration.ofMillis(millis.longValue());
  }

  static int toMillis(Duration duration) {
    return Math.toIntExact(duration.toMillis());
  }
}
