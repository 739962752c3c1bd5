package dev.wayline.store.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.wayline.transport.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.PromiseNotifier;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens channels to one endpoint: DNS, TCP and TLS. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's futures return themselves, for chaining.
final class Connector {
  private final Endpoint endpoint;
  private final AddressSelector selector;
  private final @Nullable SslContext sslContext;
  private final int timeoutMillis;

  Connector(
      Endpoint endpoint,
      AddressSelector selector,
      @Nullable SslContext sslContext,
      Duration timeout) {
    this.selector = selector;
    this.endpoint = endpoint;
    this.sslContext = sslContext;
    this.timeoutMillis = Math.toIntExact(timeout.toMillis());
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  /** Opens a channel whose input goes to {@code handler}. */
  Future<Channel> openChannel(EventLoop loop, ChannelHandler handler) {
    Promise<Channel> promise = loop.newPromise();
    // The JDK's resolver blocks. It also caches, and merges concurrent lookups of one host.
    Thread.startVirtualThread(
        () -> {
          try {
            List<InetAddress> addresses = selector.listAddresses();
            if (!loop.isShuttingDown()) {
              connectToFirst(addresses, System.nanoTime(), loop, handler, promise);
            }
          } catch (UnknownHostException | RuntimeException e) {
            promise.tryFailure(e);
          }
        });
    return promise;
  }

  /** Goes on with the next address while the timeout since {@code startNanos} has not passed. */
  private void connectToFirst(
      List<InetAddress> addresses,
      long startNanos,
      EventLoop loop,
      ChannelHandler handler,
      Promise<Channel> promise) {
    ChannelFuture connected =
        new Bootstrap()
            .group(loop)
            .channel(NettyTransport.getSocketChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMillis)
            // A store may answer and close during an upload. Read that answer after the write
            // fails.
            .option(ChannelOption.AUTO_CLOSE, false)
            // Most responses then take one read. The buffer is released before the next one.
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, 256 << 10))
            // The handlers are added once this address has accepted the connection.
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {}
                })
            .connect(addresses.getFirst(), endpoint.port());
    connected.addListener(
        _ -> {
          if (connected.isSuccess()) {
            promise.addListener(_ -> recordResult(addresses.getFirst(), promise));
            startProtocol(connected.channel(), handler, promise);
            return;
          }
          selector.recordFailure(addresses.getFirst());
          if (addresses.size() > 1
              && NANOSECONDS.toMillis(System.nanoTime() - startNanos) < timeoutMillis) {
            connectToFirst(
                addresses.subList(1, addresses.size()), startNanos, loop, handler, promise);
          } else {
            promise.setFailure(connected.cause());
          }
        });
  }

  private void recordResult(InetAddress address, Future<Channel> handshake) {
    if (!handshake.isSuccess()) {
      selector.recordFailure(address);
    }
  }

  private void startProtocol(Channel channel, ChannelHandler handler, Promise<Channel> promise) {
    channel.pipeline().addLast(handler);
    if (sslContext == null) {
      promise.setSuccess(channel);
      return;
    }
    SslHandler tls = sslContext.newHandler(channel.alloc(), endpoint.host(), endpoint.port());
    tls.setHandshakeTimeoutMillis(timeoutMillis);
    channel.pipeline().addFirst(tls);
    PromiseNotifier.cascade(tls.handshakeFuture(), promise);
  }
}
