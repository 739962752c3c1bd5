package dev.wayline.bench.load;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * Event loops that poll at most once a millisecond, so that one wake-up serves several sockets. See
 * journal/decisions/generator-cost.md.
 */
public final class PollingLoopGroup extends MultiThreadIoEventLoopGroup {
  private static final long POLL_INTERVAL_NANOS = 1_000_000;

  public PollingLoopGroup(int threadCount) {
    super(
        threadCount,
        new DefaultThreadFactory("generator-loop", /* daemon= */ true),
        NioIoHandler.newFactory());
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... args) {
    return new SingleThreadIoEventLoop(this, executor, factory) {
      private long lastPollNanos = System.nanoTime();

      @Override
      public ChannelFuture register(Channel channel) {
        channel.pipeline().addFirst(SourceAddresses.INSTANCE);
        return super.register(channel);
      }

      @Override
      protected int runIo() {
        if (!hasTasks()) {
          LockSupport.parkNanos(lastPollNanos + POLL_INTERVAL_NANOS - System.nanoTime());
        }
        lastPollNanos = System.nanoTime();
        return super.runIo();
      }
    };
  }
}
