package dev.wayline.bench.load;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Incompressible payloads: a unique header, then a random slice of one random buffer. */
final class Payloads {
  /** The {@code scheduledMicros} of an initial task, or of a message of the initial backlog. */
  static final long UNSCHEDULED = -1;

  private static final int MESSAGE_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int MAX_COPIED_BYTES = 1 << 20;
  private static final int GENERATOR_INDEX_SHIFT = 48;

  // Much larger than one object's payloads, so that slices seldom overlap inside an object.
  private final byte[] randomBytes = new byte[64 << 20];
  private final AtomicLong lastId;

  /**
   * The start of a message body.
   *
   * @param id unique in the run; the checker identifies the message by it
   * @param keyIndex the job key of a task
   */
  record Header(long id, long scheduledMicros, int keyIndex) {}

  Payloads(long seed, int generatorIndex) {
    new SplittableRandom(seed + generatorIndex).nextBytes(randomBytes);
    lastId = new AtomicLong((long) generatorIndex << GENERATOR_INDEX_SHIFT);
  }

  long createId() {
    return lastId.incrementAndGet();
  }

  /** A task's ID also seeds its attempts, in any generator. Only these IDs are negative. */
  static long deriveTaskId(long seed) {
    return seed | Long.MIN_VALUE;
  }

  /** The body has at least the 20 bytes of its header. */
  ByteString createMessage(Header header, int size) {
    byte[] body = copySlice(Math.max(size, MESSAGE_HEADER_BYTES));
    ByteBuffer.wrap(body)
        .putLong(header.id)
        .putLong(header.scheduledMicros)
        .putInt(header.keyIndex);
    return UnsafeByteOperations.unsafeWrap(body);
  }

  static Header parseHeader(ByteString body) {
    ByteBuffer buffer = body.asReadOnlyByteBuffer();
    return new Header(buffer.getLong(), buffer.getLong(), buffer.getInt());
  }

  /** The checkpoint has at least the 8 bytes of its ID. A large one shares the random buffer. */
  ByteString createCheckpoint(int size) {
    byte[] start = copySlice(Math.clamp(size, Long.BYTES, MAX_COPIED_BYTES));
    ByteBuffer.wrap(start).putLong(createId());
    ByteString checkpoint = UnsafeByteOperations.unsafeWrap(start);
    while (checkpoint.size() < size) {
      int length = Math.min(size - checkpoint.size(), randomBytes.length);
      checkpoint =
          checkpoint.concat(
              UnsafeByteOperations.unsafeWrap(randomBytes, drawOffset(length), length));
    }
    return checkpoint;
  }

  private byte[] copySlice(int length) {
    int offset = drawOffset(length);
    return Arrays.copyOfRange(randomBytes, offset, offset + length);
  }

  private int drawOffset(int length) {
    return ThreadLocalRandom.current().nextInt(randomBytes.length - length + 1);
  }
}
