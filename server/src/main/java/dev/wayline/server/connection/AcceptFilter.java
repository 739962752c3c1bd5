package dev.wayline.server.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * Paces the accepts of a full server. Otherwise a burst would use up the file descriptors on its
 * way to the loops, and replace excess connections whose requests have not been read yet.
 */
public final class AcceptFilter extends ChannelInboundHandlerAdapter {
  /** The kernel's backlog hides a request's age, so after this time it is emptied by refusals. */
  private static final long MAX_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Semaphore permits;
  private final int maxUnreadExcessCount;
  private final Predicate<Channel> detectStall;
  private final AtomicInteger unreadCount = new AtomicInteger();
  private boolean hasBacklog;
  private long backlogSinceNanos;

  /** {@code detectStall} says whether a listening channel's loop has just been stalled. */
  public AcceptFilter(Semaphore permits, int maxExcessCount, Predicate<Channel> detectStall) {
    this.permits = permits;
    this.maxUnreadExcessCount = maxExcessCount / 2;
    this.detectStall = detectStall;
  }

  /** Call this, on any thread, once an accepted connection's loop has polled it. */
  public void recordFirstPoll() {
    unreadCount.decrementAndGet();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    if (detectStall.test(context.channel()) || (isFull() && isBacklogOverdue())) {
      ((Channel) accepted).unsafe().closeForcibly();
      return;
    }
    unreadCount.incrementAndGet();
    context.fireChannelRead(accepted);
    if (isFull() && !isBacklogOverdue()) {
      backlogSinceNanos = hasBacklog ? backlogSinceNanos : System.nanoTime();
      hasBacklog = true;
      context.channel().config().setAutoRead(false);
      runAfterPoll(context, () -> resumeWhenPolled(context));
    }
  }

  private void resumeWhenPolled(ChannelHandlerContext context) {
    ChannelConfig listener = context.channel().config();
    if (isFull() && !isBacklogOverdue()) {
      runAfterPoll(context, () -> resumeWhenPolled(context));
    } else {
      listener.setAutoRead(true);
      // A read that has not paused again has emptied the backlog.
      runAfterPoll(context, () -> hasBacklog &= !listener.isAutoRead());
    }
  }

  private static void runAfterPoll(ChannelHandlerContext context, Runnable task) {
    var _ = context.executor().schedule(task, 1, TimeUnit.MILLISECONDS);
  }

  private boolean isFull() {
    return unreadCount.get() - maxUnreadExcessCount >= permits.availablePermits();
  }

  private boolean isBacklogOverdue() {
    return hasBacklog && System.nanoTime() - backlogSinceNanos >= MAX_BACKLOG_NANOS;
  }
}
