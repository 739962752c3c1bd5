package dev.wayline.server.http;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Service.Upload;
import dev.wayline.server.gateway.BufferBudget;
import dev.wayline.server.security.Principal;
import dev.wayline.server.security.RefusedException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** An operation whose request and response are JSON: it buffers the body, then calls the core. */
final class JsonOperation implements Upload {
  /** Converting a larger message would delay the loop's other calls by over a millisecond. */
  private static final int MAX_BYTES_ON_LOOP = 128 << 10;

  /** A body exists as bytes, as a string, as a JSON tree and as a message. */
  private static final long PARSER_COPY_COUNT = 4;

  private final HttpCall call;
  private final Principal caller;
  private final Route route;
  private final RequestTarget target;
  private final BufferBudget.Reservation reservation;
  private ByteString body = ByteString.EMPTY;

  JsonOperation(HttpCall call, Principal caller, Route route, RequestTarget target) {
    this.call = call;
    this.caller = caller;
    this.route = route;
    this.target = target;
    this.reservation = call.getGateway().getBufferBudget().openReservation();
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
      body = body.concat(data);
      reservation.reserveBytes(PARSER_COPY_COUNT * body.size());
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
          call.cancelOnDisconnect(
              call.getGateway().handleRequest(caller, request, this::sendResult));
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
    reservation.releaseBytes();
    body = ByteString.EMPTY;
  }
}
