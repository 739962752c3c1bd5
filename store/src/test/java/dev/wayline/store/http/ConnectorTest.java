package dev.wayline.store.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.transport.NettyTransport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Future;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A host has two loopback addresses, and the store listens on one. */
@Timeout(60)
final class ConnectorTest {
  private static final InetAddress SERVING = InetAddress.ofLiteral("127.0.0.2");
  private static final InetAddress REFUSING = InetAddress.ofLiteral("127.0.0.3");

  private final EventLoopGroup loops = NettyTransport.createEventLoopGroup(1, "connector-test");
  private final AddressSelector selector =
      new AddressSelector(() -> new InetAddress[] {REFUSING, SERVING});

  @AfterEach
  void stopLoops() {
    var _ = loops.shutdownGracefully();
  }

  @Test
  void connectsToTheNextAddressAndAvoidsTheFailedOne() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 100, SERVING)) {
      for (int count = 0; count < 40; count++) {
        Channel channel = openChannel(listener.getLocalPort()).get();
        assertThat(((InetSocketAddress) channel.remoteAddress()).getAddress()).isEqualTo(SERVING);
        channel.close().sync();
      }
    }

    for (int count = 0; count < 40; count++) {
      assertThat(selector.listAddresses()).containsExactly(SERVING, REFUSING);
    }
  }

  @Test
  void triesFailedAddressesIfNoOtherIsLeft() throws Exception {
    ServerSocket closed = new ServerSocket(0, 100, SERVING);
    closed.close();
    assertThat(openChannel(closed.getLocalPort()).await().cause())
        .isInstanceOf(ConnectException.class);

    try (ServerSocket listener = new ServerSocket(0, 100, SERVING)) {
      assertThat(openChannel(listener.getLocalPort()).get().isActive()).isTrue();
    }
  }

  private Future<Channel> openChannel(int port) {
    Endpoint endpoint = new Endpoint(false, "store.invalid", port, "store.invalid", "/bucket");
    return new Connector(endpoint, selector, null, Duration.ofSeconds(10))
        .openChannel(loops.next(), new ChannelInboundHandlerAdapter());
  }
}
