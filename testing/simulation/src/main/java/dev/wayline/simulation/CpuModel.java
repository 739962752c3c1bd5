package dev.wayline.simulation;

import static java.util.Objects.requireNonNullElse;

import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import java.util.HashMap;
import java.util.Map;

/**
 * The CPU time of a warm server's work, as a linear function of its counters. A loop starts no task
 * until the previous one's time has passed. journal/decisions/virtual-cpu.md has the calibration.
 */
final class CpuModel {
  static final double TASK_MICROS = 4;

  /** The kernel, the transport and the frontend. */
  static final double CLIENT_CALL_MICROS = 50;

  private static final double COMMAND_MICROS = 30;
  private static final double FORWARD_MICROS = 12;
  private static final double STORE_REQUEST_MICROS = 55;
  private static final double STORE_KILOBYTE_MICROS = 2;

  /** A system call that writes or reads a peer connection, with its wake-up. */
  private static final double PEER_SYSTEM_CALL_MICROS = 10;

  private static final long PEER_TICK_MILLIS = 10;

  private final int coreCount;
  private final double slowdown;
  private final Map<String, Double> factorsByAddress = new HashMap<>();
  private final Map<Link, Long> lastFlushTicks = new HashMap<>();

  /** Responses travel on the caller's connection, so two of them lead from a server to a peer. */
  private record Link(String source, String destination, boolean isResponse) {}

  /**
   * @param coreCount each server's loops, without the control loop
   * @param slowdown multiplies every cost, so that a test saturates a loop with a smaller load
   */
  CpuModel(int coreCount, double slowdown) {
    this.coreCount = coreCount;
    this.slowdown = slowdown;
  }

  int getCoreCount() {
    return coreCount;
  }

  /** Multiplies the costs of one server by {@code factor} from now on. */
  void slowDownServer(String address, double factor) {
    factorsByAddress.merge(address, factor, (first, second) -> first * second);
  }

  double getSlowdown(String address) {
    return slowdown * factorsByAddress.getOrDefault(address, 1.0);
  }

  /**
   * Charges both ends for a connection's first frame in a tick. Their threads share the loops'
   * cores. A frame stands for {@code slowdown} frames, but a tick has at most one system call.
   */
  void chargePeerFrame(
      ServerProcess source, ServerProcess destination, boolean isResponse, long nowMillis) {
    long tick = nowMillis / PEER_TICK_MILLIS;
    Link link = new Link(source.getAddress(), destination.getAddress(), isResponse);
    long elapsedTickCount = tick - requireNonNullElse(lastFlushTicks.put(link, tick), 0L);
    double micros = PEER_SYSTEM_CALL_MICROS * Math.min(1, elapsedTickCount / Math.max(1, slowdown));
    source.drawLoop().chargeCpuTime(micros);
    destination.drawLoop().chargeCpuTime(micros);
  }

  /** Returns the CPU time of all the work that {@code counters} have counted. */
  static double computeTotalMicros(Counters counters) {
    long requestCount =
        counters.getTotal(Counter.STORE_READS) + counters.getTotal(Counter.STORE_WRITES);
    long byteCount =
        counters.getTotal(Counter.STORE_READ_BYTES)
            + counters.getTotal(Counter.STORE_WRITTEN_BYTES);
    return COMMAND_MICROS * counters.getTotal(Counter.COMMANDS)
        + FORWARD_MICROS * counters.getTotal(Counter.FORWARDS)
        + STORE_REQUEST_MICROS * requestCount
        + STORE_KILOBYTE_MICROS * byteCount / 1000;
  }
}
