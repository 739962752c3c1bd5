package dev.wayline.store;

import dev.wayline.transport.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.PromiseNotifier;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Opens channels to one endpoint: DNS, TCP and TLS. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's futures return themselves, for chaining.
final class Connector {
  private final Endpoint endpoint;
  private final @Nullable SslContext sslContext;
  private final int timeoutMillis;

  Connector(Endpoint endpoint, @Nullable SslContext sslContext, Duration timeout) {
    this.endpoint = endpoint;
    this.sslContext = sslContext;
    this.timeoutMillis = Math.toIntExact(timeout.toMillis());
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  /** Opens a channel whose decoded responses go to {@code handler}. */
  Future<Channel> openChannel(EventLoop loop, ChannelHandler handler) {
    Promise<Channel> promise = loop.newPromise();
    // The JDK's resolver blocks. It also caches, and merges concurrent lookups of one host.
    Thread.startVirtualThread(
        () -> {
          try {
            InetAddress[] addresses = InetAddress.getAllByName(endpoint.host());
            int index = ThreadLocalRandom.current().nextInt(addresses.length);
            if (!loop.isShuttingDown()) {
              connectToAddress(addresses[index], loop, handler, promise);
            }
          } catch (UnknownHostException | RuntimeException e) {
            promise.tryFailure(e);
          }
        });
    return promise;
  }

  private void connectToAddress(
      InetAddress address, EventLoop loop, ChannelHandler handler, Promise<Channel> promise) {
    ChannelFuture connected =
        new Bootstrap()
            .group(loop)
            .channel(NettyTransport.getSocketChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMillis)
            // A store may answer and close during an upload. Read that answer after the write
            // fails.
            .option(ChannelOption.AUTO_CLOSE, false)
            .handler(createInitializer(handler))
            .connect(address, endpoint.port());
    connected.addListener(
        _ -> {
          if (!connected.isSuccess()) {
            promise.setFailure(connected.cause());
          } else if (sslContext == null) {
            promise.setSuccess(connected.channel());
          } else {
            SslHandler tls = connected.channel().pipeline().get(SslHandler.class);
            PromiseNotifier.cascade(tls.handshakeFuture(), promise);
          }
        });
  }

  private ChannelHandler createInitializer(ChannelHandler handler) {
    return new ChannelInitializer<Channel>() {
      @Override
      protected void initChannel(Channel channel) {
        if (sslContext != null) {
          SslHandler tls = sslContext.newHandler(channel.alloc(), endpoint.host(), endpoint.port());
          tls.setHandshakeTimeoutMillis(timeoutMillis);
          channel.pipeline().addLast(tls);
        }
        HttpDecoderConfig config = new HttpDecoderConfig().setMaxChunkSize(Integer.MAX_VALUE);
        channel.pipeline().addLast(new HttpResponseDecoder(config), handler);
      }
    };
  }
}
