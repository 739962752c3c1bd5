package dev.wayline.server.grpc;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.State;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.server.gateway.Caller;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.gateway.StallTimer;

/** One {@code GetState} stream. The header shares the first message with the first data. */
final class DownloadRpc extends SingleRequestHandler<GetStateRequest> implements DownloadSink {
  private final Caller caller;
  private final StallTimer stallTimer;
  private final State.Builder nextMessage = State.newBuilder();
  private boolean hasSentMessage;

  DownloadRpc(GrpcStream stream, Caller caller) {
    super(stream, GetStateRequest.getDefaultInstance(), false);
    this.caller = caller;
    this.stallTimer = stream.gateway.createStallTimer(_ -> stream.discardOutput());
  }

  @Override
  Cancellable startCall(GetStateRequest request, RequestMemory memory) {
    memory.release();
    return stream.gateway.openDownload(caller, request, this);
  }

  @Override
  public void onHeader(State header) {
    nextMessage.mergeFrom(header);
  }

  @Override
  public void onData(ByteString data, Runnable onReady) {
    State message = nextMessage.setData(data).build();
    nextMessage.clear();
    hasSentMessage = true;
    int byteCount = message.getSerializedSize();
    stallTimer.start();
    stream
        .writeData(stream.encodeMessage(byteCount, message::writeTo))
        .addListener(
            result -> {
              stallTimer.stop(byteCount);
              if (result.isSuccess()) {
                onReady.run();
              }
            });
    stream.connection.scheduleFlush();
  }

  @Override
  public void onComplete() {
    if (!hasSentMessage) {
      stream.sendMessage(nextMessage.build());
    }
    stream.sendSuccess();
  }

  @Override
  public void onFailure(Failure failure) {
    stream.sendFailure(failure);
  }
}
