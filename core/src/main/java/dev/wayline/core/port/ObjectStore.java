package dev.wayline.core.port;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An object store whose conditional writes are atomic, and whose reads and listings may be stale.
 *
 * <p>An instance belongs to one {@link Loop}. Each call is one request with no retry and a bounded
 * duration. Its callback runs exactly once, on that loop, and never before the call has returned.
 * Names are ASCII and relative to the store's prefix. Tags have no quotation marks.
 */
public interface ObjectStore {
  int MAX_DELETE_COUNT = 1000;

  /** The largest object that may be written, and that can be read without a range. */
  int MAX_OBJECT_BYTES = 256 << 20;

  /** Reads {@code range} of an object, or all of it when {@code range} is null. */
  void get(String name, @Nullable Range range, Consumer<GetResult> callback);

  void put(String name, ByteString body, Precondition precondition, Consumer<PutResult> callback);

  /** Deletes at most {@link #MAX_DELETE_COUNT} objects. A missing object counts as deleted. */
  void delete(List<String> names, Consumer<DeleteResult> callback);

  /** Lists one page of names, in any order. A page may be empty and still have a successor. */
  void list(String prefix, @Nullable String pageToken, Consumer<ListResult> callback);

  /** Returns the number of independent stores over which the names are sharded. */
  default int getEndpointCount() {
    return 1;
  }

  /**
   * Returns the least time between two commits of a shared root, on a store so fast that unpaced
   * ones would cost too much.
   */
  default long getMinCommitIntervalMillis() {
    return 0;
  }

  /** Returns less time than the store needs to restart on another disk. */
  default long getMinRestartMillis() {
    return 500;
  }

  /**
   * Returns the Unix time of the first endpoint, as its responses have shown it, or 0 if none has.
   * It is about a second behind at most.
   */
  default long getWallMillis() {
    return 0;
  }

  /** A byte range; {@code length} is positive. */
  record Range(long offset, int length) {}

  /** The condition of a write. */
  sealed interface Precondition {}

  record Unconditional() implements Precondition {}

  record IfAbsent() implements Precondition {}

  record IfMatch(String tag) implements Precondition {}

  /** The result of {@link #get}. */
  sealed interface GetResult {}

  record Found(ByteString body, String tag) implements GetResult {
    /** The result for a range that starts after the end of the object. */
    public static final Found EMPTY_RANGE = new Found(ByteString.EMPTY, "");
  }

  record NotFound() implements GetResult {}

  /** The result of {@link #put}. */
  sealed interface PutResult {}

  record Written(String tag) implements PutResult {}

  /** The request may have lost to an earlier attempt, or to a gateway's repetition of itself. */
  record PreconditionFailed() implements PutResult {}

  /** The result of {@link #delete}. */
  sealed interface DeleteResult {}

  record Deleted() implements DeleteResult {}

  /** The store deleted all objects except {@code remainingNames}. */
  record PartlyDeleted(List<String> remainingNames, Failed failure) implements DeleteResult {}

  /** The result of {@link #list}. */
  sealed interface ListResult {}

  record Page(List<ListedObject> objects, @Nullable String nextPageToken) implements ListResult {}

  record ListedObject(String name, long size, long modifiedWallMillis) {}

  /**
   * Any other result.
   *
   * @param mayBeApplied false only when it is certain that the request has had, and will have, no
   *     effect: no byte was sent, or the store answered 400, 403 or 409
   * @param reason a description without credentials, for logs and error messages
   */
  record Failed(boolean mayBeApplied, String reason, Cause cause)
      implements GetResult, PutResult, DeleteResult, ListResult {
    /** What may make the same request succeed. */
    public enum Cause {
      /** A retry. */
      TRANSIENT,
      /** A lower request rate. */
      THROTTLED,
      /** The end of a concurrent write to the same name. The store itself is healthy. */
      CONFLICT,
      /** Nothing, as with a body that is too large. */
      PERMANENT
    }

    public Failed(boolean mayBeApplied, String reason) {
      this(mayBeApplied, reason, Cause.TRANSIENT);
    }
  }
}
