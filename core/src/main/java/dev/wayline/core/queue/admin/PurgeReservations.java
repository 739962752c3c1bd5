package dev.wayline.core.queue.admin;

import dev.wayline.core.group.GroupEvent;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.proto.GroupTotals;
import dev.wayline.core.proto.OpenPurge;
import dev.wayline.core.proto.Traits;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.runtime.BackgroundJob;
import dev.wayline.core.table.RequestRecords;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the groups whose messages a purge has removed from ending until that purge has reached all
 * partitions. It would otherwise remove the failure follow-ups that it has caused itself. A group
 * whose failure sends nothing to the purged queue is not reserved, so no interrupted purge delays
 * it.
 *
 * <p>A later purge takes the reservations over, since it would have removed the same messages.
 */
final class PurgeReservations extends BackgroundJob {
  /** A retry can continue an interrupted purge for as long as its records exist. */
  private static final long TIMEOUT_MILLIS = RequestRecords.RETENTION_MILLIS;

  private static final long CHECK_MILLIS = 2000;

  private final Partition partition;

  PurgeReservations(Partition partition) {
    super(partition.jobs);
    this.partition = partition;
  }

  boolean isOpen() {
    return partition.getState().hasOpenPurge();
  }

  /**
   * Reserves the groups that have lost messages since {@code previousCounts}.
   *
   * @return the ID for {@link #endPurge}, or 0 if no group is reserved
   */
  long reserveGroups(Map<String, GroupTotals> previousCounts) {
    if (!partition.root.getFeatureLevel().isActive(FeatureLevel.RELEASE_0_6)) {
      return 0;
    }
    Set<String> groups = new LinkedHashSet<>(partition.getState().getOpenPurge().getGroupsList());
    partition
        .getGroupCounts()
        .forEach(
            (group, counts) -> {
              GroupTotals previous = previousCounts.getOrDefault(group, counts);
              if (counts.getRemovedCount() > previous.getRemovedCount()
                  && partition.mayReceiveFailureFollowUps(group)
                  && groups.add(group)) {
                countEvent(group, GroupEvent.RESERVATION_STARTED);
              }
            });
    if (groups.isEmpty()) {
      return 0;
    }
    long id = partition.root.getRandom().nextLong(1, Long.MAX_VALUE);
    partition
        .editState()
        .setOpenPurge(
            OpenPurge.newBuilder()
                .setId(id)
                .setEndClockMs(partition.root.getClockMillis() + TIMEOUT_MILLIS)
                .addAllGroups(groups));
    startIfNeeded();
    return id;
  }

  void endPurge(long id) {
    OpenPurge purge = partition.getState().getOpenPurge();
    if (purge.getId() == id) {
      purge.getGroupsList().forEach(group -> countEvent(group, GroupEvent.RESERVATION_ENDED));
      partition.editState().clearOpenPurge();
      partition.effects.requestCommit();
    }
  }

  @Override
  protected boolean hasWork() {
    return isOpen();
  }

  @Override
  protected void startRun() {
    partition.effects.scheduleTask(
        CHECK_MILLIS,
        () -> {
          OpenPurge purge = partition.getState().getOpenPurge();
          long remainingMillis = purge.getEndClockMs() - partition.root.getClockMillis();
          // A change of layout can set the clock back, and ends every retry.
          if (isOpen() && (remainingMillis <= 0 || remainingMillis > TIMEOUT_MILLIS)) {
            endPurge(purge.getId());
          }
          finishRun();
          startIfNeeded();
        });
  }

  private void countEvent(String group, GroupEvent event) {
    partition.groups.countEvent(Traits.newBuilder().setGroup(group).build(), event, 1);
  }
}
