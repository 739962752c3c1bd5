package competitors;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * The driver's model of the checkpoints. Each holds a counter that its lease holder increments, so
 * a stale read, a lost write or two holders at once shows up as a mismatch.
 */
final class Checkpoints {
  static final int KEYS = 2_000_000;
  private static final int BYTES = 1024;
  private static final int READ_BACK_KEYS = 20_000;

  private final AtomicLongArray counters = new AtomicLongArray(KEYS);

  interface Reader {
    byte[] read(int key) throws Exception;
  }

  static int drawKey() {
    return ThreadLocalRandom.current().nextInt(KEYS);
  }

  static byte[] createInitial() {
    return Support.createPayload(BYTES, 0);
  }

  /** Checks the checkpoint read under a lease and returns the one to write. */
  byte[] advance(int key, byte[] current) {
    long counter = Support.readNumber(current);
    Support.checkEqual(counters.getAndIncrement(key), counter, "checkpoint counter");
    return Support.createPayload(BYTES, counter + 1);
  }

  /** Reads back a sample of the written checkpoints and returns the sample's size. */
  int readBack(Reader reader) throws Exception {
    int[] keys =
        IntStream.range(0, KEYS).filter(k -> counters.get(k) > 0).limit(READ_BACK_KEYS).toArray();
    Support.runInParallel(
        keys.length,
        64,
        i ->
            Support.checkEqual(
                counters.get(keys[i]), Support.readNumber(reader.read(keys[i])), "stored counter"));
    return keys.length;
  }
}
