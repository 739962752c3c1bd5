package dev.wayline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Status 0 means that the command ran with the arguments that it was given. */
class ArgumentsTest extends CommandTestBase {
  @ParameterizedTest
  @CsvSource({
    "queue enqueue jobs,-h db1 -p 5432",
    "queue enqueue jobs,-h",
    "queue enqueue jobs,--help",
    "state put key --token 1,-hello",
    "queue purge,-hourly",
    "lease run key df,-h",
    "work jobs df,-h"
  })
  void refusesAValueThatLooksLikeAHelpRequest(String command, String value) throws IOException {
    assertThat(runCommand(command, value)).isEqualTo(2);
    assertThat(errors.toString()).contains("put -- before");
    assertThat(requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"queue -h", "queue enqueue --help", "lease run -h", "work --json -h"})
  void printsHelp(String command) throws IOException {
    assertThat(runCommand(command)).isZero();
    assertThat(output.toString()).startsWith("Usage: wayline");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-h", "-h db1", "--json"})
  void storesAnyValueAfterTheEndOfOptions(String value) throws IOException {
    assertThat(runCommand("queue enqueue jobs --", value)).isZero();
    assertThat(requests.element().getEnqueue().getMessages(0).getBody().toStringUtf8())
        .isEqualTo(value);
  }
}
