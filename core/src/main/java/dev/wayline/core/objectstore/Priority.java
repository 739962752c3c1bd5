package dev.wayline.core.objectstore;

/** The order in which requests start while the store takes fewer than are waiting. */
public enum Priority {
  /** The few requests that every commit depends on. */
  CONTROL(0),
  /** Work that keeps or finishes a job. */
  URGENT(1),
  /** Work that starts a job. */
  NORMAL(2);

  static final int COUNT = values().length;

  final int rank;

  Priority(int rank) {
    this.rank = rank;
  }
}
