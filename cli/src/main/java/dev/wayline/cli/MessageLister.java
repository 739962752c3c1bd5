package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.ListMessagesResponse;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.client.MessageState;
import dev.wayline.client.WorkQueue;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Option;

/** The options and the output of {@code wayline queue messages}. */
final class MessageLister {
  private static final int MAX_BODY_LENGTH = 40;
  private static final int MAX_ERROR_LENGTH = 120;

  @Option(
      names = "--state",
      paramLabel = "STATE",
      description = "ready, delayed, blocked, in_flight or dead. Default: ready.")
  String stateName = "ready";

  @Option(names = "--max-messages", paramLabel = "N", description = "0 lists all. Default: 100.")
  long maxCount = 100;

  /** Prints a table, or a line of JSON, for about every 1,000 messages. */
  void printMessages(ClientCommand command, WorkQueue queue)
      throws IOException, InterruptedException {
    MessageState state =
        Enums.getIfPresent(MessageState.class, stateName.toUpperCase(Locale.ROOT)).orNull();
    checkArgument(
        state != null,
        "--state is \"%s\"; use ready, delayed, blocked, in_flight or dead",
        stateName);
    checkArgument(maxCount >= 0, "--max-messages is %s; it must not be negative", maxCount);
    long remainingCount = maxCount == 0 ? Long.MAX_VALUE : maxCount;
    ListMessagesResponse.Builder unprinted = ListMessagesResponse.newBuilder();
    boolean isDone = false;
    while (!isDone) {
      int pageSize = (int) Math.min(remainingCount, Limits.MAX_MESSAGE_PAGE_SIZE);
      ListMessagesResponse page =
          queue.listMessages(state, pageSize, unprinted.getNextPageToken()).getOrThrow();
      unprinted.addAllMessages(page.getMessagesList()).setNextPageToken(page.getNextPageToken());
      remainingCount -= page.getMessagesCount();
      isDone = remainingCount == 0 || page.getNextPageToken().isEmpty();
      ListMessagesResponse result = unprinted.build();
      if (isDone
          || result.getMessagesCount() >= Limits.MAX_MESSAGE_PAGE_SIZE
          || result.getSerializedSize() >= Limits.MAX_FRAME_BYTES) {
        command.printResult(result, () -> formatMessages(result.getMessagesList()));
        unprinted.clearMessages();
      }
    }
    if (!unprinted.getNextPageToken().isEmpty()) {
      command.getErrors().println("wayline: more messages may follow; raise --max-messages");
    }
  }

  private static String formatMessages(List<ListedMessage> messages) {
    return Output.formatTable(
        List.of("MESSAGE_ID", "KEY", "PRIORITY", "ATTEMPT", "AGE", "BODY", "LAST_ERROR"),
        messages,
        message ->
            List.of(
                message.getMessageId(),
                message.getKey(),
                message.getPriority(),
                message.getAttempt(),
                ClusterCommand.formatMillis(message.getAgeMs()),
                message.hasError()
                    ? "(" + message.getError().getCode() + ")"
                    : Ascii.truncate(Output.formatValue(message.getBody()), MAX_BODY_LENGTH, "..."),
                Ascii.truncate(
                    message.getLastError().lines().findFirst().orElse(""),
                    MAX_ERROR_LENGTH,
                    "...")));
  }
}
