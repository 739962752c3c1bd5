package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Maps;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.DeleteStateRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.checker.HistoryRecorder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** One request of a client. Each of its attempts goes to a random server and is recorded. */
final class ClientCall {
  private static final int MAX_RETRY_MILLIS = 120_000;
  private static final Map<Descriptor, FieldDescriptor> OPERATION_FIELDS =
      Maps.uniqueIndex(
          Request.getDescriptor().getOneofs().getFirst().getFields(),
          FieldDescriptor::getMessageType);

  private final VirtualScheduler scheduler;
  private final RandomSource random;
  private final Cluster cluster;
  private final Clients clients;
  private final String name;
  private final Message.Builder operation;
  private final ReplayedReceipts replayedReceipts = new ReplayedReceipts();
  private Request retryRequest = Request.getDefaultInstance();
  private IdKind idKind = IdKind.CHOSEN;
  private List<Delivery> deliveries = List.of();
  private String stagedSha256 = "";
  private boolean isStreamed;
  private boolean waitsForUpgrade = true;
  private long retryMillis = MAX_RETRY_MILLIS;
  private int firstTimeoutMillis;
  private long startMillis;
  private long attemptMillis;
  private int backoffMillis = 50;
  private HistoryRecorder.@Nullable Attempt firstAttempt;
  private Consumer<Response> callback = _ -> {};

  /** The origin of the request ID. */
  enum IdKind {
    /** As in a client library. Its attempts may arrive at any time. */
    GENERATED,
    CHOSEN,
    /** Sent only once, because a second attempt would be another request. */
    NONE
  }

  ClientCall(
      VirtualScheduler scheduler,
      Cluster cluster,
      Clients clients,
      Message.Builder operation,
      String name) {
    this.scheduler = scheduler;
    this.random = scheduler.getRandom();
    this.cluster = cluster;
    this.clients = clients;
    this.name = name;
    this.operation = operation.clone();
  }

  ClientCall withIdKind(IdKind idKind) {
    this.idKind = idKind;
    return this;
  }

  /** Names the deliveries of the request's receipts. */
  ClientCall withDeliveries(List<Delivery> deliveries) {
    this.deliveries = deliveries;
    return this;
  }

  ClientCall withStagedSha256(String stagedSha256) {
    this.stagedSha256 = stagedSha256;
    return this;
  }

  ClientCall withStreaming(boolean isStreamed) {
    this.isStreamed = isStreamed;
    return this;
  }

  /** Sets the first attempt's {@code timeout_ms}. */
  ClientCall withTimeoutMillis(int timeoutMillis) {
    this.firstTimeoutMillis = timeoutMillis;
    return this;
  }

  /**
   * Ends the call at a refusal for the feature level, so that its client stays active meanwhile.
   */
  ClientCall withoutWaitForUpgrade() {
    this.waitsForUpgrade = false;
    return this;
  }

  ClientCall withRetries(boolean hasRetries) {
    this.retryMillis = hasRetries ? MAX_RETRY_MILLIS : 0;
    return this;
  }

  void start(Consumer<Response> callback) {
    this.callback = callback;
    switch (idKind) {
      case GENERATED -> clients.getIdGenerator().generateId(this::sendFirstAttempt, callback);
      case CHOSEN -> sendFirstAttempt(name);
      case NONE -> sendFirstAttempt("");
    }
  }

  /** Returns when the newest attempt was sent, from which a response's validity counts. */
  long getAttemptMillis() {
    return attemptMillis;
  }

  /** Runs the simulation until the call has ended. */
  Response awaitResponse() {
    List<Response> responses = new ArrayList<>();
    start(responses::add);
    scheduler.runUntil(() -> !responses.isEmpty(), 2L * MAX_RETRY_MILLIS);
    return responses.getFirst();
  }

  Response awaitSuccess() {
    Response response = awaitResponse();
    verify(!response.hasFailure(), "No progress: %s failed with %s", retryRequest, response);
    return response;
  }

  private void sendFirstAttempt(String requestId) {
    startMillis = scheduler.getMillis();
    retryRequest = buildRequest(operation, "request_id", requestId).build();
    sendWithRetry(
        buildRequest(operation, "first_attempt", clients.drawFirstAttemptFlag())
            .setTimeoutMs(
                clients.drawEarlyRetry() ? random.drawLogUniform(10, 3_000) : firstTimeoutMillis)
            .build());
  }

  private void sendWithRetry(Request request) {
    attemptMillis = scheduler.getMillis();
    AtomicBoolean isHandled = new AtomicBoolean();
    Consumer<Response> handler =
        response -> {
          if (!isHandled.getAndSet(true)) {
            handleResponse(response);
          }
        };
    // The attempt stays in flight after this timeout, and its late response is still recorded.
    long timeoutMillis =
        clients.drawEarlyRetry()
            ? random.drawLogUniform(1, 2_000)
            : ClientConnection.getTimeoutMillis(request) + 2_000;
    scheduler.scheduleMillis(timeoutMillis, () -> handler.accept(ClientConnection.NO_RESPONSE));
    sendAttempt(request, handler);
    if (idKind != IdKind.NONE && cluster.getNetwork().drawDuplication()) {
      scheduleAttempt(random.drawLogUniform(1, 10_000), () -> sendAttempt(request, _ -> {}));
    }
  }

  private void handleResponse(Response response) {
    boolean isRetryable =
        idKind != IdKind.NONE
            && Failures.isRetryable(response.getFailure().getCode())
            && (waitsForUpgrade
                || !response.getFailure().getMessage().contains("needs feature level"));
    if (isRetryable && scheduler.getMillis() - startMillis < retryMillis) {
      backoffMillis = Math.min(2 * backoffMillis, 5_000);
      scheduleAttempt(random.nextInt(backoffMillis), () -> sendWithRetry(retryRequest));
      return;
    }
    if (idKind != IdKind.NONE && clients.drawReplay()) {
      scheduleAttempt(random.drawLogUniform(10, 60_000), () -> sendAttempt(retryRequest, _ -> {}));
    }
    callback.accept(response);
  }

  private void scheduleAttempt(long delayMillis, Runnable send) {
    clients.addOpenAttempts(1);
    scheduler.scheduleMillis(
        delayMillis,
        () -> {
          clients.addOpenAttempts(-1);
          send.run();
        });
  }

  private void sendAttempt(Request request, Consumer<Response> handler) {
    HistoryRecorder.Attempt attempt = beginAttempt(request);
    long sendMicros = scheduler.getMicros();
    clients.addOpenAttempts(1);
    boolean isCancelled = clients.drawCancellation();
    ObjLongConsumer<Response> onEnd =
        (response, deadlineMicros) -> {
          scheduler.traceEvent(name, "sent at", sendMicros / 1e6, "receives", response);
          scheduler.incrementCounter(
              request.getOperationCase()
                  + (response.hasFailure() ? " " + response.getFailure().getCode() : " OK"));
          clients.addOpenAttempts(-1);
          verify(isPlausible(response), "A valid request was refused: %s %s", request, response);
          replayedReceipts.verifyResponse(response);
          clients.getIdGenerator().observeResponse(response);
          attempt.end(response, deadlineMicros);
          clients
              .getPipelineChecker()
              .recordAttempt(
                  name, request, deliveries, sendMicros, scheduler.getMicros(), response);
          if (isCancelled) {
            clients.getPipelineChecker().recordCancellation(name);
          }
          clients.checkHistory();
          handler.accept(response);
        };
    new ClientConnection(scheduler, cluster, request, isStreamed, isCancelled, onEnd)
        .sendRequest(
            name,
            idKind == IdKind.CHOSEN ? Network.Traffic.CHOSEN_ID_REQUEST : Network.Traffic.OTHER);
  }

  /** The pipeline checker decides whether the refusal of such an enqueue has a cause. */
  private boolean hasUniqueIdInGroup() {
    return retryRequest.getEnqueue().getMessagesList().stream()
        .anyMatch(message -> !message.getUniqueId().isEmpty() && !message.getGroup().isEmpty());
  }

  private boolean isPlausible(Response response) {
    return switch (response.getFailure().getCode()) {
      case INVALID_ARGUMENT ->
          retryRequest.hasConfigureQueue()
              || retryRequest.hasCreateGroup()
              || isUnorderedWrite()
              || hasUniqueIdInGroup();
      case DATA_CORRUPTED -> FaultInjector.hasFrequentDamage(scheduler);
      case REQUEST_ID_CONFLICT, TOO_LARGE -> false;
      default -> true;
    };
  }

  /** The history checker verifies that an earlier write of the lease explains the refusal. */
  private boolean isUnorderedWrite() {
    if (retryRequest.hasDeleteState()) {
      DeleteStateRequest delete = retryRequest.getDeleteState();
      return delete.getSequence() == 0
          && delete.getExpectedVersion() == 0
          && !(delete.hasExpectedVersion() && delete.hasMaxVersion());
    }
    PutStateRequest put = retryRequest.getPutState();
    return retryRequest.hasPutState()
        && put.getSequence() == 0
        && put.getExpectedVersion() == 0
        && !(put.hasExpectedVersion() && put.hasMaxVersion())
        && !put.getStage();
  }

  private HistoryRecorder.Attempt beginAttempt(Request request) {
    if (firstAttempt != null) {
      return firstAttempt.retry(request);
    }
    HistoryRecorder recorder = clients.getRecorder();
    firstAttempt =
        stagedSha256.isEmpty()
            ? recorder.begin(request, deliveries)
            : recorder.beginStagedComplete(request, deliveries.getFirst(), stagedSha256);
    return firstAttempt;
  }

  /** Sets the field, if the operation has it, and wraps the operation in a request. */
  private static Request.Builder buildRequest(
      Message.Builder operation, String fieldName, Object value) {
    Descriptor type = operation.getDescriptorForType();
    FieldDescriptor field = type.findFieldByName(fieldName);
    if (field != null) {
      operation.setField(field, value);
    }
    return Request.newBuilder().setField(OPERATION_FIELDS.get(type), operation.build());
  }
}
