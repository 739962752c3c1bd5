package dev.wayline.simulator.model;

import java.util.List;

/** The result of a {@link StoreRequest}, as its caller sees it. */
public sealed interface StoreReply {
  /** {@code length} bytes of {@code body} from {@code offset}. The receiver releases the body. */
  record Found(Body body, int offset, int length, String tag, long modifiedMillis)
      implements StoreReply {
    public byte[] readBytes() {
      return body.readBytes(offset, length);
    }
  }

  record Written(String tag) implements StoreReply {}

  record Deleted() implements StoreReply {}

  /** If {@code isTruncated}, the next page starts after the last of {@code objects}. */
  record Page(List<ObjectSummary> objects, boolean isTruncated) implements StoreReply {}

  /** Every other result. */
  enum Failure implements StoreReply {
    /** 404 to a read, or to an {@code IfMatch} write of an absent object. */
    NOT_FOUND,
    /** 412. */
    PRECONDITION_FAILED,
    /** 416: the range starts at or after the end of the version that was read. */
    INVALID_RANGE,
    /** 409; not applied. */
    CONFLICT,
    /** 403; not applied. */
    ACCESS_DENIED,
    /** 503 from a rate limit or a throttle; not applied. */
    SLOW_DOWN,
    /** 503 from an outage; not applied. */
    UNAVAILABLE,
    /** 500; a write may have been applied. */
    INTERNAL_ERROR,
    /** The connection closes; a write may have been applied. */
    CONNECTION_RESET,
    /** The caller receives nothing and has to time out. A write may be applied, now or later. */
    NO_REPLY
  }
}
