package dev.wayline.server;

import com.google.common.collect.Streams;
import com.sun.management.OperatingSystemMXBean;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.transport.Tick;
import dev.wayline.transport.UncaughtExceptions;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;

/** A Netty event loop as the core's {@link Loop}. */
final class NettyLoop implements Loop {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final long ORIGIN_NANOS = System.nanoTime();
  private static final int SEED_BYTES = 64;

  private final EventLoop eventLoop;
  private final TimerBuckets timers;
  private final RandomGenerator random;

  private volatile LongSupplier inputDelayMillis = () -> 0;

  private NettyLoop(EventLoop eventLoop, LongUnaryOperator toDelayNanos) {
    this.eventLoop = eventLoop;
    this.timers = new TimerBuckets(eventLoop, this::getMonotonicMillis, toDelayNanos);
    // Commit IDs and object names must never recur, so a 64-bit seed is too small.
    byte[] seed = new byte[SEED_BYTES];
    new SecureRandom().nextBytes(seed);
    this.random = RandomGeneratorFactory.of("L128X256MixRandom").create(seed);
  }

  static List<NettyLoop> wrapGroup(EventLoopGroup group) {
    return wrapGroup(group, TimeUnit.MILLISECONDS::toNanos);
  }

  /** {@code toDelayNanos} converts a timer's delay from milliseconds, and may lengthen it. */
  static List<NettyLoop> wrapGroup(EventLoopGroup group, LongUnaryOperator toDelayNanos) {
    return Streams.stream(group)
        .map(executor -> new NettyLoop((EventLoop) executor, toDelayNanos))
        .toList();
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public void execute(Runnable task) {
    eventLoop.execute(() -> UncaughtExceptions.runTask(task));
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    // The listener's timers of 1 ms also mean "after the next poll".
    if (delayMillis <= 1) {
      Tick.requestPoll();
    }
    return timers.scheduleTask(delayMillis, task);
  }

  @Override
  public long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - ORIGIN_NANOS);
  }

  @Override
  public long getCpuMillisPerCore() {
    return TimeUnit.NANOSECONDS.toMillis(SYSTEM.getProcessCpuTime())
        / SYSTEM.getAvailableProcessors();
  }

  /** {@code source} runs on this loop. */
  void setInputDelaySource(LongSupplier source) {
    inputDelayMillis = source;
  }

  @Override
  public long getInputDelayMillis() {
    return inputDelayMillis.getAsLong();
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }
}
