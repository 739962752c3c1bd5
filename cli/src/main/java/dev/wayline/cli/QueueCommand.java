package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.wayline.cli.DurationConverter.toMillis;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Booleans;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.client.ReceivedMessage;
import dev.wayline.client.WaylineException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wayline queue} commands for messages. It inherits those for administration. */
@Command(
    name = "queue",
    addMethodSubcommands = false,
    description = "Sends and receives messages and tasks, and administers queues.")
final class QueueCommand extends QueueAdministrationCommand {
  static final String EMPTY_STATE_REMEDY =
      "use `queue complete --state ''` to store an empty value";

  /** Names deliveries: their queue and their receipts. */
  static final class Deliveries {
    @Parameters(index = "0", paramLabel = "QUEUE")
    String queue = "";

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "RECEIPT")
    List<String> receipts = List.of();
  }

  /** The length of a delivery lease. */
  static final class Visibility {
    @Option(
        names = "--visibility",
        converter = DurationConverter.PositiveConverter.class,
        paramLabel = "DURATION",
        description = "How long the messages stay hidden from other consumers. Default: 30s.")
    Duration value = DurationConverter.DEFAULT_TTL;
  }

  /** The time before a message can be delivered. */
  static final class Delay {
    @Option(
        names = "--delay",
        paramLabel = "DURATION",
        description = "The time before delivery. Default: 0.")
    Duration value = Duration.ZERO;
  }

  /** A message's group and unique ID. */
  static final class PipelineFields {
    @Option(
        names = "--group",
        paramLabel = "GROUP",
        description = "An open group, which then waits for the message.")
    @Nullable String group;

    @Option(
        names = "--unique-id",
        paramLabel = "ID",
        description = "A second message with this ID is not added to the queue.")
    @Nullable String uniqueId;

    @Option(
        names = "--unique-for",
        paramLabel = "DURATION",
        description = "How long the queue keeps the ID. Default: 1d.")
    @Nullable Duration uniqueDuration;

    /** An empty value, as from an unset shell variable, would silently turn its feature off. */
    NewMessage.Builder newMessage() {
      checkArgument(group == null || !group.isEmpty(), "--group is empty");
      checkArgument(uniqueId == null || !uniqueId.isEmpty(), "--unique-id is empty");
      checkArgument(
          uniqueDuration == null || uniqueDuration.isPositive(), "--unique-for must be positive");
      NewMessage.Builder message = NewMessage.newBuilder();
      if (uniqueDuration != null) {
        message.setUniqueForMs(toMillis(uniqueDuration));
      }
      return message
          .setGroup(requireNonNullElse(group, ""))
          .setUniqueId(requireNonNullElse(uniqueId, ""));
    }
  }

  @Command(
      name = "enqueue",
      description = "Enqueues one message from BODY, a file or standard input.")
  void enqueueMessage(
      @Parameters(index = "0", paramLabel = "QUEUE") String queue,
      @Parameters(index = "1", arity = "0..1", paramLabel = "BODY") @Nullable String body,
      @Option(names = "--file", paramLabel = "FILE", description = "Holds the body.")
          @Nullable Path file,
      @Option(
              names = "--key",
              paramLabel = "KEY",
              description = "Makes it a task: its delivery also acquires this key.")
          @Nullable String key,
      @Option(
              names = "--priority",
              paramLabel = "PRIORITY",
              defaultValue = "",
              description = "low, normal or high. Default: normal.")
          String priority,
      @Option(
              names = "--attribute",
              paramLabel = "NAME=VALUE",
              description = "Text that is delivered with the message. Repeatable.")
          @Nullable Map<String, String> attributes,
      @Mixin PipelineFields pipelineFields,
      @Mixin Delay delay,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    checkArgument(body == null || file == null, "give either BODY or --file");
    checkArgument(key == null || !key.isEmpty(), "--key is empty; a task needs a key");
    NewMessage message =
        pipelineFields
            .newMessage()
            .setBody(
                body != null
                    ? ByteString.copyFromUtf8(body)
                    : Input.readBytes(
                        file == null ? Input.STANDARD_INPUT : file, Limits.MAX_MESSAGE_BYTES))
            .setKey(key == null ? "" : key)
            .setPriority(priority)
            .putAllAttributes(attributes == null ? Map.of() : attributes)
            .setDelayMs(toMillis(delay.value))
            .build();
    new BatchEnqueuer(this, queue, requestId.value, null)
        .sendRequest(EnqueueRequest.newBuilder().addMessages(message).build());
  }

  @Command(
      name = "enqueue-batch",
      description = {
        "Enqueues the messages of a JSON Lines file: all or none, if they fit one request.",
        "Each line is an object with body_text or body_base64, and optionally the other fields of a message, such as key and delay_ms."
      })
  void enqueueBatch(
      @Parameters(paramLabel = "QUEUE") String queue,
      @Option(
              names = "--file",
              paramLabel = "FILE",
              defaultValue = "-",
              description = "Default: standard input.")
          Path file,
      @Option(
              names = "--resume-after",
              paramLabel = "COUNT",
              description = "Continues a split input after a failure, as its error message says.")
          @Nullable Long resumeCount,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    new BatchEnqueuer(this, queue, requestId.value, resumeCount).enqueueFile(file);
  }

  @Command(name = "dequeue", description = "Receives messages. Prints none if the queue is empty.")
  void dequeueMessages(
      @Parameters(paramLabel = "QUEUE") String queue,
      @Option(
              names = "--max-messages",
              paramLabel = "N",
              defaultValue = "1",
              description = "Default: 1.")
          int maxMessages,
      @Mixin Visibility visibility,
      @Option(
              names = "--wait",
              paramLabel = "DURATION",
              defaultValue = "0",
              description = "How long to wait for a message. Default: 0.")
          Duration wait)
      throws Exception {
    // Not closed: the delivery leases outlive this process.
    List<ReceivedMessage> messages =
        runInterruptibly(
                () -> getClient().getQueue(queue).dequeue(maxMessages, visibility.value, wait))
            .getOrThrow();
    List<Delivery> deliveries =
        messages.stream()
            .map(
                message ->
                    message.getDelivery().toBuilder()
                        .setValidForMs(toMillis(message.getRemainingTime()))
                        .build())
            .toList();
    printResult(
        DequeueResponse.newBuilder().addAllMessages(deliveries).build(),
        () -> deliveries.stream().map(Output::formatFields).collect(Collectors.joining("\n")));
  }

  @Command(name = "ack", description = "Removes delivered messages.")
  int ackMessages(@Mixin Deliveries deliveries, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    AckRequest.Builder request =
        AckRequest.newBuilder()
            .setQueue(deliveries.queue)
            .addAllReceipts(deliveries.receipts)
            .setRequestId(requestId.value);
    return printReceiptResults(
        deliveries, sendRequest(Request.newBuilder().setAck(request)).getAck());
  }

  @Command(name = "nack", description = "Returns delivered messages to the queue.")
  int nackMessages(
      @Mixin Deliveries deliveries,
      @Mixin Delay delay,
      @Option(
              names = "--error",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "Why the attempt failed; stored with the messages.")
          String error,
      @Option(
              names = "--refund-attempt",
              description = "Do not count the attempt toward the queue's max_attempts.")
          boolean refundsAttempt,
      @Option(
              names = "--dead-letter",
              description = "Make dead letters of them, whatever attempts remain.")
          boolean isDeadLetter,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    NackRequest.Builder request =
        NackRequest.newBuilder()
            .setQueue(deliveries.queue)
            .addAllReceipts(deliveries.receipts)
            .setDelayMs(toMillis(delay.value))
            .setError(error)
            .setRefundAttempt(refundsAttempt)
            .setDeadLetter(isDeadLetter)
            .setRequestId(requestId.value);
    return printReceiptResults(
        deliveries, sendRequest(Request.newBuilder().setNack(request)).getNack());
  }

  @Command(name = "extend", description = "Keeps delivered messages hidden for longer.")
  int extendMessages(
      @Mixin Deliveries deliveries, @Mixin Visibility visibility, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    ExtendRequest.Builder request =
        ExtendRequest.newBuilder()
            .setQueue(deliveries.queue)
            .addAllReceipts(deliveries.receipts)
            .setVisibilityMs(toMillis(visibility.value))
            .setRequestId(requestId.value);
    return printReceiptResults(
        deliveries, sendRequest(Request.newBuilder().setExtend(request)).getExtend());
  }

  @Command(
      name = "complete",
      description = "Commits a task's checkpoint and follow-ups, and removes the task.")
  void completeTask(
      @Parameters(index = "0", paramLabel = "QUEUE") String queue,
      @Parameters(index = "1", paramLabel = "RECEIPT") String receipt,
      @Option(names = "--state", paramLabel = "VALUE", description = "The new checkpoint.")
          Optional<String> state,
      @Option(
              names = "--state-file",
              paramLabel = "FILE",
              description = "Holds the new checkpoint, of at most 8 MiB.")
          @Nullable Path stateFile,
      @Option(
              names = "--staged-state",
              paramLabel = "REFERENCE",
              description = "The new checkpoint, from `state stage`.")
          Optional<String> stagedState,
      @Option(
              names = "--follow-ups",
              paramLabel = "FILE",
              description = "JSON Lines as for enqueue-batch, with a queue on each line.")
          @Nullable Path followUpsFile,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    checkArgument(
        Booleans.countTrue(state.isPresent(), stateFile != null, stagedState.isPresent()) <= 1,
        "give only one of --state, --state-file and --staged-state");
    checkArgument(!stagedState.equals(Optional.of("")), "--staged-state is empty");
    CompleteRequest.Builder request =
        CompleteRequest.newBuilder()
            .setQueue(queue)
            .setReceipt(receipt)
            .setRequestId(requestId.value);
    state.map(ByteString::copyFromUtf8).ifPresent(request::setState);
    stagedState.ifPresent(request::setStagedState);
    if (stateFile != null) {
      request.setState(Input.readBytes(stateFile, Limits.MAX_UNSTREAMED_STATE_BYTES));
      Input.checkStreamNotEmpty(stateFile, request.getState().size(), EMPTY_STATE_REMEDY);
    }
    if (request.hasState()) {
      request.setSha256(Hashing.sha256().hashBytes(request.getState().toByteArray()).toString());
    }
    if (followUpsFile != null) {
      request.addAllFollowUps(MessageFile.readFollowUps(followUpsFile));
    }
    printResult(sendRequest(Request.newBuilder().setComplete(request)).getComplete());
  }

  /** Returns the exit status of the last receipt that failed, or 0. */
  private int printReceiptResults(Deliveries deliveries, ReceiptsResponse response)
      throws IOException {
    printResult(response, () -> "");
    int status = 0;
    for (int index = 0; index < response.getResultsCount(); index++) {
      if (!response.getResults(index).getOk()) {
        Failure error = response.getResults(index).getError();
        String message = "receipt " + deliveries.receipts.get(index) + ": " + error.getMessage();
        status =
            ExitStatus.reportException(
                new WaylineException(Failures.create(error.getCode(), message)), getErrors());
      }
    }
    return status;
  }
}
