package dev.wayline.simulator.log;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Follows the active segment's records, and proves that they were synced. It is written after their
 * fsync and before any reply, and the next batch overwrites it:
 *
 * <pre>
 * zero, which is no record's size (4) | segment ID XOR a constant (8) | its own offset (4)
 * </pre>
 */
final class SyncMarker {
  static final int SIZE_BYTES = 16;
  private static final long MAGIC = 0x53594e43_4d41524bL;

  private SyncMarker() {}

  /** It needs no fsync of its own: a marker that a power failure loses only proves less. */
  static void writeMarker(Segment segment) throws IOException {
    ByteBuffer marker = ByteBuffer.allocate(SIZE_BYTES);
    marker.putInt(0).putLong(MAGIC ^ segment.id).putInt((int) segment.size).flip();
    while (marker.hasRemaining()) {
      segment.channel.write(marker, segment.size + marker.position());
    }
  }

  /**
   * Tries each offset after the position of {@code input}, since a record's size may be damaged.
   */
  static boolean hasLaterMarker(ByteBuffer input, Segment segment) {
    for (int offset = input.position() + 1; offset <= input.limit() - SIZE_BYTES; offset++) {
      if (input.getLong(offset + Integer.BYTES) == (MAGIC ^ segment.id)
          && input.getInt(offset + SIZE_BYTES - Integer.BYTES) == offset) {
        return true;
      }
    }
    return false;
  }
}
