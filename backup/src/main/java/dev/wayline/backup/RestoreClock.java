package dev.wayline.backup;

import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.proto.ClockReadings;
import dev.wayline.core.proto.RootVersion;

/**
 * Starts the logical clocks of restored key roots when the first server starts. Servers load the
 * other roots at once, but a key's root only for a call.
 *
 * <p>The restore acts as a process whose ID is the new bucket's, and whose monotonic clock stays 0.
 */
final class RestoreClock {
  private RestoreClock() {}

  static RootVersion.Builder stampVersion(RootVersion.Builder version, long bucketId) {
    return version.setProcessId(bucketId).setProcessClockMs(0);
  }

  /** Keeps an existing {@code clocks} object, since a server may have written it. */
  static void writeReading(Transfer transfer, ClockReadings saved, long bucketId) {
    ClockReadings.Builder readings = saved.toBuilder();
    readings.addReadingsBuilder().setProcessId(bucketId).setMonotonicMs(0);
    transfer.writeObject(
        ObjectNames.CLOCKS,
        Envelope.encodeObject(Envelope.Kind.CLOCKS, readings.build()),
        _ -> true);
  }
}
