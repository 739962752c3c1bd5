package dev.wayline.server.gateway;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.server.security.RefusedException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a download on in slices, each after the transport is ready for it. The core's chunks
 * exceed the default message limit of gRPC clients, and are too coarse to show a slow reader's
 * progress.
 */
final class OpenDownload implements DownloadSink, Cancellable {
  private static final int SLICE_BYTES = 256 << 10;

  private final DownloadSink sink;
  private final BufferBudget.Reservation reservation;
  private final Consumer<Response> onFinished;
  private long expectedBytes;
  private ByteString remainingData = ByteString.EMPTY;
  private @Nullable Runnable onDataSent;
  private boolean sinkIsReady = true;
  private boolean sending;
  private boolean finished;

  OpenDownload(
      DownloadSink sink, BufferBudget.Reservation reservation, Consumer<Response> onFinished) {
    this.sink = sink;
    this.reservation = reservation;
    this.onFinished = onFinished;
  }

  @Override
  public void onHeader(State header) {
    if (finished) {
      return;
    }
    expectedBytes = header.getSize();
    try {
      reservation.reserveBytes(Math.min(expectedBytes, Gateway.MAX_TRANSFER_BYTES));
      sink.onHeader(header);
    } catch (RefusedException exception) {
      onFailure(exception.getFailure());
    }
  }

  @Override
  public void onData(ByteString data, Runnable onReady) {
    expectedBytes -= data.size();
    if (expectedBytes < 0) {
      // An HTTP client would parse bytes beyond Content-Length as its next response.
      onFailure(
          Failures.create(FailureCode.DATA_CORRUPTED, "The state exceeds its recorded size."));
    }
    remainingData = data;
    onDataSent = onReady;
    sendSlices();
  }

  @Override
  public void onComplete() {
    onDataSent =
        () -> {
          finishDownload(Response.getDefaultInstance());
          sink.onComplete();
        };
    sendSlices();
  }

  @Override
  public void onFailure(Failure failure) {
    if (!finished) {
      finishDownload(Response.newBuilder().setFailure(failure).build());
      sink.onFailure(failure);
    }
  }

  @Override
  public void cancel() {
    if (!finished) {
      Failure failure = Failures.create(FailureCode.UNAVAILABLE, "The download was cancelled.");
      finishDownload(Response.newBuilder().setFailure(failure).build());
    }
  }

  private void finishDownload(Response response) {
    finished = true;
    reservation.releaseBytes();
    onFinished.accept(response);
  }

  /** Iterates, because either side may run a callback before its call has returned. */
  private void sendSlices() {
    if (sending) {
      return;
    }
    sending = true;
    while (sinkIsReady && !finished && onDataSent != null) {
      if (remainingData.isEmpty()) {
        Runnable callback = onDataSent;
        onDataSent = null;
        callback.run();
      } else {
        ByteString slice = remainingData.substring(0, Math.min(SLICE_BYTES, remainingData.size()));
        remainingData = remainingData.substring(slice.size());
        sinkIsReady = false;
        sink.onData(
            slice,
            () -> {
              sinkIsReady = true;
              sendSlices();
            });
      }
    }
    sending = false;
  }
}
