package dev.wayline.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/** The process's Netty transport: epoll where it is available, and NIO otherwise. */
public final class NettyTransport {
  private NettyTransport() {}

  public static EventLoopGroup createEventLoopGroup(int threadCount, String threadNamePrefix) {
    return createEventLoopGroup(threadCount, threadNamePrefix, new Tick());
  }

  public static EventLoopGroup createEventLoopGroup(
      int threadCount, String threadNamePrefix, Tick tick) {
    var transport = Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(threadNamePrefix),
        executor -> new PhasedIoHandler(transport.newHandler(executor), tick));
  }

  public static Class<? extends SocketChannel> getSocketChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }
}
