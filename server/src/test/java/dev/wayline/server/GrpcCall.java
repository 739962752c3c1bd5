package dev.wayline.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A gRPC call of any kind, whose responses a test reads one at a time. */
final class GrpcCall<I, O> extends ClientCall.Listener<O> {

  final ClientCall<I, O> stream;

  private final BlockingQueue<O> responses = new LinkedBlockingQueue<>();
  private final CompletableFuture<StatusException> end = new CompletableFuture<>();

  GrpcCall(Channel channel, MethodDescriptor<I, O> method) {
    this(channel, method, new Metadata());
  }

  GrpcCall(Channel channel, MethodDescriptor<I, O> method, Metadata headers) {
    this(channel, method, headers, CallOptions.DEFAULT);
  }

  GrpcCall(Channel channel, MethodDescriptor<I, O> method, Metadata headers, CallOptions options) {
    stream = channel.newCall(method, options);
    stream.start(this, headers);
  }

  @Override
  public void onMessage(O response) {
    responses.add(response);
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    end.complete(status.asException(trailers));
  }

  GrpcCall<I, O> sendLast(I request) {
    stream.sendMessage(request);
    stream.halfClose();
    return this;
  }

  O readResponse() throws InterruptedException {
    stream.request(1);
    return requireNonNull(responses.poll(TestServer.TIMEOUT_SECONDS, TimeUnit.SECONDS));
  }

  List<O> readRemainingResponses() throws Exception {
    assertThat(awaitStatus()).isEqualTo(Status.Code.OK);
    return List.copyOf(responses);
  }

  Status.Code awaitStatus() throws Exception {
    return awaitEnd().getStatus().getCode();
  }

  Failure awaitFailure() throws Exception {
    return requireNonNull(awaitEnd().getTrailers().get(Failures.TRAILER));
  }

  private StatusException awaitEnd() throws Exception {
    stream.request(Integer.MAX_VALUE);
    return end.get(TestServer.TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
