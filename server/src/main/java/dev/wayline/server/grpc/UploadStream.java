package dev.wayline.server.grpc;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Service.Upload;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.gateway.StallTimer;
import dev.wayline.server.security.Principal;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import org.jspecify.annotations.Nullable;

/** One {@code PutState} stream. It requests a message only when the core has buffer space. */
final class UploadStream implements StreamObserver<PutStateRequest> {
  private final Gateway gateway;
  private final Principal caller;
  private final ServerCallStreamObserver<PutStateResponse> output;
  private final StallTimer stallTimer;
  private @Nullable Upload upload;
  private boolean writeIsPending;
  private boolean inputHasEnded;
  private boolean closed;

  UploadStream(
      Gateway gateway, Principal caller, ServerCallStreamObserver<PutStateResponse> output) {
    this.gateway = gateway;
    this.caller = caller;
    this.output = output;
    this.stallTimer = gateway.createStallTimer(this::sendFailure);
    output.disableAutoRequest();
    output.setOnCancelHandler(this::abortUpload);
    output.setOnCloseHandler(this::abortUpload);
    continueUpload();
  }

  @Override
  public void onNext(PutStateRequest message) {
    if (closed) {
      return;
    }
    stallTimer.stop(message.getData().size());
    if (upload == null) {
      upload =
          gateway.openUpload(caller, message.toBuilder().clearData().build(), this::sendResponse);
    }
    writeIsPending = true;
    upload.write(message.getData(), this::continueUpload);
  }

  @Override
  public void onCompleted() {
    inputHasEnded = true;
    stallTimer.stop(0);
    if (!writeIsPending) {
      continueUpload();
    }
  }

  @Override
  public void onError(Throwable cause) {
    abortUpload();
  }

  private void continueUpload() {
    writeIsPending = false;
    if (closed) {
      return;
    }
    if (!inputHasEnded) {
      stallTimer.start();
      output.request(1);
    } else if (upload == null) {
      sendFailure(
          Failures.create(
              FailureCode.INVALID_ARGUMENT,
              "PutState received no message. Send one with key, token and data."));
    } else {
      Upload completeUpload = upload;
      upload = null;
      completeUpload.finish();
    }
  }

  private void sendResponse(Response response) {
    if (response.hasFailure()) {
      sendFailure(response.getFailure());
    } else if (!closed) {
      closed = true;
      output.onNext(response.getPutState());
      output.onCompleted();
    }
  }

  private void sendFailure(Failure failure) {
    if (!closed) {
      abortUpload();
      output.onError(GrpcFailures.toException(failure));
    }
  }

  private void abortUpload() {
    closed = true;
    stallTimer.stop(0);
    Upload incompleteUpload = upload;
    upload = null;
    if (incompleteUpload != null) {
      incompleteUpload.abort();
    }
  }
}
