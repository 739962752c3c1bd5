package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.Service;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Drives streamed state writes and reads as a transport would: in pieces, with stalls. */
final class StateStreams {
  /** A stream has no deadline of its own, but it must end. */
  static final ServerProcess.Timeout TIMEOUT =
      new ServerProcess.Timeout(300_000, /* excludesPauses= */ true);

  private StateStreams() {}

  static void uploadState(
      Loop loop,
      Service service,
      PutStateRequest request,
      Consumer<Service.Upload> onWritten,
      Consumer<Response> callback) {
    ByteString data = request.getData();
    int headerSize = loop.getRandom().nextInt(data.size() + 1);
    PutStateRequest header = request.toBuilder().setData(data.substring(0, headerSize)).build();
    Service.Upload upload = service.openUpload(header, callback);
    writePieces(loop, upload, data.substring(headerSize), () -> onWritten.accept(upload));
  }

  private static void writePieces(
      Loop loop, Service.Upload upload, ByteString data, Runnable onEnd) {
    if (data.isEmpty()) {
      runAfterStall(loop, onEnd);
      return;
    }
    int size = loop.getRandom().nextBoolean() ? data.size() : (data.size() + 1) / 2;
    Runnable writeRest = () -> writePieces(loop, upload, data.substring(size), onEnd);
    runAfterStall(loop, () -> upload.write(data.substring(0, size), writeRest));
  }

  /** Responds with the header and all bytes, so that the checker verifies their digest. */
  static void downloadState(
      Loop loop, Service service, GetStateRequest request, Consumer<Response> callback) {
    State.Builder state = State.newBuilder().setData(ByteString.EMPTY);
    service.openDownload(
        request,
        new Service.DownloadSink() {
          @Override
          public void onHeader(State header) {
            verify(state.getVersion() == 0, "A download of %s has two headers", request.getKey());
            state.mergeFrom(header);
          }

          @Override
          public void onData(ByteString data, Runnable onReady) {
            state.setData(state.getData().concat(data));
            runAfterStall(loop, onReady);
          }

          @Override
          public void onComplete() {
            callback.accept(Response.newBuilder().setGetState(state).build());
          }

          @Override
          public void onFailure(Failure failure) {
            callback.accept(Response.newBuilder().setFailure(failure).build());
          }
        });
  }

  private static void runAfterStall(Loop loop, Runnable task) {
    RandomGenerator random = loop.getRandom();
    loop.schedule(random.nextInt(20) == 0 ? random.nextInt(3_000) : 0, task);
  }
}
