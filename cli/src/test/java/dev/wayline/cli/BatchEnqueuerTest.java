package dev.wayline.cli;

import static dev.wayline.api.v1.Request.OperationCase.ENQUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchEnqueuerTest extends CommandTestBase {
  private static final String LINE = "{\"body_text\": \"\"}\n";

  @TempDir Path directory;

  @Test
  void requestDoesNotOvertakeAnEarlierOneThatIsRetried() throws IOException {
    handlers.put(
        ENQUEUE,
        _ ->
            getRequests(ENQUEUE).size() == 1
                ? createFailure(FailureCode.OVERLOADED)
                : Response.newBuilder().setEnqueue(EnqueueResponse.getDefaultInstance()));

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

  @Test
  void messagesWithoutAGroupDoNotSplitAnInputAtTheGroupLimit() throws IOException {
    String groups =
        IntStream.range(0, Limits.MAX_GROUPS_PER_REQUEST)
            .mapToObj(index -> "{\"body_text\": \"\", \"group\": \"g" + index + "\"}\n")
            .collect(Collectors.joining());

    assertThat(enqueueBatch(LINE + groups + LINE)).isZero();
    assertThat(getRequests(ENQUEUE)).hasSize(1);
  }

  private int enqueueBatch(String lines) throws IOException {
    Path file = Files.writeString(directory.resolve("messages.jsonl"), lines);
    return runCommand("queue enqueue-batch jobs --file", file.toString());
  }
}
