package dev.wayline.core.async;

/** The order in which work gets CPU time, memory and store requests while they are short. */
public enum Priority {
  /** The few requests that every commit depends on. */
  CONTROL(0),
  /** Work that keeps a lease or a delivery from expiring. */
  RENEWAL(1),
  /** Work that continues or ends a job, or an operator's. */
  URGENT(2),
  /** Work that starts a job. */
  NORMAL(3);

  public static final int COUNT = values().length;

  public final int rank;

  Priority(int rank) {
    this.rank = rank;
  }
}
