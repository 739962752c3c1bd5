package dev.wayline.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.wayline.api.Failures;
import dev.wayline.api.ProxyDetection;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import dev.wayline.api.v1.RoutingTable;
import dev.wayline.api.v1.State;
import dev.wayline.api.v1.WaylineGrpc;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Grpc;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLSession;

/** A scripted gRPC server on a loopback port. */
final class FakeServer extends WaylineGrpc.WaylineImplBase implements ServerInterceptor {
  /** A request that the test answers. */
  record OpenCall(Request request, StreamObserver<ResponseBatch> stream, float shedFraction) {
    void sendResponse(Response.Builder response) {
      sendBatch(
          stream,
          ResponseBatch.newBuilder()
              .setShedFraction(shedFraction)
              .addResponses(response.setCallId(request.getCallId())));
    }

    void fail(FailureCode code) {
      sendResponse(createFailure(code));
    }
  }

  static final long CLUSTER_TIME_MILLIS = 5_000_000;

  /** Leaves out the calls that a client makes by itself. */
  final Queue<Request> requests = new ConcurrentLinkedQueue<>();

  final Queue<Long> cancelledCallIds = new ConcurrentLinkedQueue<>();
  final Set<StreamObserver<ResponseBatch>> streams = ConcurrentHashMap.newKeySet();
  final AtomicInteger pingCount = new AtomicInteger();
  final AtomicInteger batchCount = new AtomicInteger();
  volatile boolean answersHandshakes = true;
  volatile boolean isBehindProxy;
  volatile float shedFraction;
  volatile boolean answersPings = true;
  volatile boolean answersCancelledDequeues = true;
  volatile Duration delayPerBatch = Duration.ZERO;
  volatile SSLSession tlsSession;
  volatile String expectedAuthorization;
  volatile Function<StreamObserver<PutStateResponse>, StreamObserver<PutStateRequest>> putHandler;
  volatile Consumer<StreamObserver<State>> getHandler;

  /** Keeps the garbage collector from closing the sockets. */
  private static final Queue<Socket> RESERVATIONS = new ConcurrentLinkedQueue<>();

  private final Map<Request.OperationCase, Function<Request, Response.Builder>> handlers =
      new ConcurrentHashMap<>();
  private final BlockingQueue<OpenCall> openCalls = new LinkedBlockingQueue<>();
  private final Queue<OpenCall> dequeueCalls = new ConcurrentLinkedQueue<>();
  private final Server server;
  private final int port;

  FakeServer(int port) throws IOException {
    this(port, InsecureServerCredentials.create());
  }

  FakeServer(int port, ServerCredentials credentials) throws IOException {
    server =
        NettyServerBuilder.forAddress(reserveAddress(port), credentials)
            .addService(this)
            .intercept(this)
            .build()
            .start();
    this.port = server.getPort();
    setHandler(Request.OperationCase.GET_CLUSTER_TIME, request -> createTime(CLUSTER_TIME_MILLIS));
    setOwner(this);
  }

  /**
   * Binds a socket that does not listen, so that no other process's connection takes the port while
   * its server restarts. Waits for a killed server, whose event loop closes its socket later.
   */
  private static SocketAddress reserveAddress(int port) throws IOException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (true) {
      Socket reservation = new Socket();
      try {
        reservation.setReuseAddress(true);
        reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        RESERVATIONS.add(reservation);
        return reservation.getLocalSocketAddress();
      } catch (BindException e) {
        reservation.close();
        if (System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
      }
    }
  }

  static Response.Builder createFailure(FailureCode code) {
    return Responses.createFailure(code, "scripted " + code).toBuilder();
  }

  static Response.Builder createTime(long timeMillis) {
    Response.Builder response = Response.newBuilder();
    response.getGetClusterTimeBuilder().setTimeMs(timeMillis);
    return response;
  }

  /** Reports that {@code owner} has the only shard. */
  void setOwner(FakeServer owner) {
    RoutingTable table =
        RoutingTable.newBuilder()
            .setServerId(port)
            .addOwnerIds(owner.port)
            .addSlotOwners(0)
            .build();
    setHandler(
        Request.OperationCase.GET_ROUTING_TABLE,
        request -> Response.newBuilder().setGetRoutingTable(table));
  }

  int getPort() {
    return port;
  }

  String getEndpoint() {
    return "127.0.0.1:" + port;
  }

  /** Answers {@code operation} automatically. Others wait for {@link #takeCall}. */
  void setHandler(Request.OperationCase operation, Function<Request, Response.Builder> handler) {
    handlers.put(operation, handler);
  }

  void removeHandler(Request.OperationCase operation) {
    handlers.remove(operation);
  }

  OpenCall takeCall() throws InterruptedException {
    OpenCall call = openCalls.poll(30, TimeUnit.SECONDS);
    assertThat(call).as("a request within 30 s").isNotNull();
    return call;
  }

  List<Request> getRequests(Request.OperationCase operation) {
    return requests.stream().filter(request -> request.getOperationCase() == operation).toList();
  }

  void announceDraining() {
    streams.forEach(stream -> sendBatch(stream, ResponseBatch.newBuilder().setDraining(true)));
  }

  void killServer() throws InterruptedException {
    server.shutdownNow().awaitTermination();
  }

  @Override
  public StreamObserver<RequestBatch> exchange(StreamObserver<ResponseBatch> stream) {
    ((ServerCallStreamObserver<ResponseBatch>) stream).setOnCancelHandler(() -> {});
    return new StreamObserver<>() {
      @Override
      public void onNext(RequestBatch batch) {
        receiveBatch(batch, stream);
      }

      @Override
      public void onError(Throwable error) {
        streams.remove(stream);
      }

      @Override
      public void onCompleted() {
        streams.remove(stream);
      }
    };
  }

  @Override
  public StreamObserver<PutStateRequest> putState(StreamObserver<PutStateResponse> stream) {
    return putHandler.apply(stream);
  }

  @Override
  public void getState(GetStateRequest request, StreamObserver<State> stream) {
    getHandler.accept(stream);
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    tlsSession = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    String authorization =
        headers.get(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER));
    if (Objects.equals(authorization, expectedAuthorization)) {
      return next.startCall(
          new SimpleForwardingServerCall<>(call) {
            @Override
            public void sendHeaders(Metadata responseHeaders) {
              if (!isBehindProxy) {
                responseHeaders.put(ProxyDetection.DIRECT_HEADER, "1");
              }
              super.sendHeaders(responseHeaders);
            }
          },
          headers);
    }
    Metadata trailers = new Metadata();
    trailers.put(Failures.TRAILER, Failures.create(FailureCode.UNAUTHENTICATED, "unknown token"));
    call.close(Status.UNAUTHENTICATED.withDescription("unknown token"), trailers);
    return new ServerCall.Listener<>() {};
  }

  private void receiveBatch(RequestBatch batch, StreamObserver<ResponseBatch> stream) {
    if (batch.getSerializedSize() == 0) {
      pingCount.incrementAndGet();
      if (streams.add(stream) ? answersHandshakes : answersPings) {
        sendBatch(stream, ResponseBatch.newBuilder().setShedFraction(shedFraction));
      }
      return;
    }
    batchCount.incrementAndGet();
    Uninterruptibles.sleepUninterruptibly(delayPerBatch);
    cancelledCallIds.addAll(batch.getCancelledCallIdsList());
    for (Request request : batch.getRequestsList()) {
      if (!request.hasGetClusterTime() && !request.hasGetRoutingTable()) {
        requests.add(request);
      }
      OpenCall call = new OpenCall(request, stream, shedFraction);
      Function<Request, Response.Builder> handler = handlers.get(request.getOperationCase());
      if (handler == null) {
        if (request.hasDequeue()) {
          dequeueCalls.add(call);
        }
        openCalls.add(call);
      } else {
        call.sendResponse(handler.apply(request));
      }
    }
    for (OpenCall call : dequeueCalls) {
      if (answersCancelledDequeues
          && call.stream.equals(stream)
          && batch.getCancelledCallIdsList().contains(call.request.getCallId())) {
        call.sendResponse(Response.newBuilder().setDequeue(DequeueResponse.getDefaultInstance()));
      }
    }
  }

  private static void sendBatch(StreamObserver<ResponseBatch> stream, ResponseBatch.Builder batch) {
    synchronized (stream) {
      stream.onNext(batch.build());
    }
  }
}
