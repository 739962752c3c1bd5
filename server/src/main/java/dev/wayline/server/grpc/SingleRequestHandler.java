package dev.wayline.server.grpc;

import com.google.protobuf.Message;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Cancellable.Reason;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.security.RefusedException;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** An RPC whose input is exactly one message. */
abstract class SingleRequestHandler<T extends Message> extends MessageHandler<T> {
  private @Nullable T request;
  private @Nullable RequestMemory requestMemory;
  private Cancellable call = Cancellable.NONE;

  SingleRequestHandler(GrpcStream stream, T prototype, boolean isUrgent) {
    super(stream, prototype, isUrgent);
  }

  /** Must release {@code memory}. The result is cancelled when the RPC ends. */
  abstract Cancellable startCall(T message, RequestMemory memory);

  @Override
  void onMessage(T message, RequestMemory messageMemory) throws RefusedException {
    if (request != null) {
      throw createCountRefusal();
    }
    request = message;
    requestMemory = messageMemory;
  }

  @Override
  public void onInputEnd() throws RefusedException {
    if (request == null || requestMemory == null) {
      throw createCountRefusal();
    }
    call = startCall(request, requestMemory);
    request = null;
    requestMemory = null;
  }

  @Override
  public void onClosed() {
    super.onClosed();
    if (requestMemory != null) {
      requestMemory.release();
    }
    call.cancelWithReason(Reason.DISCONNECTION);
  }

  private static RefusedException createCountRefusal() {
    return new FramingException(
        Status.Code.UNIMPLEMENTED,
        FailureCode.INVALID_ARGUMENT,
        "This method takes exactly one request message.");
  }
}
