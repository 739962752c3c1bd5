package dev.wayline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import dev.wayline.api.v1.State;
import dev.wayline.api.v1.WaylineGrpc;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;

/**
 * The run from which the launcher records its ahead-of-time class cache. It calls a stub server in
 * this process, so that the cache covers whole calls without a cluster. See
 * journal/decisions/cli-startup.md.
 */
class StartupTraining extends WaylineGrpc.WaylineImplBase {
  private static final List<String> COMMANDS =
      List.of(
          "lease acquire key --json",
          "lease release key --token 1",
          "state put key value --token 1",
          "state get key --json",
          "queue enqueue queue body --key key",
          "queue dequeue queue --json",
          "queue complete queue receipt --state value",
          "cluster status");

  public static void main(String[] arguments) throws IOException {
    InternalLoggerFactory.setDefaultFactory(JdkLoggerFactory.INSTANCE);
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
            .addService(new StartupTraining())
            .build()
            .start();
    int status = 0;
    for (String command : COMMANDS) {
      status |=
          Main.runCommand(
              new PrintWriter(Writer.nullWriter()),
              new PrintWriter(System.err, /* autoFlush= */ true, UTF_8),
              (command + " --endpoints 127.0.0.1:" + server.getPort()).split(" ", -1));
    }
    // Its status does not count, because it needs Linux.
    PrintWriter discarded = new PrintWriter(Writer.nullWriter());
    String endpoints = "--endpoints=127.0.0.1:" + server.getPort();
    Main.runCommand(discarded, discarded, "lease", "run", endpoints, "key", "true");
    System.exit(status);
  }

  @Override
  public StreamObserver<RequestBatch> exchange(StreamObserver<ResponseBatch> responses) {
    return new RequestObserver<>(
        batch ->
            responses.onNext(
                ResponseBatch.newBuilder()
                    .addAllResponses(
                        batch.getRequestsList().stream().map(this::createResponse).toList())
                    .build()),
        responses::onCompleted);
  }

  @Override
  public StreamObserver<PutStateRequest> putState(StreamObserver<PutStateResponse> responses) {
    return new RequestObserver<>(
        _ -> {},
        () -> {
          responses.onNext(PutStateResponse.getDefaultInstance());
          responses.onCompleted();
        });
  }

  @Override
  public void getState(GetStateRequest request, StreamObserver<State> responses) {
    responses.onNext(
        State.newBuilder().setSha256(Hashing.sha256().hashBytes(new byte[0]).toString()).build());
    responses.onCompleted();
  }

  Response createResponse(Request request) {
    Response.Builder response = Response.newBuilder().setCallId(request.getCallId());
    if (request.hasAcquire()) {
      response.getAcquireBuilder().setValidForMs(Limits.DEFAULT_TTL_MILLIS);
    } else {
      FieldDescriptor result =
          Response.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
      response.setField(result, response.newBuilderForField(result).build());
    }
    return response.build();
  }

  private record RequestObserver<T>(Consumer<T> messageHandler, Runnable completionHandler)
      implements StreamObserver<T> {
    @Override
    public void onNext(T message) {
      messageHandler.accept(message);
    }

    @Override
    public void onError(Throwable cause) {}

    @Override
    public void onCompleted() {
      completionHandler.run();
    }
  }
}
