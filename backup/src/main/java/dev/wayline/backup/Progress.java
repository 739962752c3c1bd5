package dev.wayline.backup;

import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;

/** How far a backup or a restore has come. Thread-safe. */
public final class Progress {
  final LongAdder rootCount = new LongAdder();
  final LongAdder writtenBytes = new LongAdder();

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT, "%,d roots, %,d MB written", rootCount.sum(), writtenBytes.sum() / 1_000_000);
  }
}
