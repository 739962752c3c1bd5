package dev.wayline.bench.load;

import com.google.common.base.StandardSystemProperty;
import com.google.common.net.InetAddresses;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Gives the sockets to a local server different source addresses, as a fleet of machines has. From
 * one address, Linux needs milliseconds to find a free port. See
 * journal/measurements/fleet-http.md.
 */
@ChannelHandler.Sharable
final class SourceAddresses extends ChannelOutboundHandlerAdapter {
  static final SourceAddresses INSTANCE = new SourceAddresses();

  /** Other systems assign only 127.0.0.1 to the loopback interface. */
  private static final boolean IS_LINUX = "Linux".equals(StandardSystemProperty.OS_NAME.value());

  private static final int FIRST_ADDRESS = 0x7F01_0000;
  private static final int END_ADDRESS = 0x7FFF_0000;

  /** Above the ephemeral range, because {@code connect} skips every port that is bound. */
  private static final int FIRST_PORT = 61_000;

  private static final int END_PORT = 65_536;

  private SourceAddresses() {}

  /** A rare duplicate fails one attempt. */
  @Override
  public void connect(
      ChannelHandlerContext context,
      SocketAddress remoteAddress,
      @Nullable SocketAddress localAddress,
      ChannelPromise promise) {
    context.pipeline().remove(this);
    boolean isLocal =
        IS_LINUX
            && remoteAddress instanceof InetSocketAddress server
            && server.getHostString().equals("127.0.0.1");
    var _ = context.connect(remoteAddress, isLocal ? drawAddress() : localAddress, promise);
  }

  private static InetSocketAddress drawAddress() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return new InetSocketAddress(
        InetAddresses.fromInteger(random.nextInt(FIRST_ADDRESS, END_ADDRESS)),
        random.nextInt(FIRST_PORT, END_PORT));
  }
}
