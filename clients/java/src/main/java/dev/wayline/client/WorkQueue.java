package dev.wayline.client;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.CompleteResponse;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListMessagesResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.PauseQueueRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.QueueSettingsUpdate;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResumeQueueRequest;
import dev.wayline.api.v1.UpdateQueueSettingsRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A named queue. It is created by its first enqueue, or by {@link #configure}. Thread-safe. */
public final class WorkQueue {
  /** Lets a dequeue without a wait reach a partition that has messages. */
  private static final int MAX_HINTS_AFTER_WAIT = 8;

  /** The time for a partition to learn of a completion or a release from before a dequeue. */
  private static final Duration MIN_WAIT_IF_WITHHELD = Duration.ofSeconds(1);

  final WaylineClient client;
  private final String name;

  /** Where this handle dequeues until a server names another partition. */
  private volatile int partition;

  /** That of the last dequeue, or -1. */
  private volatile int idlePartition = -1;

  WorkQueue(WaylineClient client, String name) {
    this.client = client;
    this.name = name;
  }

  public String getName() {
    return name;
  }

  /** Enqueues one message and returns its ID. */
  public Outcome<String> enqueueMessage(ByteString body) throws InterruptedException {
    return enqueue(List.of(NewMessage.newBuilder().setBody(body).build())).map(ids -> ids.get(0));
  }

  /** Enqueues one task, whose delivery also acquires {@code key}, and returns its ID. */
  public Outcome<String> enqueueTask(String key, ByteString body) throws InterruptedException {
    return enqueue(List.of(NewMessage.newBuilder().setKey(checkTaskKey(key)).setBody(body).build()))
        .map(ids -> ids.get(0));
  }

  /** Enqueues all of {@code messages} or none, and returns their IDs. */
  public Outcome<List<String>> enqueue(List<NewMessage> messages) throws InterruptedException {
    return enqueue(messages, "");
  }

  /** Enqueues under the caller's {@code requestId}, for example to settle an unknown outcome. */
  public Outcome<List<String>> enqueue(List<NewMessage> messages, String requestId)
      throws InterruptedException {
    return enqueueBatch(messages, requestId).map(EnqueueResponse::getMessageIdsList);
  }

  /** As {@link #enqueue(List)}, but also returns the {@code duplicate_indexes} of unique IDs. */
  public Outcome<EnqueueResponse> enqueueBatch(List<NewMessage> messages)
      throws InterruptedException {
    return enqueueBatch(messages, "");
  }

  /** As {@link #enqueueBatch(List)}, under the caller's {@code requestId}. */
  public Outcome<EnqueueResponse> enqueueBatch(List<NewMessage> messages, String requestId)
      throws InterruptedException {
    Optional<Map<String, String>> context = client.tracing.selectEnqueueContext(requestId);
    EnqueueRequest.Builder request =
        EnqueueRequest.newBuilder()
            .setQueue(name)
            .addAllMessages(TracePropagator.addToMessages(messages, context.orElse(Map.of())))
            .setRequestId(requestId);
    Outcome<Response> outcome = client.call(Request.newBuilder().setEnqueue(request).build());
    return client.tracing.settleEnqueue(outcome, requestId, context).map(Response::getEnqueue);
  }

  /**
   * Waits up to {@code wait}, of any length, for at most {@code maxMessages}. Each message extends
   * its {@code visibility} until it is acknowledged, completed, returned or closed. A wait below 1
   * s is followed by one of 1 s if messages wait behind a key or {@code max_in_flight}.
   */
  public Outcome<List<ReceivedMessage>> dequeue(int maxMessages, Duration visibility, Duration wait)
      throws InterruptedException {
    checkMaxMessages(maxMessages);
    int visibilityMillis = Durations.toTtlMillis("visibility", visibility);
    DequeueRequest.Builder request = newDequeue(maxMessages, visibilityMillis);
    LongWait longWait = new LongWait(client.getExchangeClient(), wait);
    int lateHintCount = 0;
    while (true) {
      request.setPartition(partition).setWaitMs(longWait.computeWaitMillis());
      WaylineClient.Granted<ReceivedMessage> granted =
          client.requestGrants(
              Request.newBuilder().setDequeue(request).build(),
              /* isResumable= */ true,
              reply -> receiveDeliveries(reply, visibilityMillis));
      if (longWait.shouldRetry(granted.reply())) {
        continue;
      }
      Response response = granted.reply().response();
      if (response.getDequeue().getHasWithheldMessages()) {
        longWait.restartIfShorter(MIN_WAIT_IF_WITHHELD);
      }
      boolean hasHint = response.getDequeue().hasHintPartition();
      boolean mayContinue =
          longWait.computeWaitMillis() > 0 || (hasHint && lateHintCount++ < MAX_HINTS_AFTER_WAIT);
      if (response.hasFailure() || !granted.grants().isEmpty() || !mayContinue) {
        return longWait.selectResult(granted.reply()).toOutcome().map(ignored -> granted.grants());
      }
    }
  }

  /**
   * Like {@link ReceivedMessage#complete}, and takes the next message of this queue in the same
   * call if one is ready. The outcome is that of the completion.
   */
  public Outcome<Optional<ReceivedMessage>> completeAndDequeue(
      ReceivedMessage message, Completion completion, Duration visibility)
      throws IOException, InterruptedException {
    return completeAndDequeue(message, completion, visibility, /* mayWait= */ false);
  }

  /** With {@code mayWait}, the ack of a message without a key waits briefly for the next one. */
  Outcome<Optional<ReceivedMessage>> completeAndDequeue(
      ReceivedMessage message, Completion completion, Duration visibility, boolean mayWait)
      throws IOException, InterruptedException {
    if (!message.queue.equals(name)) {
      throw new IllegalArgumentException(
          "message is from queue \"%s\", not \"%s\"".formatted(message.queue, name));
    }
    int visibilityMillis = Durations.toTtlMillis("visibility", visibility);
    Outcome<Request.Builder> prepared = message.prepareCompletion(completion);
    if (!(prepared instanceof Outcome.Applied)) {
      return prepared.map(unused -> Optional.empty());
    }
    Request.Builder request = prepared.getOrThrow();
    NextMessages.Builder next =
        request.hasAck()
            ? request.getAckBuilder().getNextBuilder()
            : request.getCompleteBuilder().getNextBuilder();
    next.setMaxMessages(1).setVisibilityMs(visibilityMillis).setOwner(client.owner);
    if (mayWait && request.hasAck()) {
      // The message's renewals go on until the response.
      request.getAckBuilder().setWaitMs(Math.min(Limits.MAX_ACK_WAIT_MILLIS, visibilityMillis / 6));
    }
    boolean isHeld = message.renewer.awaitResumption();
    message.renewer.beginEnding();
    try {
      WaylineClient.Granted<ReceivedMessage> granted =
          client.requestGrants(
              request.build(), isHeld, reply -> receiveDeliveries(reply, visibilityMillis));
      Outcome<CompleteResponse> outcome =
          message.recordEnd(
              granted.reply().toOutcome().flatMap(ReceivedMessage::toCompletionOutcome));
      if (!(outcome instanceof Outcome.Applied)) {
        // An ack whose receipt is refused is a successful call, so its reply can have a delivery.
        granted.grants().forEach(Grant::abandonGrant);
      }
      return outcome.map(unused -> granted.grants().stream().findFirst());
    } finally {
      message.renewer.stop();
    }
  }

  /** Returns whether {@link #completeAndPoll} suits the last task better than a {@code next}. */
  boolean shouldCompleteAndPoll() {
    return idlePartition >= 0 && client.getExchangeClient().shouldSendWithPoll();
  }

  /**
   * Completes {@code task}, and returns the long poll that was sent with the completion, if any.
   *
   * @throws WaylineException unless the completion was applied
   */
  @Nullable OpenPoll completeAndPoll(
      ReceivedMessage task, Completion completion, Duration visibility)
      throws IOException, InterruptedException {
    int visibilityMillis = Durations.toTtlMillis("visibility", visibility);
    Request request = task.prepareCompletion(completion).getOrThrow().build();
    if (!task.renewer.awaitResumption() || Thread.currentThread().isInterrupted()) {
      task.completeWith(request).getOrThrow();
      return null;
    }
    partition = idlePartition;
    DequeueRequest.Builder dequeue =
        newDequeue(1, visibilityMillis).setPartition(partition).setWaitMs(Limits.MAX_WAIT_MILLIS);
    CompletableFuture<Reply> completed = new CompletableFuture<>();
    CompletableFuture<Reply> polled = new CompletableFuture<>();
    task.renewer.beginEnding();
    CompletionWithPoll calls =
        client
            .getExchangeClient()
            .startWithPoll(
                request,
                completed::complete,
                Request.newBuilder().setDequeue(dequeue).build(),
                polled::complete);
    OpenPoll poll =
        new OpenPoll(
            client, calls.poll, polled, reply -> receiveDeliveries(reply, visibilityMillis));
    try {
      Reply reply = WaylineClient.awaitReply(calls.completion, completed);
      task.recordEnd(reply.toOutcome().flatMap(ReceivedMessage::toCompletionOutcome)).getOrThrow();
      return poll;
    } catch (InterruptedException | RuntimeException e) {
      poll.abandonMessages();
      throw e;
    } finally {
      task.renewer.stop();
    }
  }

  /** Acknowledges messages of this queue in one call. Returns a result for each, in order. */
  public Outcome<List<ReceiptResult>> ack(List<ReceivedMessage> messages)
      throws InterruptedException {
    if (messages.isEmpty()) {
      return new Outcome.Applied<>(List.of());
    }
    return sendAck(messages, AckRequest.newBuilder()).map(AckResult::results);
  }

  /** The {@code results} of the acknowledged messages, in order, and the next messages. */
  public record AckResult(List<ReceiptResult> results, List<ReceivedMessage> nextMessages) {}

  /**
   * Like {@link #ack}, and takes up to {@code maxMessages} ready messages in the same call, which
   * halves a batch consumer's round trips. It does not wait: if it returns none, call {@link
   * #dequeue}.
   */
  public Outcome<AckResult> ackAndDequeue(
      List<ReceivedMessage> messages, int maxMessages, Duration visibility)
      throws InterruptedException {
    checkMaxMessages(maxMessages);
    AckRequest.Builder request = AckRequest.newBuilder();
    request
        .getNextBuilder()
        .setMaxMessages(maxMessages)
        .setVisibilityMs(Durations.toTtlMillis("visibility", visibility))
        .setOwner(client.owner);
    return messages.isEmpty()
        ? new Outcome.Applied<>(new AckResult(List.of(), List.of()))
        : sendAck(messages, request);
  }

  /**
   * Creates the queue, or replaces its settings: an omitted {@code max_attempts} or {@code
   * max_messages_per_item} is removed. {@link #updateSettings} keeps it.
   */
  public Outcome<QueueDescription> configure(QueueSettings settings) throws InterruptedException {
    return sendSettings(settings, "");
  }

  /** Creates the queue, or changes the settings that {@code changes} has and keeps the others. */
  public Outcome<QueueDescription> updateSettings(QueueSettingsUpdate changes)
      throws InterruptedException {
    return updateSettings(changes, "");
  }

  /** Changes settings under the caller's {@code requestId}. A repeat gets its first result. */
  public Outcome<QueueDescription> updateSettings(QueueSettingsUpdate changes, String requestId)
      throws InterruptedException {
    UpdateQueueSettingsRequest.Builder request =
        UpdateQueueSettingsRequest.newBuilder()
            .setQueue(name)
            .setSettings(changes)
            .setRequestId(requestId);
    return client
        .call(Request.newBuilder().setUpdateQueueSettings(request).build())
        .map(Response::getUpdateQueueSettings);
  }

  /**
   * Creates the queue, or applies {@code update} to its present settings. The read and the write
   * are two calls, so a concurrent change can be overwritten. Prefer {@link
   * #updateSettings(QueueSettingsUpdate)} unless {@code update} needs the present values.
   */
  public Outcome<QueueDescription> updateSettings(Consumer<QueueSettings.Builder> update)
      throws InterruptedException {
    return updateSettings(update, "");
  }

  /**
   * Reads and writes the settings under {@code requestId}. After another change, a repeat can
   * conflict.
   */
  public Outcome<QueueDescription> updateSettings(
      Consumer<QueueSettings.Builder> update, String requestId) throws InterruptedException {
    Outcome<GetQueueResponse> status = getStatus();
    QueueSettings present = QueueSettings.getDefaultInstance();
    if (status instanceof Outcome.Applied) {
      present = status.getOrThrow().getSettings();
    } else if (!status.isRefusedWith(FailureCode.NOT_FOUND)) {
      Failure failure =
          Failures.toMutationFailure(((Outcome.Refused<?>) status).failure(), requestId);
      return failure.getCode() == FailureCode.OUTCOME_UNKNOWN
          ? new Outcome.Unknown<>(failure, requestId)
          : new Outcome.Refused<>(failure);
    }
    // The server keeps an omitted `partitions` by itself.
    QueueSettings.Builder settings = present.toBuilder().clearPartitions();
    update.accept(settings);
    Outcome<QueueDescription> outcome = sendSettings(settings.build(), requestId);
    // A repeat differs from the first request if another setting has changed since.
    return outcome.isRefusedWith(FailureCode.REQUEST_ID_CONFLICT)
            && status instanceof Outcome.Applied
            && isInEffect(settings.build(), present)
        ? new Outcome.Applied<>(
            QueueDescription.newBuilder().setQueue(name).setSettings(present).build())
        : outcome;
  }

  /** Returns the settings and the message counts. */
  public Outcome<GetQueueResponse> getStatus() throws InterruptedException {
    GetQueueRequest.Builder request = GetQueueRequest.newBuilder().setQueue(name);
    return client
        .call(Request.newBuilder().setGetQueue(request).build())
        .map(Response::getGetQueue);
  }

  /** Removes every message, except tasks whose key is held. Returns their number. */
  public Outcome<Long> purge() throws InterruptedException {
    PurgeQueueRequest.Builder request = PurgeQueueRequest.newBuilder().setQueue(name);
    return client
        .call(Request.newBuilder().setPurgeQueue(request).build())
        .map(response -> response.getPurgeQueue().getMessageCount());
  }

  /** Afterwards the queue delivers nothing until {@link #resume}. It still accepts messages. */
  public Outcome<QueueDescription> pause(String reason) throws InterruptedException {
    PauseQueueRequest.Builder request =
        PauseQueueRequest.newBuilder().setQueue(name).setReason(reason);
    return client
        .call(Request.newBuilder().setPauseQueue(request).build())
        .map(Response::getPauseQueue);
  }

  /** Ends the queue's pause, if it has one. */
  public Outcome<QueueDescription> resume() throws InterruptedException {
    ResumeQueueRequest.Builder request = ResumeQueueRequest.newBuilder().setQueue(name);
    return client
        .call(Request.newBuilder().setResumeQueue(request).build())
        .map(Response::getResumeQueue);
  }

  /** Makes every dead letter ready again. Returns their number. */
  public Outcome<Long> redrive() throws InterruptedException {
    RedriveQueueRequest.Builder request = RedriveQueueRequest.newBuilder().setQueue(name);
    return client
        .call(Request.newBuilder().setRedriveQueue(request).build())
        .map(response -> response.getRedriveQueue().getMessageCount());
  }

  /**
   * Returns one page of the messages in {@code state}. A page can be short, or empty, before the
   * end.
   *
   * @param pageToken empty, or the {@code next_page_token} of the previous page
   */
  public Outcome<ListMessagesResponse> listMessages(
      MessageState state, int pageSize, String pageToken) throws InterruptedException {
    if (pageSize < 1) {
      throw new IllegalArgumentException("pageSize is " + pageSize + "; it must be positive");
    }
    return listMessages(
        ListMessagesRequest.newBuilder()
            .setState(state.name().toLowerCase(Locale.ROOT))
            .setPageSize(pageSize)
            .setPageToken(pageToken)
            .build());
  }

  /** Returns one page of this queue's messages. {@code request} can select a group and a key. */
  public Outcome<ListMessagesResponse> listMessages(ListMessagesRequest request)
      throws InterruptedException {
    return client
        .call(Request.newBuilder().setListMessages(request.toBuilder().setQueue(name)).build())
        .map(Response::getListMessages);
  }

  /** Makes the dead letters among up to 1,000 {@code messageIds} ready, and returns their IDs. */
  public Outcome<List<String>> redriveMessages(List<String> messageIds)
      throws InterruptedException {
    return redriveMessages(messageIds, "");
  }

  /** Redrives under the caller's {@code requestId}. */
  public Outcome<List<String>> redriveMessages(List<String> messageIds, String requestId)
      throws InterruptedException {
    if (messageIds.isEmpty()) {
      return new Outcome.Applied<>(List.of());
    }

    RedriveQueueRequest.Builder request =
        RedriveQueueRequest.newBuilder()
            .setQueue(name)
            .addAllMessageIds(messageIds)
            .setRequestId(requestId);
    return client
        .call(Request.newBuilder().setRedriveQueue(request).build())
        .map(response -> response.getRedriveQueue().getMessageIdsList());
  }

  /**
   * Removes up to 1,000 messages, except tasks in flight, and returns the IDs of the removed. Their
   * groups fail.
   */
  public Outcome<List<String>> deleteMessages(List<String> messageIds) throws InterruptedException {
    return deleteMessages(messageIds, "");
  }

  /** Deletes under the caller's {@code requestId}. */
  public Outcome<List<String>> deleteMessages(List<String> messageIds, String requestId)
      throws InterruptedException {
    return deleteMessages(messageIds, /* skip= */ false, requestId);
  }

  /** With {@code skip}, the messages' groups can still finish. */
  public Outcome<List<String>> deleteMessages(List<String> messageIds, boolean skip)
      throws InterruptedException {
    return deleteMessages(messageIds, skip, "");
  }

  /** As {@link #deleteMessages(List, boolean)}, under the caller's {@code requestId}. */
  public Outcome<List<String>> deleteMessages(
      List<String> messageIds, boolean skip, String requestId) throws InterruptedException {
    if (messageIds.isEmpty()) {
      return new Outcome.Applied<>(List.of());
    }
    DeleteMessagesRequest.Builder request =
        DeleteMessagesRequest.newBuilder()
            .setSkip(skip)
            .setQueue(name)
            .addAllMessageIds(messageIds)
            .setRequestId(requestId);
    return client
        .call(Request.newBuilder().setDeleteMessages(request).build())
        .map(response -> response.getDeleteMessages().getMessageIdsList());
  }

  /** Purges the queue and removes it from the list. Returns the number of purged messages. */
  public Outcome<Long> delete() throws InterruptedException {
    DeleteQueueRequest.Builder request = DeleteQueueRequest.newBuilder().setQueue(name);
    return client
        .call(Request.newBuilder().setDeleteQueue(request).build())
        .map(response -> response.getDeleteQueue().getMessageCount());
  }

  /** An empty key would silently make the task a plain message. */
  static String checkTaskKey(String key) {
    if (key.isEmpty()) {
      throw new IllegalArgumentException("key is empty; a task needs a key");
    }
    return key;
  }

  private static boolean isInEffect(QueueSettings settings, QueueSettings present) {
    return settings.equals(
        settings.getPartitions() == 0 ? present.toBuilder().clearPartitions().build() : present);
  }

  private Outcome<QueueDescription> sendSettings(QueueSettings settings, String requestId)
      throws InterruptedException {
    ConfigureQueueRequest.Builder request =
        ConfigureQueueRequest.newBuilder()
            .setQueue(name)
            .setSettings(settings)
            .setRequestId(requestId);
    return client
        .call(Request.newBuilder().setConfigureQueue(request).build())
        .map(Response::getConfigureQueue);
  }

  private static void checkMaxMessages(int maxMessages) {
    if (maxMessages < 1) {
      throw new IllegalArgumentException("maxMessages is " + maxMessages + "; it must be positive");
    }
  }

  private Outcome<AckResult> sendAck(List<ReceivedMessage> messages, AckRequest.Builder request)
      throws InterruptedException {
    boolean isAnyHeld = false;
    for (ReceivedMessage message : messages) {
      isAnyHeld |= message.renewer.awaitResumption();
      message.renewer.beginEnding();
      request.addReceipts(message.getDelivery().getReceipt());
    }
    int visibilityMillis = request.getNext().getVisibilityMs();
    try {
      WaylineClient.Granted<ReceivedMessage> granted =
          client.requestGrants(
              Request.newBuilder().setAck(request.setQueue(name)).build(),
              isAnyHeld,
              reply -> receiveDeliveries(reply, visibilityMillis));
      return granted
          .reply()
          .toOutcome()
          .map(
              response ->
                  new AckResult(
                      recordAcks(messages, response.getAck().getResultsList()), granted.grants()));
    } finally {
      messages.forEach(message -> message.renewer.stop());
    }
  }

  private static List<ReceiptResult> recordAcks(
      List<ReceivedMessage> messages, List<ReceiptResult> results) {
    for (int index = 0; index < messages.size(); index++) {
      messages.get(index).recordEnd(ReceivedMessage.toOutcome(results.get(index)));
    }
    return results;
  }

  private DequeueRequest.Builder newDequeue(int maxMessages, int visibilityMillis) {
    return DequeueRequest.newBuilder()
        .setQueue(name)
        .setMaxMessages(maxMessages)
        .setVisibilityMs(visibilityMillis)
        .setOwner(client.owner);
  }

  private List<ReceivedMessage> receiveDeliveries(Reply reply, int visibilityMillis) {
    DequeueResponse response = Responses.getDequeued(reply.response());
    if (response.hasHintPartition()) {
      partition = response.getHintPartition();
    }
    idlePartition = response.hasIdlePartition() ? response.getIdlePartition() : -1;
    return response.getMessagesList().stream()
        .map(
            delivery ->
                ReceivedMessage.fromDelivery(client, name, visibilityMillis, reply, delivery))
        .toList();
  }
}
