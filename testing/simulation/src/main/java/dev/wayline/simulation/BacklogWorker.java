package dev.wayline.simulation;

import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.NextMessages;
import java.util.List;

/**
 * A client that enqueues a batch of tasks and works through it without pauses, by {@code next}, so
 * that partitions acquire keys ahead of it while the other clients compete for them.
 */
final class BacklogWorker {
  private final Workload workload;
  private final RandomSource random;
  private final String queue;
  private final NextMessages next;

  BacklogWorker(Workload workload) {
    this.workload = workload;
    this.random = workload.getRandom();
    this.queue = workload.drawQueue();
    this.next =
        NextMessages.newBuilder()
            .setMaxMessages(random.nextInt(1, 3))
            .setVisibilityMs(random.drawElement(List.of(2_000, 15_000)))
            .setOwner("worker")
            .build();
  }

  void enqueueTasks() {
    EnqueueRequest.Builder enqueue = EnqueueRequest.newBuilder().setQueue(queue);
    for (int count = random.nextInt(5, 20); count > 0; count--) {
      enqueue
          .addMessagesBuilder()
          .setKey(workload.drawTaskKey())
          .setBody(workload.drawMessageBody());
    }
    var dequeue =
        DequeueRequest.newBuilder()
            .setQueue(queue)
            .setVisibilityMs(next.getVisibilityMs())
            .setWaitMs(workload.drawWaitMillis());
    workload
        .createCall(enqueue)
        .start(_ -> workload.createCall(dequeue).start(result -> ackMessages(result.getDequeue())));
  }

  private void ackMessages(DequeueResponse response) {
    List<Delivery> deliveries = response.getMessagesList();
    if (deliveries.isEmpty() || random.drawBoolean(0.05)) {
      workload.scheduleStep(random.nextInt(8_000), this::enqueueTasks);
      return;
    }
    AckRequest.Builder ack = AckRequest.newBuilder().setQueue(queue).setNext(next);
    deliveries.forEach(delivery -> ack.addReceipts(delivery.getReceipt()));
    workload
        .createCall(ack)
        .withDeliveries(deliveries)
        .start(result -> ackMessages(result.getAck().getNext()));
  }
}
