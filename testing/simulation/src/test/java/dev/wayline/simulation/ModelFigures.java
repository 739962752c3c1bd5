package dev.wayline.simulation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.math.Quantiles;
import dev.wayline.core.metrics.Counters.Counter;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Measures intervals of a {@link JobCycleModel}. */
final class ModelFigures {
  private static final List<Counter> COUNTERS =
      List.of(
          Counter.COMMANDS,
          Counter.FORWARDS,
          Counter.COMMITS,
          Counter.STORE_READS,
          Counter.STORE_WRITES,
          Counter.STORE_WRITTEN_BYTES,
          Counter.STORE_THROTTLED_REQUESTS,
          Counter.CAS_CONFLICTS,
          Counter.SAME_ROOT_TASKS);

  long lastCompletionMillis;
  private final Simulation simulation;
  private final Multiset<String> callCounts = TreeMultiset.create();
  private final ListMultimap<Latency, Long> latencies = ArrayListMultimap.create();
  private int lapseCount;

  /** As the bench defines them, but with the time behind another holder of the key. */
  enum Latency {
    WAIT,
    /** From a completion's start until its worker has the next task. */
    GAP,
    CYCLE,
    DELIVERY,
    RENEWAL,
    COMPLETION
  }

  ModelFigures(Simulation simulation) {
    this.simulation = simulation;
  }

  void recordLatency(Latency latency, long millis) {
    latencies.put(latency, millis);
  }

  void countCall(String name) {
    callCounts.add(name);
  }

  void countLapse() {
    lapseCount++;
  }

  /** Runs for a time, and returns its latencies in milliseconds and its counts for each cycle. */
  Map<String, Double> measureInterval(int seconds) {
    List<VirtualLoop> loops =
        simulation.cluster.getProcesses().stream()
            .flatMap(process -> process.getLoops().stream())
            .toList();
    double[] startCpuMicros = loops.stream().mapToDouble(VirtualLoop::getTotalCpuMicros).toArray();
    long[] startCounts = COUNTERS.stream().mapToLong(simulation.cluster::sumCounter).toArray();
    callCounts.clear();
    latencies.clear();
    lapseCount = 0;
    simulation.scheduler.runForMillis(1000L * seconds);

    double cycleCount = Math.max(1, latencies.get(Latency.CYCLE).size());
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put("cycles_per_second", cycleCount / seconds);
    figures.put("follow_ups_per_second", (double) latencies.get(Latency.DELIVERY).size() / seconds);
    for (Latency latency : Latency.values()) {
      figures.put(formatName(latency) + "_p50", computePercentile(latency, 50));
      figures.put(formatName(latency) + "_p99", computePercentile(latency, 99));
    }
    figures.put("lost_leases", (double) lapseCount);
    DoubleSummaryStatistics cpuMicros =
        IntStream.range(0, loops.size())
            .mapToDouble(index -> loops.get(index).getTotalCpuMicros() - startCpuMicros[index])
            .summaryStatistics();
    figures.put("cpu_cores", cpuMicros.getSum() / seconds / 1e6);
    figures.put("busiest_loop", cpuMicros.getMax() / seconds / 1e6);
    callCounts.forEachEntry((name, count) -> figures.put(name, count / cycleCount));
    for (int index = 0; index < COUNTERS.size(); index++) {
      long count = simulation.cluster.sumCounter(COUNTERS.get(index)) - startCounts[index];
      figures.put(formatName(COUNTERS.get(index)), count / cycleCount);
    }
    figures.put(
        "usd_per_million", 5 * figures.get("store_writes") + 0.4 * figures.get("store_reads"));
    return figures;
  }

  private double computePercentile(Latency latency, int percent) {
    List<Long> values = latencies.get(latency);
    return values.isEmpty() ? 0 : Quantiles.percentiles().index(percent).compute(values);
  }

  static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
