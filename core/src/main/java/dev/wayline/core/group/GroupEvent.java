package dev.wayline.core.group;

import dev.wayline.core.proto.GroupTotals;

/** What can happen to a group's messages at one member. */
public enum GroupEvent {
  /** They became part of the group here: by an enqueue, or as the follow-ups of a task. */
  ADDED,
  /** They entered this partition. */
  ARRIVED,
  /** They left for another partition. */
  MOVED,
  DONE,
  /** They were purged, deleted or cancelled, so the group cannot finish. */
  REMOVED,
  /** They were deleted with {@code skip}. */
  SKIPPED,
  BECAME_DEAD,
  /** They were redriven, or are about to be deleted. */
  LEFT_DEAD,

  /** A redrive of the group has reached them. */
  REDRIVEN,
  /** A task or a group may add follow-ups to the group until its {@link #RESERVATION_ENDED}. */
  RESERVATION_STARTED,
  RESERVATION_ENDED;

  /** Applies this event to {@code count} messages or holds. */
  void applyTo(GroupTotals.Builder counts, long count) {
    switch (this) {
      case ADDED -> counts.setAddedCount(counts.getAddedCount() + count);
      case ARRIVED -> counts.setStoredCount(counts.getStoredCount() + count);
      case MOVED -> subtractStored(counts, count);
      case DONE -> subtractStored(counts.setDoneCount(counts.getDoneCount() + count), count);
      case REMOVED ->
          subtractStored(counts.setRemovedCount(counts.getRemovedCount() + count), count);
      case SKIPPED ->
          subtractStored(counts.setSkippedCount(counts.getSkippedCount() + count), count);
      case BECAME_DEAD -> counts.setDeadCount(counts.getDeadCount() + count);
      case LEFT_DEAD -> counts.setDeadCount(Math.max(0, counts.getDeadCount() - count));
      case REDRIVEN -> counts.setRedrivingCount(Math.max(0, counts.getRedrivingCount() - count));
      case RESERVATION_STARTED -> counts.setReservationCount(counts.getReservationCount() + count);
      case RESERVATION_ENDED ->
          counts.setReservationCount(Math.max(0, counts.getReservationCount() - count));
    }
  }

  /** After a recovery, a partition can have messages that are older than its count record. */
  private static void subtractStored(GroupTotals.Builder counts, long count) {
    long storedCount = Math.max(0, counts.getStoredCount() - count);
    counts.setStoredCount(storedCount).setDeadCount(Math.min(storedCount, counts.getDeadCount()));
  }
}
