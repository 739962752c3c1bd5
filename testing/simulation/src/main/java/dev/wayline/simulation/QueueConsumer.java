package dev.wayline.simulation;

import com.google.protobuf.Message;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.PutStateResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A client that receives messages and tasks, and extends, returns, finishes or abandons them. */
final class QueueConsumer {
  private final Workload workload;
  private final RandomSource random;
  private final boolean namesPartitions;
  private final double nextFraction;

  /** Holds its deliveries for long enough that their keys verify the claims. */
  private final boolean isSlow;

  private final List<Delivery> nextDeliveries = new ArrayList<>();
  private String queue;
  private DequeueResponse lastResponse = DequeueResponse.getDefaultInstance();

  QueueConsumer(Workload workload) {
    this.workload = workload;
    this.random = workload.getRandom();
    this.namesPartitions = random.nextBoolean();
    this.nextFraction = random.drawElement(List.of(0.0, 0.3, 1.0));
    this.isSlow = random.drawBoolean(0.2);
    this.queue = workload.drawQueue();
  }

  void dequeueMessages() {
    if (!nextDeliveries.isEmpty()) {
      List<Delivery> deliveries = List.copyOf(nextDeliveries);
      nextDeliveries.clear();
      sendNextCall(deliveries);
      return;
    }
    DequeueRequest.Builder request =
        DequeueRequest.newBuilder()
            .setMaxMessages(random.drawLogUniform(1, 6))
            .setVisibilityMs(isSlow ? 15_000 : workload.drawTtlMillis())
            .setWaitMs(workload.drawWaitMillis());
    if (namesPartitions && lastResponse.hasHintPartition()) {
      request.setPartition(lastResponse.getHintPartition());
    } else {
      queue = workload.drawQueue();
      if (namesPartitions) {
        request.setPartition(workload.drawPartition());
      }
    }
    workload
        .createCall(request.setQueue(queue))
        .start(
            response -> {
              lastResponse = response.getDequeue();
              scheduleWork(lastResponse.getMessagesList());
            });
  }

  private void scheduleWork(List<Delivery> deliveries) {
    workload.scheduleStep(
        isSlow && !deliveries.isEmpty() ? random.nextInt(3_000) : 0,
        deliveries.isEmpty() ? this::dequeueMessages : () -> sendNextCall(deliveries));
  }

  private void sendNextCall(List<Delivery> deliveries) {
    Delivery first = deliveries.getFirst();
    if (!first.getKey().isEmpty() && random.drawBoolean(0.65)) {
      var writer = new StateWriter(workload, first.getKey(), first.getToken(), first.getState());
      runTask(first, writer, () -> scheduleWork(deliveries.subList(1, deliveries.size())));
      return;
    }
    List<Delivery> batch = deliveries.subList(0, random.nextInt(deliveries.size()) + 1);
    List<Delivery> rest = deliveries.subList(batch.size(), deliveries.size());
    List<String> receipts = batch.stream().map(Delivery::getReceipt).toList();
    if (random.drawBoolean(0.08)) {
      scheduleWork(rest);
      return;
    }
    Message.Builder request =
        switch (random.nextInt(6)) {
          case 0 ->
              ExtendRequest.newBuilder()
                  .setQueue(queue)
                  .addAllReceipts(receipts)
                  .setVisibilityMs(workload.drawTtlMillis());
          case 1 ->
              NackRequest.newBuilder()
                  .setQueue(queue)
                  .addAllReceipts(receipts)
                  .setDelayMs(workload.drawDelayMillis())
                  .setError(random.nextBoolean() ? "failed" : "")
                  .setRefundAttempt(random.drawBoolean(0.2));
          default -> {
            AckRequest.Builder ack = AckRequest.newBuilder();
            drawNext().ifPresent(ack::setNext);
            if (ack.hasNext() && random.nextBoolean()) {
              ack.setWaitMs(random.drawLogUniform(1, Limits.MAX_ACK_WAIT_MILLIS));
            }
            yield ack.setQueue(queue).addAllReceipts(receipts);
          }
        };
    // Sometimes the client goes on to use receipts that it has given up.
    boolean keepsReceipts = request instanceof ExtendRequest.Builder || random.drawBoolean(0.1);
    workload
        .createCall(request)
        .withDeliveries(batch)
        .start(
            response -> {
              nextDeliveries.addAll(response.getAck().getNext().getMessagesList());
              scheduleWork(keepsReceipts ? deliveries : rest);
            });
  }

  private Optional<NextMessages> drawNext() {
    if (!random.drawBoolean(nextFraction)) {
      return Optional.empty();
    }
    return Optional.of(
        NextMessages.newBuilder()
            .setMaxMessages(random.drawLogUniform(1, 3))
            .setVisibilityMs(workload.drawTtlMillis())
            .build());
  }

  private void runTask(Delivery task, StateWriter writer, Runnable onDone) {
    CompleteRequest.Builder request =
        CompleteRequest.newBuilder().setQueue(queue).setReceipt(task.getReceipt());
    Runnable runAgain = () -> workload.scheduleStep(() -> runTask(task, writer, onDone));
    Runnable onCompleted = random.drawBoolean(0.1) ? runAgain : onDone;
    switch (random.nextInt(6)) {
      case 0 -> writer.putState(random.drawBoolean(0.1), _ -> runAgain.run());
      case 1 -> completeTask(task, request, "", onCompleted);
      case 2 ->
          writer.stageState(
              response -> {
                PutStateResponse staged = response.getPutState();
                if (response.hasPutState()) {
                  request.setStagedState(staged.getStagedState());
                }
                workload.scheduleStep(
                    () -> completeTask(task, request, staged.getSha256(), onCompleted));
              });
      default -> completeTask(task, request.setState(workload.drawStateValue()), "", onCompleted);
    }
  }

  private void completeTask(
      Delivery task, CompleteRequest.Builder request, String stagedSha256, Runnable onDone) {
    for (int count = random.nextInt(4); count > 0; count--) {
      boolean isForSink = random.nextBoolean() && workload.getPipelines().mayLeaveGroup(task);
      var followUp =
          request
              .addFollowUpsBuilder()
              .setQueue(isForSink ? Workload.SINK_QUEUE : workload.drawQueue())
              .setKey(isForSink ? "" : workload.drawMessageKey())
              .setBody(workload.drawMessageBody())
              .putAllAttributes(workload.drawAttributes())
              .setPriority(workload.drawPriority())
              .setDelayMs(workload.drawDelayMillis());
      workload.getPipelines().drawFollowUpGroup(task, followUp);
    }
    drawNext().ifPresent(request::setNext);
    workload
        .createCall(request)
        .withDeliveries(List.of(task))
        .withStagedSha256(stagedSha256)
        .start(
            response -> {
              if (response.hasComplete()) {
                request.getFollowUpsList().forEach(workload::addConfirmedFollowUp);
              }
              nextDeliveries.addAll(response.getComplete().getNext().getMessagesList());
              onDone.run();
            });
  }
}
