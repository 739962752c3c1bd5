package dev.wayline.core.objectstore;

import dev.wayline.api.Limits;
import dev.wayline.core.port.MemoryPool;
import java.util.concurrent.atomic.AtomicLong;

/** The estimated memory of a server's loaded roots, against its budget. Thread-safe. */
public final class StateMemory {
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong mergeBytes = new AtomicLong();
  private final long budgetBytes;
  private final MemoryPool replyPool;

  public StateMemory(long budgetBytes) {
    this.budgetBytes = budgetBytes;
    this.replyPool = new MemoryPool(Math.max(budgetBytes / 2, 4L * Limits.MAX_BATCH_BYTES));
  }

  /** Returns the pool of the bodies and states that are read for replies, until those are sent. */
  public MemoryPool getReplyPool() {
    return replyPool;
  }

  /** Returns whether a reply may start. Its size is not known yet, so one may exceed the pool. */
  public boolean hasReplySpace() {
    return replyPool.hasSpace(0, 1);
  }

  public void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  /**
   * Reserves a part of a further quarter of the budget. Equally loaded roots all start their merges
   * together. Long merges get only half of it, so that the short ones keep the layers few.
   */
  public boolean tryReserveMergeBuffer(long byteCount, boolean isLongMerge) {
    long limitBytes = budgetBytes / (isLongMerge ? 8 : 4);
    return mergeBytes.getAndUpdate(bytes -> bytes <= limitBytes ? bytes + byteCount : bytes)
        <= limitBytes;
  }

  public void releaseMergeBuffer(long byteCount) {
    mergeBytes.addAndGet(-byteCount);
  }

  /** Returns whether state that is only cached should be dropped. */
  public boolean isUnderPressure() {
    return usedBytes.get() > budgetBytes * 3 / 4;
  }

  /** Returns whether new work must be refused. */
  public boolean isFull() {
    return usedBytes.get() > budgetBytes;
  }

  /** Returns whether the reserve for started work and for a lost server's roots is used up too. */
  public boolean isExhausted() {
    return usedBytes.get() > 2 * budgetBytes;
  }
}
