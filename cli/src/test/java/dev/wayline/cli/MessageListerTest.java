package dev.wayline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/** {@code queue messages --group} asks for each state separately, and lists each message once. */
class MessageListerTest extends CommandTestBase {
  private static final String MESSAGE_ID = "0.4711";

  @Test
  void listsADelayedMessageOnce() throws IOException {
    assertThat(countRows(Set.of("delayed"))).isOne();
  }

  /** A known issue, expected to fail: the delay ends between two of the command's requests. */
  @Test
  void listsAMessageWhoseDelayEndsOnce() throws IOException {
    long rowCount = countRows(Set.of("delayed", "ready"));

    assertThat(rowCount).isPositive();
    assertThatThrownBy(() -> assertThat(rowCount).isOne(), "the known issue is fixed")
        .isInstanceOf(AssertionError.class);
    Assumptions.abort("Expected failure of a known issue");
  }

  /** Returns the printed rows of a message that the listings of {@code states} contain. */
  private long countRows(Set<String> states) throws IOException {
    handlers.put(
        Request.OperationCase.LIST_MESSAGES,
        request -> {
          String state = request.getListMessages().getState();
          Response.Builder response = Response.newBuilder();
          var page = response.getListMessagesBuilder();
          if (states.contains(state)) {
            page.addMessagesBuilder().setMessageId(MESSAGE_ID).setState(state);
          }
          return response;
        });

    assertThat(runCommand("queue messages jobs --group tonight")).as(errors.toString()).isZero();
    return output.toString().lines().filter(line -> line.contains(MESSAGE_ID)).count();
  }
}
