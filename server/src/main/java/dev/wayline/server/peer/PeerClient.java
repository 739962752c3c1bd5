package dev.wayline.server.peer;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.net.HostAndPort;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.transport.BulkInputDetector;
import dev.wayline.transport.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections to other servers. Each is opened by the first call that needs it. */
final class PeerClient implements PeerTransport {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerClient.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** After a connection fails, calls to its address fail at once for this time. */
  private static final int RECONNECT_DELAY_MILLIS = 50;

  /** Limits the log to a line a minute for a failure that recurs up to 20 times a second. */
  private static final Map<String, String> LOGGED_FAILURES =
      CacheBuilder.newBuilder()
          .expireAfterWrite(Duration.ofMinutes(1))
          .<String, String>build()
          .asMap();

  private final EventLoop eventLoop;
  private final SecurityConfig security;
  private final Consumer<String> onRemoved;
  private final Map<String, OutboundConnection> connections = new HashMap<>();

  /** {@code onRemoved} receives each address that no longer has a connection. */
  PeerClient(EventLoop eventLoop, SecurityConfig security, Consumer<String> onRemoved) {
    this.onRemoved = onRemoved;
    this.eventLoop = eventLoop;
    this.security = security;
  }

  @Override
  public Cancellable call(String address, PeerRequest request, Callback callback) {
    return connections.computeIfAbsent(address, this::openConnection).startCall(request, callback);
  }

  private OutboundConnection openConnection(String address) {
    OutboundConnection connection =
        new OutboundConnection(eventLoop, security, reason -> onFailure(address, reason));
    // Name resolution blocks, so it must not run on the loop.
    Thread.startVirtualThread(
        () -> {
          try {
            resolveAndConnect(HostAndPort.fromString(address), connection);
          } catch (UnknownHostException
              | IllegalArgumentException
              | IllegalStateException exception) {
            eventLoop.execute(() -> connection.failCalls(exception.toString()));
          }
        });
    return connection;
  }

  @SuppressWarnings("AddressSelection") // An address names one server.
  private void resolveAndConnect(HostAndPort address, OutboundConnection connection)
      throws UnknownHostException {
    new Bootstrap()
        .group(eventLoop)
        .channel(NettyTransport.getSocketChannelClass())
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(BulkInputDetector.INSTANCE);
                if (security.tls() != null) {
                  channel.pipeline().addLast(security.tls().createPeerHandler(channel, address));
                }
                channel.pipeline().addLast(connection);
              }
            })
        .connect(InetAddress.getByName(address.getHost()), address.getPort())
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                // The listener runs on another thread when no socket could be created.
                eventLoop.execute(
                    () -> connection.failCalls(Throwables.getRootCause(result.cause()).toString()));
              }
            });
  }

  private void onFailure(String address, String reason) {
    if (LOGGED_FAILURES.putIfAbsent(address + " " + reason, reason) == null) {
      LOGGER
          .atWarn()
          .addKeyValue("peer", address)
          .addKeyValue("reason", reason)
          .log("Peer connection failed");
    }
    var _ =
        eventLoop.schedule(
            () -> {
              connections.remove(address);
              onRemoved.accept(address);
            },
            RECONNECT_DELAY_MILLIS,
            TimeUnit.MILLISECONDS);
  }
}
