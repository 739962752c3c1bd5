package dev.wayline.bench.load;

import java.util.Locale;

/** How workers run a job cycle. */
public enum Api {
  /** One call for each step; the key is in the message body. */
  STEPS,
  /** {@code dequeue} and {@code complete}. */
  TASKS;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
