package dev.wayline.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * The resources that a server or a store process uses.
 *
 * @param pid the ID of its latest process
 * @param cpuTime user and system time, including that of the processes before a restart
 * @param residentBytes the resident set size; 0 if the process is down or there is no {@code /proc}
 */
public record ProcessUsage(long pid, Duration cpuTime, long residentBytes) {
  static long readResidentBytes(long pid) {
    return readStatusField(pid, "VmRSS")
        .map(value -> 1024 * Long.parseLong(value.replace(" kB", "")))
        .orElse(0L);
  }

  static Optional<String> readStatusField(long pid, String field) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
          .filter(line -> line.startsWith(field + ":"))
          .map(line -> line.substring(field.length() + 1).strip())
          .findFirst();
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
