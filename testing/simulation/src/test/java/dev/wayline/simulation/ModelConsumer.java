package dev.wayline.simulation;

import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.Request;
import dev.wayline.simulation.ModelFigures.Latency;
import java.util.List;
import java.util.function.Supplier;

/** A worker or a consumer of plain messages, as the client libraries run it. */
final class ModelConsumer {
  private static final int VISIBILITY_MILLIS = 15_000;

  /** The bench's wait leaves out at most this much of an enqueue. */
  private static final int ENQUEUE_ALLOWANCE_MILLIS = 300;

  private final ModelClient client;
  private final String queue;
  private final Supplier<Job> jobSource;
  private final NextMessages next;
  private int partition;
  private long completionStartMillis;
  private long idleStartMillis;

  /** What a worker does with a task. */
  record Job(int workMillis, CompleteRequest.Builder completion) {}

  ModelConsumer(ModelClient client, String queue, int maxMessages, Supplier<Job> jobSource) {
    this.client = client;
    this.queue = queue;
    this.jobSource = jobSource;
    next =
        NextMessages.newBuilder()
            .setMaxMessages(maxMessages)
            .setVisibilityMs(VISIBILITY_MILLIS)
            .build();
    completionStartMillis = client.scheduler.getMillis();
    idleStartMillis = completionStartMillis;
  }

  void dequeueMessages() {
    if (queue.equals(JobCycleModel.TASK_QUEUE)) {
      client.figures.countCall("TASK_DEQUEUE");
    }
    DequeueRequest.Builder dequeue =
        DequeueRequest.newBuilder()
            .setQueue(queue)
            .setPartition(partition)
            .setMaxMessages(next.getMaxMessages())
            .setVisibilityMs(VISIBILITY_MILLIS)
            .setWaitMs(20_000)
            .setRequestId(client.generateId());
    client.sendCall(
        isFirst -> Request.newBuilder().setDequeue(dequeue.setFirstAttempt(isFirst)),
        response -> handleMessages(response.getDequeue()));
  }

  private void handleMessages(DequeueResponse response) {
    if (response.getMessagesCount() == 0) {
      partition = response.hasHintPartition() ? response.getHintPartition() : partition;
      dequeueMessages();
    } else if (response.getMessages(0).getKey().isEmpty()) {
      acknowledgeMessages(response.getMessagesList());
    } else {
      new RunningTask(response.getMessages(0)).startWork();
    }
  }

  private void acknowledgeMessages(List<Delivery> deliveries) {
    AckRequest.Builder ack =
        AckRequest.newBuilder().setQueue(queue).setNext(next).setRequestId(client.generateId());
    for (Delivery delivery : deliveries) {
      recordTimeSince(Latency.DELIVERY, ModelClient.readCreationMillis(delivery));
      ack.addReceipts(delivery.getReceipt());
    }
    client.sendCall(
        isFirst -> Request.newBuilder().setAck(ack.setFirstAttempt(isFirst)),
        response -> handleMessages(response.getAck().getNext()));
  }

  private void recordTimeSince(Latency latency, long startMillis) {
    client.figures.recordLatency(latency, client.scheduler.getMillis() - startMillis);
  }

  private final class RunningTask {
    private final Delivery task;
    private final Job job = jobSource.get();
    private final long deliveryMillis = client.scheduler.getMillis();
    private long validUntilMillis = deliveryMillis + VISIBILITY_MILLIS;

    RunningTask(Delivery task) {
      this.task = task;
    }

    void startWork() {
      recordTimeSince(Latency.GAP, completionStartMillis);
      client.scheduler.scheduleMillis(job.workMillis(), this::completeTask);
      scheduleRenewal();
    }

    private void scheduleRenewal() {
      int delayMillis = VISIBILITY_MILLIS / 3;
      if (client.scheduler.getMillis() + delayMillis < deliveryMillis + job.workMillis()) {
        client.scheduler.scheduleMillis(delayMillis, this::renewLease);
      }
    }

    private void renewLease() {
      long sendMillis = client.scheduler.getMillis();
      ExtendRequest.Builder extend =
          ExtendRequest.newBuilder()
              .setQueue(queue)
              .addReceipts(task.getReceipt())
              .setVisibilityMs(VISIBILITY_MILLIS)
              .setRequestId(client.generateId());
      client.sendCall(
          isFirst -> Request.newBuilder().setExtend(extend.setFirstAttempt(isFirst)),
          response -> {
            recordTimeSince(Latency.RENEWAL, sendMillis);
            if (response.hasExtend() && response.getExtend().getResults(0).getOk() && isValid()) {
              validUntilMillis = sendMillis + VISIBILITY_MILLIS;
              scheduleRenewal();
            }
          });
    }

    private boolean isValid() {
      return client.scheduler.getMillis() < validUntilMillis;
    }

    private void completeTask() {
      if (!isValid()) {
        client.figures.countLapse();
      }
      completionStartMillis = client.scheduler.getMillis();
      CompleteRequest.Builder complete =
          job.completion()
              .setQueue(queue)
              .setReceipt(task.getReceipt())
              .setNext(next)
              .setRequestId(client.generateId());
      complete.getFollowUpsBuilderList().forEach(followUp -> followUp.setBody(client.createBody()));
      client.sendCall(
          isFirst -> Request.newBuilder().setComplete(complete.setFirstAttempt(isFirst)),
          response -> {
            if (response.hasComplete()) {
              recordCycle();
            }
            // As in the bench, a call that delivers the next task counts toward both tasks' waits.
            DequeueResponse delivered = response.getComplete().getNext();
            idleStartMillis =
                delivered.getMessagesCount() > 0
                    ? completionStartMillis
                    : client.scheduler.getMillis();
            handleMessages(delivered);
          });
    }

    private void recordCycle() {
      client.figures.lastCompletionMillis = client.scheduler.getMillis();
      long creationMillis = ModelClient.readCreationMillis(task);
      long dequeueMillis =
          deliveryMillis - Math.max(idleStartMillis, creationMillis + ENQUEUE_ALLOWANCE_MILLIS);
      recordTimeSince(Latency.WAIT, completionStartMillis - Math.max(0, dequeueMillis));
      recordTimeSince(Latency.COMPLETION, completionStartMillis);
      recordTimeSince(Latency.CYCLE, creationMillis + job.workMillis());
    }
  }
}
