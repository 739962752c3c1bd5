package dev.wayline.server.grpc;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import dev.wayline.core.port.Cancellable;
import dev.wayline.server.gateway.DrainListener;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.security.Principal;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One {@code Exchange} stream. The responses of one loop iteration share a message. */
final class ExchangeStream implements StreamObserver<RequestBatch>, DrainListener {
  private static final int MAX_OPEN_CALL_COUNT = 100_000;

  /** A batch exceeds this size only when one response does. */
  private static final int BATCH_BYTES = 1 << 20;

  /** Calls that were open when the client stopped reading can still add this much. */
  private static final long MAX_UNSENT_BYTES = 256L << 20;

  private final Gateway gateway;
  private final Principal caller;
  private final ServerCallStreamObserver<ResponseBatch> output;
  private final Map<Long, Cancellable> waitingCalls = new HashMap<>();
  private final ArrayDeque<Response> unsentResponses = new ArrayDeque<>();
  private long unsentBytes;
  private int openCallCount;
  private boolean flushIsScheduled;
  private boolean inputIsPaused;
  private boolean inputHasEnded;
  private boolean closed;

  ExchangeStream(
      Gateway gateway, Principal caller, ServerCallStreamObserver<ResponseBatch> output) {
    this.gateway = gateway;
    this.caller = caller;
    this.output = output;
    output.disableAutoRequest();
    output.setOnReadyThreshold(BATCH_BYTES);
    output.setOnReadyHandler(this::scheduleFlush);
    output.setOnCancelHandler(this::releaseResources);
    output.setOnCloseHandler(this::releaseResources);
    output.request(1);
    gateway.addDrainListener(this);
  }

  @Override
  public void onNext(RequestBatch batch) {
    // An empty batch is a client's ping.
    if (batch.getRequestsCount() == 0 && batch.getCancelledCallIdsCount() == 0 && !closed) {
      sendEmptyBatch();
    }
    for (int index = 0; index < batch.getRequestsCount() && !closed; index++) {
      startCall(batch.getRequests(index));
    }
    for (long callId : batch.getCancelledCallIdsList()) {
      waitingCalls.getOrDefault(callId, Cancellable.NONE).cancel();
    }
    if (output.isReady() && unsentBytes < BATCH_BYTES) {
      output.request(1);
    } else {
      inputIsPaused = true;
    }
  }

  private void startCall(Request request) {
    long callId = request.getCallId();
    if (++openCallCount > MAX_OPEN_CALL_COUNT) {
      refuseCall(
          callId,
          FailureCode.OVERLOADED,
          "The stream has the maximum of "
              + MAX_OPEN_CALL_COUNT
              + " open calls. Open another stream.");
    } else if (Gateway.getWaitMillis(request) == 0) {
      gateway.handleRequest(caller, request, response -> finishCall(callId, response));
    } else if (waitingCalls.putIfAbsent(callId, Cancellable.NONE) != null) {
      refuseCall(
          callId,
          FailureCode.INVALID_ARGUMENT,
          "call_id " + Long.toUnsignedString(callId) + " belongs to an open call on this stream.");
    } else {
      Cancellable call =
          gateway.handleRequest(
              caller,
              request,
              response -> {
                waitingCalls.remove(callId);
                finishCall(callId, response);
              });
      waitingCalls.replace(callId, call);
    }
  }

  private void refuseCall(long callId, FailureCode code, String message) {
    finishCall(callId, Response.newBuilder().setFailure(Failures.create(code, message)).build());
  }

  private void finishCall(long callId, Response result) {
    openCallCount--;
    if (closed) {
      return;
    }
    Response response = result.toBuilder().setCallId(callId).build();
    unsentResponses.add(response);
    unsentBytes += response.getSerializedSize();
    if (unsentBytes <= MAX_UNSENT_BYTES) {
      scheduleFlush();
      return;
    }
    releaseResources();
    output.onError(
        GrpcFailures.toException(
            Failures.create(
                FailureCode.OUTCOME_UNKNOWN,
                "The client has left more than "
                    + MAX_UNSENT_BYTES
                    + " bytes of responses unread. Repeat the open calls on a new stream.")));
  }

  private void scheduleFlush() {
    if (!flushIsScheduled) {
      flushIsScheduled = true;
      gateway.getLoop().execute(this::flushResponses);
    }
  }

  private void flushResponses() {
    flushIsScheduled = false;
    if (closed) {
      return;
    }
    while (!unsentResponses.isEmpty() && output.isReady()) {
      output.onNext(takeBatch());
    }
    if (inputHasEnded && openCallCount == 0 && unsentResponses.isEmpty()) {
      releaseResources();
      output.onCompleted();
    } else if (inputIsPaused && output.isReady()) {
      inputIsPaused = false;
      output.request(1);
    }
  }

  private void sendEmptyBatch() {
    output.onNext(ResponseBatch.newBuilder().setDraining(gateway.isDraining()).build());
  }

  private ResponseBatch takeBatch() {
    ResponseBatch.Builder batch = ResponseBatch.newBuilder().setDraining(gateway.isDraining());
    int batchBytes = 0;
    do {
      Response response = unsentResponses.remove();
      batch.addResponses(response);
      batchBytes += response.getSerializedSize();
    } while (!unsentResponses.isEmpty()
        && batchBytes + unsentResponses.element().getSerializedSize() <= BATCH_BYTES);
    unsentBytes -= batchBytes;
    return batch.build();
  }

  @Override
  public void onCompleted() {
    inputHasEnded = true;
    scheduleFlush();
  }

  @Override
  public void onError(Throwable cause) {
    releaseResources();
  }

  @Override
  public void onDrainStarted() {
    sendEmptyBatch();
  }

  @Override
  public void onDrainFinished() {
    onCompleted();
  }

  private void releaseResources() {
    if (!closed) {
      closed = true;
      unsentResponses.clear();
      gateway.removeDrainListener(this);
      // Deferred, because this may run inside a callback of the core.
      gateway
          .getLoop()
          .execute(() -> List.copyOf(waitingCalls.values()).forEach(Cancellable::cancel));
    }
  }
}
