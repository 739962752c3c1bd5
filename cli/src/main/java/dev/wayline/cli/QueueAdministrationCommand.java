package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.LimitNames;
import dev.wayline.api.v1.ListQueuesResponse;
import dev.wayline.api.v1.MessageCountResponse;
import dev.wayline.api.v1.PauseQueueRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.QueueSettingsUpdate;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.ResumeQueueRequest;
import dev.wayline.client.Outcome;
import dev.wayline.client.WaylineException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wayline queue} commands for operators. */
abstract class QueueAdministrationCommand extends ClientCommand {
  @Command(
      name = "configure",
      description = "Creates a queue, or changes the given settings and keeps the others.")
  void configureQueue(
      @Parameters(paramLabel = "QUEUE") String queue,
      @Option(
              names = "--partitions",
              paramLabel = "N",
              description = "The minimum number of partitions. Default: 1.")
          Optional<Integer> partitions,
      @Option(
              names = "--max-attempts",
              paramLabel = "N",
              description = "Deliveries before a message is a dead letter; 0 means no limit.")
          Optional<Integer> maxAttempts,
      @Option(
              names = "--max-messages-per-item",
              paramLabel = "N",
              description = "Messages in one stored object; 0 means no limit.")
          Optional<Integer> maxMessagesPerItem,
      @Option(
              names = "--max-in-flight",
              paramLabel = "N",
              description =
                  "Deliveries at one time; 0 means no limit. To stop them, use `queue pause`.")
          Optional<Integer> maxInFlight,
      @Option(
              names = "--limits",
              paramLabel = "NAMES",
              description = "The shared limits, separated by commas; '' means none.")
          Optional<String> limits,
      @Option(
              names = "--ordered-by-key",
              negatable = true,
              description =
                  "Run each key's tasks in the order of their enqueues, also across retries.")
          @Nullable Boolean isOrderedByKey,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    Stream.of(partitions, maxAttempts, maxMessagesPerItem, maxInFlight)
        .flatMap(Optional::stream)
        .forEach(
            value -> checkArgument(value >= 0, "a setting is %s; it must not be negative", value));
    checkArgument(partitions.orElse(1) > 0, "--partitions is 0; it must be positive");
    QueueSettingsUpdate.Builder settings = QueueSettingsUpdate.newBuilder();
    partitions.ifPresent(settings::setPartitions);
    maxAttempts.ifPresent(settings::setMaxAttempts);
    maxMessagesPerItem.ifPresent(settings::setMaxMessagesPerItem);
    maxInFlight.ifPresent(settings::setMaxInFlight);
    limits
        .map(Splitter.on(',').omitEmptyStrings()::split)
        .ifPresent(names -> settings.setLimits(LimitNames.newBuilder().addAllNames(names)));
    Optional.ofNullable(isOrderedByKey).ifPresent(settings::setOrderedByKey);
    printResult(
        getResponse(getClient().getQueue(queue).updateSettings(settings.build(), requestId.value)));
    if (maxInFlight.equals(Optional.of(0))) {
      getErrors()
          .println(
              "wayline: the queue has no limit now; `wayline queue pause` stops its deliveries");
    }
  }

  @Command(name = "pause", description = "Stops a queue's deliveries. Running tasks can still end.")
  void pauseQueue(
      @Parameters(paramLabel = "QUEUE") String queue,
      @Option(
              names = "--reason",
              paramLabel = "TEXT",
              required = true,
              description = "Shown with the queue until it is resumed.")
          String reason,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    PauseQueueRequest.Builder request =
        PauseQueueRequest.newBuilder()
            .setQueue(queue)
            .setReason(reason)
            .setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setPauseQueue(request)).getPauseQueue());
  }

  @Command(name = "resume", description = "Lets a paused queue deliver again.")
  void resumeQueue(@Parameters(paramLabel = "QUEUE") String queue, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    ResumeQueueRequest.Builder request =
        ResumeQueueRequest.newBuilder().setQueue(queue).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setResumeQueue(request)).getResumeQueue());
  }

  @Command(name = "get", description = "Prints a queue's settings and message counts.")
  void getQueue(@Parameters(paramLabel = "QUEUE") String queue)
      throws IOException, InterruptedException {
    printResult(getClient().getQueue(queue).getStatus().getOrThrow());
  }

  @Command(name = "list", description = "Lists the queues whose names start with PREFIX.")
  void listQueues(@Parameters(paramLabel = "PREFIX", defaultValue = "") String prefix)
      throws IOException, InterruptedException {
    List<QueueDescription> queues = getClient().listQueues(prefix).getOrThrow();
    printResult(
        ListQueuesResponse.newBuilder().addAllQueues(queues).build(),
        () ->
            Output.formatTable(
                List.of("QUEUE", "PARTITIONS", "MAX_ATTEMPTS", "MAX_MESSAGES_PER_ITEM", "PAUSED"),
                queues,
                queue ->
                    List.of(
                        queue.getQueue(),
                        queue.getSettings().getPartitions(),
                        queue.getSettings().getMaxAttempts(),
                        queue.getSettings().getMaxMessagesPerItem(),
                        queue.hasPauseReason() ? queue.getPauseReason() : "no")));
  }

  @Command(name = "purge", description = "Removes every message, except tasks whose key is held.")
  void purgeQueue(@Parameters(paramLabel = "QUEUE") String queue, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    PurgeQueueRequest.Builder request =
        PurgeQueueRequest.newBuilder().setQueue(queue).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setPurgeQueue(request)).getPurgeQueue());
  }

  @Command(
      name = "messages",
      description = "Lists a queue's messages. --json prints their whole contents.")
  void listMessages(@Parameters(paramLabel = "QUEUE") String queue, @Mixin MessageLister lister)
      throws IOException, InterruptedException {
    lister.printMessages(this, getClient().getQueue(queue));
  }

  @Command(name = "redrive", description = "Makes the named dead letters ready again, or else all.")
  int redriveQueue(
      @Parameters(index = "0", paramLabel = "QUEUE") String queue,
      @Parameters(index = "1..*", arity = "0..*", paramLabel = "MESSAGE_ID")
          @Nullable List<String> ids,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    if (ids != null) {
      return printEditedIds(
          ids,
          getClient().getQueue(queue).redriveMessages(ids, requestId.value),
          "not dead letters");
    }
    RedriveQueueRequest.Builder request =
        RedriveQueueRequest.newBuilder().setQueue(queue).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setRedriveQueue(request)).getRedriveQueue());
    return 0;
  }

  @Command(
      name = "delete-messages",
      description = "Removes the named messages, except tasks in flight. Their groups fail.")
  int deleteMessages(
      @Parameters(index = "0", paramLabel = "QUEUE") String queue,
      @Option(names = "--skip", description = "Lets their groups finish without them.")
          boolean skip,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "MESSAGE_ID") List<String> ids,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    return printEditedIds(
        ids,
        getClient().getQueue(queue).deleteMessages(ids, skip, requestId.value),
        "not in the queue, or are tasks in flight");
  }

  @Command(name = "delete", description = "Purges a queue and removes it from the list.")
  void deleteQueue(@Parameters(paramLabel = "QUEUE") String queue, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    DeleteQueueRequest.Builder request =
        DeleteQueueRequest.newBuilder().setQueue(queue).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setDeleteQueue(request)).getDeleteQueue());
  }

  /** Returns the exit status of {@code NOT_FOUND} unless the outcome has all {@code ids}. */
  private int printEditedIds(List<String> ids, Outcome<List<String>> outcome, String reason)
      throws IOException {
    List<String> editedIds = getResponse(outcome);
    printResult(
        MessageCountResponse.newBuilder()
            .setMessageCount(editedIds.size())
            .addAllMessageIds(editedIds)
            .build());
    List<String> otherIds = ids.stream().filter(id -> !editedIds.contains(id)).toList();
    String message = "These messages are " + reason + ": " + String.join(" ", otherIds);
    return otherIds.isEmpty()
        ? 0
        : ExitStatus.reportException(
            new WaylineException(Failures.create(FailureCode.NOT_FOUND, message)), getErrors());
  }
}
