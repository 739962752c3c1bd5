package dev.wayline.server.grpc;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.State;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.gateway.StallTimer;
import dev.wayline.server.security.Principal;
import io.grpc.stub.ServerCallStreamObserver;
import org.jspecify.annotations.Nullable;

/** One {@code GetState} stream. The header shares the first message with the first data. */
final class DownloadStream implements DownloadSink {
  private final Gateway gateway;
  private final ServerCallStreamObserver<State> output;
  private final StallTimer stallTimer;
  private Cancellable download = Cancellable.NONE;
  private @Nullable State unsentHeader;
  private @Nullable Runnable onDataSent;

  DownloadStream(Gateway gateway, ServerCallStreamObserver<State> output) {
    this.gateway = gateway;
    this.output = output;
    this.stallTimer =
        gateway.createStallTimer(
            failure -> {
              cancelDownload();
              onFailure(failure);
            });
  }

  void start(Principal caller, GetStateRequest request) {
    output.setOnReadyHandler(this::continueIfReady);
    output.setOnCancelHandler(this::cancelDownload);
    download = gateway.openDownload(caller, request, this);
  }

  @Override
  public void onHeader(State header) {
    unsentHeader = header;
  }

  @Override
  public void onData(ByteString data, Runnable onReady) {
    sendData(data);
    onDataSent =
        () -> {
          stallTimer.stop(data.size());
          onReady.run();
        };
    stallTimer.start();
    continueIfReady();
  }

  @Override
  public void onComplete() {
    if (unsentHeader != null) {
      sendData(ByteString.EMPTY);
    }
    output.onCompleted();
  }

  @Override
  public void onFailure(Failure failure) {
    stallTimer.stop(0);
    output.onError(GrpcFailures.toException(failure));
  }

  private void sendData(ByteString data) {
    State.Builder message = unsentHeader == null ? State.newBuilder() : unsentHeader.toBuilder();
    unsentHeader = null;
    output.onNext(message.setData(data).build());
  }

  private void continueIfReady() {
    Runnable callback = onDataSent;
    if (callback != null && output.isReady()) {
      onDataSent = null;
      callback.run();
    }
  }

  private void cancelDownload() {
    stallTimer.stop(0);
    download.cancel();
  }
}
