package dev.wayline.simulation;

import dev.wayline.core.objectstore.FeatureLevel;

/**
 * Starts a run at the feature level of release 0.4.0 or 0.5.0, and upgrades each server while the
 * workload and the faults continue. An old server is this release with a lower maximum level.
 */
final class RollingUpgrade {
  private static final int SEED_INTERVAL = 4;
  private static final int MAX_UPGRADE_MILLIS = 20_000;
  private static final int ACTIVATION_MILLIS = 50_000;

  /** Outlasts a silent server's removal from the member list, and the activation after that. */
  private static final int LONG_PAUSE_MILLIS = 210_000;

  private RollingUpgrade() {}

  static boolean isUpgradeSeed(long seed) {
    return (startsFromRelease04(seed) || seed % (2 * SEED_INTERVAL) == 1)
        && seed % RollbackRun.SEED_INTERVAL != 0;
  }

  static void useOldRelease(Cluster cluster, long seed) {
    if (startsFromRelease04(seed)) {
      cluster.useRelease04();
    } else {
      cluster.useRelease05();
    }
  }

  private static boolean startsFromRelease04(long seed) {
    return seed % SEED_INTERVAL == 3;
  }

  /** Returns the time after which the new level is active, unless faults delay it. */
  static long startUpgrades(VirtualScheduler scheduler, Cluster cluster) {
    RandomSource random = scheduler.getRandom();
    boolean pausesServer = cluster.getProcesses().size() > 1 && random.drawBoolean(0.1);
    String pausedAddress = pausesServer ? cluster.drawProcess().getAddress() : "";
    for (String address : cluster.getScenario().getAddresses()) {
      scheduler.scheduleMillis(
          random.nextInt(MAX_UPGRADE_MILLIS),
          () -> {
            cluster.setMaxFeatureLevel(address, FeatureLevel.LATEST);
            if (address.equals(pausedAddress)) {
              cluster.getProcess(address).pauseForMillis(LONG_PAUSE_MILLIS);
            } else if (cluster.getProcess(address).isAlive()) {
              cluster.getProcess(address).kill();
              cluster.startServer(address);
            }
          });
    }
    if (pausesServer) {
      // Faults during the whole pause would nearly always kill the server before it resumes.
      scheduler.runForMillis(LONG_PAUSE_MILLIS);
    }
    return ACTIVATION_MILLIS;
  }
}
