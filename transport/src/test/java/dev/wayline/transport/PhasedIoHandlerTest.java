package dev.wayline.transport;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The next tick is years away, so whatever waits for it never happens. */
@Timeout(120)
final class PhasedIoHandlerTest {
  private static final long INTERVAL_DAYS = 10_000;

  private final Tick tick = new Tick(DAYS.toMillis(INTERVAL_DAYS));
  private final EventLoopGroup group = NettyTransport.createEventLoopGroup(2, "test", tick);
  private final EventLoop loop = group.next();
  private final EventLoop otherLoop = group.next();
  private final Semaphore readBytes = new Semaphore(0);
  private Socket sender;

  @BeforeEach
  void connect() throws Exception {
    tick.followStoreLatency(() -> Long.MAX_VALUE);
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      new Bootstrap()
          .group(loop)
          .channel(NettyTransport.getSocketChannelClass())
          .handler(
              new SimpleChannelInboundHandler<ByteBuf>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, ByteBuf data) {
                  readBytes.release(data.readableBytes());
                }
              })
          .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(64 << 10))
          .connect(listener.getLocalSocketAddress())
          .sync()
          .channel()
          .pipeline()
          .addFirst(BulkInputDetector.INSTANCE);
      sender = listener.accept();
    }
  }

  @AfterEach
  void close() throws Exception {
    sender.close();
    tick.activateUntil(System.nanoTime());
    group.forEach(executor -> executor.execute(Tick::requestPoll));
    group.shutdownGracefully(0, 5, SECONDS).sync();
  }

  @Test
  void idleLoopReadsInputWithoutATick() throws Exception {
    for (int index = 0; index < 3; index++) {
      sender.getOutputStream().write(1);
      readBytes.acquire();
    }
  }

  @Test
  void tasksAndTimersDoNotWaitForATick() throws Exception {
    startTicks();
    for (int index = 0; index < 1000; index++) {
      CompletableFuture.runAsync(() -> {}, loop)
          .thenRunAsync(() -> {}, otherLoop)
          .thenRunAsync(() -> {}, loop)
          .get();
    }
    assertThat(loop.schedule(() -> "ran", 5, MILLISECONDS).get()).isEqualTo("ran");
  }

  @Test
  void inputWaitsForATickUnlessAPollIsRequested() throws Exception {
    startTicks();
    sender.getOutputStream().write(1);
    assertThat(loop.schedule(readBytes::availablePermits, 100, MILLISECONDS).get()).isZero();

    CompletableFuture<Integer> readCount = new CompletableFuture<>();
    loop.execute(
        () -> {
          Tick.requestPoll();
          var _ = loop.schedule(() -> readCount.complete(readBytes.availablePermits()), 0, SECONDS);
        });

    assertThat(readCount.get()).isOne();
  }

  @Test
  void transferDoesNotWaitForATick() throws Exception {
    startTicks();
    loop.execute(Tick::reportTransfer);
    for (int index = 0; index < 3; index++) {
      sender.getOutputStream().write(1);
      readBytes.acquire();
    }
  }

  @Test
  void inputAfterALargeReadDoesNotWaitForATick() throws Exception {
    startTicks();
    sender.getOutputStream().write(new byte[BulkInputDetector.MIN_BULK_BYTES]);
    loop.execute(Tick::requestPoll);
    readBytes.acquire(BulkInputDetector.MIN_BULK_BYTES);

    sender.getOutputStream().write(1);

    readBytes.acquire();
  }

  @Test
  void fastStoreHasNoTickBesideABusyLoop() throws Exception {
    tick.followStoreLatency(() -> 20_000);
    startTicks();

    assertThat(tick.alignDelayNanos(100)).isEqualTo(MILLISECONDS.toNanos(100));
    assertThat(tick.computeFlushDelayNanos()).isEqualTo(1_000_000);
  }

  private void startTicks() throws Exception {
    tick.activateUntil(System.nanoTime() + DAYS.toNanos(1));
    // A loop notices at its next poll, which ends with the second timer.
    for (EventLoop started : new EventLoop[] {loop, otherLoop, loop, otherLoop}) {
      started.schedule(() -> {}, 10, MILLISECONDS).sync();
    }
  }
}
