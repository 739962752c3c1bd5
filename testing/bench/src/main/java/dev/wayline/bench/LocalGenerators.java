package dev.wayline.bench;

import com.google.common.base.Joiner;
import com.google.common.net.HostAndPort;
import dev.wayline.bench.group.Supervisor;
import dev.wayline.bench.target.Credentials;
import dev.wayline.cluster.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The generator processes that the coordinator starts on its own machine. */
final class LocalGenerators implements AutoCloseable {
  private final List<Process> processes = new ArrayList<>();

  /** Starts generators 1 and up, and returns the addresses of all, including this process's. */
  List<HostAndPort> startProcesses(
      int generatorCount,
      List<String> flags,
      Credentials credentials,
      Path outputDirectory,
      Supervisor supervisor)
      throws IOException {
    List<HostAndPort> addresses =
        Stream.generate(() -> HostAndPort.fromParts("127.0.0.1", Ports.reservePort()))
            .limit(generatorCount)
            .toList();
    for (int index = 1; index < generatorCount; index++) {
      ProcessBuilder builder =
          new ProcessBuilder(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "--enable-native-access=ALL-UNNAMED",
              "--sun-misc-unsafe-memory-access=allow",
              "-XX:+UseCompactObjectHeaders",
              // As in the launcher, so that page faults do not add to the measured latencies. Only
              // Linux has the flag for huge pages.
              "-XX:+IgnoreUnrecognizedVMOptions",
              "-XX:+UseTransparentHugePages",
              "-XX:+AlwaysPreTouch",
              "-XX:InitialRAMPercentage=" + 12.0 / generatorCount,
              "-XX:MinHeapFreeRatio=0",
              "-XX:MaxHeapFreeRatio=100",
              "-XX:GCTimeRatio=1",
              "-XX:MaxNewSize=2g",
              "-XX:MaxTenuringThreshold=1",
              // Less inlining shortens the compiler's work, which every generator repeats.
              "-XX:FreqInlineSize=100",
              "-XX:InlineSmallCode=1000",
              "-XX:+ExitOnOutOfMemoryError",
              "-Dio.netty.leakDetection.level=disabled",
              BenchCommand.class.getName(),
              "--generator-index=" + index,
              "--generator-addresses=" + Joiner.on(',').join(addresses));
      builder.command().addAll(flags);
      builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
      credentials.exportVariables(builder.environment());
      Path log = outputDirectory.resolve("generator-" + index + ".log");
      Process process = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
      processes.add(process);
      supervisor.startVirtualThread(
          () -> {
            if (process.onExit().join().exitValue() != 0) {
              supervisor.failRun(new IllegalStateException("A generator failed; see " + log));
            }
          });
    }
    return addresses;
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
  }
}
