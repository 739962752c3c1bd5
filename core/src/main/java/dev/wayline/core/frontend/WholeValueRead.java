package dev.wayline.core.frontend;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.core.admission.AdmissionClass;
import dev.wayline.core.admission.AdmissionQueue;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.core.proto.Reply;
import java.util.function.Function;

/**
 * Returns a chunked value in one response. It waits for response memory before it reads. The
 * transport then counts the response in the same pool, so reads follow their clients' pace.
 */
final class WholeValueRead implements DownloadSink, Cancellable {
  private static final double MAX_FRACTION = 0.5;

  private final ClientRequest clientRequest;
  private final MemoryPool pool;
  private final MemoryPool.Reservation reservation;
  private final ValueReader reader;
  private final State.Builder state = State.newBuilder();
  private Cancellable memoryWait = Cancellable.NONE;

  WholeValueRead(
      ClientRequest clientRequest,
      MemoryPool pool,
      Function<DownloadSink, ValueReader> createReader) {
    this.clientRequest = clientRequest;
    this.pool = pool;
    this.reservation = pool.openReservation();
    this.reader = createReader.apply(this);
  }

  void start(Reply pointer, AdmissionQueue waitingReads) {
    // A value above the bound still gets its turn on a tiny heap.
    long byteCount = Math.min(pointer.getState().getSize(), pool.getCapacityBytes() / 3);
    clientRequest.startTimer(this);
    memoryWait =
        waitingReads.submitCall(
            AdmissionClass.TRANSFER,
            () -> {
              boolean isReserved = reservation.tryGrowTo(byteCount, MAX_FRACTION);
              if (isReserved) {
                reader.start(pointer);
              }
              return isReserved;
            });
  }

  @Override
  public void cancel() {
    memoryWait.cancel();
    reader.cancel();
    reservation.releaseAll();
  }

  @Override
  public void onHeader(State header) {
    state.mergeFrom(header);
  }

  @Override
  public void onData(ByteString data, Runnable onReady) {
    state.setData(state.getData().concat(data));
    onReady.run();
  }

  @Override
  public void onComplete() {
    clientRequest.sendResponse(Response.newBuilder().setGetState(state));
    cancel();
  }

  @Override
  public void onFailure(Failure failure) {
    cancel();
    clientRequest.sendFailure(failure);
  }
}
