package dev.wayline.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.cluster.DevCommand;
import dev.wayline.cluster.Ports;
import dev.wayline.integration.support.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DevCommandTest {
  @TempDir private Path directory;

  private Process dev;

  @AfterEach
  void killCommand() {
    if (dev != null) {
      dev.destroyForcibly();
    }
  }

  @Test
  void dataSurvivesRestartsAndNoProcessOutlivesTheCommand() throws IOException {
    int port = Ports.reservePort();
    try (TestClient client = TestClient.connectTo(List.of("127.0.0.1:" + port))) {
      List<ProcessHandle> children = startDev(port);
      JobCycle.runCycle(client, "key", 1, 200);
      dev.toHandle().destroy();
      dev.onExit().join();
      assertThat(children).noneMatch(ProcessHandle::isAlive);

      children = startDev(port);
      JobCycle.runCycle(client, "key", 2, 200);
      dev.destroyForcibly();
      // An orphan counts as alive until it is reaped, but has no command once it has exited.
      children.forEach(
          child -> Waits.pollUntil(() -> child.info().commandLine(), Optional::isEmpty));
    }
  }

  /** Returns the store's and the server's processes. */
  private List<ProcessHandle> startDev(int port) throws IOException {
    dev =
        JavaProcesses.startMain(
            DevCommand.class, List.of("--servers=1", "--port=" + port, "--data-dir=" + directory));
    assertThat(dev.inputReader().readLine()).endsWith("WAYLINE_ENDPOINTS=127.0.0.1:" + port);
    List<ProcessHandle> children = dev.children().toList();
    assertThat(children).hasSize(2).allMatch(child -> child.info().commandLine().isPresent());
    return children;
  }
}
