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
import dev.wayline.core.port.Service.Upload;
import dev.wayline.server.gateway.Caller;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.security.RefusedException;
import io.netty.handler.codec.http.HttpUtil;

/** The two routes whose bodies are a key's state as raw bytes. */
final class StateTransfer {
  private StateTransfer() {}

  static void startUpload(HttpCall call, Caller caller, RequestTarget target)
      throws RefusedException {
    JsonOperation.checkBodySize(
        HttpUtil.getContentLength(call.getRequest(), 0L), Limits.MAX_STATE_BYTES);
    PutStateRequest header = parseQuery(Operation.PUT_STATE, target).getPutState();
    Upload upload =
        call.getGateway()
            .openUpload(caller, header, response -> call.sendResult(Operation.PUT_STATE, response));
    // The end of a paused upload may be read only after its client has given up.
    call.cancelOnDisconnect(upload::abort);
    call.readBody(upload);
  }

  static void startDownload(HttpCall call, Caller caller, RequestTarget target)
      throws RefusedException {
    GetStateRequest request = parseQuery(Operation.GET_STATE, target).getGetState();
    call.cancelOnDisconnect(
        call.getGateway().openDownload(caller, request, new ResponseSink(call)));
  }

  private static Request parseQuery(Operation operation, RequestTarget target)
      throws RefusedException {
    if (target.parameters().containsKey("data")) {
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT,
          "'data' is not a query parameter. Send the state as the body.");
    }
    return RequestParser.parseTarget(operation, target);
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
      call.sendHeaders(HttpReply.createStateHead(header));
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
