package dev.wayline.core.objectstore;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The transfers that wait for a {@link TransferWindow}. Streams and other transfers get equal
 * shares of the bytes, each in order of arrival. A stream is refused after a shorter wait, so in a
 * single queue the others would starve it.
 */
final class TransferQueue {
  private final SequencedSet<Transfer> streams = new LinkedHashSet<>();
  private final SequencedSet<Transfer> others = new LinkedHashSet<>();
  private long byteCount;

  /** The bytes of streams less those of others, of the transfers that started while both waited. */
  private long streamSurplusBytes;

  void addTransfer(Transfer transfer) {
    selectQueue(transfer).add(transfer);
    byteCount += transfer.byteCount;
  }

  /** Returns false if {@code transfer} is not waiting. */
  boolean removeTransfer(Transfer transfer) {
    boolean wasWaiting = selectQueue(transfer).remove(transfer);
    if (wasWaiting) {
      byteCount -= transfer.byteCount;
    }
    return wasWaiting;
  }

  Transfer removeNext() {
    boolean isStreamNext = others.isEmpty() || (!streams.isEmpty() && streamSurplusBytes <= 0);
    Transfer next = (isStreamNext ? streams : others).getFirst();
    if (!streams.isEmpty() && !others.isEmpty()) {
      streamSurplusBytes += isStreamNext ? next.byteCount : -next.byteCount;
    }
    removeTransfer(next);
    return next;
  }

  boolean isEmpty() {
    return streams.isEmpty() && others.isEmpty();
  }

  long getByteCount() {
    return byteCount;
  }

  private SequencedSet<Transfer> selectQueue(Transfer transfer) {
    return transfer.isStream ? streams : others;
  }
}
