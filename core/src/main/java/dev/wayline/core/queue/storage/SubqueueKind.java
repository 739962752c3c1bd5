package dev.wayline.core.queue.storage;

/**
 * The kinds of a partition's paged rows. A row's key continues as each constant says, after the
 * byte with which a {@link SubqueueSet} marks a priority other than the normal one.
 */
public enum SubqueueKind {
  /** The last sequence number. */
  FRESH(1),
  /**
   * A counter, so that a message that fails again goes to the back. A row that is inserted before a
   * corrupted batch first has that batch's number minus 1.
   */
  RETRIED(2),
  /** The due time, and the last sequence number. */
  DELAYED(3),
  /** The redrive count, and the message ID. Rows with an earlier count are ready again. */
  DEAD(4),
  /**
   * The digest of the tasks' key, then that byte, and the last sequence number. A retry has the
   * partition's last one, and the counter.
   */
  BLOCKED(5),
  /** The sequence number. This and the next three kinds are those of the {@link KeySequencer}. */
  ARRIVED(6),
  /** The digest of the task's key, and its sequence number. */
  SUCCESSOR(7),
  /** The digest of the key. */
  KEY_HEAD(8),
  /** The counter. */
  ENDED_HEAD(9);

  public final int code;

  SubqueueKind(int code) {
    this.code = code;
  }
}
