package dev.wayline.core.objectstore;

import com.google.protobuf.ByteString;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;

/**
 * Tells damage in transit from damage in the store, for the attempts of one read. Only a damaged
 * stored object arrives with the same wrong bytes each time.
 */
final class DamagedReads {
  private static final int CONCLUSIVE_COUNT = 3;

  private int lastChecksum;
  private int identicalCount;

  /** Records a body that failed verification, and returns whether the stored object is damaged. */
  boolean recordDamage(ByteString body, Counters counters) {
    counters.incrementCounter(Counter.DAMAGED_READS);
    int checksum = Digests.computeCrc32c(body);
    identicalCount = checksum == lastChecksum ? identicalCount + 1 : 1;
    lastChecksum = checksum;
    return identicalCount >= CONCLUSIVE_COUNT;
  }
}
