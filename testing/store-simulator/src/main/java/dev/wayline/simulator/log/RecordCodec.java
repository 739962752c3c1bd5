package dev.wayline.simulator.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import dev.wayline.simulator.model.ObjectSummary;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes entries through a write buffer, and decodes them. A record is big-endian:
 *
 * <pre>
 * record size (4) | synced size of the segment (4) | sequence (8) | modified Unix ms (8)
 * | body size, -1 for a tombstone (4) | name size (2) | tag size (2) | name | tag | body
 * | checksum (4)
 * </pre>
 *
 * The checksum is the CRC32C of the other fields, XOR the segment's ID. A record that remains from
 * an earlier use of the file is therefore never valid.
 */
final class RecordCodec {
  private static final int HEADER_BYTES = 32;
  static final int CHECKSUM_BYTES = 4;

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(512 << 10);
  private final ByteBuffer zeros = ByteBuffer.allocateDirect(256 << 10);
  private final CRC32C checksum = new CRC32C();

  static int getRecordSize(LogEntry entry) {
    return HEADER_BYTES
        + Utf8.encodedLength(entry.object.name())
        + entry.object.tag().length()
        + entry.getSize()
        + CHECKSUM_BYTES;
  }

  /** Consumes the next record, or returns null and consumes nothing if it is short or corrupt. */
  static @Nullable LogEntry decodeRecord(ByteBuffer input, Segment segment) {
    int start = input.position();
    if (!isValidRecord(input, start, segment)) {
      return null;
    }
    input.position(start + 2 * Integer.BYTES);
    long sequence = input.getLong();
    long modifiedMillis = input.getLong();
    int size = input.getInt();
    byte[] name = new byte[input.getChar()];
    byte[] tag = new byte[input.getChar()];
    input.get(name).get(tag).position(start + input.getInt(start));
    var object =
        new ObjectSummary(new String(name, UTF_8), size, new String(tag, UTF_8), modifiedMillis);
    return new LogEntry(sequence, object, null);
  }

  /** Returns whether a later record proves that the invalid one at the position was once synced. */
  static boolean isCorruptAfterSync(ByteBuffer input, Segment segment) {
    for (int start = input.position(); fitsRecord(input, start); start += input.getInt(start)) {
      if (isValidRecord(input, start, segment)
          && input.getInt(start + Integer.BYTES) > input.position()) {
        return true;
      }
    }
    return false;
  }

  private static boolean fitsRecord(ByteBuffer input, int start) {
    int remaining = input.limit() - start;
    return remaining > HEADER_BYTES
        && input.getInt(start) >= HEADER_BYTES + CHECKSUM_BYTES
        && input.getInt(start) <= remaining;
  }

  private static boolean isValidRecord(ByteBuffer input, int start, Segment segment) {
    if (!fitsRecord(input, start)) {
      return false;
    }
    int length = input.getInt(start) - CHECKSUM_BYTES;
    CRC32C actual = new CRC32C();
    actual.update(input.slice(start, length));
    return (int) (actual.getValue() ^ segment.id) == input.getInt(start + length);
  }

  /** Appends a record to {@code segment} by the next flush, and returns its body's position. */
  long encodeRecord(LogEntry entry, Segment segment) throws IOException {
    ObjectSummary object = entry.object;
    byte[] name = object.name().getBytes(UTF_8);
    byte[] tag = object.tag().getBytes(UTF_8);
    ByteBuffer header = reserveBytes(HEADER_BYTES + name.length + tag.length, segment);
    header.putInt(getRecordSize(entry)).putInt((int) segment.syncedSize);
    header.putLong(entry.sequence).putLong(object.modifiedMillis()).putInt(object.size());
    header.putChar((char) name.length).putChar((char) tag.length).put(name).put(tag);
    checksum.reset();
    checksum.update(header.flip());
    long bodyPosition = segment.size;
    for (int offset = 0; offset < entry.getSize(); offset += buffer.capacity()) {
      ByteBuffer part =
          reserveBytes(Math.min(buffer.capacity(), entry.getSize() - offset), segment);
      entry.read(offset, part);
      checksum.update(part.flip());
    }
    reserveBytes(CHECKSUM_BYTES, segment).putInt((int) (checksum.getValue() ^ segment.id));
    return bodyPosition;
  }

  void flushBuffer(Segment segment) throws IOException {
    buffer.flip();
    while (buffer.hasRemaining()) {
      segment.channel.write(buffer, segment.size - buffer.remaining());
    }
    // Growing the file costs the fsync a file system commit, so small writes grow it in advance.
    if (segment.size > segment.fileSize && buffer.limit() <= zeros.capacity() / 8) {
      segment.fileSize = segment.size + segment.channel.write(zeros.clear(), segment.size);
    }
    buffer.clear();
  }

  private ByteBuffer reserveBytes(int count, Segment segment) throws IOException {
    if (buffer.remaining() < count) {
      flushBuffer(segment);
    }
    ByteBuffer reserved = buffer.slice(buffer.position(), count);
    buffer.position(buffer.position() + count);
    segment.size += count;
    return reserved;
  }
}
