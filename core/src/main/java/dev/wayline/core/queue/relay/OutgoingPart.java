package dev.wayline.core.queue.relay;

import dev.wayline.core.proto.Outgoing;
import dev.wayline.core.table.ResidentRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The numbered batches for one partition, from when they are stored until it has confirmed them.
 */
final class OutgoingPart {
  final long number;
  final Outgoing header;
  final int byteCount;

  /** The row that has the payload. Only {@code OutgoingRows} sets these three. */
  @Nullable ResidentRow row;

  /** Set while the row has other parts too. */
  @Nullable Bundle bundle;

  /** Where the part starts in the payload of its bundle. */
  int offset;

  /** The parts that share a row. */
  static final class Bundle {
    final List<OutgoingPart> parts;
    final long storeMillis;
    int remainingCount;

    /** Set while it is old enough for a split, but still has most of its parts. */
    boolean isSplitDeferred;

    Bundle(List<OutgoingPart> parts, long storeMillis) {
      this.parts = parts;
      this.storeMillis = storeMillis;
      remainingCount = parts.size();
    }

    boolean isSparse() {
      return 2 * remainingCount <= parts.size();
    }
  }

  OutgoingPart(long number, Outgoing header, int byteCount) {
    this.number = number;
    this.header = header;
    this.byteCount = byteCount;
  }
}
