package dev.wayline.core.metrics;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** A server's totals since its start. All loops share one instance. */
public final class Counters {
  private final Map<Counter, LongAdder> totals = new EnumMap<>(Counter.class);

  /** The lowercase names are part of the cluster status. */
  public enum Counter {
    STORE_READS,
    STORE_WRITES,
    STORE_LISTS,
    STORE_DELETES,
    STORE_SUCCESSES,
    /** The successes that were writes, failed preconditions included. */
    STORE_WRITE_SUCCESSES,
    STORE_FAILURES,
    STORE_THROTTLED_REQUESTS,
    /** The total latency of the successes. */
    STORE_LATENCY_MILLISECONDS,
    STORE_READ_BYTES,
    STORE_WRITTEN_BYTES,
    /** Successful writes that are small enough for their latencies to be compared. */
    STORE_TIMED_WRITES,
    STORE_TIMED_WRITE_MILLIS,
    STORE_HEDGES,
    /** Acquisitions, and other successful calls that can start or extend a lease or a delivery. */
    LEASE_CALLS,
    /** The messages and follow-ups in successful calls, retries included. */
    ENQUEUED_MESSAGES,
    DELIVERED_MESSAGES,
    COMMITS,
    LOG_ENTRIES,
    /** Commit logs that ended: for a fence, a timeout, a lost root or a lower load. */
    CLOSED_LOGS,
    LOG_FENCES,
    FLUSHES,
    MERGES,
    EVACUATIONS,
    EVACUATION_SCANNED_ROWS,
    EVACUATED_ROWS,
    SEGMENT_READS,
    COMMANDS,
    /** Completions that reached their root. The five stages below add up to their time. */
    COMPLETIONS,
    /** From the request's arrival: the waits for loops and for admission. */
    COMPLETION_ADMISSION_MILLISECONDS,
    /** The loads of the root and its rows. */
    COMPLETION_LOAD_MILLISECONDS,
    COMPLETION_COMMIT_WAIT_MILLISECONDS,
    COMPLETION_WRITE_MILLISECONDS,
    /** From the commit to the reply, which waits for that of its {@code next}. */
    COMPLETION_REPLY_MILLISECONDS,
    /** Calls that were refused because the memory for resident state was used up. */
    MEMORY_REFUSALS,
    /** Roots that were not loaded, or were unloaded, because the server could not hold them. */
    DEFERRED_ROOTS,
    /** Requests and commands that waited for CPU time, the store or a partition. */
    ADMISSION_DELAYED_CALLS,
    ADMISSION_DELAY_MILLISECONDS,
    /** The part of that delay in which calls waited for CPU time. */
    ADMISSION_CPU_DELAY_MILLISECONDS,
    QUEUE_GROWTHS,
    QUEUE_SHRINKS,
    PARTITION_CLOSES,
    /** Closed partitions that a late follow-up, or a deleted queue's next message, opened again. */
    PARTITION_REOPENS,
    ENQUEUE_REDIRECTS,
    DEQUEUE_REDIRECTS,
    /** Messages that were sent to another partition of their queue. */
    MOVED_MESSAGES,
    /** Stored runs that were split or moved after their queue had grown. */
    SPREAD_RUNS,
    /** Ended deliveries of tasks whose key and partition are in the same root. */
    SAME_ROOT_TASKS,
    /** Keys that were acquired before a consumer asked for their task. */
    PREFETCHED_LEASES,
    /** Keys whose own roots were read while their tasks moved to other partitions. */
    PRELOADED_KEYS,
    /** Times that a saturated partition began to reserve prefetched tasks for {@code next}. */
    STARTED_RESERVES,
    /** Attempts to move a range of keys to another shard. */
    STARTED_KEY_MOVES,
    FINISHED_KEY_MOVES,
    COPIED_KEY_ROWS,
    FINISHED_GROUPS,
    FAILED_GROUPS,
    /** Messages that were not added because of their unique IDs. */
    DUPLICATE_MESSAGES,
    CAS_CONFLICTS,
    STALE_READS,
    DAMAGED_READS,
    CORRUPTED_OBJECTS,
    ROLLBACK_ALARMS,
    DELETED_OBJECTS,
    FORWARDS
  }

  public Counters() {
    for (Counter counter : Counter.values()) {
      totals.put(counter, new LongAdder());
    }
  }

  public void incrementCounter(Counter counter) {
    addToCounter(counter, 1);
  }

  public void addToCounter(Counter counter, long amount) {
    requireNonNull(totals.get(counter)).add(amount);
  }

  public long getTotal(Counter counter) {
    return requireNonNull(totals.get(counter)).sum();
  }

  public Map<String, Long> toMap() {
    Map<String, Long> values = new LinkedHashMap<>();
    totals.forEach(
        (counter, total) -> values.put(counter.name().toLowerCase(Locale.ROOT), total.sum()));
    return values;
  }
}
