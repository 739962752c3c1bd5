package dev.wayline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.api.v1.WaylineGrpc;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.concurrent.TimeoutException;

/** Single, blocking attempts of the streaming state RPCs. */
final class StateTransfers {
  static final int MESSAGE_TIMEOUT_MILLIS = 2 * Limits.ATTEMPT_TIMEOUT_MILLIS;

  /** A server answers such a wait within the timeout of the first message. */
  static final int MAX_WAIT_MILLIS = MESSAGE_TIMEOUT_MILLIS - Limits.ATTEMPT_TIMEOUT_MILLIS;

  private static final int CHUNK_BYTES = 256 << 10;

  private StateTransfers() {}

  static Response uploadState(Channel channel, PutStateRequest header, StateSource source)
      throws IOException, InterruptedException, StatusException, TimeoutException {
    try (InputStream input = source.openStream()) {
      BlockingClientCall<PutStateRequest, PutStateResponse> call =
          WaylineGrpc.newBlockingV2Stub(channel).putState();
      PutStateRequest message = header.toBuilder().setData(readChunk(input)).build();
      while (call.write(message, MESSAGE_TIMEOUT_MILLIS, MILLISECONDS)) {
        message = PutStateRequest.newBuilder().setData(readChunk(input)).build();
        if (message.getData().isEmpty()) {
          call.halfClose();
          break;
        }
      }
      return Response.newBuilder().setPutState(readFirstMessage(call)).build();
    }
  }

  static Response downloadState(Channel channel, GetStateRequest request, StateSink sink)
      throws IOException, InterruptedException, StatusException, TimeoutException {
    BlockingClientCall<?, State> call = WaylineGrpc.newBlockingV2Stub(channel).getState(request);
    State header = readFirstMessage(call);

    MessageDigest digest = createDigest();
    try (OutputStream output = new DigestOutputStream(sink.openStream(), digest)) {
      for (State message = header;
          message != null;
          message = call.read(MESSAGE_TIMEOUT_MILLIS, MILLISECONDS)) {
        message.getData().writeTo(output);
      }
    }
    String sha256 = HexFormat.of().formatHex(digest.digest());
    if (!sha256.equals(header.getSha256())) {
      return Responses.createFailure(
          FailureCode.DATA_CORRUPTED,
          "version %d of key \"%s\" arrived with SHA-256 %s; expected %s"
              .formatted(header.getVersion(), request.getKey(), sha256, header.getSha256()));
    }
    return Response.newBuilder().setGetState(header.toBuilder().clearData()).build();
  }

  static String computeSha256(StateSource source) throws IOException {
    MessageDigest digest = createDigest();
    try (InputStream input = source.openStream()) {
      input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  static String computeSha256(ByteString data) {
    MessageDigest digest = createDigest();
    data.asReadOnlyByteBufferList().forEach(digest::update);
    return HexFormat.of().formatHex(digest.digest());
  }

  private static <T> T readFirstMessage(BlockingClientCall<?, T> call)
      throws InterruptedException, StatusException, TimeoutException {
    T message = call.read(MESSAGE_TIMEOUT_MILLIS, MILLISECONDS);
    if (message == null) {
      throw Status.INTERNAL.withDescription("the stream ended without a response").asException();
    }
    return message;
  }

  private static ByteString readChunk(InputStream input) throws IOException {
    byte[] buffer = new byte[CHUNK_BYTES];
    return UnsafeByteOperations.unsafeWrap(buffer, 0, input.readNBytes(buffer, 0, CHUNK_BYTES));
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }
}
