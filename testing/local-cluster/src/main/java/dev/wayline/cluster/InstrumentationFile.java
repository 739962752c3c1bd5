package dev.wayline.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Memory that a server's {@link SocketInstrumentation} shares with its {@link LocalCluster}. */
final class InstrumentationFile {
  static final String PATH_PROPERTY = "wayline.instrumentationFile";

  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final int SEND_DELAY_OFFSET = 0;
  private static final int SEGMENT_COUNT_OFFSET = Long.BYTES;

  private final ByteBuffer memory;

  InstrumentationFile(Path path) {
    try (var channel =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, 2L * Long.BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot map " + path, e);
    }
  }

  long getSendDelayNanos() {
    return (long) LONGS.getVolatile(memory, SEND_DELAY_OFFSET);
  }

  void setSendDelayNanos(long delayNanos) {
    LONGS.setVolatile(memory, SEND_DELAY_OFFSET, delayNanos);
  }

  long getSegmentCount() {
    return (long) LONGS.getVolatile(memory, SEGMENT_COUNT_OFFSET);
  }

  void addSegments(long segmentCount) {
    LONGS.getAndAdd(memory, SEGMENT_COUNT_OFFSET, segmentCount);
  }
}
