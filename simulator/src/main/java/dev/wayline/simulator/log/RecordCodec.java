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
 * sequence (8) | modified Unix ms (8) | body size, -1 for a tombstone (4) | name size (2)
 * | tag size (2) | name | tag | body | checksum (4)
 * </pre>
 *
 * The checksum is the CRC32C of the other fields, XOR the segment's ID. A record that remains from
 * an earlier use of the file is therefore never valid.
 */
final class RecordCodec {
  private static final int HEADER_BYTES = 24;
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
    ByteBuffer record = input.slice();
    if (record.remaining() < HEADER_BYTES) {
      return null;
    }
    long sequence = record.getLong();
    long modifiedMillis = record.getLong();
    int size = record.getInt();
    byte[] name = new byte[record.getChar()];
    byte[] tag = new byte[record.getChar()];
    long end = (long) HEADER_BYTES + name.length + tag.length + Math.max(0, size);
    if (end + CHECKSUM_BYTES > record.limit()) {
      return null;
    }
    CRC32C actual = new CRC32C();
    actual.update(record.slice(0, (int) end));
    if ((int) (actual.getValue() ^ segment.id) != record.getInt((int) end)) {
      return null;
    }
    record.get(name).get(tag);
    input.position(input.position() + (int) end + CHECKSUM_BYTES);
    var object =
        new ObjectSummary(new String(name, UTF_8), size, new String(tag, UTF_8), modifiedMillis);
    return new LogEntry(sequence, object, null);
  }

  /** Appends a record to {@code segment} by the next flush, and returns its body's position. */
  long encodeRecord(LogEntry entry, Segment segment) throws IOException {
    ObjectSummary object = entry.object;
    byte[] name = object.name().getBytes(UTF_8);
    byte[] tag = object.tag().getBytes(UTF_8);
    ByteBuffer header = reserveBytes(HEADER_BYTES + name.length + tag.length, segment);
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
