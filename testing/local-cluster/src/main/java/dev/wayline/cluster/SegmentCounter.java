package dev.wayline.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.function.LongConsumer;

/**
 * Reads the segments that one socket has sent, bare acknowledgements included. Linux counts them
 * for a socket or a network namespace, but not for a process.
 */
final class SegmentCounter extends ChannelOutboundHandlerAdapter {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  /** The offset of {@code tcpi_segs_out} in {@code struct tcp_info}. */
  private static final int SEGMENT_COUNT_OFFSET = 136;

  private static final int INFO_BYTES = SEGMENT_COUNT_OFFSET + Integer.BYTES;

  @SuppressWarnings("restricted")
  private static final MethodHandle GETSOCKOPT =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getsockopt"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

  private final UnixChannel socket;
  private final LongConsumer increaseListener;
  private int previousCount;

  SegmentCounter(UnixChannel socket, LongConsumer increaseListener) {
    this.socket = socket;
    this.increaseListener = increaseListener;
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    sampleSocket();
    var _ = context.close(promise);
  }

  synchronized void sampleSocket() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(INFO_BYTES, Long.BYTES);
      MemorySegment length = arena.allocateFrom(JAVA_INT, INFO_BYTES);
      int status =
          (int) GETSOCKOPT.invokeExact(socket.fd().intValue(), IPPROTO_TCP, TCP_INFO, info, length);
      // A closed socket's descriptor may already belong to another one.
      if (status == 0 && socket.fd().isOpen()) {
        int count = info.get(JAVA_INT, SEGMENT_COUNT_OFFSET);
        increaseListener.accept(Integer.toUnsignedLong(count - previousCount));
        previousCount = count;
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read TCP_INFO of " + socket, e);
    }
  }
}
