package dev.wayline.server.http;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Cancellable.Reason;
import dev.wayline.core.port.Service.Upload;
import dev.wayline.server.gateway.Caller;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.security.RefusedException;

/** An operation whose request and response are JSON: it buffers the body, then calls the core. */
final class JsonOperation implements Upload {
  private final HttpCall call;
  private final Caller caller;
  private final Operation operation;
  private final RequestTarget target;
  private final RequestMemory memory;
  private ByteString body = ByteString.EMPTY;

  JsonOperation(HttpCall call, Caller caller, Operation operation, RequestTarget target) {
    this.call = call;
    this.caller = caller;
    this.operation = operation;
    this.target = target;
    this.memory = call.getGateway().openRequestMemory(operation.isUrgent());
  }

  static void checkBodySize(long byteCount, long maxBytes) throws RefusedException {
    if (byteCount > maxBytes) {
      throw new RefusedException(
          FailureCode.TOO_LARGE,
          "The body has at least %d bytes, and this route's limit is %d."
              .formatted(byteCount, maxBytes));
    }
  }

  /** Reserves a body's memory. Doing so for its Content-Length refuses it before it is sent. */
  void reserveMemory(long bodyBytes) throws RefusedException {
    checkBodySize(bodyBytes, Limits.MAX_FRAME_BYTES);
    memory.reserveFor(bodyBytes, 0);
  }

  @Override
  public void write(ByteString data, Runnable onReady) {
    try {
      reserveMemory((long) body.size() + data.size());
      body = body.concat(data);
      onReady.run();
    } catch (RefusedException exception) {
      call.sendFailure(exception.getFailure());
    }
  }

  @Override
  public void finish(long arrivalMillis) {
    try {
      byte[] json = body.toByteArray();
      body = ByteString.EMPTY;
      Request request = RequestParser.parseRequest(operation, target, json, memory);
      Cancellable handle =
          call.getGateway()
              .handleRequest(
                  caller, request, memory, response -> call.sendResult(operation, response));
      call.cancelOnDisconnect(() -> handle.cancelWithReason(Reason.DISCONNECTION));
    } catch (RefusedException exception) {
      abort();
      call.sendFailure(exception.getFailure());
    }
  }

  @Override
  public void abort() {
    memory.release();
    body = ByteString.EMPTY;
  }
}
