package dev.wayline.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.cluster.LocalCluster;
import dev.wayline.cluster.ProcessPause;
import java.io.IOException;
import java.nio.file.Path;

/** A restartable JVM that runs the pipeline's workers. */
final class WorkerProcess implements AutoCloseable {
  private final ProcessBuilder builder;
  private Process process;

  WorkerProcess(LocalCluster cluster, Path logFile) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    builder =
        new ProcessBuilder(
                java, "-Xmx128m", "-XX:TieredStopAtLevel=1", WorkerProcess.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("WAYLINE_ENDPOINTS", String.join(",", cluster.getEndpoints()));
    process = builder.start();
  }

  /** Runs the workers until the test's JVM exits. */
  public static void main(String[] arguments) throws InterruptedException {
    var _ = ProcessHandle.current().parent().orElseThrow().onExit().thenRun(() -> System.exit(0));
    PrimePipeline.main(new String[] {"work"});
  }

  void killAndRestart() throws IOException {
    assertThat(process.isAlive()).as("the worker survived the earlier faults").isTrue();
    close();
    process = builder.start();
  }

  ProcessPause pauseProcess() {
    return new ProcessPause(process);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
