package dev.wayline.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.cluster.ClusterOptions;
import dev.wayline.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs bash scripts as a user would, with a distribution's {@code wayline} on the PATH. */
final class Shell implements AutoCloseable {
  static final Path REPOSITORY = Path.of("../..").toAbsolutePath().normalize();
  static final Path DISTRIBUTION = REPOSITORY.resolve("cli/target/distribution");

  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  record Result(int status, String output, String errors) {}

  /** A running script. Its process is that of a command that it starts with {@code exec}. */
  record Script(Process process, Path outputFile, Path errorFile) {
    Result awaitResult() throws IOException, InterruptedException {
      assertThat(process.waitFor(TIMEOUT)).as("exit within %s: %s", TIMEOUT, readErrors()).isTrue();
      return new Result(process.exitValue(), readOutput(), readErrors());
    }

    void awaitOutput(String text) throws IOException, InterruptedException {
      long startNanos = System.nanoTime();
      while (!readOutput().contains(text)
          && process.isAlive()
          && System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
        Thread.sleep(20);
      }
      assertThat(readOutput()).as(readErrors()).contains(text);
    }

    private String readOutput() throws IOException {
      return new String(Files.readAllBytes(outputFile), UTF_8);
    }

    String readErrors() throws IOException {
      return new String(Files.readAllBytes(errorFile), UTF_8);
    }
  }

  private final Path directory;
  private final Map<String, String> environment = new HashMap<>();
  private final List<Process> processes = new ArrayList<>();

  Shell(Path directory, Path distribution) {
    this.directory = directory;
    Path tools = REPOSITORY.resolve(".tools/shell/bin");
    setVariable("PATH", distribution.resolve("bin") + ":" + tools + ":" + System.getenv("PATH"));
    setVariable("WAYLINE_CACHE_DIR", Path.of("target/class-cache").toAbsolutePath());
    setVariable("XDG_STATE_HOME", directory.toAbsolutePath().resolve(".state"));
    setVariable("REPOSITORY", REPOSITORY);
  }

  void setVariable(String name, Object value) {
    environment.put(name, value.toString());
  }

  void setVariableIfAbsent(String name, Object value) {
    environment.putIfAbsent(name, value.toString());
  }

  void setEndpoints(List<String> endpoints) {
    setVariable("WAYLINE_ENDPOINTS", String.join(",", endpoints));
  }

  /** Lets later scripts use the store of {@code cluster}, and start small servers on it. */
  void setStore(LocalCluster cluster) {
    ClusterOptions.StoreAccess store = cluster.getStoreAccess();
    setVariable("WAYLINE_STORE", store.url());
    setVariable("WAYLINE_STORE_ENDPOINT", store.endpoints().getFirst());
    setVariable("WAYLINE_THREADS", 2);
    setVariable("WAYLINE_JAVA_OPTS", "-Xms256m -Xmx512m");
    setVariable("AWS_ACCESS_KEY_ID", store.accessKeyId());
    setVariable("AWS_SECRET_ACCESS_KEY", store.secretAccessKey());
    setVariable("AWS_REGION", "us-east-1");
    setVariable("AWS_EC2_METADATA_DISABLED", true);
  }

  Script startScript(String script) throws IOException {
    Path outputFile = Files.createTempFile(directory, ".output", "");
    Path errorFile = Files.createTempFile(directory, ".errors", "");
    // A test run that was started in the background has inherited an ignored SIGINT.
    ProcessBuilder builder =
        new ProcessBuilder(
                "env",
                "--default-signal=INT",
                "bash",
                "-euo",
                "pipefail",
                Files.writeString(Files.createTempFile(directory, ".script", ""), script)
                    .toString())
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("WAYLINE_"));
    builder.environment().putAll(environment);
    processes.add(builder.start());
    return new Script(processes.getLast(), outputFile, errorFile);
  }

  /** Runs a script that must succeed, and returns its output without the last newline. */
  String runScript(String script) throws IOException, InterruptedException {
    Result result = startScript(script).awaitResult();
    assertThat(result.status()).as("%s%n%s%n%s", script, result.output(), result.errors()).isZero();
    return result.output().stripTrailing();
  }

  void assertFailure(String script, int expectedStatus, String expectedError)
      throws IOException, InterruptedException {
    Result result = startScript(script).awaitResult();
    assertThat(result.errors()).as(script).contains(expectedError).doesNotContain("\tat ");
    assertThat(result.status()).as("%s%n%s", script, result.errors()).isEqualTo(expectedStatus);
  }

  void sendSignal(Script script, String signal) throws IOException, InterruptedException {
    runScript("kill -s " + signal + " " + script.process().pid());
  }

  /** Kills whatever is still running. */
  @Override
  public void close() {
    for (Process process : processes.stream().filter(Process::isAlive).toList()) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().onExit().join();
    }
  }
}
