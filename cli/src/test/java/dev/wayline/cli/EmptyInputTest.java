package dev.wayline.cli;

import static dev.wayline.api.v1.Request.OperationCase.PUT_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer that failed without output must not erase a checkpoint or drop follow-ups. */
class EmptyInputTest extends CommandTestBase {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "state put key --token 1 --file",
        "state stage key --token 1 --file",
        "queue complete jobs receipt --state-file",
        "group create run --follow-ups"
      })
  void refusesAnEmptyPipe(String command) throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Process producer = new ProcessBuilder("sh", "-c", ": >\"$0\"", pipe.toString()).start();
    try {
      assertThat(runCommand(command, pipe.toString())).isEqualTo(2);
    } finally {
      producer.destroyForcibly();
    }
    assertThat(errors.toString()).contains(pipe + " is empty");
    assertThat(requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"state put key --token 1 --file", "group create run --follow-ups"})
  void acceptsTheNullDevice(String command) throws IOException {
    assertThat(runCommand(command, "/dev/null")).isZero();
  }

  @Test
  void refusesAnEmptyReferenceToAStagedState() throws IOException {
    assertThat(runCommand("queue complete jobs receipt --staged-state", "")).isEqualTo(2);
    assertThat(requests).isEmpty();
  }

  @Test
  void storesAnEmptyValueThatIsExplicit() throws IOException {
    Path file = Files.createFile(directory.resolve("empty"));

    assertThat(runCommand("state put key --token 1 --file /dev/null --allow-empty")).isZero();
    assertThat(runCommand("state put key --token 1 --file", file.toString())).isZero();
    assertThat(runCommand("state put key --token 1", "")).isZero();
    assertThat(getRequests(PUT_STATE)).hasSize(3);
  }
}
