package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.setRequestIdIfAbsent;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import dev.wayline.api.v1.State;
import dev.wayline.api.v1.WaylineGrpc;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Sends single attempts to one server. The client library would retry, fail over, and refuse to use
 * an expired lease, and so hide the answers that these tests examine.
 */
final class ServerConnection implements AutoCloseable {
  private static final int PART_BYTES = 1 << 20;

  private final ManagedChannel channel;

  ServerConnection(String endpoint) {
    channel =
        Grpc.newChannelBuilder(endpoint, InsecureChannelCredentials.create())
            .disableRetry()
            .maxInboundMessageSize(Limits.MAX_FRAME_BYTES)
            .build();
  }

  /** Sends {@code request} once. A large value is streamed. */
  Response sendAttempt(Request request) {
    if (request.getPutState().getData().size() > PART_BYTES) {
      return new Upload(request.getPutState()).sendRemainder();
    }
    var collector =
        new ResponseCollector<ResponseBatch>(
            (response, batch) -> batch.getResponsesList().forEach(response::mergeFrom));
    StreamObserver<RequestBatch> requests = createStub().exchange(collector);
    requests.onNext(RequestBatch.newBuilder().addRequests(request).build());
    requests.onCompleted();
    Response response = collector.result.join();
    return response.hasGetState() && !response.getGetState().hasData()
        ? downloadState(request)
        : response;
  }

  /** Starts a streamed write, and sends the first {@code byteCount} bytes of its value. */
  Upload startUpload(Request request, int byteCount) {
    Upload upload = new Upload(setRequestIdIfAbsent(request).getPutState());
    upload.sendUpTo(byteCount);
    return upload;
  }

  WaylineGrpc.WaylineBlockingStub createBlockingStub() {
    return WaylineGrpc.newBlockingStub(channel).withDeadlineAfter(2, MINUTES);
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }

  private WaylineGrpc.WaylineStub createStub() {
    channel.resetConnectBackoff();
    return WaylineGrpc.newStub(channel).withDeadlineAfter(2, MINUTES);
  }

  private Response downloadState(Request request) {
    var collector =
        new ResponseCollector<State>(
            (response, part) -> {
              ByteString data = response.getGetState().getData().concat(part.getData());
              response.getGetStateBuilder().mergeFrom(part).setData(data);
            });
    createStub().getState(request.getGetState(), collector);
    return collector.result.join();
  }

  /** A streamed write in progress. */
  final class Upload {
    private final ResponseCollector<PutStateResponse> collector =
        new ResponseCollector<>(Response.Builder::setPutState);
    private final StreamObserver<PutStateRequest> parts = createStub().putState(collector);
    private final ByteString data;
    private int offset;

    private Upload(PutStateRequest request) {
      data = request.getData();
      parts.onNext(request.toBuilder().clearData().setSize(data.size()).build());
    }

    Response sendRemainder() {
      sendUpTo(data.size());
      parts.onCompleted();
      return collector.result.join();
    }

    private void sendUpTo(int end) {
      while (offset < end) {
        ByteString part = data.substring(offset, Math.min(end, offset + PART_BYTES));
        parts.onNext(PutStateRequest.newBuilder().setData(part).build());
        offset += part.size();
      }
    }
  }

  /** Merges a call's messages into one response. A broken connection is an unknown outcome. */
  private static final class ResponseCollector<T> implements StreamObserver<T> {
    private final CompletableFuture<Response> result = new CompletableFuture<>();
    private final Response.Builder response = Response.newBuilder();
    private final BiConsumer<Response.Builder, T> merger;

    ResponseCollector(BiConsumer<Response.Builder, T> merger) {
      this.merger = merger;
    }

    @Override
    public void onNext(T message) {
      merger.accept(response, message);
    }

    @Override
    public void onCompleted() {
      result.complete(response.build());
    }

    @Override
    public void onError(Throwable error) {
      Metadata trailers = Status.trailersFromThrowable(error);
      Failure failure = trailers == null ? null : trailers.get(Failures.TRAILER);
      // gRPC gives the status UNKNOWN to a call that starts on a connection that has just closed.
      boolean isBroken =
          Status.fromThrowable(error).getCode() == Status.Code.UNAVAILABLE
              || error.getCause() instanceof ClosedChannelException;
      if (failure == null && isBroken) {
        failure = Failures.create(FailureCode.OUTCOME_UNKNOWN, error.toString());
      }
      if (failure == null) {
        result.completeExceptionally(error);
      } else {
        result.complete(response.setFailure(failure).build());
      }
    }
  }
}
