package dev.wayline.api;

/** The documented limits and defaults of the public interface. Text is measured in UTF-8 bytes. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 1024;

  /** Applies to queue names, owners, request IDs and waiter IDs. */
  public static final int MAX_NAME_BYTES = 256;

  public static final int MAX_MESSAGE_BYTES = 1 << 20;

  /** Applies to the {@code attributes} of one message. */
  public static final int MAX_ATTRIBUTE_COUNT = 32;

  /** Applies to the names and values of one message's {@code attributes} together. */
  public static final int MAX_ATTRIBUTE_BYTES = 16 << 10;

  /** Applies to the {@code error} of a nack. */
  public static final int MAX_ERROR_BYTES = 4096;

  /** Applies to the messages, receipts or follow-ups of one request. */
  public static final int MAX_BATCH_COUNT = 10_000;

  /** Applies to the bodies, keys and attributes of one request's messages or follow-ups. */
  public static final int MAX_BATCH_BYTES = 8 << 20;

  /** Applies to a page of listed messages, and to the {@code message_ids} of one request. */
  public static final int MAX_MESSAGE_PAGE_SIZE = 1000;

  public static final long MAX_STATE_BYTES = 1L << 30;

  /** A larger value must be streamed with {@code PutState}. */
  public static final int MAX_UNSTREAMED_STATE_BYTES = 8 << 20;

  /** A value of at most this size is returned with an acquisition or a task. */
  public static final int MAX_INLINE_STATE_BYTES = 64 << 10;

  /** Applies to one gRPC message or JSON body. */
  public static final int MAX_FRAME_BYTES = 32 << 20;

  public static final int DEFAULT_TTL_MILLIS = 30_000;
  public static final int MIN_TTL_MILLIS = 100;
  public static final int MAX_TTL_MILLIS = 24 * 3_600_000;
  public static final int MAX_DELAY_MILLIS = 14 * 24 * 3_600_000;
  public static final int MAX_WAIT_MILLIS = 60_000;

  /** The wait of an ack's {@code next}. Nothing cancels it, so it also delays a drain. */
  public static final int MAX_ACK_WAIT_MILLIS = 1_000;

  /** Applies to one key, and to one queue partition. */
  public static final int MAX_WAITER_COUNT = 100_000;

  public static final int MAX_PARTITION_COUNT = 256;

  public static final int DEFAULT_UNIQUE_MILLIS = 24 * 3_600_000;
  public static final int MAX_UNIQUE_MILLIS = 14 * DEFAULT_UNIQUE_MILLIS;

  /** Applies to the distinct groups that the messages or follow-ups of one request name. */
  public static final int MAX_GROUPS_PER_REQUEST = 100;

  /** Applies to a group's {@code failure_follow_ups}, and to its {@code cancel_follow_ups}. */
  public static final int MAX_FAILURE_FOLLOW_UP_COUNT = 100;

  /** Applies to the groups that have not ended: of a bucket, or in {@code packed} of a shard. */
  public static final int MAX_ACTIVE_GROUP_COUNT = 50_000;

  /** A group's status is kept this long after its end. An empty open group may be idle as long. */
  public static final int GROUP_RETENTION_MILLIS = 14 * 24 * 3_600_000;

  public static final int DEFAULT_GROUP_PAGE_SIZE = 100;
  public static final int MAX_GROUP_PAGE_SIZE = 1000;

  public static final int DEFAULT_KEY_PAGE_SIZE = 100;
  public static final int MAX_LIMIT_COUNT = 256;
  public static final int MAX_LIMIT_VALUE = 1_000_000;
  public static final int MAX_LIMITS_PER_QUEUE = 4;
  public static final int MAX_QUEUES_PER_LIMIT = 128;
  public static final int MAX_SCHEDULE_COUNT = 1000;
  public static final int MAX_SCHEDULE_BYTES = 4096;
  public static final int MAX_BACKFILL_COUNT = 1000;

  public static final int MAX_KEY_PAGE_SIZE = 1000;
  public static final int MAX_KEY_POLICY_COUNT = 256;
  public static final int MAX_HISTORY_COUNT = 100;
  public static final long MIN_RETENTION_MILLIS = 1000;
  public static final long MAX_RETENTION_MILLIS = 3650L * 24 * 3_600_000;

  /** A server answers an attempt within its {@code wait_ms} plus this time. */
  public static final int ATTEMPT_TIMEOUT_MILLIS = 10_000;

  public static final int DEDUPLICATION_WINDOW_MILLIS = 300_000;

  /**
   * The fraction of {@code valid_for_ms} that a client must not rely on. It covers monotonic clocks
   * whose rates differ by up to 1%.
   */
  public static final double CLOCK_DRIFT_MARGIN = 0.02;

  private Limits() {}
}
