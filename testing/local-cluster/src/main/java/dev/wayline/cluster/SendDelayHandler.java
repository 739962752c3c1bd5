package dev.wayline.cluster;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Delays a channel's writes and its close, and keeps their order when the delay changes. */
@SuppressWarnings("FutureReturnValueIgnored") // The promises carry the results.
final class SendDelayHandler extends ChannelOutboundHandlerAdapter {
  private final LongSupplier delayNanos;
  private final Queue<Runnable> delayedOperations = new ArrayDeque<>();
  private long lastDueNanos;

  SendDelayHandler(LongSupplier delayNanos) {
    this.delayNanos = delayNanos;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    runInOrder(context, () -> context.write(message, promise));
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    runInOrder(context, context::flush);
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    runInOrder(context, () -> context.close(promise));
  }

  private void runInOrder(ChannelHandlerContext context, Runnable operation) {
    long nanos = delayNanos.getAsLong();
    if (nanos == 0 && delayedOperations.isEmpty()) {
      operation.run();
      return;
    }
    long nowNanos = context.executor().ticker().nanoTime();
    lastDueNanos = Math.max(lastDueNanos, nowNanos + nanos);
    delayedOperations.add(operation);
    context
        .executor()
        .schedule(
            () -> delayedOperations.remove().run(), lastDueNanos - nowNanos, TimeUnit.NANOSECONDS);
  }
}
