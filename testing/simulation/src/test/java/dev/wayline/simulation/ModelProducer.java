package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** One client's enqueues to one queue, routed by its last partition count as in the libraries. */
final class ModelProducer {
  private final ModelClient client;
  private final String queue;
  private final Consumer<Response> observer;
  private int partitionCount = 1;

  ModelProducer(ModelClient client, String queue) {
    this(client, queue, _ -> {});
  }

  /** {@code observer} gets the response to each first attempt. */
  ModelProducer(ModelClient client, String queue, Consumer<Response> observer) {
    this.observer = observer;
    this.client = client;
    this.queue = queue;
  }

  void enqueueMessages(List<NewMessage> messages, Runnable onSuccess) {
    EnqueueRequest.Builder enqueue =
        EnqueueRequest.newBuilder()
            .setQueue(queue)
            .addAllMessages(messages)
            .setPartitionCount(partitionCount)
            .setRequestId(client.generateId());
    Function<Boolean, Request.Builder> createAttempt =
        isFirst -> Request.newBuilder().setEnqueue(enqueue.setFirstAttempt(isFirst));
    Consumer<Response> onResult =
        response -> {
          verify(response.hasEnqueue(), "An enqueue failed: %s", response);
          partitionCount = response.getEnqueue().getPartitionCount();
          client.figures.countCall("ENQUEUED");
          onSuccess.run();
        };
    client.sendAttempt(
        createAttempt.apply(true).build(),
        response -> {
          observer.accept(response);
          Failure failure = response.getFailure();
          if (!response.hasFailure()) {
            onResult.accept(response);
          } else if (failure.getCode() == FailureCode.OVERLOADED) {
            // Nothing was applied, so the retry may have another ID and partition count.
            if (failure.hasPartitionCount()) {
              partitionCount = failure.getPartitionCount();
            }
            client.scheduleRetry(failure, () -> enqueueMessages(messages, onSuccess));
          } else {
            client.scheduleRetry(failure, () -> client.sendCall(createAttempt, false, onResult));
          }
        });
  }
}
