package dev.wayline.cli;

import dev.wayline.api.Failures;
import dev.wayline.api.ProxyDetection;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.junit.jupiter.api.Timeout;

/** Runs client commands in this process, against a scripted server. */
@Timeout(120)
abstract class CommandTestBase {
  final StringWriter errors = new StringWriter();
  Writer output = new StringWriter();

  /** Leaves out the reads of the cluster time. An upload appears without its fields. */
  final Queue<Request> requests = new ConcurrentLinkedQueue<>();

  /** An operation without a handler succeeds with an empty result. */
  final Map<Request.OperationCase, Function<Request, Response.Builder>> handlers =
      new ConcurrentHashMap<>();

  static Response.Builder createFailure(FailureCode code) {
    return Response.newBuilder().setFailure(Failures.create(code, "scripted"));
  }

  /** Runs the words of {@code command}, followed by {@code moreArguments}. */
  final int runCommand(String command, String... moreArguments) throws IOException {
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
            .addService(new ScriptedService())
            .intercept(CommandTestBase::addDirectHeader)
            .build()
            .start();
    List<String> arguments = new ArrayList<>(List.of(command.strip().split(" +", -1)));
    arguments.add(1, "--endpoints=127.0.0.1:" + server.getPort());
    arguments.addAll(List.of(moreArguments));
    try {
      return Main.runCommand(
          new PrintWriter(output), new PrintWriter(errors), arguments.toArray(String[]::new));
    } finally {
      server.shutdownNow();
    }
  }

  /** Makes standard output fail, as a pipe does after its reader has exited. */
  final void closeOutput() throws IOException {
    output = Writer.nullWriter();
    output.close();
  }

  final List<Request> getRequests(Request.OperationCase operation) {
    return requests.stream().filter(request -> request.getOperationCase() == operation).toList();
  }

  private static <Q, R> ServerCall.Listener<Q> addDirectHeader(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void sendHeaders(Metadata responseHeaders) {
            responseHeaders.put(ProxyDetection.DIRECT_HEADER, "1");
            super.sendHeaders(responseHeaders);
          }
        },
        headers);
  }

  private final class ScriptedService extends StartupTraining {
    @Override
    Response createResponse(Request request) {
      if (!request.hasGetClusterTime()) {
        requests.add(request);
      }
      Function<Request, Response.Builder> handler = handlers.get(request.getOperationCase());
      return handler == null
          ? super.createResponse(request)
          : handler.apply(request).setCallId(request.getCallId()).build();
    }

    @Override
    public StreamObserver<PutStateRequest> putState(StreamObserver<PutStateResponse> responses) {
      requests.add(Request.newBuilder().setPutState(PutStateRequest.getDefaultInstance()).build());
      return super.putState(responses);
    }
  }
}
