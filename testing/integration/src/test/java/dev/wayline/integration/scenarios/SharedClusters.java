package dev.wayline.integration.scenarios;

import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Profile;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One cluster for each layout, for the scenarios of a class that inject no cluster-wide fault. */
final class SharedClusters implements AutoCloseable {
  private final Map<Layout, LocalCluster> clusters = new ConcurrentHashMap<>();

  Scenario startScenario(Layout layout) {
    return new Scenario(
        clusters.computeIfAbsent(
            layout,
            key ->
                Scenario.startCluster(
                    Scenario.createOptions(key, 3).setProfile(Profile.S3_STANDARD))));
  }

  @Override
  public void close() {
    clusters.values().forEach(LocalCluster::close);
  }
}
