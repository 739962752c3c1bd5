package dev.wayline.core.port;

/** When a server writes the commits of shards to a log. */
public enum CommitLogMode {
  /** While a log needs fewer requests than the loop's shards do. */
  UNDER_LOAD,
  /** At any load, so that tests reach the log. */
  ALWAYS
}
