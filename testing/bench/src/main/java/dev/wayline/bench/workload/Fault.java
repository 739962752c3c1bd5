package dev.wayline.bench.workload;

import static dev.wayline.bench.workload.Workload.checkRange;

import java.util.Locale;

/** A fault that begins {@code atSecond} after the warm-up. */
public record Fault(int atSecond, Kind kind, @OptionalField int durationSeconds) {
  /** Calm figures leave out a fault and this long after it. */
  public static final int SETTLING_SECONDS = 15;

  public enum Kind {
    KILL_SERVER,
    PAUSE_SERVER,
    ISOLATE_SERVER,
    SPLIT_SERVER,
    STORE_OUTAGE,
    STORE_THROTTLE,
    CLOCK_JUMP,
    ADD_SERVER,
    EXTRA_SERVER,
    ROLLING_RESTART,
    SLOW_SERVER,
    HALF_SPEED_SERVER,
    DELAY_SERVER,
    FLAP_SERVER,
    KILL_ALL_SERVERS;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Fault {
    checkRange("at_second", atSecond, 0, Workload.MAX_SECONDS);
    checkRange("duration_seconds", durationSeconds, 0, Workload.MAX_SECONDS);
  }

  /** An added server stays, so only its arrival disturbs the cluster. */
  public int getEndSecond() {
    return kind == Kind.ADD_SERVER ? atSecond : atSecond + durationSeconds;
  }
}
