package dev.wayline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/** {@code queue messages --group} asks for each state separately, and lists each message once. */
class MessageListerTest extends CommandTestBase {
  private static final String MESSAGE_ID = "0.4711";

  @Test
  void listsADelayedMessageOnce() throws IOException {
    assertThat(countRows(Set.of("delayed"))).isOne();
  }

  /** The delay ends between two of the command's requests. */
  @Test
  void listsAMessageWhoseDelayEndsOnce() throws IOException {
    assertThat(countRows(Set.of("delayed", "ready"))).isOne();
  }

  @Test
  void listsAMessageWhoseDelayEndsDuringTheListingOfDelayedMessages() throws IOException {
    AtomicBoolean isReady = new AtomicBoolean();
    handlers.put(
        Request.OperationCase.LIST_MESSAGES,
        request -> {
          String state = request.getListMessages().getState();
          Response.Builder response = Response.newBuilder();
          var page = response.getListMessagesBuilder();
          if (state.equals("delayed")) {
            // A concurrent request for the ready messages would be answered meanwhile.
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            isReady.set(true);
          } else if (state.equals("ready") && isReady.get()) {
            page.addMessagesBuilder().setMessageId(MESSAGE_ID).setState(state);
          }
          return response;
        });

    assertThat(countPrintedRows()).isOne();
  }

  /** A known issue, expected to fail: a consumer takes it just before the ready ones are listed. */
  @Test
  void listsAMessageThatIsDeliveredDuringTheListing() throws IOException {
    AtomicBoolean isInFlight = new AtomicBoolean();
    handlers.put(
        Request.OperationCase.LIST_MESSAGES,
        request -> {
          String state = request.getListMessages().getState();
          Response.Builder response = Response.newBuilder();
          var page = response.getListMessagesBuilder();
          if (state.equals("ready")) {
            isInFlight.set(true);
          } else if (state.equals("in_flight") && isInFlight.get()) {
            page.addMessagesBuilder().setMessageId(MESSAGE_ID).setState(state);
          }
          return response;
        });

    long rowCount = countPrintedRows();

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
    return countPrintedRows();
  }

  private long countPrintedRows() throws IOException {
    assertThat(runCommand("queue messages jobs --group tonight")).as(errors.toString()).isZero();
    return output.toString().lines().filter(line -> line.contains(MESSAGE_ID)).count();
  }
}
