package dev.wayline.core.cluster.health;

import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.Health;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.function.ToLongFunction;

/** Measures this server's {@link Health} once a tick. */
public final class LatencyMonitor {
  /** The interval of health samples and heartbeats. */
  public static final long TICK_MILLIS = 200;

  private static final int SAMPLE_COUNT = 5;

  /** A pause of the process after which its peers may have replaced it. */
  private static final long PROCESS_STALL_MILLIS = 600;

  /** A pause of the process after which even overloaded peers have replaced it. */
  private static final long REPLACED_MILLIS = 2000;

  /** A lag that no load explains, because a loop refuses producers long before. */
  private static final long LOOP_STALL_MILLIS = 5000;

  private final Loop controlLoop;
  private final LoopProbes probes;
  private final Counters counters;
  private final Deque<Health> samples = new ArrayDeque<>();
  private final StoreLatencyWindow storeLatency = new StoreLatencyWindow();
  private Health health = Health.getDefaultInstance();
  private long tickDueMillis;
  private long writeCount;
  private long writeMillis;
  private long writtenBytes;
  private long cpuMillis;
  private long failureCount;
  private long commandCount;
  private long forwardCount;
  private long admissionMillis;

  public LatencyMonitor(Loop controlLoop, LoopProbes probes, Counters counters) {
    this.controlLoop = controlLoop;
    this.probes = probes;
    this.counters = counters;
    this.tickDueMillis = controlLoop.getMonotonicMillis() + TICK_MILLIS;
  }

  public Health getHealth() {
    return health;
  }

  /** Returns whether the process has just resumed from a long pause, or a loop is blocked. */
  public boolean isStalled() {
    return controlLoop.getMonotonicMillis() - tickDueMillis > PROCESS_STALL_MILLIS
        || hasLongStall();
  }

  /** A long pause of the process counts again in the next tick, as the lag of its loops. */
  public boolean hasLongStall() {
    return controlLoop.getMonotonicMillis() - tickDueMillis > LOOP_STALL_MILLIS
        || probes.listLagsMillis().stream().anyMatch(lagMillis -> lagMillis > LOOP_STALL_MILLIS);
  }

  public boolean hasExceededFailureTimeout() {
    return controlLoop.getMonotonicMillis() - tickDueMillis
        > Peer.UNREACHABLE_TICK_COUNT * TICK_MILLIS;
  }

  public boolean hasResumedFromLongPause() {
    return controlLoop.getMonotonicMillis() - tickDueMillis > REPLACED_MILLIS;
  }

  /** Returns the latency of a store write, or 0 unless most ticks have several. */
  public long getBusyStoreLatencyMicros() {
    return storeLatency.isBusy(controlLoop.getMonotonicMillis()) ? health.getStoreLatencyUs() : 0;
  }

  public void takeSample(Collection<Peer> peers) {
    long nowMillis = controlLoop.getMonotonicMillis();
    long newWriteCount = counters.getTotal(Counter.STORE_TIMED_WRITES);
    long newWriteMillis = counters.getTotal(Counter.STORE_TIMED_WRITE_MILLIS);
    long newWrittenBytes = counters.getTotal(Counter.STORE_WRITTEN_BYTES);
    long newCommandCount = counters.getTotal(Counter.COMMANDS);
    long newForwardCount = counters.getTotal(Counter.FORWARDS);
    long newAdmissionMillis = counters.getTotal(Counter.ADMISSION_CPU_DELAY_MILLISECONDS);
    long newFailureCount = counters.getTotal(Counter.STORE_FAILURES);
    long newCpuMillis = controlLoop.getCpuMillisPerCore();
    long elapsedMillis = TICK_MILLIS + Math.max(0, nowMillis - tickDueMillis);
    Health.Builder sample =
        Health.newBuilder()
            .setLoopLagMs(probes.listLagsMillis().stream().min(Long::compare).orElse(0L))
            .setRoundTripMs(
                Medians.computeMedian(
                    peers.stream()
                        .filter(Peer::isReachable)
                        .mapToLong(peer -> peer.roundTripMillis)))
            .setCommandsPerTick(newCommandCount - commandCount)
            .setAdmissionDelayMs(
                (newAdmissionMillis - admissionMillis)
                    / Math.max(1, newCommandCount - commandCount + newForwardCount - forwardCount))
            .setCpuPercent(100 * (newCpuMillis - cpuMillis) / elapsedMillis)
            .setWrittenBytesPerTick(newWrittenBytes - writtenBytes);
    // When an outage begins, only the slowest of the earlier writes still succeed.
    if (newFailureCount - failureCount <= newWriteCount - writeCount) {
      storeLatency.addWrites(newWriteCount - writeCount, newWriteMillis - writeMillis, nowMillis);
    }
    failureCount = newFailureCount;
    writeCount = newWriteCount;
    writeMillis = newWriteMillis;
    writtenBytes = newWrittenBytes;
    cpuMillis = newCpuMillis;
    commandCount = newCommandCount;
    forwardCount = newForwardCount;
    admissionMillis = newAdmissionMillis;
    addSample(sample.build());
    probes.startSample(tickDueMillis);
    tickDueMillis = nowMillis + TICK_MILLIS;
  }

  private void addSample(Health sample) {
    samples.addLast(sample);
    if (samples.size() > SAMPLE_COUNT) {
      samples.removeFirst();
    }
    health =
        Health.newBuilder()
            .setLoopLagMs(getRecentMedian(Health::getLoopLagMs))
            .setRoundTripMs(getRecentMedian(Health::getRoundTripMs))
            .setCommandsPerTick(getRecentMedian(Health::getCommandsPerTick))
            .setAdmissionDelayMs(getRecentMedian(Health::getAdmissionDelayMs))
            .setCpuPercent(getRecentMedian(Health::getCpuPercent))
            .setStoreLatencyUs(storeLatency.getMedianMicros())
            .setWrittenBytesPerTick(getRecentMedian(Health::getWrittenBytesPerTick))
            .build();
  }

  private long getRecentMedian(ToLongFunction<Health> field) {
    return Medians.computeMedian(samples.stream().mapToLong(field));
  }
}
