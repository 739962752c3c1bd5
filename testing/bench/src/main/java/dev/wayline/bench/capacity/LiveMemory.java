package dev.wayline.bench.capacity;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures the servers' memory after a full collection, with the JDK's {@code jcmd}. */
final class LiveMemory {
  static final String JVM_FLAG = "-XX:NativeMemoryTracking=summary";

  private static final Pattern HEAP_BYTES = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");

  /** The category of direct buffers and of Netty's allocations. */
  private static final Pattern OFF_HEAP_BYTES =
      Pattern.compile("Other \\(reserved=\\d+, committed=(\\d+)");

  private LiveMemory() {}

  /** Reports the sums over all servers, and keeps their histograms beside their logs. */
  static void measureServers(
      LocalCluster cluster, BlockingClient client, CapacityReport report, String phase)
      throws IOException {
    var request =
        Request.newBuilder().setGetClusterStatus(GetClusterStatusRequest.getDefaultInstance());
    Map<String, Long> estimates = new TreeMap<>();
    long rootCount = 0;
    for (ServerStatus server : client.runRequest(request).getGetClusterStatus().getServersList()) {
      checkState(server.getReachable(), "server %s did not report its status", server.getAddress());
      server.getMemoryBytesMap().forEach((use, bytes) -> estimates.merge(use, bytes, Long::sum));
      rootCount += server.getCachedRootCount();
    }
    long heapBytes = 0;
    long offHeapBytes = 0;
    for (int server = 0; server < cluster.getServerCount(); server++) {
      long pid = cluster.getServerUsage(server).pid();
      String histogram = runJcmd(pid, "GC.class_histogram");
      Files.writeString(
          cluster.getLogDirectory().resolve("server-%d-%s.histogram".formatted(server, phase)),
          histogram);
      heapBytes += parseNumber(HEAP_BYTES, histogram);
      offHeapBytes += parseNumber(OFF_HEAP_BYTES, runJcmd(pid, "VM.native_memory scale=1"));
    }
    report.addFigure(phase + "_root_count", rootCount);
    estimates.forEach((use, bytes) -> report.addFigure(phase + "_" + use + "_bytes", bytes));
    report.addFigure(phase + "_heap_bytes", heapBytes);
    report.addFigure(phase + "_off_heap_bytes", offHeapBytes);
    report.addFigure(
        phase + "_live_bytes",
        heapBytes
            + offHeapBytes
            - requireNonNull(estimates.get("cache"))
            - requireNonNull(estimates.get("request_records")));
  }

  private static String runJcmd(long pid, String command) throws IOException {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Process process =
        new ProcessBuilder(jcmd.toString(), Long.toString(pid), command)
            .redirectErrorStream(true)
            .start();
    try (var output = process.inputReader()) {
      return output.readAllAsString();
    }
  }

  private static long parseNumber(Pattern pattern, String output) {
    Matcher matcher = pattern.matcher(output);
    checkState(matcher.find(), "jcmd printed no match of %s: %s", pattern, output);
    return Long.parseLong(matcher.group(1));
  }
}
