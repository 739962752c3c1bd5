package dev.wayline.cli;

import static dev.wayline.api.v1.Request.OperationCase.DEQUEUE;
import static dev.wayline.api.v1.Request.OperationCase.ENQUEUE;
import static dev.wayline.api.v1.Request.OperationCase.GET_LEASE;
import static dev.wayline.api.v1.Request.OperationCase.UPDATE_QUEUE_SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a command against a server that answers with scripted failures. */
class ExitStatusTest extends CommandTestBase {
  @Test
  void namesTheRequestIdOfAnUnknownOutcome() throws IOException {
    assertThat(enqueueMessage(FailureCode.OUTCOME_UNKNOWN)).isEqualTo(86);
    String requestId = getRequests(ENQUEUE).getLast().getEnqueue().getRequestId();
    assertThat(errors.toString()).endsWith(" --request-id=" + requestId + "\n");
  }

  @Test
  void repeatThatIsNotAcceptedStaysUnknown() throws IOException {
    assertThat(enqueueMessage(FailureCode.UNAVAILABLE, "--request-id=sent-before")).isEqualTo(86);
  }

  @ParameterizedTest
  @CsvSource({"UNAVAILABLE,85", "DATA_CORRUPTED,87"})
  void reportsARefusalWithoutARequestId(FailureCode code, int expectedStatus) throws IOException {
    assertThat(enqueueMessage(code)).isEqualTo(expectedStatus);
    assertThat(errors.toString()).startsWith("wayline: " + code).doesNotContain("--request-id");
  }

  @ParameterizedTest
  @CsvSource({
    "state put key value --token 1,UNAVAILABLE",
    "state put key value --token 1 --expected-version 0,UNAVAILABLE",
    "state delete key --token 1,OVERLOADED",
    "state delete key --token 1,UNAUTHENTICATED"
  })
  void repeatWhoseReadFailsStaysUnknown(String command, FailureCode code) throws IOException {
    handlers.put(GET_LEASE, _ -> createFailure(code));
    assertOnlyTheRepeatIsUnknown(command);
  }

  @Test
  void repeatedConfigureThatIsRefusedStaysUnknown() throws IOException {
    handlers.put(UPDATE_QUEUE_SETTINGS, _ -> createFailure(FailureCode.UNAUTHENTICATED));
    assertOnlyTheRepeatIsUnknown("queue configure q --max-attempts 1");
  }

  private void assertOnlyTheRepeatIsUnknown(String command) throws IOException {
    assertThat(runCommand(command, "--timeout=300ms", "--request-id=sent-before")).isEqualTo(86);
    assertThat(errors.toString()).endsWith(" --request-id=sent-before\n");
    assertThat(runCommand(command, "--timeout=300ms")).isIn(84, 85);
  }

  @Test
  void workerRetriesAfterCorruptionButNotAfterARefusedToken() throws IOException {
    handlers.put(
        DEQUEUE,
        _ ->
            createFailure(
                getRequests(DEQUEUE).size() == 1
                    ? FailureCode.DATA_CORRUPTED
                    : FailureCode.PERMISSION_DENIED));

    assertThat(runCommand("work q true --timeout 8s")).isEqualTo(84);
    assertThat(errors.toString()).contains("wayline: DATA_CORRUPTED");
  }

  private int enqueueMessage(FailureCode code, String... options) throws IOException {
    handlers.put(ENQUEUE, _ -> createFailure(code));
    return runCommand("queue enqueue q body --timeout 8s", options);
  }
}
