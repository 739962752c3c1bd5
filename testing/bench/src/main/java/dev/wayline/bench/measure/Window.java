package dev.wayline.bench.measure;

import static dev.wayline.bench.group.RunClock.MICROS_PER_SECOND;

import dev.wayline.bench.workload.Fault;
import java.util.List;

/** The measured part of a trial: {@code durationSeconds} from {@code startSecond} of the run. */
public record Window(int startSecond, int durationSeconds, List<Fault> faults) {
  /** Measures nothing. */
  public static final Window EMPTY = new Window(0, 0, List.of());

  public long getStartMicros() {
    return startSecond * MICROS_PER_SECOND;
  }

  public long getEndMicros() {
    return (startSecond + durationSeconds) * MICROS_PER_SECOND;
  }

  boolean overlapsInterval(long fromMicros, long toMicros) {
    return toMicros >= getStartMicros() && fromMicros < getEndMicros();
  }

  /** Returns whether the interval overlaps neither a fault nor the settling time after one. */
  boolean isCalm(long fromMicros, long toMicros) {
    for (Fault fault : faults) {
      long settledSecond = (long) fault.getEndSecond() + Fault.SETTLING_SECONDS;
      if (toMicros - getStartMicros() >= fault.atSecond() * MICROS_PER_SECOND
          && fromMicros - getStartMicros() < settledSecond * MICROS_PER_SECOND) {
        return false;
      }
    }
    return true;
  }

  /** {@code second} counts from the start of the window. */
  boolean isCalmSecond(int second) {
    long micros = getStartMicros() + second * MICROS_PER_SECOND;
    return isCalm(micros, micros);
  }
}
