package dev.wayline.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.api.Limits;
import dev.wayline.simulator.model.Profile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A validated workload file. {@code workloads/README.md} describes the fields. */
public record Workload(
    String name,
    long seed,
    int warmupSeconds,
    int durationSeconds,
    int workers,
    int connections,
    List<RateStep> rate,
    @OptionalField int initialTasks,
    Keys keys,
    List<HotLease> hotLeases,
    Job job,
    Queues queues,
    double stateReadsPerSecond,
    Store store,
    List<Fault> faults) {
  static final int MAX_SECONDS = 7 * 24 * 3600;
  private static final int MAX_CLIENT_COUNT = 10_000_000;
  private static final int MAX_RATE = 10_000_000;
  private static final int MAX_ZIPF_EXPONENT = 100;

  public Workload {
    checkRange("warmup_seconds", warmupSeconds, 0, MAX_SECONDS);
    checkRange("duration_seconds", durationSeconds, 1, MAX_SECONDS);
    checkRange("initial_tasks", initialTasks, 0, Integer.MAX_VALUE);
    boolean hasTasks =
        initialTasks > 0 || rate.stream().anyMatch(step -> step.cyclesPerSecond() > 0);
    checkRange("workers", workers, hasTasks ? 1 : 0, MAX_CLIENT_COUNT);
    checkRange("connections", connections, 1, MAX_CLIENT_COUNT);
    checkArgument(!rate.isEmpty(), "rate is empty; it needs at least one step");
    for (int index = 1; index < rate.size(); index++) {
      int earliestSecond = rate.get(index - 1).atSecond() + 1;
      checkRange(
          "rate[" + index + "].at_second", rate.get(index).atSecond(), earliestSecond, MAX_SECONDS);
    }
    checkRange("state_reads_per_second", stateReadsPerSecond, 0, MAX_RATE);
  }

  /** The rate from {@code atSecond} until the next step. */
  public record RateStep(int atSecond, double cyclesPerSecond) {
    public RateStep {
      checkRange("at_second", atSecond, 0, MAX_SECONDS);
      checkRange("cycles_per_second", cyclesPerSecond, 0, MAX_RATE);
    }
  }

  public record Keys(
      int count, double zipfExponent, double preloadedFraction, @OptionalField double newFraction) {
    public Keys {
      checkRange("count", count, 1, 1_000_000_000);
      checkRange("zipf_exponent", zipfExponent, 0, MAX_ZIPF_EXPONENT);
      checkRange("preloaded_fraction", preloadedFraction, 0, 1);
      checkRange("new_fraction", newFraction, 0, 1);
    }

    public ZipfDistribution createDistribution() {
      return new ZipfDistribution(count, zipfExponent);
    }
  }

  /** Entries with the same {@code key} contend for one lease. */
  public record HotLease(
      int contenders, int holdMillis, Mode mode, @OptionalField @Nullable String key) {
    public enum Mode {
      WAIT,
      POLL
    }

    public HotLease {
      checkRange("contenders", contenders, 0, MAX_CLIENT_COUNT);
      checkRange("hold_millis", holdMillis, 0, Integer.MAX_VALUE);
      checkArgument(
          key == null || key.matches("[\\w-]{1,64}"),
          "key is \"%s\"; it must have 1 to 64 letters, digits, hyphens or underscores",
          key);
    }
  }

  public record Job(
      Distribution workMillis,
      int leaseTtlMillis,
      Distribution checkpointsPerCycle,
      Distribution checkpointBytes,
      Distribution messagesPerCycle,
      double crashFraction,
      double pauseFraction,
      int pauseMillis) {
    public Job {
      checkRange("lease_ttl_millis", leaseTtlMillis, Limits.MIN_TTL_MILLIS, Limits.MAX_TTL_MILLIS);
      checkRange("checkpoint_bytes", checkpointBytes.getMaximum(), 0, Limits.MAX_STATE_BYTES);
      checkRange("messages_per_cycle", messagesPerCycle.getMaximum(), 0, Limits.MAX_BATCH_COUNT);
      checkRange("crash_fraction", crashFraction, 0, 1);
      checkRange("pause_fraction", pauseFraction, 0, 1);
      checkRange("pause_millis", pauseMillis, 0, Integer.MAX_VALUE);
    }
  }

  public record Queues(
      int count,
      double zipfExponent,
      Distribution messageBytes,
      int visibilityMillis,
      long initialBacklog,
      int consumers,
      int dequeueBatch,
      @OptionalField double enqueuesPerSecond,
      @OptionalField int partitions) {
    public Queues {
      checkRange("count", count, 1, 1_000_000);
      checkRange("zipf_exponent", zipfExponent, 0, MAX_ZIPF_EXPONENT);
      checkRange("message_bytes", messageBytes.getMaximum(), 0, Limits.MAX_MESSAGE_BYTES);
      checkRange(
          "visibility_millis", visibilityMillis, Limits.MIN_TTL_MILLIS, Limits.MAX_TTL_MILLIS);
      checkRange("initial_backlog", initialBacklog, 0, Integer.MAX_VALUE);
      checkRange("consumers", consumers, 0, MAX_CLIENT_COUNT);
      checkRange("dequeue_batch", dequeueBatch, 1, Limits.MAX_BATCH_COUNT);
      checkRange("enqueues_per_second", enqueuesPerSecond, 0, MAX_RATE);
      checkRange("partitions", partitions, 0, Limits.MAX_PARTITION_COUNT);
    }

    public ZipfDistribution createDistribution() {
      return new ZipfDistribution(count, zipfExponent);
    }
  }

  public record Store(
      String profile,
      int readLagMillis,
      double staleReadFraction,
      int listLagMillis,
      double slowFraction,
      int slowMillis,
      double unknownWriteFraction,
      double errorFraction) {
    public Store {
      List<String> profiles = Stream.of(Profile.values()).map(Profile::toString).toList();
      checkArgument(
          profiles.contains(profile), "profile is %s; it must be one of %s", profile, profiles);
      checkRange("read_lag_millis", readLagMillis, 0, Integer.MAX_VALUE);
      checkRange("stale_read_fraction", staleReadFraction, 0, 1);
      checkRange("list_lag_millis", listLagMillis, 0, Integer.MAX_VALUE);
      checkRange("slow_fraction", slowFraction, 0, 1);
      checkRange("slow_millis", slowMillis, 0, Integer.MAX_VALUE);
      checkRange("unknown_write_fraction", unknownWriteFraction, 0, 1);
      checkRange("error_fraction", errorFraction, 0, 1);
    }
  }

  /** An entry without a {@code key} has one of its own. */
  public Map<String, List<HotLease>> groupHotLeasesByKey() {
    Map<String, List<HotLease>> groups = new LinkedHashMap<>();
    for (int index = 0; index < hotLeases.size(); index++) {
      String key = Objects.requireNonNullElse(hotLeases.get(index).key(), "hot_" + index);
      groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(hotLeases.get(index));
    }
    return groups;
  }

  public double getPeakCyclesPerSecond() {
    return rate.stream().mapToDouble(RateStep::cyclesPerSecond).max().orElseThrow();
  }

  /** Returns a copy with these values, without the faults that would begin after its end. */
  public Workload withSchedule(long newSeed, int newWarmupSeconds, int newDurationSeconds) {
    return withSchedule(
        newSeed,
        newWarmupSeconds,
        newDurationSeconds,
        faults.stream().filter(fault -> fault.atSecond() < newDurationSeconds).toList());
  }

  public Workload withSchedule(
      long newSeed, int newWarmupSeconds, int newDurationSeconds, List<Fault> newFaults) {
    return new Workload(
        name,
        newSeed,
        newWarmupSeconds,
        newDurationSeconds,
        workers,
        connections,
        rate,
        initialTasks,
        keys,
        hotLeases,
        job,
        queues,
        stateReadsPerSecond,
        store,
        newFaults);
  }

  /**
   * Returns a scaled copy.
   *
   * @param loadFactor multiplies rates
   * @param clientFactor multiplies workers and consumers
   * @param sizeFactor multiplies connections, keys, the initial tasks and the initial backlog
   */
  public Workload withScale(double loadFactor, double clientFactor, double sizeFactor) {
    return new Workload(
        name,
        seed,
        warmupSeconds,
        durationSeconds,
        scaleCount(workers, clientFactor),
        scaleCount(connections, sizeFactor),
        rate.stream()
            .map(step -> new RateStep(step.atSecond(), step.cyclesPerSecond() * loadFactor))
            .toList(),
        scaleCount(initialTasks, sizeFactor),
        new Keys(
            scaleCount(keys.count(), sizeFactor),
            keys.zipfExponent(),
            keys.preloadedFraction(),
            keys.newFraction()),
        hotLeases,
        job,
        new Queues(
            queues.count(),
            queues.zipfExponent(),
            queues.messageBytes(),
            queues.visibilityMillis(),
            Math.round(queues.initialBacklog() * sizeFactor),
            scaleCount(queues.consumers(), clientFactor),
            queues.dequeueBatch(),
            queues.enqueuesPerSecond() * loadFactor,
            queues.partitions()),
        stateReadsPerSecond * loadFactor,
        store,
        faults);
  }

  private static int scaleCount(int count, double factor) {
    return count == 0 ? 0 : Math.clamp(Math.round(count * factor), 1, Integer.MAX_VALUE);
  }

  static void checkRange(String field, Number value, long minimum, long maximum) {
    checkArgument(
        value.doubleValue() >= minimum && value.doubleValue() <= maximum,
        "%s is %s; it must be from %s to %s",
        field,
        value,
        minimum,
        maximum);
  }
}
