package dev.wayline.cluster;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A restartable JVM that runs {@link ChildMain} from this JVM's class path. */
final class ChildProcess {
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final int LOG_TAIL_LINES = 20;

  private final String name;
  private final int port;
  private final Path logFile;
  private final List<String> commandPrefix = new ArrayList<>();
  private volatile @Nullable Process process;
  private @Nullable ProcessPause pause;
  private volatile long logOffset;
  private final AtomicInteger stopCount = new AtomicInteger();
  private Duration earlierCpuTime = Duration.ZERO;
  private Duration currentCpuTime = Duration.ZERO;

  /** An empty {@code cores} and a {@code processorCount} of 0 impose no limit. */
  ChildProcess(
      String name,
      int port,
      Path logDirectory,
      List<Integer> cores,
      int processorCount,
      List<String> jvmFlags) {
    this.name = name;
    this.port = port;
    this.logFile = logDirectory.resolve(name + ".log");
    if (!cores.isEmpty()) {
      commandPrefix.addAll(List.of("taskset", "-c", Joiner.on(',').join(cores)));
    }
    commandPrefix.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    commandPrefix.add("--enable-native-access=ALL-UNNAMED");
    commandPrefix.add("--sun-misc-unsafe-memory-access=allow");
    commandPrefix.add("-XX:+AlwaysActAsServerClassMachine");
    commandPrefix.add("-XX:+ExitOnOutOfMemoryError");
    commandPrefix.add("-XX:+UseCompactObjectHeaders");
    if (System.getProperty("os.name").equals("Linux")) {
      commandPrefix.add("-XX:+UseTransparentHugePages");
    }
    if (processorCount > 0) {
      commandPrefix.add("-XX:ActiveProcessorCount=" + processorCount);
    }
    jvmFlags.forEach(flag -> commandPrefix.add(flag.replace("{name}", name)));
    commandPrefix.add(ChildMain.class.getName());
  }

  /** Returns {@code flags}, followed by the words of the environment variable {@code variable}. */
  static List<String> appendEnvironmentFlags(List<String> flags, String variable) {
    List<String> allFlags = new ArrayList<>(flags);
    String words = System.getenv().getOrDefault(variable, "");
    allFlags.addAll(Splitter.onPattern("\\s+").omitEmptyStrings().splitToList(words));
    return allFlags;
  }

  String getName() {
    return name;
  }

  String getAddress() {
    return Ports.HOST + ":" + port;
  }

  boolean isRunning() {
    Process current = process;
    return current != null && current.isAlive();
  }

  /** Returns how often the process has been sent SIGKILL or SIGTERM. */
  int getStopCount() {
    return stopCount.get();
  }

  synchronized void startProcess(List<String> arguments, Map<String, String> environment) {
    checkState(!isRunning(), "%s is already running", name);
    checkState(Ports.isFree(port), "%s cannot listen on %s: port in use", name, getAddress());
    ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(commandPrefix));
    builder.command().addAll(arguments);
    // A local cluster must not pick up the credentials or the peers of a real one.
    builder.environment().keySet().removeIf(key -> key.matches("(AWS|WAYLINE)_.*"));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().putAll(environment);
    builder.redirectErrorStream(true);
    builder.redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    logOffset = logFile.toFile().length();
    earlierCpuTime = earlierCpuTime.plus(currentCpuTime);
    currentCpuTime = Duration.ZERO;
    try {
      process = builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + name + ": " + e.getMessage(), e);
    }
  }

  /** Writes a line to the standard input of the process, if it is running. */
  synchronized void sendLine(String line) {
    if (process == null) {
      return;
    }
    try {
      process.outputWriter(UTF_8).append(line).append('\n').flush();
    } catch (IOException e) {
      if (isRunning()) {
        throw new UncheckedIOException("cannot write to " + name, e);
      }
    }
  }

  /** Sends SIGKILL. The exit can take long, because it frees the heap. */
  synchronized void sendKill() {
    stopCount.incrementAndGet();
    if (process != null) {
      sampleCpuTime();
      process.destroyForcibly();
    }
  }

  /** Sends SIGKILL and waits for the exit. */
  synchronized void killProcess() {
    sendKill();
    // After the exit, onExit would wait for any process that has reused the ID.
    if (process != null && process.isAlive()) {
      process.onExit().join();
    }
    resumeProcess();
  }

  /** Sends SIGTERM and waits for the exit. */
  void terminateProcess() {
    stopCount.incrementAndGet();
    resumeProcess();
    // Process.destroy would also close the standard input, on which ChildMain halts.
    requireNonNull(process).toHandle().destroy();
    waitUntil(
        "exit",
        () -> {
          sampleCpuTime();
          return !isRunning();
        });
  }

  synchronized void pauseProcess() {
    checkState(isRunning() && pause == null, "%s is down or already paused", name);
    pause = new ProcessPause(requireNonNull(process));
  }

  synchronized void resumeProcess() {
    if (pause != null) {
      pause.close();
      pause = null;
    }
  }

  synchronized Duration getCpuTime() {
    sampleCpuTime();
    return earlierCpuTime.plus(currentCpuTime);
  }

  synchronized ProcessUsage getUsage() {
    long pid = requireNonNull(process).pid();
    long residentBytes = isRunning() ? ProcessUsage.readResidentBytes(pid) : 0;
    return new ProcessUsage(pid, getCpuTime(), residentBytes);
  }

  void waitUntilListening() {
    waitUntil("listen on " + getAddress(), () -> Ports.isListening(port));
  }

  /** Polls {@code condition}. Throws, quoting the log, if the process exits or the timeout ends. */
  void waitUntil(String goal, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (true) {
      boolean wasRunning = isRunning();
      if (condition.getAsBoolean()) {
        return;
      }
      if (!wasRunning) {
        throw createFailure("exited before it could " + goal);
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw createFailure("did not " + goal + " within " + WAIT_TIMEOUT.toSeconds() + " s");
      }
      sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private IllegalStateException createFailure(String problem) {
    try {
      List<String> lines =
          MoreFiles.asByteSource(logFile)
              .slice(logOffset, Long.MAX_VALUE)
              .asCharSource(UTF_8)
              .readLines();
      List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size());
      return new IllegalStateException(
          "%s %s; %s ends with:%n%s".formatted(name, problem, logFile, String.join("\n", tail)));
    } catch (IOException e) {
      return new IllegalStateException(name + " " + problem, e);
    }
  }

  private synchronized void sampleCpuTime() {
    if (process != null && process.isAlive()) {
      currentCpuTime = process.info().totalCpuDuration().orElse(currentCpuTime);
    }
  }
}
