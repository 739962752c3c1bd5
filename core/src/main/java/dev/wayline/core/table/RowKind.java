package dev.wayline.core.table;

/** The first byte of a row's key. docs/storage-format.md gives the rest of each key. */
public enum RowKind {
  USAGE(1),
  KEY(2),
  KEY_FLOOR(32),
  KEY_NAME(33),
  KEY_SCAN(34),
  NAME_LOG(35),
  NAME_SOURCES(36),
  KEY_POLICIES(37),
  RETENTION_CLOCK(38),
  SCHEDULE(70),
  LIMIT(80),
  LIMIT_USAGE(81),
  TASK_RESULT(3),
  PARTITION(4),
  DELIVERY(5),
  BLOCKED_KEY(6),
  SUBQUEUE(7),
  OUTGOING(8),
  OUTGOING_COUNTER(9),
  RELAY_MARK(10),
  GROUP(20),
  GROUP_MEMBER(21),
  MEMBER_COUNTS(22),
  KEY_LOCK(23),
  RETENTION_TOTALS(24),
  // One scan covers these three kinds, whose rows have an expiry.
  UNIQUE_ID(25),
  ENDED_GROUP(26),
  ENDED_GROUP_NAME(27),
  QUEUE(11),
  DELETED_QUEUE(12),
  ROOT_QUEUE(13),
  SHARD_COUNTS(60),
  SHARD_STATE(61),
  MOVING_ROW(62),
  UNCOPIED_ROW(63);

  final byte code;

  RowKind(int code) {
    this.code = (byte) code;
  }

  public static RowKind fromKey(RowKey key) {
    for (RowKind kind : values()) {
      if (kind.code == key.bytes[0]) {
        return kind;
      }
    }
    throw new IllegalArgumentException("the row " + key + " has an unknown kind");
  }

  /** Returns the prefix of all keys of this kind. */
  public RowKey toKey() {
    return new RowKey(new byte[] {code});
  }
}
