package competitors;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Closed-loop load: each worker starts its next cycle as soon as the last one completes. */
final class LoadGenerator {
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);
  private static final double CLOCK_TICKS_PER_SECOND = 100;
  private static final int WARMUP_WINDOW_SECONDS = 5;
  private static final int PLATEAU_WINDOW_COUNT = 3;
  private static final double MIN_WARMUP_GAIN = 1.02;

  private final Workload workload;
  private final List<Integer> serverPids;
  private final Recorder latencies = new Recorder(3);
  private final LongAdder totalCycles = new LongAdder();
  private volatile boolean running;

  /** One measurement window. Latencies are in nanoseconds, CPU times in seconds. */
  record Sample(
      int workers,
      double seconds,
      Histogram latency,
      double serverCpu,
      double driverCpu,
      double machineCpu) {
    double getRate() {
      return latency.getTotalCount() / seconds;
    }

    @Override
    public String toString() {
      return ("workers=%d cycles/s=%.0f p50_ms=%.1f p99_ms=%.1f server_cpu_s/1000=%.3f"
              + " server_cores=%.1f driver_cores=%.1f other_cores=%.1f")
          .formatted(
              workers,
              getRate(),
              latency.getValueAtPercentile(50) / 1e6,
              latency.getValueAtPercentile(99) / 1e6,
              1000 * serverCpu / latency.getTotalCount(),
              serverCpu / seconds,
              driverCpu / seconds,
              (machineCpu - serverCpu - driverCpu) / seconds);
    }
  }

  LoadGenerator(Workload workload, List<Integer> serverPids) {
    this.workload = workload;
    this.serverPids = serverPids;
  }

  long getTotalCycles() {
    return totalCycles.sum();
  }

  /**
   * Warms up, measures consecutive windows, then waits for the cycles in flight.
   *
   * @param awaitsPlateau extends the warm-up until the rate stops rising
   */
  List<Sample> run(
      int workerCount, int warmupSeconds, boolean awaitsPlateau, int windows, int windowSeconds)
      throws Exception {
    var workers = new Workload.Worker[workerCount];
    Support.runInParallel(workerCount, 32, i -> workers[i] = workload.newWorker(i));
    running = true;
    var threads =
        Stream.of(workers).map(w -> Thread.startVirtualThread(() -> runWorker(w))).toList();
    Thread.sleep(Duration.ofSeconds(warmupSeconds));
    if (awaitsPlateau) {
      awaitPlateau(workerCount);
    }
    var samples = new ArrayList<Sample>();
    for (int i = 0; i < windows; i++) {
      samples.add(measureWindow(workerCount, windowSeconds));
    }
    running = false;
    Instant deadline = Instant.now().plus(DRAIN_TIMEOUT);
    for (Thread thread : threads) {
      Support.check(thread.join(Duration.between(Instant.now(), deadline)), "a worker is stuck");
    }
    return samples;
  }

  private void awaitPlateau(int workerCount) throws InterruptedException, IOException {
    double plateauRate = 0;
    for (int flatCount = 0; flatCount < PLATEAU_WINDOW_COUNT; ) {
      Sample sample = measureWindow(workerCount, WARMUP_WINDOW_SECONDS);
      System.out.println("warmup " + sample);
      if (sample.getRate() > plateauRate * MIN_WARMUP_GAIN) {
        plateauRate = sample.getRate();
        flatCount = 0;
      } else {
        flatCount++;
      }
    }
  }

  private void runWorker(Workload.Worker worker) {
    try (worker) {
      while (running) {
        long start = System.nanoTime();
        int cycleCount = worker.runCycles();
        if (cycleCount > 0) {
          latencies.recordValueWithCount(System.nanoTime() - start, cycleCount);
          totalCycles.add(cycleCount);
        }
      }
    } catch (Exception e) {
      Main.abort(e);
    }
  }

  private Sample measureWindow(int workers, int seconds) throws InterruptedException, IOException {
    long self = ProcessHandle.current().pid();
    double serverStart = readServerCpuSeconds();
    double driverStart = readCpuSeconds(self);
    double machineStart = readMachineCpuSeconds();
    latencies.reset();
    long start = System.nanoTime();
    Thread.sleep(Duration.ofSeconds(seconds));
    Histogram latency = latencies.getIntervalHistogram();
    return new Sample(
        workers,
        (System.nanoTime() - start) / 1e9,
        latency,
        readServerCpuSeconds() - serverStart,
        readCpuSeconds(self) - driverStart,
        readMachineCpuSeconds() - machineStart);
  }

  private double readServerCpuSeconds() {
    return serverPids.stream()
        .map(pid -> ProcessHandle.of(pid).orElseThrow())
        .flatMap(server -> Stream.concat(Stream.of(server), server.descendants()))
        .mapToDouble(process -> readCpuSeconds(process.pid()))
        .sum();
  }

  /** User, nice and system time of the whole machine, to show the load from other processes. */
  private static double readMachineCpuSeconds() throws IOException {
    String[] total = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +");
    return Stream.of(total).skip(1).limit(3).mapToLong(Long::parseLong).sum()
        / CLOCK_TICKS_PER_SECOND;
  }

  /** Sums utime, stime, cutime and cstime: fields 14 to 17 in proc_pid_stat(5). */
  private static double readCpuSeconds(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
      String[] fromThirdField = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
      return Stream.of(fromThirdField).skip(11).limit(4).mapToLong(Long::parseLong).sum()
          / CLOCK_TICKS_PER_SECOND;
    } catch (IOException _) {
      return 0; // The process exited; its time moves to its parent's cutime and cstime.
    }
  }
}
