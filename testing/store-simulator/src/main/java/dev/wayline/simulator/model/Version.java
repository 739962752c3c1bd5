package dev.wayline.simulator.model;

import org.jspecify.annotations.Nullable;

/** One version of a name, in a doubly linked history. A deletion is a version with no body. */
final class Version {
  final @Nullable Body body;
  final String tag;
  final long createdMicros;
  @Nullable Version older;
  @Nullable Version newer;

  /** What reads return instead of {@link #body}. */
  @Nullable Body corruptedBody;

  Version(@Nullable Body body, String tag, long createdMicros) {
    this.body = body;
    this.tag = tag;
    this.createdMicros = createdMicros;
  }

  /** Returns the first of this version and the older ones that was visible at {@code micros}. */
  @Nullable Version findVisible(long micros, long deleteLagMicros) {
    Version version = this;
    while (version != null
        && version.createdMicros + (version.body == null ? deleteLagMicros : 0) > micros) {
      version = version.older;
    }
    return version;
  }
}
