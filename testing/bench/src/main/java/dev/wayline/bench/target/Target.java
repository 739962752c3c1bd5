package dev.wayline.bench.target;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wayline.bench.measure.Usage;
import dev.wayline.bench.workload.Fault;
import java.io.IOException;
import java.util.List;

/** The cluster under test, as the coordinator sees it. */
public interface Target extends AutoCloseable {
  List<String> getEndpoints();

  Credentials getCredentials();

  /**
   * Starts counting the store requests for the root object of {@code key}, where that is possible.
   */
  void watchKey(String label, String key);

  Usage sampleUsage();

  /** Applies the workload's store conditions, and restarts every server with an empty cache. */
  void restartForTrials();

  /** Restarts every server with an empty cache. */
  void restartForAudit();

  /** Injects {@code fault} now, and returns when it has been undone. */
  void runFault(Fault fault, int faultIndex);

  /** Makes each server that this process has started write its threads to its log. */
  void dumpServerThreads();

  /** Adds the cluster's configuration to {@code report}. */
  void describeCluster(ObjectNode report);

  @Override
  void close() throws IOException;
}
