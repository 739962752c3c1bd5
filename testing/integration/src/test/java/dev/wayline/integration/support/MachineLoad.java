package dev.wayline.integration.support;

import java.lang.management.ManagementFactory;

/** Tells a test that works in real time whether other programs have taken its CPU time. */
public final class MachineLoad {
  private MachineLoad() {}

  /** Returns whether the last minute had over two runnable threads for each core. */
  public static boolean isOverloaded() {
    return ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage()
        > 2 * Runtime.getRuntime().availableProcessors();
  }
}
