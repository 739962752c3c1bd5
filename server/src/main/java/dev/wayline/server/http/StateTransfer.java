package dev.wayline.server.http;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.State;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.server.security.Principal;
import dev.wayline.server.security.RefusedException;
import io.netty.handler.codec.http.HttpUtil;

/** The two routes whose bodies are a key's state as raw bytes. */
final class StateTransfer {
  private StateTransfer() {}

  static void startUpload(HttpCall call, Principal caller, Route route, RequestTarget target)
      throws RefusedException {
    JsonOperation.checkBodySize(
        HttpUtil.getContentLength(call.getRequest(), 0L), Limits.MAX_STATE_BYTES);
    PutStateRequest header = parseQuery(route, target).getPutState();
    call.readBody(
        call.getGateway()
            .openUpload(
                caller,
                header,
                response -> call.sendResponse(HttpResponses.createResult(route, response))));
  }

  static void startDownload(HttpCall call, Principal caller, Route route, RequestTarget target)
      throws RefusedException {
    GetStateRequest request = parseQuery(route, target).getGetState();
    call.cancelOnDisconnect(
        call.getGateway().openDownload(caller, request, new ResponseSink(call)));
  }

  private static Request parseQuery(Route route, RequestTarget target) throws RefusedException {
    if (target.parameters().containsKey("data")) {
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT,
          "'data' is not a query parameter. Send the state as the body.");
    }
    return JsonCodec.parseRequest(route, target, ByteString.EMPTY);
  }

  private static final class ResponseSink implements DownloadSink {
    private final HttpCall call;
    private boolean headersAreSent;

    ResponseSink(HttpCall call) {
      this.call = call;
    }

    @Override
    public void onHeader(State header) {
      headersAreSent = true;
      call.sendHeaders(HttpResponses.createStateHeaders(header));
    }

    @Override
    public void onData(ByteString data, Runnable onReady) {
      call.sendContent(data, onReady);
    }

    @Override
    public void onComplete() {
      call.sendEnd();
    }

    @Override
    public void onFailure(Failure failure) {
      if (headersAreSent) {
        // The client sees fewer bytes than Content-Length.
        call.closeConnection();
      } else {
        call.sendFailure(failure);
      }
    }
  }
}
