package dev.wayline.server;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.wayline.server.connection.AcceptFilter;
import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.connection.ConnectionLimit;
import dev.wayline.server.connection.ConnectionManager;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.metrics.Metrics;
import dev.wayline.server.security.Tls;
import dev.wayline.transport.BulkInputDetector;
import dev.wayline.transport.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Accepts the connections on the server's port, and sets up their sockets and TLS. */
final class Listener extends ChannelInitializer<Channel> {
  private static final int KEEPALIVE_IDLE_SECONDS = 30;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 5;
  private static final int KEEPALIVE_PROBE_COUNT = 4;
  private static final long MAX_UNSENT_KERNEL_BYTES = 128 << 10;

  private final ServerConfig config;
  private final AcceptFilter acceptFilter;
  private final ImmutableMap<EventLoop, ConnectionManager> managers;
  private final Function<ClientConnection, ChannelHandler> createHandler;

  Listener(
      ServerConfig config,
      Semaphore permits,
      ImmutableMap<EventLoop, Gateway> gateways,
      Metrics metrics,
      Function<ClientConnection, ChannelHandler> createHandler) {
    this.config = config;
    this.createHandler = createHandler;
    int maxExcessCount = ConnectionLimit.computeExcessCount();
    this.acceptFilter =
        new AcceptFilter(permits, maxExcessCount, channel -> getManager(channel).detectStall());
    this.managers =
        ImmutableMap.copyOf(
            Maps.transformValues(
                gateways,
                gateway ->
                    new ConnectionManager(
                        gateway.getLoop(),
                        gateways.size(),
                        permits,
                        maxExcessCount,
                        config.memory().getInputBudgetBytes(),
                        config.meanConnectionAgeMillis(),
                        metrics)));
  }

  Channel bindPort(EventLoopGroup group) throws IOException {
    ChannelFuture result =
        new ServerBootstrap()
            .group(group)
            .channel(NettyTransport.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            // One read empties the backlog, so no connection outlasts a stall in it.
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    // Netty's epoll transport would otherwise stop after one connection.
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(1 << 16))
            .handler(acceptFilter)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(this)
            .bind(config.listenAddress())
            .awaitUninterruptibly();
    if (!result.isSuccess()) {
      throw new IOException(result.cause());
    }
    return result.channel();
  }

  @Override
  protected void initChannel(Channel channel) {
    ConnectionManager manager = getManager(channel);
    manager.runAfterPoll(acceptFilter::recordFirstPoll);
    ClientConnection connection = manager.addConnection(channel);
    if (manager.detectStall()) {
      connection.abort();
      return;
    }
    Tls tls = config.security().tls();
    if (tls == null) {
      startReading(connection);
    } else {
      manager.queueHandshake(
          connection,
          () -> {
            channel.pipeline().addLast(new TlsRecordAligner(connection, tls));
            startReading(connection);
          });
    }
  }

  /** After the loss of a server, its holders' renewals wait behind these handshakes. */
  void reportHandshakeDelay(NettyLoop loop) {
    loop.setInputDelaySource(
        requireNonNull(managers.get(loop.getEventLoop()))::getHandshakeDelayMillis);
  }

  private void startReading(ClientConnection connection) {
    Channel channel = connection.getChannel();
    configureSocket(channel.config());
    channel.pipeline().addFirst(BulkInputDetector.INSTANCE);
    channel.pipeline().addLast(createHandler.apply(connection));
    channel.config().setAutoRead(true);
  }

  private static void configureSocket(ChannelConfig socket) {
    // Ends the waits of a client whose host has vanished.
    socket.setOption(ChannelOption.SO_KEEPALIVE, true);
    socket.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
    socket.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
    socket.setOption(EpollChannelOption.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT);
    // Otherwise the kernel buffers 4 MiB for each slow reader.
    socket.setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES);
  }

  private ConnectionManager getManager(Channel channel) {
    return requireNonNull(managers.get(channel.eventLoop()));
  }
}
