package dev.wayline.server.gateway;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.port.Service;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.server.security.RefusedException;
import java.util.function.Consumer;

/**
 * Passes a download to its transport, one slice at a time. The slice's memory is reserved first,
 * and slices are small when there are many downloads.
 */
final class OpenDownload implements DownloadSink, Cancellable {
  private static final int MIN_SLICE_BYTES = 16 << 10;
  private static final int MAX_SLICE_BYTES = 256 << 10;
  private static final double LARGE_SLICE_FRACTION = 0.25;

  private final Loop loop;
  private final DownloadSink sink;
  private final MemoryPool.Reservation reservation;
  private final Consumer<Response> onFinished;
  private long expectedBytes;
  private Cancellable read = Cancellable.NONE;
  private boolean hasHeader;
  private boolean finished;

  OpenDownload(Loop loop, DownloadSink sink, MemoryPool pool, Consumer<Response> onFinished) {
    this.loop = loop;
    this.sink = sink;
    this.reservation = pool.openReservation();
    this.onFinished = onFinished;
  }

  /** A download that waits for a newer version reserves its memory only once it has one. */
  void start(Service service, GetStateRequest request) throws RefusedException {
    if (request.getWaitMs() == 0) {
      reserveMemory();
    }
    read = service.openDownload(request, this);
  }

  /** Fails a download that still waits, so that its client waits on another server. */
  void endWait() {
    if (!hasHeader) {
      failDownload(Failures.create(FailureCode.UNAVAILABLE, "The server is shutting down. Retry."));
    }
  }

  private void failDownload(Failure failure) {
    onFailure(failure);
    read.cancel();
  }

  private void reserveMemory() throws RefusedException {
    if (!reservation.tryGrowTo(MIN_SLICE_BYTES, 1)) {
      throw new RefusedException(
          FailureCode.OVERLOADED,
          "Other downloads are using all of this server's download memory. Retry later.");
    }
  }

  @Override
  public int getMaxDataBytes() {
    if (!finished) {
      reservation.tryGrowTo(Math.min(expectedBytes, MAX_SLICE_BYTES), LARGE_SLICE_FRACTION);
    }
    return (int) reservation.getReservedBytes();
  }

  @Override
  public void onHeader(State header) {
    if (finished) {
      return;
    }
    try {
      reserveMemory();
      hasHeader = true;
      expectedBytes = header.getSize();
      sink.onHeader(header);
    } catch (RefusedException exception) {
      failDownload(exception.getFailure());
    }
  }

  @Override
  public void onData(ByteString data, Runnable onReady) {
    expectedBytes -= data.size();
    if (expectedBytes < 0) {
      // An HTTP client would parse bytes beyond Content-Length as its next response.
      onFailure(
          Failures.create(FailureCode.DATA_CORRUPTED, "The state exceeds its recorded size."));
    } else if (!finished) {
      // A timer, unlike a task, lets the loop read its sockets between two slices.
      sink.onData(data, expectedBytes == 0 ? onReady : () -> loop.schedule(0, onReady));
    }
  }

  @Override
  public void onComplete() {
    if (finishDownload(Response.getDefaultInstance())) {
      sink.onComplete();
    }
  }

  @Override
  public void onFailure(Failure failure) {
    if (finishDownload(Response.newBuilder().setFailure(failure).build())) {
      sink.onFailure(failure);
    }
  }

  @Override
  public void cancel() {
    Failure failure = Failures.create(FailureCode.UNAVAILABLE, "The download was cancelled.");
    finishDownload(Response.newBuilder().setFailure(failure).build());
    read.cancel();
  }

  private boolean finishDownload(Response response) {
    if (finished) {
      return false;
    }
    finished = true;
    reservation.releaseAll();
    onFinished.accept(response);
    return true;
  }
}
