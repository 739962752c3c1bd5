package dev.wayline.bench.load;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.Request;
import dev.wayline.client.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Receives one logical client's messages as the libraries' workers do: it follows hints and stays
 * in the last partition named, and takes the next messages with each acknowledgement.
 */
final class QueueReader {
  private final Generator generator;
  private final Session session;
  private final StopSignal stop;
  private final DequeueRequest.Builder dequeue;
  private final NextMessages next;

  /** Whether several threads end the messages of a batch, so that no call can take the next. */
  private final boolean endsConcurrently;

  private @Nullable Batch nextBatch;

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

  /** Returns false once the client must stop and has no delivered message left. */
  boolean isOpen() {
    return hasMessages() || !stop.isRaised();
  }

  boolean hasMessages() {
    return nextBatch != null;
  }

  /** Returns what the last acknowledgement delivered, or else makes one dequeue call. */
  Batch receiveMessages(int waitMillis) {
    Batch batch = nextBatch;
    nextBatch = null;
    if (batch != null) {
      return batch;
    }
    long startMicros = generator.clock.getMicros();
    Request request = Request.newBuilder().setDequeue(dequeue.setWaitMs(waitMillis)).build();
    Reply reply = session.runLongPoll(request, stop);
    generator.backOffIfFailed(reply);
    return readBatch(reply.response().getDequeue(), reply, startMicros);
  }

  @CanIgnoreReturnValue
  Reply acknowledgeMessages(List<Delivery> messages) {
    var ack = AckRequest.newBuilder().setQueue(getQueue());
    messages.forEach(message -> ack.addReceipts(message.getReceipt()));
    if (requestsNext()) {
      ack.setNext(next);
    }
    long startMicros = generator.clock.getMicros();
    Reply reply = session.runCall(Request.newBuilder().setAck(ack).build(), messages);
    retainBatch(readBatch(reply.response().getAck().getNext(), reply, startMicros));
    return reply;
  }

  /** {@code stagedSha256} is the digest of the request's {@code staged_state}, or empty. */
  Reply completeTask(CompleteRequest.Builder complete, Delivery task, String stagedSha256) {
    complete.setQueue(getQueue()).setReceipt(task.getReceipt());
    if (requestsNext()) {
      complete.setNext(next);
    }
    long startMicros = generator.clock.getMicros();
    Reply reply =
        session.runComplete(Request.newBuilder().setComplete(complete).build(), task, stagedSha256);
    if (reply.response().hasComplete()) {
      generator.lastCompletionMicros.accumulate(startMicros);
    }
    retainBatch(readBatch(reply.response().getComplete().getNext(), reply, startMicros));
    return reply;
  }

  private boolean requestsNext() {
    return !endsConcurrently && !stop.isRaised();
  }

  private Batch readBatch(DequeueResponse response, Reply reply, long startMicros) {
    if (response.hasHintPartition()) {
      dequeue.setPartition(response.getHintPartition());
    }
    return new Batch(response.getMessagesList(), reply, startMicros);
  }

  private void retainBatch(Batch batch) {
    nextBatch = batch.messages.isEmpty() ? null : batch;
  }
}
