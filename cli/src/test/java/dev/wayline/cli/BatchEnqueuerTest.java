package dev.wayline.cli;

import static dev.wayline.api.v1.Request.OperationCase.ENQUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatchEnqueuerTest extends CommandTestBase {
  private static final String LINE = "{\"body_text\": \"\"}\n";

  @TempDir Path directory;

  @Test
  void requestDoesNotOvertakeAnEarlierOneThatIsRetried() throws IOException {
    failEnqueue(1, FailureCode.OVERLOADED);

    assertThat(enqueueBatch(LINE.repeat(Limits.MAX_BATCH_COUNT + 1))).isZero();
    assertThat(getRequests(ENQUEUE))
        .extracting(request -> request.getEnqueue().getMessagesCount())
        .containsExactly(Limits.MAX_BATCH_COUNT, Limits.MAX_BATCH_COUNT, 1);
  }

  @Test
  void enqueuesEveryRoundWhenOutputFails() throws IOException {
    closeOutput();

    assertThat(enqueueBatch(LINE.repeat(4 * Limits.MAX_BATCH_COUNT + 1))).isOne();
    assertThat(errors.toString()).contains("the operation succeeded");
    assertThat(getRequests(ENQUEUE)).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--json", "--resume-after=0 --request-id=resumed"})
  void requestIdIsNotUsedAfterAWriteOfOutputWhichCanBlock(String options) throws IOException {
    Set<String> expiredIds = ConcurrentHashMap.newKeySet();
    output =
        new StringWriter() {
          @Override
          public void flush() {
            getRequests(ENQUEUE).forEach(request -> expiredIds.add(getRoundId(request)));
          }
        };
    handlers.put(
        ENQUEUE,
        request ->
            expiredIds.contains(getRoundId(request))
                ? createFailure(FailureCode.INVALID_ARGUMENT)
                : Response.newBuilder().setEnqueue(EnqueueResponse.getDefaultInstance()));

    assertThat(enqueueBatch(LINE.repeat(Limits.MAX_BATCH_COUNT + 1), options.split(" "))).isZero();
  }

  @Test
  void messagesWithoutAGroupDoNotSplitAnInputAtTheGroupLimit() throws IOException {
    String groups =
        IntStream.range(0, Limits.MAX_GROUPS_PER_REQUEST)
            .mapToObj(index -> "{\"body_text\": \"\", \"group\": \"g" + index + "\"}\n")
            .collect(Collectors.joining());

    assertThat(enqueueBatch(LINE + groups + LINE)).isZero();
    assertThat(getRequests(ENQUEUE)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"NOT_FOUND,83,and no request ID", "REQUEST_ID_CONFLICT,82,--request-id=chosen"})
  void remedyStartsAtTheRefusedRequest(FailureCode code, int expectedStatus, String expectedEnd)
      throws IOException {
    failEnqueue(2, code);

    assertThat(enqueueBatch(LINE.repeat(2 * Limits.MAX_BATCH_COUNT + 1), "--request-id=chosen"))
        .isEqualTo(expectedStatus);
    assertThat(errors.toString()).endsWith(" --resume-after=10000 " + expectedEnd + "\n");
    assertThat(getRequests(ENQUEUE)).hasSize(2);
  }

  private static String getRoundId(Request request) {
    return request.getEnqueue().getRequestId().replaceFirst("\\.\\d+$", "");
  }

  /** Refuses the attempt with {@code attemptNumber}, which counts from 1. */
  private void failEnqueue(int attemptNumber, FailureCode code) {
    handlers.put(
        ENQUEUE,
        _ ->
            getRequests(ENQUEUE).size() == attemptNumber
                ? createFailure(code)
                : Response.newBuilder().setEnqueue(EnqueueResponse.getDefaultInstance()));
  }

  private int enqueueBatch(String lines, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("messages.jsonl"), lines);
    return runCommand("queue enqueue-batch jobs --file=" + file, options);
  }
}
