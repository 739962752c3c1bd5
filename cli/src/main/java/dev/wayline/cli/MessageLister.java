package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AttemptRecord;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListMessagesResponse;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.client.Reply;
import dev.wayline.client.WorkQueue;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options and the output of {@code wayline queue messages}. */
final class MessageLister {
  private static final int MAX_BODY_LENGTH = 40;
  private static final int MAX_ERROR_LENGTH = 120;

  private static final List<String> STATES =
      List.of("dead", "in_flight", "delayed", "blocked", "ready");

  @Option(
      names = "--state",
      paramLabel = "STATE",
      description =
          "ready, delayed, blocked, in_flight or dead. Default: ready, or all of them with --group or --key.")
  @Nullable String stateName;

  @Option(names = "--group", paramLabel = "GROUP", description = "Only this group's messages.")
  @Nullable String group;

  @Option(names = "--key", paramLabel = "KEY", description = "Only this key's tasks.")
  @Nullable String key;

  @Option(names = "--attempts", description = "Print a row for each of a message's last attempts.")
  boolean printsAttempts;

  @Option(names = "--max-messages", paramLabel = "N", description = "0 lists all. Default: 100.")
  long maxCount = 100;

  /** Prints a table, or a line of JSON, for about every 1,000 messages. */
  void printMessages(ClientCommand command, WorkQueue queue)
      throws IOException, InterruptedException {
    checkArgument(maxCount >= 0, "--max-messages is %s; it must not be negative", maxCount);
    long remainingCount = maxCount == 0 ? Long.MAX_VALUE : maxCount;
    // Each state's first page takes three store writes in turn, so they are requested at once.
    // Only the last state waits, because a message whose delay ends meanwhile moves into it.
    Map<String, CompletableFuture<Reply>> firstPagesByState = new HashMap<>();
    Deque<String> states = new ArrayDeque<>(selectStates());
    for (String state : List.copyOf(states).subList(0, states.size() - 1)) {
      Request request =
          Request.newBuilder()
              .setListMessages(createRequest(queue, state, remainingCount, ""))
              .build();
      firstPagesByState.put(state, command.getClient().getExchangeClient().send(request));
    }
    ListMessagesResponse.Builder unprinted = ListMessagesResponse.newBuilder();
    Set<String> earlierStateIds = new HashSet<>();
    boolean isDone = false;
    while (!isDone) {
      CompletableFuture<Reply> firstPage = firstPagesByState.remove(states.element());
      ListMessagesResponse page =
          firstPage == null ? null : firstPage.join().toOutcome().getOrThrow().getListMessages();
      if (page == null || page.getMessagesCount() > remainingCount) {
        page =
            queue
                .listMessages(
                    createRequest(
                        queue, states.element(), remainingCount, unprinted.getNextPageToken()))
                .getOrThrow();
      }
      for (ListedMessage message : page.getMessagesList()) {
        if (!earlierStateIds.contains(message.getMessageId())) {
          unprinted.addMessages(message);
          remainingCount--;
        }
        if (states.size() > 1) {
          earlierStateIds.add(message.getMessageId());
        }
      }
      unprinted.setNextPageToken(page.getNextPageToken());
      if (page.getNextPageToken().isEmpty()) {
        states.remove();
      }
      isDone = remainingCount == 0 || states.isEmpty();
      ListMessagesResponse result = unprinted.build();
      if (isDone
          || result.getMessagesCount() >= Limits.MAX_MESSAGE_PAGE_SIZE
          || result.getSerializedSize() >= Limits.MAX_FRAME_BYTES) {
        List<ListedMessage> messages = result.getMessagesList();
        command.printResult(
            result, () -> printsAttempts ? formatAttempts(messages) : formatMessages(messages));
        unprinted.clearMessages();
      }
    }
    if (!states.isEmpty()) {
      command.getErrors().println("wayline: more messages may follow; raise --max-messages");
    }
  }

  /** Returns the running attempt, or else the last one, or else an empty one. */
  static AttemptRecord getNewestAttempt(ListedMessage message) {
    return message.hasRunningAttempt() || message.getAttemptsCount() == 0
        ? message.getRunningAttempt()
        : message.getAttemptsList().getLast();
  }

  static String formatDuration(AttemptRecord attempt) {
    if (attempt.getAttempt() == 0) {
      return "";
    }
    long millis = attempt.getDurationMs();
    return millis < 1000 ? millis + "ms" : ClusterCommand.formatMillis(millis);
  }

  static String formatError(String error) {
    return Ascii.truncate(error.lines().findFirst().orElse(""), MAX_ERROR_LENGTH, "...");
  }

  private ListMessagesRequest createRequest(
      WorkQueue queue, String state, long remainingCount, String pageToken) {
    ListMessagesRequest.Builder request =
        ListMessagesRequest.newBuilder()
            .setQueue(queue.getName())
            .setState(state)
            .setPageSize((int) Math.min(remainingCount, Limits.MAX_MESSAGE_PAGE_SIZE))
            .setPageToken(pageToken);
    Optional.ofNullable(group).ifPresent(request::setGroup);
    Optional.ofNullable(key).ifPresent(request::setKey);
    return request.build();
  }

  private List<String> selectStates() {
    if (stateName == null) {
      return group == null && key == null ? List.of("ready") : STATES;
    }
    String state = Ascii.toLowerCase(stateName);
    checkArgument(
        STATES.contains(state),
        "--state is \"%s\"; use ready, delayed, blocked, in_flight or dead",
        stateName);
    return List.of(state);
  }

  private static String formatMessages(List<ListedMessage> messages) {
    return Output.formatTable(
        List.of(
            "MESSAGE_ID",
            "KEY",
            "PRIORITY",
            "ATTEMPT",
            "AGE",
            "STATE",
            "WORKER",
            "RAN_FOR",
            "BODY",
            "LAST_ERROR"),
        messages,
        message ->
            List.of(
                message.getMessageId(),
                message.getKey(),
                message.getPriority(),
                message.getAttempt(),
                ClusterCommand.formatMillis(message.getAgeMs()),
                message.getState(),
                getNewestAttempt(message).getOwner(),
                formatDuration(getNewestAttempt(message)),
                message.hasError()
                    ? "(" + message.getError().getCode() + ")"
                    : Ascii.truncate(Output.formatValue(message.getBody()), MAX_BODY_LENGTH, "..."),
                formatError(message.getLastError())));
  }

  private static String formatAttempts(List<ListedMessage> messages) {
    List<List<Object>> rows = new ArrayList<>();
    for (ListedMessage message : messages) {
      for (AttemptRecord attempt : message.getAttemptsList()) {
        rows.add(listCells(message, attempt, formatError(attempt.getError())));
      }
      if (message.hasRunningAttempt()) {
        rows.add(listCells(message, message.getRunningAttempt(), "(running)"));
      }
    }
    return Output.formatTable(
        List.of("MESSAGE_ID", "KEY", "ATTEMPT", "WORKER", "STARTED", "RAN_FOR", "ERROR"),
        rows,
        cells -> cells);
  }

  private static List<Object> listCells(
      ListedMessage message, AttemptRecord attempt, String error) {
    return List.of(
        message.getMessageId(),
        message.getKey(),
        attempt.getAttempt(),
        attempt.getOwner(),
        Instant.ofEpochMilli(attempt.getStartTimeMs()),
        formatDuration(attempt),
        error);
  }
}
