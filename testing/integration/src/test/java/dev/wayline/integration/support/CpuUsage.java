package dev.wayline.integration.support;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The CPU time of the machine since it booted. Time at a lowered priority counts as available. */
record CpuUsage(long availableTicks, long totalTicks) {
  static CpuUsage read() throws IOException {
    // user, nice, system, idle, iowait, irq, softirq, steal
    List<Long> ticks =
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToStream(Files.readAllLines(Path.of("/proc/stat")).getFirst())
            .skip(1)
            .limit(8)
            .map(Long::valueOf)
            .toList();
    return new CpuUsage(
        ticks.get(1) + ticks.get(3) + ticks.get(4), ticks.stream().reduce(0L, Long::sum));
  }

  double getAvailableFractionSince(CpuUsage earlier) {
    return (double) (availableTicks - earlier.availableTicks) / (totalTicks - earlier.totalTicks);
  }
}
