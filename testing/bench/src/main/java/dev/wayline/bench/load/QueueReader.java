package dev.wayline.bench.load;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.client.Reply;
import java.util.List;

/** One logical client's dequeues: it waits on its own partition, and follows hints to others. */
final class QueueReader {
  private final Generator generator;
  private final Session session;
  private final StopSignal stop;
  private final DequeueRequest.Builder dequeue;
  private final int ownPartition;

  QueueReader(
      Generator generator,
      Session session,
      Topology.QueueSpec queue,
      int readerIndex,
      int batchSize,
      StopSignal stop) {
    this.generator = generator;
    this.session = session;
    this.stop = stop;
    ownPartition = readerIndex % queue.partitionCount();
    dequeue =
        DequeueRequest.newBuilder()
            .setQueue(queue.name())
            .setMaxMessages(batchSize)
            .setVisibilityMs(generator.workload.queues().visibilityMillis())
            .setPartition(ownPartition);
  }

  static List<Delivery> getMessages(Reply reply) {
    return reply.response().getDequeue().getMessagesList();
  }

  /** Makes one call, which may return no messages. */
  Reply dequeueMessages(int waitMillis) {
    Request request = Request.newBuilder().setDequeue(dequeue.setWaitMs(waitMillis)).build();
    Reply reply = session.runLongPoll(request, stop);
    DequeueResponse response = reply.response().getDequeue();
    dequeue.setPartition(response.hasHintPartition() ? response.getHintPartition() : ownPartition);
    generator.backOffIfFailed(reply);
    return reply;
  }
}
