package dev.wayline.bench.measure;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Samples the time that the hypervisor has withheld from this machine's processors. */
final class MachineCpu {
  static final String STEAL_TICKS = "machine_steal_ticks";
  static final String TOTAL_TICKS = "machine_ticks";

  private static final Path STAT_FILE = Path.of("/proc/stat");

  /** From user to steal. The guest times that follow are also part of the user time. */
  private static final int FIELD_COUNT = 8;

  private MachineCpu() {}

  /** Adds nothing where there is no {@code /proc/stat}. */
  static void sampleTicks(Usage usage) throws IOException {
    if (Files.exists(STAT_FILE)) {
      parseTicks(Files.readAllLines(STAT_FILE).getFirst(), usage);
    }
  }

  static void parseTicks(String cpuLine, Usage usage) {
    long[] ticks =
        Arrays.stream(cpuLine.split(" +"))
            .skip(1)
            .limit(FIELD_COUNT)
            .mapToLong(Long::parseLong)
            .toArray();
    usage.setTotal(STEAL_TICKS, ticks[FIELD_COUNT - 1]);
    usage.setTotal(TOTAL_TICKS, Arrays.stream(ticks).sum());
  }
}
