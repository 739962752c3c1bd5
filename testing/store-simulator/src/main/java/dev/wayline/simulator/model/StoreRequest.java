package dev.wayline.simulator.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request to a {@link SimulatedStore}. */
public sealed interface StoreRequest {
  /** Returns the names that the request addresses; for a listing, its prefix. */
  List<String> names();

  default boolean isWrite() {
    return this instanceof Put || this instanceof Delete;
  }

  /** Reads {@code range} of an object, or all of it when {@code range} is null. */
  record Get(String name, @Nullable Range range) implements StoreRequest {
    @Override
    public List<String> names() {
      return List.of(name);
    }
  }

  /** A byte range, truncated at the object's end. A negative offset counts from the end. */
  record Range(long offset, long length) {}

  /**
   * Writes an object. The store takes over the caller's reference to {@code body}.
   *
   * @param md5 the hexadecimal MD5 of {@code body}, or null to have the store compute it
   */
  record Put(String name, Body body, Condition condition, @Nullable String md5)
      implements StoreRequest {
    public Put(String name, byte[] body, Condition condition) {
      this(name, Body.of(body), condition, null);
    }

    @Override
    public List<String> names() {
      return List.of(name);
    }
  }

  /** The condition of a write, which is always evaluated against the newest version. */
  sealed interface Condition {}

  record Unconditional() implements Condition {}

  record IfAbsent() implements Condition {}

  record IfMatch(String tag) implements Condition {}

  record Delete(List<String> names) implements StoreRequest {}

  /** Lists up to {@code maxCount} names that sort after {@code startAfter}, in order. */
  record ListPage(String prefix, @Nullable String startAfter, int maxCount)
      implements StoreRequest {
    @Override
    public List<String> names() {
      return List.of(prefix);
    }
  }
}
