package dev.wayline.bench.capacity;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;

/** A queue of numbered messages. It throws when an answer is wrong. */
final class CheckedQueue {
  static final int BATCH_SIZE = 1000;
  static final int THREAD_COUNT = 24;
  static final int SMALL_BODY_BYTES = 20;
  private static final int WAIT_MILLIS = 1000;
  private static final Duration RECEIVE_TIMEOUT = Duration.ofMinutes(2);

  private final BlockingClient client;
  private final String name;
  private final int bodyBytes;

  CheckedQueue(BlockingClient client, String name) {
    this(client, name, SMALL_BODY_BYTES);
  }

  CheckedQueue(BlockingClient client, String name, int bodyBytes) {
    this.bodyBytes = bodyBytes;
    this.client = client;
    this.name = name;
  }

  void setMaxAttempts(int maxAttempts) {
    var settings = QueueSettings.newBuilder().setMaxAttempts(maxAttempts);
    client.runRequest(
        Request.newBuilder()
            .setConfigureQueue(
                ConfigureQueueRequest.newBuilder().setQueue(name).setSettings(settings)));
  }

  /** Enqueues batches concurrently, and calls {@code afterBatch} with the size of each. */
  void enqueueRange(
      int start, int end, IntFunction<NewMessage.Builder> createMessage, IntConsumer afterBatch) {
    runBatches(
        start,
        end,
        (batchStart, batchEnd) -> {
          var enqueue = EnqueueRequest.newBuilder().setQueue(name);
          for (int index = batchStart; index < batchEnd; index++) {
            String body = Strings.padStart(Integer.toString(index), bodyBytes, '0');
            enqueue.addMessages(createMessage.apply(index).setBody(ByteString.copyFromUtf8(body)));
          }
          client.runRequest(Request.newBuilder().setEnqueue(enqueue));
          afterBatch.accept(enqueue.getMessagesCount());
        });
  }

  Request.Builder newDequeue(int maxCount, int waitMillis) {
    return Request.newBuilder()
        .setDequeue(
            DequeueRequest.newBuilder()
                .setQueue(name)
                .setMaxMessages(maxCount)
                .setVisibilityMs(Limits.MAX_TTL_MILLIS)
                .setWaitMs(waitMillis));
  }

  /** Passes batches to {@code settle} until they have {@code count} messages in all. */
  void receiveMessages(int count, Consumer<List<Delivery>> settle) {
    Stopwatch sinceDelivery = Stopwatch.createStarted();
    for (int remainingCount = count; remainingCount > 0; ) {
      List<Delivery> messages =
          client
              .runRequest(newDequeue(Math.min(remainingCount, BATCH_SIZE), WAIT_MILLIS))
              .getDequeue()
              .getMessagesList();
      if (!messages.isEmpty()) {
        settle.accept(messages);
        remainingCount -= messages.size();
        sinceDelivery.reset().start();
      }
      checkState(
          sinceDelivery.elapsed().compareTo(RECEIVE_TIMEOUT) < 0,
          "%s messages of queue %s were not delivered",
          remainingCount,
          name);
    }
  }

  void ackMessages(List<Delivery> messages) {
    if (!messages.isEmpty()) {
      checkResults(client.runRequest(Request.newBuilder().setAck(newAck(messages))).getAck());
    }
  }

  boolean tryAckMessages(List<Delivery> messages) {
    if (messages.isEmpty()) {
      return true;
    }
    var ack = newAck(messages).setRequestId(messages.getFirst().getMessageId());
    Optional<Response> response = client.tryRequest(Request.newBuilder().setAck(ack));
    response.map(Response::getAck).ifPresent(this::checkResults);
    return response.isPresent();
  }

  private AckRequest.Builder newAck(List<Delivery> messages) {
    return AckRequest.newBuilder()
        .setQueue(name)
        .addAllReceipts(Lists.transform(messages, Delivery::getReceipt));
  }

  void nackMessages(List<Delivery> messages) {
    var nack =
        NackRequest.newBuilder()
            .setQueue(name)
            .addAllReceipts(Lists.transform(messages, Delivery::getReceipt));
    checkResults(client.runRequest(Request.newBuilder().setNack(nack)).getNack());
  }

  /** Receives and acknowledges {@code count} messages, which must be distinct. */
  void drainMessages(int count) {
    Set<Integer> receivedIndexes = ConcurrentHashMap.newKeySet();
    Consumer<List<Delivery>> settle =
        messages -> {
          messages.forEach(
              message -> receivedIndexes.add(Integer.parseInt(message.getBody().toStringUtf8())));
          ackMessages(messages);
        };
    runBatches(0, count, (batchStart, batchEnd) -> receiveMessages(batchEnd - batchStart, settle));
    checkCount("distinct bodies", receivedIndexes.size(), count);
  }

  void verifyCount(ToLongFunction<GetQueueResponse> field, int expectedCount) {
    var request = Request.newBuilder().setGetQueue(GetQueueRequest.newBuilder().setQueue(name));
    checkCount(
        "stored messages",
        field.applyAsLong(client.runRequest(request).getGetQueue()),
        expectedCount);
  }

  void redriveMessages(int expectedCount) {
    var request =
        Request.newBuilder().setRedriveQueue(RedriveQueueRequest.newBuilder().setQueue(name));
    checkCount(
        "redriven messages",
        client.runRequest(request).getRedriveQueue().getMessageCount(),
        expectedCount);
  }

  void purgeMessages(int expectedCount) {
    var request = Request.newBuilder().setPurgeQueue(PurgeQueueRequest.newBuilder().setQueue(name));
    checkCount(
        "purged messages",
        client.runRequest(request).getPurgeQueue().getMessageCount(),
        expectedCount);
    verifyCount(queue -> queue.getReadyCount() + queue.getDelayedCount() + queue.getDeadCount(), 0);
  }

  private static void runBatches(int start, int end, BiConsumer<Integer, Integer> runRange) {
    int batchCount = Math.ceilDiv(end - start, BATCH_SIZE);
    BlockingClient.runConcurrently(
        0,
        batchCount,
        Math.min(batchCount, THREAD_COUNT),
        batch ->
            runRange.accept(
                start + batch * BATCH_SIZE, Math.min(end, start + (batch + 1) * BATCH_SIZE)));
  }

  private void checkCount(String subject, long count, long expectedCount) {
    checkState(
        count == expectedCount,
        "queue %s had %s %s; expected %s",
        name,
        count,
        subject,
        expectedCount);
  }

  private void checkResults(ReceiptsResponse response) {
    for (ReceiptResult result : response.getResultsList()) {
      checkState(result.getOk(), "queue %s refused a receipt: %s", name, result.getError());
    }
  }
}
