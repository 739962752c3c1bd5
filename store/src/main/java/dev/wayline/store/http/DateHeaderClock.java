package dev.wayline.store.http;

import io.netty.handler.codec.DateFormatter;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** An endpoint's wall clock, continued from its latest {@code Date} header. Thread-safe. */
final class DateHeaderClock {
  private final LongSupplier monotonicMillis;
  private volatile @Nullable Reading latest;

  private record Reading(String header, long offsetMillis) {}

  DateHeaderClock(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
  }

  /** Only a second's first response is parsed, which is also the most accurate one. */
  void recordHeader(@Nullable String header) {
    Reading previous = latest;
    if (header == null || (previous != null && header.equals(previous.header))) {
      return;
    }
    var date = DateFormatter.parseHttpDate(header);
    if (date != null) {
      latest = new Reading(header, date.toInstant().toEpochMilli() - monotonicMillis.getAsLong());
    }
  }

  /** Returns 0 until a response has had a valid header. */
  long getWallMillis() {
    Reading reading = latest;
    return reading == null ? 0 : reading.offsetMillis + monotonicMillis.getAsLong();
  }
}
