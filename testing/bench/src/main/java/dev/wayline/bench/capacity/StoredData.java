package dev.wayline.bench.capacity;

import java.util.function.BiConsumer;

/** Numbered items that should cost a server no memory. A method throws when an answer is wrong. */
interface StoredData {
  /** Stores the items from {@code start} to before {@code end}. */
  void writeRange(int start, int end);

  /** Makes one round of calls that needs every server's part of the data. */
  void runFirstCall();

  /**
   * Reads, drains or removes the items, in named steps that {@code stepRunner} runs and measures.
   */
  void consumeItems(BiConsumer<String, Runnable> stepRunner);
}
