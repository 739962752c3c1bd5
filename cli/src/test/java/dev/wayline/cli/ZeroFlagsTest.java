package dev.wayline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A zero that a flag cannot honour must not become the default. */
class ZeroFlagsTest extends CommandTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "lease acquire key --ttl 0",
        "lease renew key --token 1 --ttl 0s",
        "lease get key --timeout 0",
        "lease run key --ttl 0 -- true",
        "queue extend jobs receipt --visibility 0",
        "queue dequeue jobs --visibility 0ms",
        "queue dequeue jobs --max-messages 0",
        "queue enqueue jobs body --unique-id id --unique-for 0",
        "work jobs --ttl 0 -- true",
        "work jobs --concurrency 0 -- true",
        "work jobs --max-messages 0 -- true",
        "work jobs --task-timeout 0 -- true"
      })
  void refusesZero(String command) throws IOException {
    assertThat(runCommand(command)).as(errors.toString()).isEqualTo(2);
    assertThat(requests).isEmpty();
  }

  @Test
  void renewalWithoutATtlStatesNone() throws IOException {
    assertThat(runCommand("lease renew key --token 1")).isZero();
    assertThat(requests.remove().getRenew().hasTtlMs()).isFalse();
  }

  @Test
  void refusesZeroInAMessageFile(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("messages"),
            "{\"body_text\": \"\", \"unique_id\": \"a\", \"unique_for_ms\": 0}");

    assertThat(runCommand("queue enqueue-batch jobs --file", file.toString())).isEqualTo(2);
    assertThat(errors.toString()).contains("line 1 of " + file, "unique_for_ms must be positive");
  }
}
