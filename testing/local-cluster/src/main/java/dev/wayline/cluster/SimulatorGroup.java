package dev.wayline.cluster;

import dev.wayline.cluster.ClusterOptions.StoreAccess;
import dev.wayline.simulator.control.ControlProtocol;
import dev.wayline.simulator.model.Faults;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The simulator processes of a cluster; none if it uses an external store. */
final class SimulatorGroup {
  private static final String PREFIX = "wayline/local";

  private final ClusterOptions options;
  private final List<ChildProcess> processes = new ArrayList<>();

  SimulatorGroup(ClusterOptions options, CoreAllocator cores, Path logDirectory) {
    this.options = options;
    int count = options.externalStore == null ? options.storeCount : 0;
    for (int index = 0; index < count; index++) {
      List<String> jvmFlags = new ArrayList<>();
      // Bodies are outside the heap, where the default limit is the heap's size.
      jvmFlags.add("-XX:MaxDirectMemorySize=1t");
      // While objects are created, G1's pauses exceed the simulated latency.
      jvmFlags.add("-XX:+UseZGC");
      // ZGC commits its initial heap, by default a 64th of the machine's memory for each process.
      jvmFlags.add("-Xms64m");
      // Otherwise each process fills a fifth of the machine's memory before it collects. See
      // journal/decisions/load-generator.md.
      jvmFlags.add("-XX:ZCollectionIntervalMinor=3");
      jvmFlags.addAll(options.storeJvmFlags);
      processes.add(
          new ChildProcess(
              "store-" + index,
              Ports.reservePort(),
              logDirectory,
              cores.allocateCores(options.coresPerStore),
              options.coresPerStore,
              ChildProcess.appendEnvironmentFlags(jvmFlags, "WAYLINE_STORE_JVM_FLAGS")));
    }
  }

  StoreAccess getAccess() {
    String scheme = options.secrets == null ? "http://" : "https://";
    List<URI> endpoints =
        processes.stream().map(process -> URI.create(scheme + process.getAddress())).toList();
    return new StoreAccess("s3://" + PREFIX, endpoints, "wayline-local", "wayline-local-secret");
  }

  List<ProcessUsage> getUsage() {
    return processes.stream().map(ChildProcess::getUsage).toList();
  }

  /** Starts every process, and returns when they all listen. */
  void startProcesses(Faults faults) {
    for (int index = 0; index < processes.size(); index++) {
      ChildProcess process = processes.get(index);
      List<String> arguments = new ArrayList<>();
      arguments.add(ChildMain.STORE);
      arguments.add("--listen=" + process.getAddress());
      arguments.add("--prefix=" + PREFIX);
      arguments.add("--profile=" + options.profile);
      arguments.add("--process-count=" + processes.size());
      arguments.add("--seed=" + (options.seed + index));
      arguments.add("--faults=" + ControlProtocol.formatJson(faults));
      if (options.tagKind != null) {
        arguments.add("--tags=" + options.tagKind);
      }
      if (options.dataDirectory != null) {
        arguments.add("--data-dir=" + options.dataDirectory.resolve(process.getName()));
      }
      if (options.secrets != null) {
        arguments.addAll(options.secrets.getStoreFlags());
      }
      process.startProcess(arguments, Map.of());
    }
    processes.forEach(ChildProcess::waitUntilListening);
  }

  void killProcesses() {
    processes.forEach(ChildProcess::killProcess);
  }
}
