package dev.wayline.server.http;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Service.Upload;
import dev.wayline.server.security.Principal;
import dev.wayline.server.security.RefusedException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** An operation whose request and response are JSON: it buffers the body, then calls the core. */
final class JsonOperation implements Upload {
  /** Converting a larger message would delay the loop's other calls by over a millisecond. */
  private static final int MAX_BYTES_ON_LOOP = 128 << 10;

  private final HttpCall call;
  private final Principal caller;
  private final Route route;
  private final RequestTarget target;
  private final Semaphore bufferBytes;
  private ByteString body = ByteString.EMPTY;

  /** {@code bufferBytes} has a permit for each byte that the server's requests may still buffer. */
  JsonOperation(
      HttpCall call, Principal caller, Route route, RequestTarget target, Semaphore bufferBytes) {
    this.call = call;
    this.caller = caller;
    this.route = route;
    this.target = target;
    this.bufferBytes = bufferBytes;
  }

  static void checkBodySize(long byteCount, long maxBytes) throws RefusedException {
    if (byteCount > maxBytes) {
      throw new RefusedException(
          FailureCode.TOO_LARGE,
          "The body has at least %d bytes, and this route's limit is %d."
              .formatted(byteCount, maxBytes));
    }
  }

  @Override
  public void write(ByteString data, Runnable onReady) {
    try {
      checkBodySize((long) body.size() + data.size(), Limits.MAX_FRAME_BYTES);
      if (!bufferBytes.tryAcquire(data.size())) {
        throw new RefusedException(
            FailureCode.OVERLOADED, "The server's buffer for request bodies is full. Retry later.");
      }
      body = body.concat(data);
      onReady.run();
    } catch (RefusedException exception) {
      call.sendFailure(exception.getFailure());
    }
  }

  @Override
  public void finish() {
    runConversion(body.size(), this::parseBody, Runnable::run);
  }

  @Override
  public void abort() {
    releaseBody();
  }

  /** Returns the next step, which must run on the loop. */
  private Runnable parseBody() {
    try {
      Request request = JsonCodec.parseRequest(route, target, body);
      return () ->
          call.cancelOnDisconnect(call.getGateway().call(caller, request, this::sendResult));
    } catch (RefusedException exception) {
      return () -> call.sendFailure(exception.getFailure());
    } finally {
      releaseBody();
    }
  }

  private void sendResult(Response response) {
    runConversion(
        response.getSerializedSize(),
        () -> HttpResponses.createResult(route, response),
        call::sendResponse);
  }

  private <T> void runConversion(int byteCount, Supplier<T> conversion, Consumer<T> callback) {
    if (byteCount <= MAX_BYTES_ON_LOOP) {
      callback.accept(conversion.get());
    } else {
      call.computeOffLoop(conversion, callback);
    }
  }

  private void releaseBody() {
    bufferBytes.release(body.size());
    body = ByteString.EMPTY;
  }
}
