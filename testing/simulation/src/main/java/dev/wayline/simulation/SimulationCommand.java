package dev.wayline.simulation;

import com.google.common.base.Stopwatch;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs many seeds in parallel, or replays one with a trace. */
@Command(
    name = "testing/simulation/run",
    description = "Runs the deterministic simulation. Exits with 1 if a seed fails.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class SimulationCommand implements Callable<Integer> {
  @Option(names = "--first-seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--seeds", description = "The number of consecutive seeds.")
  private long seedCount = 1000;

  @Option(names = "--threads", description = "The number of seeds that run at a time.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Starts no seed after this many have failed.")
  private int maxFailureCount = 10;

  @Option(names = "--trace", description = "Prints every call, fault and store request.")
  private boolean isTraced;

  @Option(names = "--counters", description = "Prints how often each result and fault occurred.")
  private boolean printsCounters;

  private final AtomicLong startedCount = new AtomicLong();
  private final Map<String, Long> counters = new ConcurrentSkipListMap<>();
  private final Map<Long, Simulation.Result> failuresBySeed = new ConcurrentSkipListMap<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulationCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    int workerCount = isTraced ? 1 : threadCount;
    try (ExecutorService executor = Executors.newFixedThreadPool(workerCount)) {
      Callable<Object> worker = Executors.callable(this::runSeeds);
      for (Future<Object> future : executor.invokeAll(Collections.nCopies(workerCount, worker))) {
        future.get();
      }
    }
    if (printsCounters) {
      counters.forEach((name, count) -> System.out.printf("%12d %s%n", count, name));
    }
    for (Simulation.Result result : failuresBySeed.values()) {
      if (isTraced) {
        Objects.requireNonNull(result.failure()).printStackTrace(System.out);
      }
      System.out.println(result.describeFailure());
    }
    System.err.printf(
        "%d of %d seeds failed in %s%n",
        failuresBySeed.size(), Math.min(seedCount, startedCount.get()), stopwatch);
    return failuresBySeed.isEmpty() ? 0 : 1;
  }

  private void runSeeds() {
    long index;
    while (failuresBySeed.size() < maxFailureCount
        && (index = startedCount.getAndIncrement()) < seedCount) {
      Simulation.Result result =
          Simulation.runSeed(firstSeed + index, isTraced ? System.out::println : null);
      result
          .counters()
          .forEachEntry((name, count) -> counters.merge(name, (long) count, Long::sum));
      if (result.failure() != null) {
        failuresBySeed.put(result.seed(), result);
      }
    }
  }
}
