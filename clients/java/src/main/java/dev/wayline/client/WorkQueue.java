package dev.wayline.client;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** A named queue. It is created by its first enqueue, or by {@link #configure}. Thread-safe. */
public final class WorkQueue {
  /** A lone consumer must leave a partition that is never empty, or the others would starve. */
  private static final int MAX_DEQUEUES_PER_PARTITION = 32;

  /** Lets a dequeue without a wait reach a partition that has messages. */
  private static final int MAX_HINTS_AFTER_WAIT = 2;

  final WaylineClient client;
  private final String name;

  /** The server reduces it modulo the partition count. Guarded by {@code this}. */
  private int partition = ThreadLocalRandom.current().nextInt(1 << 20);

  private int dequeueCount;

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
    EnqueueRequest.Builder request =
        EnqueueRequest.newBuilder().setQueue(name).addAllMessages(messages).setRequestId(requestId);
    return client
        .call(Request.newBuilder().setEnqueue(request).build())
        .map(response -> response.getEnqueue().getMessageIdsList());
  }

  /**
   * Waits up to {@code wait}, of any length, for at most {@code maxMessages}. Each message extends
   * its {@code visibility} until it is acknowledged, completed, returned or closed.
   */
  public Outcome<List<ReceivedMessage>> dequeue(int maxMessages, Duration visibility, Duration wait)
      throws InterruptedException {
    if (maxMessages < 1) {
      throw new IllegalArgumentException("maxMessages is " + maxMessages + "; it must be positive");
    }
    int visibilityMillis = Durations.toTtlMillis("visibility", visibility);
    DequeueRequest.Builder request =
        DequeueRequest.newBuilder()
            .setQueue(name)
            .setMaxMessages(maxMessages)
            .setVisibilityMs(visibilityMillis)
            .setOwner(client.owner);
    long startNanos = System.nanoTime();
    int lateHintCount = 0;
    while (true) {
      request
          .setPartition(selectPartition())
          .setWaitMs(Durations.computeWaitMillis(wait, startNanos));
      WaylineClient.Granted<ReceivedMessage> granted =
          client.requestGrants(
              Request.newBuilder().setDequeue(request).build(),
              reply ->
                  reply.response().getDequeue().getMessagesList().stream()
                      .map(
                          delivery ->
                              ReceivedMessage.fromDelivery(
                                  client, name, visibilityMillis, reply, delivery))
                      .toList());
      Response response = granted.reply().response();
      boolean hasHint = response.getDequeue().hasHintPartition();
      if (hasHint) {
        setPartition(response.getDequeue().getHintPartition());
      }
      boolean mayContinue =
          Durations.computeWaitMillis(wait, startNanos) > 0
              || (hasHint && lateHintCount++ < MAX_HINTS_AFTER_WAIT);
      if (response.hasFailure() || !granted.grants().isEmpty() || !mayContinue) {
        return granted.reply().toOutcome().map(ignored -> granted.grants());
      }
    }
  }

  /** Acknowledges messages of this queue in one call. Returns a result for each, in order. */
  public Outcome<List<ReceiptResult>> ack(List<ReceivedMessage> messages)
      throws InterruptedException {
    if (messages.isEmpty()) {
      return new Outcome.Applied<>(List.of());
    }
    AckRequest.Builder request = AckRequest.newBuilder().setQueue(name);
    for (ReceivedMessage message : messages) {
      message.renewer.beginEnding();
      request.addReceipts(message.getDelivery().getReceipt());
    }
    try {
      return client
          .call(Request.newBuilder().setAck(request).build())
          .map(response -> recordAcks(messages, response.getAck().getResultsList()));
    } finally {
      messages.forEach(message -> message.renewer.stop());
    }
  }

  /** Creates the queue, or replaces its settings. */
  public Outcome<QueueDescription> configure(QueueSettings settings) throws InterruptedException {
    ConfigureQueueRequest.Builder request =
        ConfigureQueueRequest.newBuilder().setQueue(name).setSettings(settings);
    return client
        .call(Request.newBuilder().setConfigureQueue(request).build())
        .map(Response::getConfigureQueue);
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

  /** Makes every dead letter ready again. Returns their number. */
  public Outcome<Long> redrive() throws InterruptedException {
    RedriveQueueRequest.Builder request = RedriveQueueRequest.newBuilder().setQueue(name);
    return client
        .call(Request.newBuilder().setRedriveQueue(request).build())
        .map(response -> response.getRedriveQueue().getMessageCount());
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

  private static List<ReceiptResult> recordAcks(
      List<ReceivedMessage> messages, List<ReceiptResult> results) {
    for (int index = 0; index < messages.size(); index++) {
      messages.get(index).recordEnd(ReceivedMessage.toOutcome(results.get(index)));
    }
    return results;
  }

  private synchronized int selectPartition() {
    if (dequeueCount == MAX_DEQUEUES_PER_PARTITION) {
      setPartition((partition + 1) & Integer.MAX_VALUE);
    }
    dequeueCount++;
    return partition;
  }

  private synchronized void setPartition(int partition) {
    this.partition = partition;
    dequeueCount = 0;
  }
}
