package dev.wayline.integration;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** A {@code wayline dev} process. It ends with its {@link Shell}. */
record DevCluster(Shell.Script script, List<String> endpoints) {
  private static final int SERVER_COUNT = 3;

  /** Starts {@code launcher dev}, and makes it the cluster of the shell's later scripts. */
  static DevCluster start(Shell shell, String launcher) throws IOException, InterruptedException {
    // The ports must be consecutive, so they come from below the range that Ports reserves from.
    int firstPort =
        ThreadLocalRandom.current()
            .ints(1_000, 10_000, 19_000)
            .filter(port -> IntStream.range(port, port + SERVER_COUNT).allMatch(DevCluster::isFree))
            .findFirst()
            .orElseThrow();
    List<String> endpoints =
        IntStream.range(firstPort, firstPort + SERVER_COUNT)
            .mapToObj(port -> "127.0.0.1:" + port)
            .toList();
    Shell.Script script = shell.startScript("exec " + launcher + " dev --port " + firstPort);
    script.awaitOutput(String.join(",", endpoints));
    shell.setEndpoints(endpoints);
    return new DevCluster(script, endpoints);
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
