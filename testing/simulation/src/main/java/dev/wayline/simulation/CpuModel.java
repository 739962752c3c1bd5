package dev.wayline.simulation;

import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;

/**
 * The CPU time of a warm server's work, as a linear function of its counters. A loop starts no task
 * until the previous one's time has passed. journal/decisions/virtual-cpu.md has the calibration.
 *
 * @param coreCount each server's loops, without the control loop
 * @param slowdown multiplies every cost, so that a test saturates a loop with a smaller load
 * @param firstServerSlowdown multiplies the first server's costs once more
 */
record CpuModel(int coreCount, double slowdown, double firstServerSlowdown) {
  static final double TASK_MICROS = 4;

  /** The kernel, the transport and the frontend. */
  static final double CLIENT_CALL_MICROS = 50;

  private static final double COMMAND_MICROS = 30;
  private static final double FORWARD_MICROS = 12;
  private static final double STORE_REQUEST_MICROS = 55;
  private static final double STORE_KILOBYTE_MICROS = 2;

  double getSlowdown(String address) {
    return address.equals("s0:1") ? slowdown * firstServerSlowdown : slowdown;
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
