package dev.wayline.server.grpc;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.port.Service.Upload;
import dev.wayline.server.gateway.Caller;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.security.RefusedException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One {@code PutState} stream. It withholds the window while the core has no buffer space. */
final class UploadRpc extends MessageHandler<PutStateRequest> {
  private final Caller caller;

  /** The first part is the one that the core is taking. */
  private final Queue<ByteString> parts = new ArrayDeque<>();

  /** It never shrinks, so that an upload is refused near its start or not at all. */
  private final RequestMemory queueMemory;

  private long queuedBytes;

  private @Nullable Upload upload;
  private @Nullable Long inputEndMillis;
  private boolean isWritePending;
  private boolean isWriting;

  UploadRpc(GrpcStream stream, Caller caller) {
    super(stream, PutStateRequest.getDefaultInstance(), Operation.PUT_STATE.isUrgent());
    this.caller = caller;
    this.queueMemory = stream.gateway.openRequestMemory(Operation.PUT_STATE.isUrgent());
  }

  @Override
  void onMessage(PutStateRequest message, RequestMemory memory) throws RefusedException {
    memory.release();
    queuedBytes += message.getData().size();
    queueMemory.reserveQueued(queuedBytes, parts.size());
    if (upload == null) {
      upload =
          stream.gateway.openUpload(
              caller,
              message.toBuilder().clearData().build(),
              response -> stream.sendResult(response, Operation.PUT_STATE.resultField()));
      // grpc-js cancels with END_STREAM before RST_STREAM, so the end of the input proves nothing.
      if (message.getSha256().isEmpty() && !message.hasSize()) {
        throw new RefusedException(
            FailureCode.INVALID_ARGUMENT,
            "The first PutState message needs sha256 or size, which tell a complete value from a cancelled upload.");
      }
    }
    parts.add(Payloads.compactSlice(message.getData()));
    writeParts();
  }

  @Override
  public void onInputEnd() throws RefusedException {
    if (upload == null) {
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT,
          "PutState received no message. Send one with key, token and data.");
    }
    long nowMillis = stream.gateway.getLoop().getMonotonicMillis();
    inputEndMillis = nowMillis - caller.connection().getHeldMillis(nowMillis);
    writeParts();
  }

  @Override
  public void onClosed() {
    super.onClosed();
    queueMemory.release();
    if (upload != null) {
      upload.abort();
    }
  }

  /** Iterates, because the core may be ready before its {@code write} has returned. */
  private void writeParts() {
    if (isWriting) {
      return;
    }
    isWriting = true;
    while (!isWritePending && !parts.isEmpty() && !stream.hasEnded()) {
      isWritePending = true;
      requireNonNull(upload).write(parts.element(), this::finishPart);
    }
    isWriting = false;
    if (isWritePending || stream.hasEnded()) {
      stream.pauseInput();
    } else if (inputEndMillis == null) {
      stream.resumeInput();
    } else {
      requireNonNull(upload).finish(inputEndMillis);
    }
  }

  private void finishPart() {
    queuedBytes -= parts.remove().size();
    isWritePending = false;
    writeParts();
  }
}
