package dev.wayline.bench.http;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keep-alive HTTP/1.1 sockets to one server, one for each open request. Confined to the loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's futures return themselves, for chaining.
final class SocketPool {
  private final EventLoop loop;
  private final Semaphore permits;
  private final InetSocketAddress serverAddress;
  private final Bootstrap bootstrap;
  private final HttpHeaders commonHeaders = new DefaultHttpHeaders();
  private final ChannelGroup sockets;
  private final Deque<Channel> idleSockets = new ArrayDeque<>();

  SocketPool(String address, EventLoop loop, SocketSettings settings) {
    SslContext tls = settings.tls();
    String bearerToken = settings.bearerToken();
    permits = settings.permits();
    this.loop = loop;
    sockets = new DefaultChannelGroup(loop, /* stayClosed= */ true);
    commonHeaders.set(HttpHeaderNames.HOST, address);
    if (bearerToken != null) {
      commonHeaders.set(HttpHeaderNames.AUTHORIZATION, "Bearer " + bearerToken);
    }
    HostAndPort server = HostAndPort.fromString(address);
    serverAddress = InetSocketAddress.createUnresolved(server.getHost(), server.getPort());
    bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true);
    bootstrap.handler(
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel socket) {
            if (tls != null) {
              socket
                  .pipeline()
                  .addLast(tls.newHandler(socket.alloc(), server.getHost(), server.getPort()));
            }
            socket
                .pipeline()
                .addLast(
                    new HttpClientCodec(),
                    new HttpObjectAggregator(Integer.MAX_VALUE),
                    new ResponseHandler());
            sockets.add(socket);
          }
        });
  }

  /**
   * The response is valid only inside the future's listeners. Cancelling closes the socket. Without
   * a permit for a socket, the request is not sent and fails with {@link
   * RejectedExecutionException}.
   */
  Future<FullHttpResponse> sendRequest(FullHttpRequest request) {
    Promise<FullHttpResponse> response = loop.newPromise();
    startRequest(request, response);
    return response;
  }

  /** As {@link #sendRequest}, once {@code predecessor} has ended and so has freed its socket. */
  Future<FullHttpResponse> sendRequestAfter(Future<?> predecessor, FullHttpRequest request) {
    if (predecessor.isDone()) {
      return sendRequest(request);
    }
    Promise<FullHttpResponse> response = loop.newPromise();
    predecessor.addListener(
        _ -> {
          if (!response.isCancelled()) {
            startRequest(request, response);
          }
        });
    return response;
  }

  private void startRequest(FullHttpRequest request, Promise<FullHttpResponse> response) {
    ChannelFuture connection = acquireSocket();
    if (connection == null) {
      response.tryFailure(
          new RejectedExecutionException("the generator has reached its open-file limit"));
      return;
    }
    request.headers().add(commonHeaders);
    Channel socket = connection.channel();
    connection.addListener(
        _ -> {
          if (connection.isSuccess()) {
            socket.pipeline().get(ResponseHandler.class).response = response;
            socket.writeAndFlush(request);
          } else {
            response.tryFailure(connection.cause());
          }
        });
    response.addListener(
        _ -> {
          if (response.isSuccess() && HttpUtil.isKeepAlive(response.getNow())) {
            idleSockets.push(socket);
          } else {
            socket.close();
          }
        });
  }

  void closeSockets() {
    sockets.close();
  }

  private @Nullable ChannelFuture acquireSocket() {
    for (Channel socket; (socket = idleSockets.poll()) != null; ) {
      if (socket.isActive()) {
        return socket.newSucceededFuture();
      }
    }
    if (!permits.tryAcquire()) {
      return null;
    }
    ChannelFuture connection = bootstrap.connect(serverAddress);
    connection.channel().closeFuture().addListener(_ -> releasePermitAfterSelect());
    return connection;
  }

  /** NIO keeps a closed socket's descriptor until the loop's next select. */
  private void releasePermitAfterSelect() {
    // The loop always selects between a task and a timer that this task has scheduled.
    loop.execute(() -> loop.schedule(() -> permits.release(), 0, TimeUnit.NANOSECONDS));
  }

  private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    private @Nullable Promise<FullHttpResponse> response;

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
      if (message.decoderResult().isSuccess()) {
        requireNonNull(response).trySuccess(message);
      } else {
        exceptionCaught(context, message.decoderResult().cause());
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      exceptionCaught(context, new ClosedChannelException());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (response != null) {
        response.tryFailure(cause);
      }
      context.close();
    }
  }
}
