package dev.wayline.server.grpc;

import com.google.protobuf.Message;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Cancellable;
import dev.wayline.server.gateway.Caller;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.gateway.RequestMemory;

/** One operation as an RPC of its own. The RPC's deadline becomes its {@code timeout_ms}. */
final class UnaryRpc extends SingleRequestHandler<Message> {
  /** The most time that is reserved for a response to reach the caller before its deadline. */
  private static final long MAX_DEADLINE_MARGIN_MILLIS = 100;

  private final Caller caller;
  private final Operation operation;
  private final long timeoutMillis;
  private final long startMillis;

  UnaryRpc(GrpcStream stream, Caller caller, Operation operation, long timeoutMillis) {
    super(stream, operation.requestPrototype(), operation.isUrgent());
    this.caller = caller;
    this.operation = operation;
    this.timeoutMillis = timeoutMillis;
    this.startMillis = stream.gateway.getLoop().getMonotonicMillis();
  }

  @Override
  Cancellable startCall(Message message, RequestMemory memory) {
    Request.Builder request = Request.newBuilder().setField(operation.requestField(), message);
    // An empty selection must not redrive everything. The client libraries use `Exchange`.
    if (message instanceof RedriveQueueRequest redrive
        && redrive.getMessageIdsCount() == 0
        && !redrive.getAll()) {
      memory.release();
      sendResponse(
          Response.newBuilder()
              .setFailure(
                  Failures.create(
                      FailureCode.INVALID_ARGUMENT,
                      "message_ids is empty; to redrive every dead letter, set all"))
              .build());
      return Cancellable.NONE;
    }
    if (timeoutMillis != GrpcHeaders.NO_TIMEOUT) {
      long remainingMillis =
          startMillis + timeoutMillis - stream.gateway.getLoop().getMonotonicMillis();
      long marginMillis = Math.min(remainingMillis / 10, MAX_DEADLINE_MARGIN_MILLIS);
      request.setTimeoutMs(
          (int)
              Math.clamp(remainingMillis - marginMillis, 1, Gateway.getMaxTimeoutMillis(request)));
    }
    return stream.gateway.handleRequest(caller, request.build(), memory, this::sendResponse);
  }

  private void sendResponse(Response response) {
    stream.sendResult(response, operation.resultField());
  }
}
