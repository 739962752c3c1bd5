package dev.wayline.bench.http;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.ProxyDetection;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.util.concurrent.Future;
import java.net.ConnectException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends each attempt of the Java library as an HTTP request of its own. Request IDs, retries and
 * failover are therefore the same for both protocols.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's futures return themselves, for chaining.
public final class HttpChannel extends ManagedChannel {
  private final String address;
  private final EventLoop loop;
  private final SocketPool sockets;
  private volatile boolean isShutdown;

  public HttpChannel(String address, EventLoop loop, SocketSettings settings) {
    this.address = address;
    this.loop = loop;
    sockets = new SocketPool(address, loop, settings);
  }

  @Override
  @SuppressWarnings("unchecked") // The method's name determines its types.
  public <I, O> ClientCall<I, O> newCall(MethodDescriptor<I, O> method, CallOptions options) {
    return (ClientCall<I, O>)
        switch (requireNonNull(method.getBareMethodName())) {
          case "Exchange" -> new ExchangeCall();
          case "PutState" ->
              new TransferCall<>(options, HttpChannel::appendChunk, Response::getPutState);
          case "GetState" ->
              new TransferCall<>(options, Request.Builder::mergeGetState, Response::getGetState);
          default ->
              throw new IllegalArgumentException(method.getFullMethodName() + " is not supported");
        };
  }

  @Override
  public String authority() {
    return address;
  }

  @Override
  public ManagedChannel shutdown() {
    return shutdownNow();
  }

  @Override
  public ManagedChannel shutdownNow() {
    isShutdown = true;
    loop.execute(sockets::closeSockets);
    return this;
  }

  @Override
  public boolean isShutdown() {
    return isShutdown;
  }

  @Override
  public boolean isTerminated() {
    return isShutdown;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return isShutdown;
  }

  private static void appendChunk(Request.Builder request, PutStateRequest chunk) {
    ByteString data = request.getPutState().getData().concat(chunk.getData());
    request.getPutStateBuilder().mergeFrom(chunk).setData(data);
  }

  private Response readResponse(Request request, Future<FullHttpResponse> http) {
    if (http.isSuccess()) {
      return HttpCodec.decodeResponse(request, http.getNow());
    }
    FailureCode code =
        http.cause() instanceof RejectedExecutionException
            ? FailureCode.OVERLOADED
            : FailureCode.OUTCOME_UNKNOWN;
    return Response.newBuilder()
        .setFailure(Failures.create(code, address + ": " + http.cause()))
        .build();
  }

  /** A call without flow control, which ends with its channel. */
  private abstract static class BufferedCall<I, O> extends ClientCall<I, O> {
    Listener<O> listener = new Listener<>() {};

    @Override
    public void start(Listener<O> responseListener, Metadata headers) {
      listener = responseListener;
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {}

    @Override
    public void halfClose() {}
  }

  private final class ExchangeCall extends BufferedCall<RequestBatch, ResponseBatch> {
    private final Map<Long, Future<?>> openRequests = new HashMap<>();
    private Future<?> timeRequest = loop.newSucceededFuture(null);
    private float shedFraction;

    @Override
    public void start(Listener<ResponseBatch> responseListener, Metadata headers) {
      super.start(responseListener, headers);
      // A benchmark has no proxy that repeats requests.
      Metadata responseHeaders = new Metadata();
      responseHeaders.put(ProxyDetection.DIRECT_HEADER, "1");
      listener.onHeaders(responseHeaders);
    }

    @Override
    public void sendMessage(RequestBatch batch) {
      // A task of its own, because a failure must not reach the listener inside this call.
      loop.execute(() -> sendBatch(batch));
    }

    private void sendBatch(RequestBatch batch) {
      if (batch.getRequestsCount() + batch.getCancelledCallIdsCount() == 0) {
        sendPing();
      }
      // The Java library refreshes its cluster time beside a call, which needs a second HTTP
      // socket.
      // The Python library does so before the call, on the same socket. See
      // journal/measurements/fleet-http.md.
      for (Request request : batch.getRequestsList()) {
        if (request.hasGetClusterTime()) {
          timeRequest = sendRequest(request);
        }
      }
      for (Request request : batch.getRequestsList()) {
        if (!request.hasGetClusterTime()) {
          sendRequest(request);
        }
      }
      for (long callId : batch.getCancelledCallIdsList()) {
        Future<?> http = openRequests.get(callId);
        if (http != null) {
          http.cancel(false);
        }
      }
    }

    private void sendPing() {
      // HTTP/1.1 has no ping, so only its timeout ends an open request, as in the Python library.
      if (!openRequests.isEmpty()) {
        listener.onMessage(ResponseBatch.newBuilder().setShedFraction(shedFraction).build());
        return;
      }
      Future<FullHttpResponse> http = sockets.sendRequest(HttpCodec.createPing());
      http.addListener(
          _ -> {
            if (http.isSuccess()) {
              listener.onMessage(createBatch(http).build());
            } else {
              listener.onClose(Status.UNAVAILABLE.withCause(http.cause()), new Metadata());
            }
          });
    }

    @CanIgnoreReturnValue
    private Future<?> sendRequest(Request request) {
      Future<FullHttpResponse> http =
          sockets.sendRequestAfter(timeRequest, HttpCodec.encodeRequest(request));
      openRequests.put(request.getCallId(), http);
      http.addListener(
          _ -> {
            openRequests.remove(request.getCallId());
            if (http.cause() instanceof ConnectException refusal) {
              listener.onClose(Status.UNAVAILABLE.withCause(refusal), new Metadata());
              return;
            }
            var response = readResponse(request, http).toBuilder().setCallId(request.getCallId());
            listener.onMessage(createBatch(http).addResponses(response).build());
          });
      return http;
    }

    private ResponseBatch.Builder createBatch(Future<FullHttpResponse> http) {
      if (http.isSuccess()) {
        shedFraction = Float.parseFloat(http.getNow().headers().get("Wayline-Shed-Fraction", "0"));
      }
      return ResponseBatch.newBuilder().setShedFraction(shedFraction);
    }
  }

  /** A streamed read or write, as one HTTP request that is held in memory. */
  private final class TransferCall<I, O> extends BufferedCall<I, O> {
    private final Request.Builder request = Request.newBuilder();
    private final Executor executor;
    private final BiConsumer<Request.Builder, I> addMessage;
    private final Function<Response, O> getResult;

    TransferCall(
        CallOptions options,
        BiConsumer<Request.Builder, I> addMessage,
        Function<Response, O> getResult) {
      executor = requireNonNull(options.getExecutor());
      this.addMessage = addMessage;
      this.getResult = getResult;
    }

    @Override
    public void sendMessage(I message) {
      addMessage.accept(request, message);
    }

    @Override
    public void halfClose() {
      loop.execute(() -> sendRequest(request.build()));
    }

    private void sendRequest(Request whole) {
      Future<FullHttpResponse> http = sockets.sendRequest(HttpCodec.encodeRequest(whole));
      http.addListener(
          _ -> {
            Response response = readResponse(whole, http);
            executor.execute(() -> deliverResponse(response));
          });
    }

    private void deliverResponse(Response response) {
      Metadata trailers = new Metadata();
      if (response.hasFailure()) {
        trailers.put(Failures.TRAILER, response.getFailure());
      } else {
        listener.onMessage(getResult.apply(response));
      }
      listener.onClose(response.hasFailure() ? Status.UNKNOWN : Status.OK, trailers);
    }
  }
}
