package dev.wayline.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** Daemon I/O threads that any number of clients share. Each client runs on one of them. */
public final class EventLoops implements AutoCloseable {
  private final EventLoopGroup group;

  /** Creates {@code threadCount} event loops. Each thread starts when it is first used. */
  public EventLoops(int threadCount) {
    this(
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("wayline-client", /* daemon= */ true),
            NioIoHandler.newFactory()));
  }

  /** Uses {@code group}, whose loops must support NIO channels. {@link #close} shuts it down. */
  public EventLoops(EventLoopGroup group) {
    this.group = group;
  }

  static EventLoops getDefault() {
    return DefaultHolder.INSTANCE;
  }

  EventLoop selectLoop() {
    return group.next();
  }

  /** Stops the threads. Close the clients first. */
  @Override
  public void close() {
    group.shutdownGracefully(100, 2_000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
  }

  private static final class DefaultHolder {
    static final EventLoops INSTANCE =
        new EventLoops(Math.min(4, Runtime.getRuntime().availableProcessors()));
  }
}
