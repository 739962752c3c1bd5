package dev.wayline.bench.target;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wayline.bench.measure.Usage;
import dev.wayline.bench.workload.Fault;
import java.util.HashMap;
import java.util.List;

/**
 * A cluster that was given by its endpoints. Its store conditions, faults and restarts are its
 * operator's; its figures come from the servers.
 */
public final class RemoteTarget implements Target {
  private final List<String> endpoints;
  private final ServerMonitor monitor = new ServerMonitor();

  public RemoteTarget(List<String> endpoints) {
    this.endpoints = endpoints;
  }

  @Override
  public List<String> getEndpoints() {
    return endpoints;
  }

  @Override
  public Usage sampleUsage() {
    Usage usage = new Usage(new HashMap<>(), new HashMap<>());
    monitor.sampleStoreCounters(endpoints, usage);
    monitor.sampleMetrics(endpoints, usage);
    return usage;
  }

  @Override
  public void watchKey(String label, String key) {}

  @Override
  public void restartForTrials() {}

  @Override
  public void restartForAudit() {}

  @Override
  public void runFault(Fault fault, int faultIndex) {}

  @Override
  public void describeCluster(ObjectNode report) {
    report.put("layout", monitor.getLayout());
    report.put("servers", endpoints.size());
    report.put("store_profile", "external");
    report.put("restarts_and_faults_applied", false);
  }

  @Override
  public void close() {
    monitor.close();
  }
}
