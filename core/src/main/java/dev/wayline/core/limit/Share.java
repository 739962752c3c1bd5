package dev.wayline.core.limit;

/** One partition's part of one limit. */
final class Share {
  /** The most units that the partition can have, now or under a quota that was sent. */
  int reservedCount;

  /** The limit's version, or 0 if the partition may still use a quota of another one. */
  long version;

  int neededCount;

  /** What the partition would hold beyond its need, if no other needs it. */
  int spareCount;

  /** The units that a lower quota would not free. */
  int pinnedCount;

  int targetCount;

  /** The quota in the last reply. */
  int grantedCount;

  /** Whether the queue no longer names the limit, and only its earlier deliveries have units. */
  boolean isDraining;

  boolean isUnused() {
    return reservedCount + neededCount + spareCount == 0;
  }
}
