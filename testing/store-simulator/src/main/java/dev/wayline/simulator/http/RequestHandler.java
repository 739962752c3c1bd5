package dev.wayline.simulator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.wayline.simulator.control.ControlProtocol;
import dev.wayline.simulator.http.RequestAggregator.CompleteRequest;
import dev.wayline.simulator.log.ObjectLog;
import dev.wayline.simulator.model.SimulatedStore;
import dev.wayline.simulator.model.StoreReply;
import dev.wayline.simulator.model.StoreReply.Failure;
import dev.wayline.simulator.model.StoreRequest;
import dev.wayline.simulator.model.TagKind;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs the requests of one connection, one at a time. */
final class RequestHandler extends ChannelInboundHandlerAdapter {
  /** Hashing a larger payload would delay the loop's other requests by over half a millisecond. */
  private static final int MAX_INLINE_HASH_BYTES = 256 << 10;

  private static final int MAX_REQUESTS_PER_CONNECTION = 100;

  private final SocketChannel channel;
  private final SimulatorOptions options;
  private final SimulatedStore store;
  private final @Nullable ObjectLog log;
  private final Executor workers;
  private final LoopScheduler scheduler;
  private boolean hasRequestInFlight;
  private int responseCount;
  private long dateSecond = Long.MIN_VALUE;
  private String dateText = "";

  RequestHandler(
      SocketChannel channel,
      SimulatorOptions options,
      SimulatedStore store,
      @Nullable ObjectLog log,
      Executor workers) {
    this.channel = channel;
    this.options = options;
    this.store = store;
    this.log = log;
    this.workers = workers;
    this.scheduler = new LoopScheduler(channel.eventLoop());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    CompleteRequest request = (CompleteRequest) message;
    if (hasRequestInFlight) {
      // With pipelining, a reply could overtake an earlier one and be attributed to its request.
      request.payload().release();
      closeConnection();
      return;
    }
    hasRequestInFlight = true;
    if (request.payload().readableBytes() > MAX_INLINE_HASH_BYTES || isControl(request.http())) {
      workers.execute(() -> handleRequest(request));
    } else {
      handleRequest(request);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      context.fireExceptionCaught(cause);
    }
    closeConnection();
  }

  private void handleRequest(CompleteRequest request) {
    HttpRequest http = request.http();
    try {
      if (isControl(http)) {
        sendResponse(http, runControlOperation(http, request.payload()));
      } else {
        submitRequest(new S3Request(http), request.payload());
      }
    } catch (S3Exception e) {
      sendResponse(http, S3Responses.encodeError(e.status, e.code, String.valueOf(e.getMessage())));
    } catch (IllegalArgumentException e) {
      String message = String.valueOf(e.getMessage());
      sendResponse(http, S3Responses.encodeError(400, "InvalidArgument", message));
    } catch (RuntimeException e) {
      channel.pipeline().fireExceptionCaught(e);
    } finally {
      request.payload().release();
    }
  }

  private static boolean isControl(HttpRequest http) {
    return http.uri().startsWith(ControlProtocol.PATH_PREFIX);
  }

  private FullHttpResponse runControlOperation(HttpRequest http, ByteBuf payload) {
    if (!options.allowsRemoteControl()
        && !channel.remoteAddress().getAddress().isLoopbackAddress()) {
      throw new S3Exception(403, "AccessDenied", "remote control needs --allow-remote-control");
    }
    if (!http.method().equals(HttpMethod.POST)) {
      throw new S3Exception(405, "MethodNotAllowed", "expected POST, but got " + http.method());
    }
    String operation = http.uri().substring(ControlProtocol.PATH_PREFIX.length());
    String result = ControlProtocol.runOperation(store, operation, payload.toString(UTF_8));
    return S3Responses.createTextResponse(200, "application/json", result);
  }

  private void submitRequest(S3Request request, ByteBuf payload) {
    HttpRequest http = request.http;
    if (options.tls() != null && channel.pipeline().get(SslHandler.class) == null) {
      throw new S3Exception(403, "AccessDenied", "this store needs TLS");
    }
    FullHttpResponse session =
        request.isOnDirectoryBucket()
            ? DirectoryBuckets.applyProtocol(request, getWallMillis())
            : null;
    if (session != null) {
      sendResponse(http, session);
      return;
    }
    if (request.isBucketCheck()) {
      sendResponse(http, S3Responses.createResponse(200, Unpooled.EMPTY_BUFFER));
      return;
    }
    String md5 =
        http.method().equals(HttpMethod.GET)
            ? null
            : PayloadVerifier.verifyPayload(
                http.headers(),
                payload,
                options.tagKind() == TagKind.MD5,
                store.getFaults().ignoresChecksums());
    StoreRequest storeRequest = request.toStoreRequest(payload, md5);
    store.submitRequest(
        request.getCaller(),
        storeRequest,
        scheduler,
        reply -> {
          Runnable send = () -> sendReply(request, storeRequest, reply);
          if (log == null) {
            runOnLoop(send);
          } else {
            log.runWhenDurable(reply, () -> runOnLoop(send));
          }
        });
  }

  private void sendReply(S3Request request, StoreRequest storeRequest, StoreReply reply) {
    try {
      if (reply == Failure.CONNECTION_RESET) {
        closeConnection();
      } else if (reply != Failure.NO_REPLY) {
        sendResponse(
            request.http, S3Responses.encodeReply(request, storeRequest, reply, channel.alloc()));
      }
    } catch (RuntimeException e) {
      channel.pipeline().fireExceptionCaught(e);
    }
  }

  private long getWallMillis() {
    return System.currentTimeMillis() + store.getFaults().getClockOffsetMillis();
  }

  private String formatDate() {
    long wallMillis = getWallMillis();
    if (wallMillis / 1000 != dateSecond) {
      dateSecond = wallMillis / 1000;
      dateText = DateFormatter.format(Date.from(Instant.ofEpochSecond(dateSecond)));
    }
    return dateText;
  }

  private void sendResponse(HttpRequest http, FullHttpResponse response) {
    runOnLoop(
        () -> {
          responseCount++;
          response.headers().set(HttpHeaderNames.DATE, formatDate());
          options.responseHeaders().forEach(response.headers()::set);
          boolean isLast =
              options.closesConnections()
                  && (responseCount == MAX_REQUESTS_PER_CONNECTION
                      || response.status().code() == 503);
          if (HttpUtil.isKeepAlive(http) && !isLast) {
            hasRequestInFlight = false;
            var _ = channel.writeAndFlush(response, channel.voidPromise());
          } else {
            HttpUtil.setKeepAlive(response, false);
            channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
          }
        });
  }

  private void runOnLoop(Runnable task) {
    if (channel.eventLoop().inEventLoop()) {
      task.run();
    } else {
      channel.eventLoop().execute(task);
    }
  }

  private void closeConnection() {
    var _ = channel.close();
  }
}
