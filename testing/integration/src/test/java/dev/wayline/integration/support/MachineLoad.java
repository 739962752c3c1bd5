package dev.wayline.integration.support;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;

/** Tells a test that works in real time whether other programs have taken its CPU time. */
public final class MachineLoad {
  private static final Duration SAMPLE_DURATION = Duration.ofSeconds(1);
  private static final double MIN_SPARE_FRACTION = 0.2;

  private MachineLoad() {}

  /**
   * Returns whether the last minute had over two runnable threads for each core, and the next
   * second has little spare CPU time. The load average alone also counts threads of low priority.
   */
  public static boolean isOverloaded() {
    if (ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage()
        <= 2 * Runtime.getRuntime().availableProcessors()) {
      return false;
    }
    CpuTicks start = readCpuTicks();
    Uninterruptibles.sleepUninterruptibly(SAMPLE_DURATION);
    CpuTicks end = readCpuTicks();
    return end.spare() - start.spare() < MIN_SPARE_FRACTION * (end.total() - start.total());
  }

  /** The machine's counters; {@code spare} is idle time and that of threads of low priority. */
  private record CpuTicks(long spare, long total) {}

  private static CpuTicks readCpuTicks() {
    try {
      // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
      long[] ticks =
          Arrays.stream(Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1))
              .skip(1)
              .limit(8)
              .mapToLong(Long::parseLong)
              .toArray();
      return new CpuTicks(ticks[1] + ticks[3] + ticks[4], Arrays.stream(ticks).sum());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
