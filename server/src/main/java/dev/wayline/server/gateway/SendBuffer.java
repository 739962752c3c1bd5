package dev.wayline.server.gateway;

import dev.wayline.core.port.Loop;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.transport.Tick;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import java.util.function.Function;

/**
 * Counts the responses of one stream or connection until the socket has taken them, and reports a
 * client that does not read them. That takes only two seconds while memory is short.
 */
public final class SendBuffer {
  private static final long CHECK_INTERVAL_MILLIS = 1000;
  private static final int MAX_IDLE_CHECK_COUNT_IF_SHORT = 2;
  private static final double SHORTAGE_FRACTION = 0.4;

  /** The unit in which a client's progress is observed. */
  public static final int SLICE_BYTES = 256 << 10;

  private final Loop loop;
  private final MemoryPool pool;
  private final MemoryPool.Reservation reservation;
  private final long timeoutMillis;
  private final Runnable onStall;

  /** Counts checks instead of time, so that a pause of this server fails no client. */
  private int idleCheckCount;

  private boolean isCheckScheduled;

  SendBuffer(Loop loop, MemoryPool pool, long timeoutMillis, Runnable onStall) {
    this.loop = loop;
    this.pool = pool;
    this.reservation = pool.openReservation();
    this.timeoutMillis = timeoutMillis;
    this.onStall = onStall;
  }

  /** Counts responses that are not encoded yet. A negative count releases them. */
  public void addBytes(long byteCount) {
    reservation.addBytes(byteCount);
  }

  /** Passes {@code data} to {@code writer}. It counts until its write succeeds or fails. */
  public void writeBytes(ByteBuf data, Function<ByteBuf, ChannelFuture> writer) {
    boolean hasBacklog = reservation.getReservedBytes() > 0;
    int byteCount = data.readableBytes();
    while (data.readableBytes() > SLICE_BYTES) {
      Tick.reportTransfer();
      writer
          .apply(data.readRetainedSlice(SLICE_BYTES))
          .addListener(
              _ -> {
                idleCheckCount = 0;
                Tick.reportTransfer();
              });
    }
    ChannelFuture written = writer.apply(data);
    if (written.isDone()) {
      // The usual case needs no access to the pool, which all loops share.
      idleCheckCount = 0;
    } else {
      reservation.addBytes(byteCount);
      written.addListener(
          _ -> {
            idleCheckCount = 0;
            reservation.addBytes(-byteCount);
          });
    }
    if (hasBacklog && !pool.hasSpace(0, 1)) {
      onStall.run();
    } else {
      scheduleCheck();
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && reservation.getReservedBytes() > 0) {
      isCheckScheduled = true;
      loop.schedule(Math.min(CHECK_INTERVAL_MILLIS, timeoutMillis), this::checkProgress);
    }
  }

  private void checkProgress() {
    isCheckScheduled = false;
    if (reservation.getReservedBytes() == 0) {
      return;
    }
    if (idleCheckCount * CHECK_INTERVAL_MILLIS >= timeoutMillis
        || (idleCheckCount >= MAX_IDLE_CHECK_COUNT_IF_SHORT
            && !pool.hasSpace(0, SHORTAGE_FRACTION))) {
      onStall.run();
    } else {
      idleCheckCount++;
      scheduleCheck();
    }
  }
}
