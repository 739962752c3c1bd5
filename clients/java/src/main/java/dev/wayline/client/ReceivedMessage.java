package dev.wayline.client;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.CompleteResponse;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A delivered message, hidden from other consumers while it is valid. A task also holds its key.
 * Closing it without acknowledging or completing it returns it to the queue.
 */
public final class ReceivedMessage extends Grant {
  private static final System.Logger LOGGER = System.getLogger(Worker.class.getName());

  final String queue;
  private final Delivery delivery;
  private final Checkpoint checkpoint;
  private volatile @Nullable Request lastNack;
  private volatile @Nullable Completion sentCompletion;

  private ReceivedMessage(WaylineClient client, Renewer renewer, String queue, Delivery delivery) {
    super(client, renewer);
    this.queue = queue;
    this.delivery = delivery;
    checkpoint =
        new Checkpoint(
            client,
            renewer,
            delivery.getKey(),
            delivery.getToken(),
            delivery.hasState() ? delivery.getState() : null);
  }

  static ReceivedMessage fromDelivery(
      WaylineClient client, String queue, int visibilityMillis, Reply reply, Delivery delivery) {
    ExtendRequest.Builder renewal =
        ExtendRequest.newBuilder()
            .setQueue(queue)
            .addReceipts(delivery.getReceipt())
            .setVisibilityMs(visibilityMillis);
    Renewer renewer =
        Renewer.start(
            client.getExchangeClient(),
            Request.newBuilder().setExtend(renewal).build(),
            visibilityMillis,
            reply.getValidUntilBootNanos(delivery.getValidForMs()));
    return new ReceivedMessage(client, renewer, queue, delivery);
  }

  /** Returns the message ID, receipt and attempt number, and a task's key and fencing token. */
  public Delivery getDelivery() {
    return delivery;
  }

  public ByteString getBody() {
    return delivery.getBody();
  }

  /**
   * Returns whether a renewal has reported that the message's group was cancelled. The message
   * stays held, but {@link #checkValid} and intermediate checkpoints then fail with {@code
   * GROUP_CLOSED}.
   */
  public boolean isCancelled() {
    return renewer.cancellation.isDone();
  }

  /** Runs {@code listener} on a thread of its own once {@link #isCancelled}. */
  public void addCancelListener(Runnable listener) {
    var unused =
        renewer.cancellation.thenRun(() -> new Thread(listener, "wayline-cancel-listener").start());
  }

  public boolean isTask() {
    return !delivery.getKey().isEmpty();
  }

  /**
   * Returns the state of a task's key. A write through it is an intermediate checkpoint: it stays
   * if the task fails, and the next attempt resumes from {@link Checkpoint#getProgress}.
   */
  public Checkpoint getCheckpoint() {
    if (!isTask()) {
      throw new IllegalStateException(
          "message %s of queue \"%s\" has no key, so it has no checkpoint"
              .formatted(delivery.getMessageId(), queue));
    }
    return checkpoint;
  }

  /** Removes the message from the queue. */
  public Outcome<ReceiptResult> ack() throws InterruptedException {
    sentCompletion = new Completion();
    return completeWith(createAckRequest().build())
        .flatMap(response -> toOutcome(response.getAck().getResults(0)));
  }

  /** Returns the message to the queue, to be delivered again after {@code delay}. */
  public Outcome<ReceiptResult> nack(Duration delay) throws InterruptedException {
    return nack(delay, "");
  }

  /** Like {@link #nack(Duration)}, and stores the first 4 KiB of {@code error} with the message. */
  public Outcome<ReceiptResult> nack(Duration delay, String error) throws InterruptedException {
    return sendNack(createNackRequest(delay, error, /* refundsAttempt= */ false));
  }

  /**
   * Like {@link #nack(Duration, String)}, but the attempt does not count toward the queue's {@code
   * max_attempts}. It is for an interruption, which says nothing about the message.
   */
  public Outcome<ReceiptResult> refundAttempt(Duration delay, String error)
      throws InterruptedException {
    return sendNack(createNackRequest(delay, error, /* refundsAttempt= */ true));
  }

  /** Like {@link #nack(Duration, String)}, but makes a dead letter, whatever attempts remain. */
  public Outcome<ReceiptResult> makeDeadLetter(String error) throws InterruptedException {
    Request.Builder request =
        createNackRequest(Duration.ZERO, error, /* refundsAttempt= */ false).toBuilder();
    request.getNackBuilder().setDeadLetter(true);
    return sendNack(request.build());
  }

  /** Ends the attempt after its handler's {@code failure}. */
  void failAttempt(Throwable failure, Duration delay) throws InterruptedException {
    String error = ErrorText.describeFailure(failure);
    var unused = failure instanceof PermanentException ? makeDeadLetter(error) : nack(delay, error);
  }

  /**
   * Publishes a task's checkpoint, enqueues its follow-ups, acknowledges it and releases its key,
   * all or nothing. A message without a key takes only an empty completion, which acknowledges it.
   */
  public Outcome<CompleteResponse> complete(Completion completion)
      throws IOException, InterruptedException {
    Outcome<Request.Builder> request = prepareCompletion(completion);
    return request instanceof Outcome.Applied
        ? completeWith(request.getOrThrow().build()).flatMap(ReceivedMessage::toCompletionOutcome)
        : request.map(unused -> CompleteResponse.getDefaultInstance());
  }

  /** Returns the complete or ack request for {@code completion}, after staging a large state. */
  Outcome<Request.Builder> prepareCompletion(Completion completion)
      throws IOException, InterruptedException {
    sentCompletion = completion;
    if (!isTask() && completion.isEmpty()) {
      return new Outcome.Applied<>(createAckRequest());
    }
    CompleteRequest.Builder request =
        CompleteRequest.newBuilder()
            .setQueue(queue)
            .setReceipt(delivery.getReceipt())
            .addAllFollowUps(client.tracing.addToFollowUps(completion.followUps, delivery));
    if (completion.state != null) {
      ByteString data = Checkpoint.readIfSmall(completion.state);
      if (data != null) {
        request.setState(data).setSha256(StateTransfers.computeSha256(data));
      } else {
        Outcome<PutStateResponse> staged =
            getCheckpoint()
                .writeState(PutStateRequest.newBuilder().setStage(true), completion.state);
        if (staged instanceof Outcome.Unknown) {
          renewer.stop(); // After this outcome, the caller relies on a redelivery.
        }
        if (!(staged instanceof Outcome.Applied)) {
          return staged.map(unused -> Request.newBuilder());
        }
        request.setStagedState(staged.getOrThrow().getStagedState());
      }
    }
    return new Outcome.Applied<>(Request.newBuilder().setComplete(request));
  }

  /** Logs an error if the handler has completed this message without its {@code result}. */
  void reportDroppedResult(@Nullable Completion result) {
    Completion sent = sentCompletion;
    if (result != null && sent != null && !result.equals(sent) && !result.isEmpty()) {
      LOGGER.log(
          System.Logger.Level.ERROR,
          ("the handler of message %s in queue \"%s\" returned a result after calling complete or ack,"
                  + " so the returned follow-ups or state were dropped; pass them to complete, or"
                  + " return them without that call")
              .formatted(delivery.getMessageId(), queue));
    }
  }

  static Outcome<CompleteResponse> toCompletionOutcome(Response response) {
    return response.hasAck()
        ? toOutcome(response.getAck().getResults(0))
            .map(unused -> CompleteResponse.getDefaultInstance())
        : new Outcome.Applied<>(response.getComplete());
  }

  @Override
  Request createReleaseRequest() {
    // After a failed nack, another one without its delay, error and refund would replace them.
    Request earlier = lastNack;
    return earlier != null
        ? earlier
        : createNackRequest(Duration.ZERO, "", /* refundsAttempt= */ false);
  }

  @Override
  Request createAbandonRequest() {
    Request earlier = lastNack;
    return earlier != null
        ? earlier
        : createNackRequest(Duration.ZERO, "", /* refundsAttempt= */ true);
  }

  static Outcome<ReceiptResult> toOutcome(ReceiptResult result) {
    return result.getOk()
        ? new Outcome.Applied<>(result)
        : new Outcome.Refused<>(result.getError());
  }

  private Request.Builder createAckRequest() {
    return Request.newBuilder()
        .setAck(AckRequest.newBuilder().setQueue(queue).addReceipts(delivery.getReceipt()));
  }

  private Outcome<ReceiptResult> sendNack(Request request) throws InterruptedException {
    lastNack = request;
    return releaseWith(request).flatMap(response -> toOutcome(response.getNack().getResults(0)));
  }

  Request createNackRequest(Duration delay, String error, boolean refundsAttempt) {
    return Request.newBuilder()
        .setNack(
            NackRequest.newBuilder()
                .setQueue(queue)
                .addReceipts(delivery.getReceipt())
                .setDelayMs(Durations.toDelayMillis("delay", delay))
                .setError(ErrorText.truncateText(error, Limits.MAX_ERROR_BYTES))
                .setRefundAttempt(refundsAttempt))
        .build();
  }
}
