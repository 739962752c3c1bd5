package dev.wayline.integration;

import dev.wayline.cluster.Ports;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** A {@code wayline dev} process. It ends with its {@link Shell}. */
record DevCluster(Shell.Script script, List<String> endpoints) {
  private static final int SERVER_COUNT = 3;

  /** Starts {@code launcher dev}, and makes it the cluster of the shell's later scripts. */
  static DevCluster start(Shell shell, String launcher) throws IOException, InterruptedException {
    int firstPort = Ports.reserveConsecutivePorts(SERVER_COUNT);
    List<String> endpoints =
        IntStream.range(firstPort, firstPort + SERVER_COUNT)
            .mapToObj(port -> "127.0.0.1:" + port)
            .toList();
    // The optimizing compiler would use more CPU time than it saves in so short a run.
    shell.setVariable("WAYLINE_SERVER_JVM_FLAGS", "-XX:TieredStopAtLevel=1");
    shell.setVariable("WAYLINE_STORE_JVM_FLAGS", "-XX:TieredStopAtLevel=1");
    Shell.Script script = shell.startScript("exec " + launcher + " dev --port " + firstPort);
    script.awaitOutput(String.join(",", endpoints));
    shell.setEndpoints(endpoints);
    return new DevCluster(script, endpoints);
  }
}
