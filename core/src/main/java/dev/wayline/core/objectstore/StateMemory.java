package dev.wayline.core.objectstore;

import java.util.concurrent.atomic.AtomicLong;

/** The estimated memory of a server's loaded roots, against its budget. Thread-safe. */
public final class StateMemory {
  private final AtomicLong usedBytes = new AtomicLong();
  private final long budgetBytes;

  public StateMemory(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  public void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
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
