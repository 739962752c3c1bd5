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
  private final Credentials credentials;
  private final ServerMonitor monitor;

  public RemoteTarget(List<String> endpoints, Credentials credentials) {
    this.endpoints = endpoints;
    this.credentials = credentials;
    monitor = new ServerMonitor(credentials);
  }

  @Override
  public Credentials getCredentials() {
    return credentials;
  }

  @Override
  public List<String> getEndpoints() {
    return endpoints;
  }

  @Override
  public Usage sampleUsage() {
    Usage usage = new Usage(new HashMap<>(), new HashMap<>());
    monitor.sampleCounters(endpoints, usage);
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
  public void dumpServerThreads() {}

  @Override
  public void describeCluster(ObjectNode report) {
    report.put("layout", monitor.getLayout());
    report.put("servers", endpoints.size());
    report.put("secure", credentials.usesTls());
    report.put("store_profile", "external");
    report.put("restarts_and_faults_applied", false);
  }

  @Override
  public void close() {
    monitor.close();
  }
}
