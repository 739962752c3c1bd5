package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.ListQueuesResponse;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Request;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wayline queue} commands that act on whole queues. */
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
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    Stream.of(partitions, maxAttempts, maxMessagesPerItem)
        .flatMap(Optional::stream)
        .forEach(
            value -> checkArgument(value >= 0, "a setting is %s; it must not be negative", value));
    Consumer<QueueSettings.Builder> update =
        settings -> {
          partitions.ifPresent(settings::setPartitions);
          maxAttempts.ifPresent(settings::setMaxAttempts);
          maxMessagesPerItem.ifPresent(settings::setMaxMessagesPerItem);
        };
    printResult(getResponse(getClient().getQueue(queue).updateSettings(update, requestId.value)));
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
                List.of("QUEUE", "PARTITIONS", "MAX_ATTEMPTS", "MAX_MESSAGES_PER_ITEM"),
                queues,
                queue ->
                    List.of(
                        queue.getQueue(),
                        queue.getSettings().getPartitions(),
                        queue.getSettings().getMaxAttempts(),
                        queue.getSettings().getMaxMessagesPerItem())));
  }

  @Command(name = "purge", description = "Removes every message, except tasks whose key is held.")
  void purgeQueue(@Parameters(paramLabel = "QUEUE") String queue, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    PurgeQueueRequest.Builder request =
        PurgeQueueRequest.newBuilder().setQueue(queue).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setPurgeQueue(request)).getPurgeQueue());
  }

  @Command(name = "redrive", description = "Makes every dead letter ready again.")
  void redriveQueue(@Parameters(paramLabel = "QUEUE") String queue, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    RedriveQueueRequest.Builder request =
        RedriveQueueRequest.newBuilder().setQueue(queue).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setRedriveQueue(request)).getRedriveQueue());
  }

  @Command(name = "delete", description = "Purges a queue and removes it from the list.")
  void deleteQueue(@Parameters(paramLabel = "QUEUE") String queue, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    DeleteQueueRequest.Builder request =
        DeleteQueueRequest.newBuilder().setQueue(queue).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setDeleteQueue(request)).getDeleteQueue());
  }
}
