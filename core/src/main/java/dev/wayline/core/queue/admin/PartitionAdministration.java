package dev.wayline.core.queue.admin;

import com.google.common.primitives.Longs;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.GroupTotals;
import dev.wayline.core.proto.MessageFilter;
import dev.wayline.core.proto.MessagePage;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.delivery.ConsumerQueue;
import dev.wayline.core.queue.delivery.DeliveryRow;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.relay.Outbox;
import dev.wayline.core.queue.scaling.HeldPollCounts;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.PurgeCleaner;
import dev.wayline.core.queue.storage.SharedScan;
import dev.wayline.core.queue.storage.Subqueues;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.RootView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The commands on all of a partition's messages: counts, listings, purges, redrives and closing.
 */
public final class PartitionAdministration {
  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final ConsumerQueue consumers;
  private final DeliveryScheduler scheduler;
  private final Outbox outbox;
  private final PurgeCleaner cleaner;
  private final PurgeReservations reservations;
  private final MessageEditor editor;
  private final HeldPollCounts heldPolls = new HeldPollCounts();
  private final List<CallView> listingCalls = new ArrayList<>(0);

  /** Puts every accepted message into its row. */
  private final Runnable applyPendingChanges;

  public PartitionAdministration(
      Partition partition, ConsumerQueue consumers, Outbox outbox, Runnable applyPendingChanges) {
    this.partition = partition;
    this.root = partition.root;
    this.effects = partition.effects;
    this.consumers = consumers;
    this.scheduler = consumers.scheduler;
    this.outbox = outbox;
    this.applyPendingChanges = applyPendingChanges;
    cleaner = new PurgeCleaner(partition);
    reservations = new PurgeReservations(partition);
    editor = new MessageEditor(partition, scheduler, outbox, this::getMoveIndexLimit);
  }

  public void applyCall(CallView call) {
    Command command = call.getCommand();
    applyPendingChanges.run();
    switch (command.getOperationCase()) {
      case GET_COUNTS -> sendCounts(call);
      case PURGE -> applyPurge(call);
      case REDRIVE -> redriveDeadLetters(call);
      case LIST_MESSAGES -> listMessages(call);
      case REDRIVE_MESSAGES -> editor.editMessages(call, command.getRedriveMessages());
      case DELETE_MESSAGES -> editor.editMessages(call, command.getDeleteMessages());
      case CLOSE_PARTITION -> closeIfEmpty(call);
      default -> {
        heldPolls.recordReport(command.getReportHeldPolls(), root.getClockMillis());
        effects.sendReply(call, Reply.getDefaultInstance());
      }
    }
  }

  public void forgetEndedCalls() {
    listingCalls.removeIf(call -> !call.isLive());
  }

  public boolean isIdle() {
    return editor.isIdle() && listingCalls.stream().noneMatch(CallView::isLive);
  }

  public boolean isEmpty() {
    applyPendingChanges.run();

    return scheduler.deliveries.getMessageCount()
            + scheduler.countStored()
            + outbox.countMoving(partition.getReference().getHigh())
            + outbox.countOutgoing(partition.getReference().getHigh())
        == 0;
  }

  /** Counts a moving message as ready here, until its new partition has confirmed it. */
  public GetQueueResponse countForStatus() {
    // For the next call, since this one cannot wait for reads.
    scheduler.listScans(true).forEach(SharedScan::start);
    GetQueueResponse counts = countMessages();
    return counts.toBuilder()
        .setReadyCount(
            counts.getReadyCount() + outbox.countMoving(partition.getReference().getHigh()))
        .build();
  }

  private GetQueueResponse countMessages() {
    applyPendingChanges.run();
    Subqueues subqueues = scheduler.getSubqueues();
    long readyWallMillis =
        Longs.min(
            subqueues.getFirstReadyWallMillis(),
            scheduler.blocked.getFirstReadyWallMillis(),
            scheduler.deliveries.getFirstReadyWallMillis());
    long delayedArrivalCount = subqueues.sequencer.getDelayedArrivalCount();
    GetQueueResponse.Builder counts = QueueCounts.newCounts(partition.getQueue());
    if (partition.getClusterTimeMillis() < partition.getState().getRecentFailureEndWallMs()) {
      counts.setRecentFailedAttempts(partition.getState().getRecentFailedAttempts());
    }
    return counts
        .setReadyCount(
            subqueues.countReady()
                + scheduler.countWaitingForKeys()
                + scheduler.deliveries.getMessageCount()
                - scheduler.deliveries.getInFlightCount()
                - delayedArrivalCount)
        .setBlockedCount(scheduler.countBlocked())
        .setInFlightCount(scheduler.deliveries.getInFlightCount())
        .setDelayedCount(subqueues.countDelayed() + delayedArrivalCount)
        .setDeadCount(subqueues.countDead())
        .setOutgoingCount(outbox.countOutgoing(partition.getReference().getHigh()))
        .setConsumerCount(consumers.getWaiterCount() + heldPolls.countPolls(root.getClockMillis()))
        .setOldestAgeMs(Math.max(0, partition.getClusterTimeMillis() - readyWallMillis))
        .build();
  }

  private void sendCounts(CallView call) {
    if (call.getCommand().getGetCounts().getIsEstimate()) {
      SharedScan.runAll(
          scheduler.listScans(/* includesAge= */ false),
          () -> consumers.empties.reportAvailableCount(call));
    } else {

      scheduler.awaitChecks(
          () -> {
            // The scans must count a newly sequenced task whose delay has ended already.
            applyPendingChanges.run();
            SharedScan.runAll(
                scheduler.listScans(/* includesAge= */ true), () -> confirmCounts(call));
          });
    }
  }

  private void confirmCounts(CallView call) {
    GetQueueResponse counts = countMessages();
    if (call.getCommand().getGetCounts().getClosesIfEmpty() && !QueueCounts.hasMessages(counts)) {
      closePartition(call);
    }
    effects.confirmReply(
        call,
        Reply.newBuilder()
            .setCounts(counts)
            .setReadyMoves(partition.getState().getReadyMoves())
            .setDelayedMoves(partition.getState().getDelayedMoves())
            .setOutcome(
                Outcome.newBuilder()
                    .setPartitionIndexLimit(
                        Math.max(
                            partition.getQueue().getPartitionIndexLimit(),
                            isMovingMessages() ? getMoveIndexLimit() : 0)))
            .build());
  }

  private void listMessages(CallView call) {

    listingCalls.add(call);
    BooleanSupplier isSequenced = scheduler.getSubqueues().sequencer.createBarrier();
    MessageFilter.State state = call.getCommand().getListMessages().getFilter().getState();
    scheduler.awaitChecks(
        () -> {
          if (isSequenced.getAsBoolean()
              || state == MessageFilter.State.IN_FLIGHT
              || state == MessageFilter.State.DEAD) {
            new PartitionListing(partition, scheduler, call, page -> sendPage(call, page)).start();
          } else {
            // The sequencer would move tasks to rows that the scan has passed.
            effects.sendFailure(
                call, FailureCode.UNAVAILABLE, "must wait until its tasks are ordered by key");
          }
        });
  }

  /** A listing may pass this partition only once the messages that have left it have arrived. */
  private void sendPage(CallView call, MessagePage.Builder page) {
    Command.ListMessages request = call.getCommand().getListMessages();
    boolean needsArrivals =
        isMovingMessages() && ListingRules.mayMove(request.getFilter().getState());
    page.setHasMoves(getMoveIndexLimit() > 0)
        .setEstimatedCount(Math.max(page.getEstimatedCount(), needsArrivals ? 1 : 0));
    Runnable send =
        () -> effects.confirmReply(call, Reply.newBuilder().setMessagePage(page).build());
    if (needsArrivals && request.getMaxCount() > 0 && !page.hasNext()) {
      outbox.awaitMoves(partition.getReference().getHigh(), call::isLive, send);
    } else {
      send.run();
    }
  }

  private void closeIfEmpty(CallView call) {
    if (!isEmpty()
        || cleaner.isRunning()
        || reservations.isOpen()
        || scheduler.getSubqueues().sequencer.hasWork()
        || !partition.groups.isReported()) {
      effects.sendFailure(
          call, FailureCode.UNAVAILABLE, "must wait until the partition has drained");
      return;
    }
    root.getCounters().incrementCounter(Counter.PARTITION_CLOSES);
    closePartition(call);
    effects.confirmReply(call, Reply.getDefaultInstance());
  }

  private void closePartition(CallView call) {
    partition
        .editState()
        .setClosedVersion(
            Math.max(
                partition.getState().getClosedVersion(),
                call.getCommand().getQueue().getVersion()));
  }

  private boolean isMovingMessages() {
    return outbox.countMoving(partition.getReference().getHigh()) > 0;
  }

  /** Returns a number above the index of every partition to which messages have moved from here. */
  private int getMoveIndexLimit() {
    return Math.max(
        partition.getState().getReadyMoves().getSentCount(),
        partition.getState().getDelayedMoves().getSentCount());
  }

  /**
   * Messages that have left for another partition escape this purge. So it answers only when they
   * have arrived, and its {@code partition_index_limit} makes the caller purge their partitions
   * once more.
   */
  private void applyPurge(CallView call) {
    if (call.getCommand().getEndedPurgeId() != 0) {
      reservations.endPurge(call.getCommand().getEndedPurgeId());
      effects.confirmReply(call, Reply.getDefaultInstance());
      return;
    }
    Outcome outcome =
        root.getDeduplicator()
            .applyOnce(
                call,
                () -> {
                  Map<String, GroupTotals> previousCounts = partition.getGroupCounts();
                  return Outcome.newBuilder()
                      .setMessageCount(purgeMessages())
                      .setOpenPurgeId(reservations.reserveGroups(previousCounts))
                      .setPartitionIndexLimit(getMoveIndexLimit())
                      .build();
                });
    if (outcome != null) {
      effects.requestCommit();
      outbox.awaitMoves(
          partition.getReference().getHigh(),
          call::isLive,
          () -> effects.confirmReply(call, Outcomes.createReply(outcome)));
    }
  }

  private long purgeMessages() {

    long count = scheduler.clearSubqueues();
    for (DeliveryRow row : scheduler.deliveries.listRows()) {
      if (scheduler.tryRemoveDelivery(row)) {
        count += MessageRules.countMessages(row.getContent());
      }
    }
    scheduler.locks.releaseAllLocks();
    partition.groups.countPurge(scheduler.deliveries.listEntries());
    cleaner.startIfNeeded();
    return count;
  }

  private void redriveDeadLetters(CallView call) {
    Outcome outcome =
        root.getDeduplicator()
            .applyOnce(
                call,
                () -> {
                  partition.groups.clearDeadCounts();
                  return Outcome.newBuilder()
                      .setMessageCount(scheduler.getSubqueues().redriveDeadLetters())
                      .build();
                });
    if (outcome != null) {
      effects.confirmReply(call, Outcomes.createReply(outcome));
    }
  }
}
