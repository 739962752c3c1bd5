package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Response;
import java.util.List;
import java.util.function.Supplier;

/**
 * A job under a lease or a delivery, as the client libraries run it. It renews at a third of the
 * validity. A lapse suspends it, a successful renewal resumes it, and a refusal interrupts it.
 */
final class SuspendingJob {
  private static final int MAX_RETRY_DELAY_MILLIS = 500;

  private final VirtualScheduler scheduler;
  private final String name;
  private final Supplier<ClientCall> createRenewal;
  private final ClientCall finalCall;
  private long validUntilMillis = Long.MAX_VALUE;
  private int resumptionCount;
  private boolean isInterrupted;
  private boolean isFinishing;

  private SuspendingJob(
      VirtualScheduler scheduler,
      String name,
      Supplier<ClientCall> createRenewal,
      ClientCall finalCall) {
    this.scheduler = scheduler;
    this.name = name;
    this.createRenewal = createRenewal;
    this.finalCall = finalCall;
    sendRenewal();
  }

  static SuspendingJob acquireKey(Simulation simulation, String key, int ttlMillis) {
    Clients clients = simulation.clients;
    var acquire = AcquireRequest.newBuilder().setKey(key).setTtlMs(ttlMillis);
    long token = clients.createCall(acquire).awaitSuccess().getAcquire().getToken();
    return new SuspendingJob(
        simulation.scheduler,
        "the lease on " + key,
        () -> clients.createCall(RenewRequest.newBuilder().setKey(key).setToken(token)),
        clients.createCall(ReleaseRequest.newBuilder().setKey(key).setToken(token)));
  }

  /** Starts a job for the next message or task of {@code queue}, which must have one. */
  static SuspendingJob dequeueMessage(Simulation simulation, String queue, int visibilityMillis) {
    Clients clients = simulation.clients;
    var dequeue =
        DequeueRequest.newBuilder()
            .setQueue(queue)
            .setMaxMessages(1)
            .setVisibilityMs(visibilityMillis)
            .setWaitMs(20_000);
    List<Delivery> deliveries = awaitFirstDelivery(simulation, dequeue);
    Delivery delivery = deliveries.getFirst();
    var extend =
        ExtendRequest.newBuilder()
            .setQueue(queue)
            .addReceipts(delivery.getReceipt())
            .setVisibilityMs(visibilityMillis);
    var ack = AckRequest.newBuilder().setQueue(queue).addReceipts(delivery.getReceipt());
    return new SuspendingJob(
        simulation.scheduler,
        (delivery.getKey().isEmpty() ? "the message of " : "the task of ") + queue,
        () -> clients.createCall(extend).withDeliveries(deliveries),
        clients.createCall(ack).withDeliveries(deliveries));
  }

  /**
   * The retry of a dequeue omits a delivery that expired before its commit. That delivery uses no
   * attempt, so the next dequeue must return the message.
   */
  private static List<Delivery> awaitFirstDelivery(
      Simulation simulation, DequeueRequest.Builder dequeue) {
    long startMillis = simulation.scheduler.getMillis();
    ClientCall call = simulation.clients.createCall(dequeue);
    Response response = call.awaitSuccess();
    boolean mayHaveExpired =
        call.getAttemptMillis() > startMillis
            && simulation.scheduler.getMillis() - startMillis
                >= dequeue.getVisibilityMs() * (1 - Limits.CLOCK_DRIFT_MARGIN);
    if (mayHaveExpired && response.getDequeue().getMessagesCount() == 0) {
      response = simulation.clients.createCall(dequeue).awaitSuccess();
    }
    List<Delivery> deliveries = response.getDequeue().getMessagesList();
    verify(
        deliveries.size() == 1 && deliveries.getFirst().getAttempt() == 1,
        "Missing delivery: expected attempt 1 of the message of %s, but got %s",
        dequeue.getQueue(),
        deliveries);
    return deliveries;
  }

  boolean isSuspended() {
    return !isInterrupted && scheduler.getMillis() >= validUntilMillis;
  }

  int getResumptionCount() {
    return resumptionCount;
  }

  /** Releases the lease or acknowledges the delivery, and returns whether that was accepted. */
  boolean tryFinish() {
    boolean isAccepted = !toResult(finalCall.awaitResponse()).hasError();
    isFinishing = true;
    return isAccepted;
  }

  // Each attempt is a new request, because a replay reports only the remaining validity.
  private void sendRenewal() {
    if (!isFinishing) {
      long sendMillis = scheduler.getMillis();
      createRenewal
          .get()
          .withRetries(false)
          .start(response -> handleResult(sendMillis, toResult(response)));
    }
  }

  private void handleResult(long sendMillis, ReceiptResult result) {
    if (result.hasError()) {
      FailureCode code = result.getError().getCode();
      isInterrupted = !Failures.isRetryable(code);
      if (!isInterrupted) {
        scheduler.scheduleMillis(
            scheduler.getRandom().nextInt(MAX_RETRY_DELAY_MILLIS), this::sendRenewal);
      }
      return;
    }
    boolean wasSuspended = isSuspended();
    validUntilMillis =
        sendMillis + (long) (result.getValidForMs() * (1 - Limits.CLOCK_DRIFT_MARGIN));
    if (wasSuspended && !isSuspended()) {
      resumptionCount++;
      scheduler.incrementCounter("resumed jobs");
    }
    scheduler.scheduleMillis(
        Math.max(0, validUntilMillis - scheduler.getMillis()) / 3, this::sendRenewal);
  }

  private static ReceiptResult toResult(Response response) {
    return switch (response.getResultCase()) {
      case FAILURE -> ReceiptResult.newBuilder().setError(response.getFailure()).build();
      case EXTEND -> response.getExtend().getResults(0);
      case ACK -> response.getAck().getResults(0);
      default ->
          ReceiptResult.newBuilder().setValidForMs(response.getRenew().getValidForMs()).build();
    };
  }

  @Override
  public String toString() {
    return name;
  }
}
