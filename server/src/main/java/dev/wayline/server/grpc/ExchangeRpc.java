package dev.wayline.server.grpc;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Cancellable.Reason;
import dev.wayline.server.gateway.Caller;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.security.RefusedException;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * One {@code Exchange} stream. The responses of one loop iteration share a message.
 *
 * <p>It never stops reading: a call that waited behind flow control would delay renewals, and would
 * start with a fresh timeout. Calls that do not fit in memory are refused instead.
 */
final class ExchangeRpc implements RpcHandler, BatchDecoder.Listener {
  private static final int MAX_OPEN_CALL_COUNT = 100_000;

  /** A batch exceeds this size only when one response does. */
  private static final int BATCH_BYTES = 1 << 20;

  private final GrpcStream stream;
  private final Gateway gateway;
  private final GrpcApi.Credentials credentials;
  private final BatchDecoder decoder;
  private final Map<Long, Cancellable> waitingCalls = new HashMap<>();
  private @Nullable ResponseBatchWriter batch;

  /** The caller of the present batch, once its first call has been authenticated. */
  private @Nullable Caller batchCaller;

  private int openCallCount;
  private boolean isFlushScheduled;
  private boolean hasInputEnded;

  ExchangeRpc(GrpcStream stream, GrpcApi.Credentials credentials) {
    this.stream = stream;
    this.gateway = stream.gateway;
    this.credentials = credentials;
    this.decoder = new BatchDecoder(gateway, this);
  }

  @Override
  public void onMessageStart(int byteCount) {
    batchCaller = null;
    decoder.startBatch(byteCount);
  }

  @Override
  public void onMessageData(ByteBuf data) throws RefusedException {
    decoder.decodeBytes(data);
  }

  @Override
  public void onMessageEnd() throws RefusedException {
    // An empty batch is a client's ping.
    if (decoder.finishBatch() == 0) {
      openBatch();
      // Behind the loop's queued tasks, the answer could exceed the client's ping timeout.
      sendBatch();
    }
  }

  @Override
  public void onRequest(Request request, OptionalInt fingerprint, RequestMemory memory) {
    try {
      stream.connection.checkNotDrained();
      startCall(authenticateBatch(), request, fingerprint, memory);
    } catch (RefusedException exception) {
      memory.release();
      onRefusal(request.getCallId(), exception.getFailure());
    }
  }

  /**
   * A client may have the token that replaced this stream's, and sends it when it reconnects. So
   * the failure is transient, and only a new stream gets {@code UNAUTHENTICATED}.
   */
  private Caller authenticateBatch() throws RefusedException {
    if (batchCaller == null) {
      try {
        batchCaller = credentials.authenticateCaller();
      } catch (RefusedException exception) {
        stream.connection.client.retire();
        onInputEnd();
        throw new RefusedException(
            FailureCode.UNAVAILABLE,
            "This stream's bearer token has been removed. Open another stream.");
      }
    }
    return batchCaller;
  }

  private void startCall(
      Caller caller, Request request, OptionalInt fingerprint, RequestMemory memory) {
    long callId = request.getCallId();
    boolean isWaiting = Gateway.getWaitMillis(request) > 0;
    if (openCallCount == MAX_OPEN_CALL_COUNT || stream.hasEnded()) {
      memory.release();
      String message =
          "The stream has the maximum of %d open calls. Open another stream."
              .formatted(MAX_OPEN_CALL_COUNT);
      onRefusal(callId, Failures.create(FailureCode.OVERLOADED, message));
    } else if (isWaiting && waitingCalls.putIfAbsent(callId, Cancellable.NONE) != null) {
      memory.release();
      String message =
          "call_id " + Long.toUnsignedString(callId) + " belongs to an open call on this stream.";
      onRefusal(callId, Failures.create(FailureCode.INVALID_ARGUMENT, message));
    } else {
      openCallCount++;
      Cancellable call =
          gateway.handleRequest(
              caller,
              request,
              fingerprint,
              memory,
              response -> {
                openCallCount--;
                if (isWaiting) {
                  waitingCalls.remove(callId);
                }
                addResponse(callId, response);
              });
      if (isWaiting) {
        waitingCalls.replace(callId, call);
      }
    }
  }

  @Override
  public void onRefusal(long callId, Failure failure) {
    gateway.recordRefusal(failure);
    addResponse(callId, Response.newBuilder().setFailure(failure).build());
  }

  @Override
  public void onCancellation(long callId) {
    waitingCalls.getOrDefault(callId, Cancellable.NONE).cancel();
  }

  @Override
  public void onInputEnd() {
    hasInputEnded = true;
    scheduleFlush();
  }

  @Override
  public boolean allowsIdleInput() {
    return true;
  }

  @Override
  public Failure translateFailure(Failure cause) {
    return Failures.create(
        FailureCode.OUTCOME_UNKNOWN,
        cause.getMessage() + " The stream's open calls may have been applied.");
  }

  @Override
  public void onDrainStarted() {
    openBatch();
    sendBatch();
  }

  @Override
  public void onDrainFinished() {
    onInputEnd();
  }

  @Override
  public void onClosed() {
    decoder.releaseMemory();
    List.copyOf(waitingCalls.values()).forEach(call -> call.cancelWithReason(Reason.DISCONNECTION));
  }

  private void addResponse(long callId, Response response) {
    if (stream.hasEnded()) {
      return;
    }
    if (batch != null && batch.getSize() + response.getSerializedSize() > BATCH_BYTES) {
      sendBatch();
    }
    stream.sendBuffer.addBytes(openBatch().addResponse(callId, response));
  }

  private ResponseBatchWriter openBatch() {
    if (batch == null) {
      batch = new ResponseBatchWriter();
      scheduleFlush();
    }
    return batch;
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      gateway.getLoop().execute(this::flushResponses);
    }
  }

  private void flushResponses() {
    isFlushScheduled = false;
    sendBatch();
    if (hasInputEnded && openCallCount == 0) {
      stream.sendSuccess();
    }
  }

  private void sendBatch() {
    if (batch == null) {
      return;
    }
    ResponseBatchWriter message = batch;
    batch = null;
    stream.sendBuffer.addBytes(-message.getSize());
    message.setServerStatus(stream.connection.isDraining(), gateway.getShedFraction());
    stream.sendAndFlush(message.getSize(), message);
  }
}
