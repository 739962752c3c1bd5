package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Maps;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.checker.HistoryRecorder;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request of a client. Each of its attempts goes to a random server and is recorded. */
final class ClientCall {
  /** P4 covers attempts that arrive inside the deduplication window, so later ones are dropped. */
  static final long MAX_ARRIVAL_MILLIS = 200_000;

  private static final int MAX_RETRY_MILLIS = 120_000;
  private static final String ADDRESS = "client";
  private static final Response NO_RESPONSE = createFailure(FailureCode.OUTCOME_UNKNOWN);
  private static final Map<Descriptor, FieldDescriptor> OPERATION_FIELDS =
      Maps.uniqueIndex(
          Request.getDescriptor().getOneofs().getFirst().getFields(),
          FieldDescriptor::getMessageType);

  private final VirtualScheduler scheduler;
  private final RandomSource random;
  private final Cluster cluster;
  private final Clients clients;
  private final String requestId;
  private final Request retryRequest;
  private final Request firstRequest;
  private List<Delivery> deliveries = List.of();
  private String stagedSha256 = "";
  private boolean isStreamed;
  private long retryMillis = MAX_RETRY_MILLIS;
  private long startMillis;
  private int backoffMillis = 50;
  private HistoryRecorder.@Nullable Attempt firstAttempt;
  private Consumer<Response> callback = _ -> {};

  ClientCall(
      VirtualScheduler scheduler,
      Cluster cluster,
      Clients clients,
      Message.Builder operation,
      String requestId) {
    this.scheduler = scheduler;
    this.random = scheduler.getRandom();
    this.cluster = cluster;
    this.clients = clients;
    this.requestId = requestId;
    this.retryRequest = buildRequest(operation, "request_id", requestId).build();
    this.firstRequest =
        buildRequest(operation, "first_attempt", random.drawBoolean(0.8))
            .setTimeoutMs(clients.drawEarlyRetry() ? random.drawLogUniform(10, 3_000) : 0)
            .build();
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

  ClientCall withRetries(boolean hasRetries) {
    this.retryMillis = hasRetries ? MAX_RETRY_MILLIS : 0;
    return this;
  }

  void start(Consumer<Response> callback) {
    this.callback = callback;
    startMillis = scheduler.getMillis();
    sendWithRetry(firstRequest);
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

  private void sendWithRetry(Request request) {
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
            : getTimeoutMillis(request) + 2_000;
    scheduler.scheduleMillis(timeoutMillis, () -> handler.accept(NO_RESPONSE));
    sendAttempt(request, handler);
    if (cluster.getNetwork().drawDuplication()) {
      scheduleAttempt(random.drawLogUniform(1, 10_000), () -> sendAttempt(request, _ -> {}));
    }
  }

  private void handleResponse(Response response) {
    boolean isRetryable = Failures.isRetryable(response.getFailure().getCode());
    if (isRetryable && scheduler.getMillis() - startMillis < retryMillis) {
      backoffMillis = Math.min(2 * backoffMillis, 5_000);
      scheduleAttempt(random.nextInt(backoffMillis), () -> sendWithRetry(retryRequest));
      return;
    }
    if (clients.drawReplay()) {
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
    // Like a client library, it tries another server at once when the connection is refused.
    ServerProcess firstChoice = cluster.drawProcess();
    ServerProcess server = firstChoice.isAlive() ? firstChoice : cluster.drawProcess();
    long sendMicros = scheduler.getMicros();
    clients.addOpenAttempts(1);
    scheduler.traceEvent(requestId, "sends to", server.getAddress(), request);
    Consumer<Response> onEnd =
        response -> {
          scheduler.traceEvent(requestId, "sent at", sendMicros / 1e6, "receives", response);
          scheduler.incrementCounter(
              request.getOperationCase()
                  + (response.hasFailure() ? " " + response.getFailure().getCode() : " OK"));
          clients.addOpenAttempts(-1);
          verify(isPlausible(response), "A valid request was refused: %s %s", request, response);
          attempt.end(response);
          clients.checkHistory();
          handler.accept(response);
        };
    Runnable onArrival =
        server.isAlive()
            ? () -> serveAttempt(server, request, onEnd)
            : () -> onEnd.accept(createFailure(FailureCode.UNAVAILABLE));
    cluster
        .getNetwork()
        .sendMessage(ADDRESS, server.getAddress(), onArrival, () -> onEnd.accept(NO_RESPONSE));
  }

  private void serveAttempt(ServerProcess server, Request request, Consumer<Response> onEnd) {
    VirtualLoop loop = server.drawLoop();
    Runnable onLoss = () -> onEnd.accept(NO_RESPONSE);
    server.<Response>serveCall(
        loop,
        request,
        isStreamed
            ? StateStreams.TIMEOUT
            : new ServerProcess.Timeout(getTimeoutMillis(request), /* excludesPauses= */ false),
        (service, respond) -> invokeService(loop, service, request, respond),
        response ->
            cluster
                .getNetwork()
                .sendMessage(server.getAddress(), ADDRESS, () -> onEnd.accept(response), onLoss),
        onLoss);
  }

  private void invokeService(
      VirtualLoop loop, Service service, Request request, Consumer<Response> respond) {
    if (scheduler.getMillis() - startMillis > MAX_ARRIVAL_MILLIS) {
      respond.accept(NO_RESPONSE);
      return;
    }
    boolean isCancelled = clients.drawCancellation();
    scheduler.traceEvent(loop, "serves", requestId, isCancelled ? "(to be cancelled)" : "");
    if (isStreamed && request.hasPutState()) {
      StateStreams.uploadState(loop, service, request.getPutState(), isCancelled, respond);
    } else if (isStreamed) {
      StateStreams.downloadState(loop, service, request.getGetState(), respond);
    } else {
      Cancellable handle = service.call(request, respond);
      if (isCancelled) {
        loop.schedule(random.drawLogUniform(1, 2_000), handle::cancel);
      }
    }
  }

  private boolean isPlausible(Response response) {
    return switch (response.getFailure().getCode()) {
      case INVALID_ARGUMENT -> retryRequest.hasConfigureQueue();
      case DATA_CORRUPTED -> scheduler.getCounters().contains(StoreConnection.CORRUPT_READ_COUNTER);
      case REQUEST_ID_CONFLICT, TOO_LARGE -> false;
      default -> true;
    };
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

  private static long getTimeoutMillis(Request request) {
    if (request.getTimeoutMs() > 0) {
      return request.getTimeoutMs();
    }
    return (long) Limits.ATTEMPT_TIMEOUT_MILLIS
        + request.getAcquire().getWaitMs()
        + request.getDequeue().getWaitMs();
  }

  private static Response createFailure(FailureCode code) {
    return Response.newBuilder().setFailure(Failures.create(code, "Connection failed.")).build();
  }
}
