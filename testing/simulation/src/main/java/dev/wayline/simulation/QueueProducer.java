package dev.wayline.simulation;

import dev.wayline.api.v1.EnqueueRequest;
import java.util.HashMap;
import java.util.Map;

/** A client that enqueues with a pinned partition count, a named partition, or neither. */
final class QueueProducer {
  private final Workload workload;
  private final RandomSource random;
  private final Map<String, Integer> partitionCountsByQueue = new HashMap<>();

  QueueProducer(Workload workload) {
    this.workload = workload;
    this.random = workload.getRandom();
  }

  void enqueueMessages() {
    String queue = workload.drawQueue();
    EnqueueRequest.Builder request = EnqueueRequest.newBuilder().setQueue(queue);
    switch (random.nextInt(5)) {
      case 0 -> request.setPartition(workload.drawPartition());
      // The Java client raises the count, to select a partition on the server of a task's key.
      case 1, 2 ->
          request.setPartitionCount(
              partitionCountsByQueue.getOrDefault(queue, 1)
                  + (random.drawBoolean(0.25) ? random.nextInt(4) : 0));
      default -> {}
    }
    // Only messages with equal delays and priorities share a run.
    boolean hasCommonDelay = random.nextBoolean();
    int commonDelayMillis = workload.drawDelayMillis();
    String commonPriority = workload.drawPriority();
    for (int count = random.drawLogUniform(1, 5); count > 0; count--) {
      request
          .addMessagesBuilder()
          .setBody(workload.drawMessageBody())
          .setKey(workload.drawMessageKey())
          .putAllAttributes(workload.drawAttributes())
          .setPriority(hasCommonDelay ? commonPriority : workload.drawPriority())
          .setDelayMs(hasCommonDelay ? commonDelayMillis : workload.drawDelayMillis());
    }
    workload.getPipelines().addDrawnFields(request);
    workload
        .createCall(request)
        .start(
            response -> {
              int partitionCount = response.getEnqueue().getPartitionCount();
              // The count of any earlier response is legal, however outdated.
              if (partitionCount > 0 && random.nextBoolean()) {
                partitionCountsByQueue.put(queue, partitionCount);
              }
              workload.scheduleStep(random.nextInt(1_500), this::enqueueMessages);
            });
  }
}
