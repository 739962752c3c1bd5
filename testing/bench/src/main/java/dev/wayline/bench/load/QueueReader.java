package dev.wayline.bench.load;

import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.Request;
import dev.wayline.client.Reply;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Receives one logical client's messages as the libraries' workers do: it follows hints and stays
 * in the last partition named, and takes the next messages with each acknowledgement. Confined to
 * the session's event loop.
 */
final class QueueReader {
  private final Generator generator;
  private final Session session;
  private final StopSignal stop;
  private final DequeueRequest.Builder dequeue;
  private final NextMessages next;

  /** Whether several attempts end the messages of a batch, so that no call can take the next. */
  private final boolean endsConcurrently;

  private @Nullable Batch nextBatch;
  private @Nullable OpenPoll openPoll;
  private OptionalInt idlePartition = OptionalInt.empty();

  /** A dequeue that was sent with a completion. */
  private static final class OpenPoll {
    final long startMicros;
    @Nullable Reply reply;
    Consumer<Reply> onReply = result -> reply = result;

    OpenPoll(long startMicros) {
      this.startMicros = startMicros;
    }
  }

  /**
   * The {@code messages} that {@code reply} has delivered, to a call begun at {@code startMicros}.
   */
  record Batch(List<Delivery> messages, Reply reply, long startMicros) {}

  /** A reader starts at partition 0, unless the queue has a configured partition count. */
  QueueReader(
      Generator generator,
      Session session,
      Topology.QueueSpec queue,
      int readerIndex,
      int batchSize,
      boolean isWorker,
      StopSignal stop) {
    this.generator = generator;
    this.session = session;
    this.stop = stop;
    endsConcurrently = isWorker && batchSize > 1;
    int visibilityMillis = generator.workload.queues().visibilityMillis();
    dequeue =
        DequeueRequest.newBuilder()
            .setQueue(queue.name())
            .setMaxMessages(batchSize)
            .setVisibilityMs(visibilityMillis)
            .setPartition(readerIndex % Math.max(1, queue.partitionCount()));
    next =
        NextMessages.newBuilder()
            .setMaxMessages(batchSize)
            .setVisibilityMs(visibilityMillis)
            .build();
  }

  String getQueue() {
    return dequeue.getQueue();
  }

  /**
   * Passes each batch to {@code handler}, with a callback that it must run when it wants the next.
   * Runs {@code onEnd} once the client must stop and has no delivered message left.
   */
  void consumeBatches(BiConsumer<Batch, Runnable> handler, Runnable onEnd) {
    if (nextBatch == null && openPoll == null && stop.isRaised()) {
      onEnd.run();
    } else {
      consumeBatch(Requests.LONG_POLL_MILLIS, handler, () -> consumeBatches(handler, onEnd));
    }
  }

  /**
   * Takes what the last acknowledgement delivered, or else makes one dequeue call. {@code handler}
   * gets no empty batch.
   */
  void consumeBatch(int waitMillis, BiConsumer<Batch, Runnable> handler, Runnable onEnd) {
    Batch retained = nextBatch;
    nextBatch = null;
    if (retained != null) {
      handler.accept(retained, onEnd);
      return;
    }
    OpenPoll poll = openPoll;
    openPoll = null;
    long startMicros = poll == null ? generator.clock.getMicros() : poll.startMicros;
    Consumer<Reply> onReply =
        reply -> {
          Batch batch = readBatch(reply.response().getDequeue(), reply, startMicros);
          if (batch.messages.isEmpty()) {
            session.backOffIfFailed(reply, onEnd);
          } else {
            handler.accept(batch, onEnd);
          }
        };
    if (poll == null) {
      session.startLongPoll(createPoll(waitMillis), stop, onReply);
    } else if (poll.reply == null) {
      poll.onReply = onReply;
    } else {
      onReply.accept(poll.reply);
    }
  }

  private Request createPoll(int waitMillis) {
    return Request.newBuilder().setDequeue(dequeue.setWaitMs(waitMillis)).build();
  }

  void acknowledgeBatch(Batch batch, Runnable onEnd) {
    acknowledgeMessages(batch.messages, _ -> onEnd.run());
  }

  void acknowledgeMessages(List<Delivery> messages, Consumer<Reply> callback) {
    var ack = AckRequest.newBuilder().setQueue(getQueue());
    messages.forEach(message -> ack.addReceipts(message.getReceipt()));
    if (requestsNext()) {
      ack.setNext(next);
    }
    long startMicros = generator.clock.getMicros();
    session.startCall(
        Request.newBuilder().setAck(ack).build(),
        messages,
        reply -> {
          retainBatch(readBatch(reply.response().getAck().getNext(), reply, startMicros));
          callback.accept(reply);
        });
  }

  /** {@code stagedSha256} is the digest of the request's {@code staged_state}, or empty. */
  void completeTask(
      CompleteRequest.Builder complete,
      Delivery task,
      String stagedSha256,
      Consumer<Reply> callback) {
    complete.setQueue(getQueue()).setReceipt(task.getReceipt());
    long startMicros = generator.clock.getMicros();
    Consumer<Reply> onCompleted =
        reply -> {
          if (reply.response().hasComplete()) {
            generator.lastCompletionMicros.accumulate(startMicros);
          }
          retainBatch(readBatch(reply.response().getComplete().getNext(), reply, startMicros));
          callback.accept(reply);
        };
    if (requestsNext() && idlePartition.isPresent() && session.shouldSendWithPoll()) {
      OpenPoll poll = new OpenPoll(startMicros);
      openPoll = poll;
      dequeue.setPartition(idlePartition.getAsInt());
      session.startCompleteWithPoll(
          Request.newBuilder().setComplete(complete).build(),
          task,
          stagedSha256,
          onCompleted,
          createPoll(Requests.LONG_POLL_MILLIS),
          stop,
          reply -> poll.onReply.accept(reply));
      return;
    }
    if (requestsNext()) {
      complete.setNext(next);
    }
    session.startComplete(
        Request.newBuilder().setComplete(complete).build(), task, stagedSha256, onCompleted);
  }

  private boolean requestsNext() {
    return !endsConcurrently && !stop.isRaised();
  }

  private Batch readBatch(DequeueResponse response, Reply reply, long startMicros) {
    if (response.hasHintPartition()) {
      dequeue.setPartition(response.getHintPartition());
    }
    idlePartition =
        response.hasIdlePartition()
            ? OptionalInt.of(response.getIdlePartition())
            : OptionalInt.empty();
    return new Batch(response.getMessagesList(), reply, startMicros);
  }

  private void retainBatch(Batch batch) {
    nextBatch = batch.messages.isEmpty() ? null : batch;
  }
}
