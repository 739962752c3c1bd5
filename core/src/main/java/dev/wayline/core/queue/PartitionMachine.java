package dev.wayline.core.queue;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.core.group.GroupCountsTable;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageFilter;
import dev.wayline.core.proto.MessagePage;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.admin.CancelCleaner;
import dev.wayline.core.queue.admin.ListingRules;
import dev.wayline.core.queue.admin.MessageEditor;
import dev.wayline.core.queue.admin.PartitionListing;
import dev.wayline.core.queue.admin.QueueReopener;
import dev.wayline.core.queue.delivery.ConsumerQueue;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.delivery.DequeueResponder;
import dev.wayline.core.queue.delivery.GroupReservations;
import dev.wayline.core.queue.delivery.LoadReporter;
import dev.wayline.core.queue.delivery.Settlement;
import dev.wayline.core.queue.delivery.SpeculativeDequeues;
import dev.wayline.core.queue.enqueue.Enqueuer;
import dev.wayline.core.queue.enqueue.ItemStager;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.relay.MessageMover;
import dev.wayline.core.queue.relay.Outbox;
import dev.wayline.core.queue.scaling.Coordinator;
import dev.wayline.core.queue.scaling.HeldPollCounts;
import dev.wayline.core.queue.scaling.QueueSizer;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.PurgeCleaner;
import dev.wayline.core.queue.storage.SharedScan;
import dev.wayline.core.queue.storage.SubqueueCursor;
import dev.wayline.core.queue.storage.Subqueues;
import dev.wayline.core.retention.RetainedRows;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.KeyClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * One partition of a queue. Messages enter through the {@link Enqueuer}, wait in the {@link
 * Backlog}, are delivered to the {@link ConsumerQueue}, and leave through {@link Settlement}.
 */
final class PartitionMachine {

  final Enqueuer enqueuer;
  final Settlement settlement;
  final CancelCleaner cancelCleaner;
  private final RootView root;
  private final Effects effects;
  private final Outbox outbox;
  private final Partition partition;
  private final ConsumerQueue consumers;
  private final SpeculativeDequeues speculations;
  private final DeliveryScheduler scheduler;
  private final LoadReporter load;
  private final PurgeCleaner cleaner;
  private final MessageMover mover;
  private final MessageEditor editor;

  private final QueueSizer sizer;
  private final Coordinator coordinator;
  private final HeldPollCounts heldPolls = new HeldPollCounts();
  private final List<CallView> listingCalls = new ArrayList<>(0);
  private boolean isEvicted;

  PartitionMachine(
      Root root,
      KeyClient keys,
      GroupCountsTable groupCountsTable,
      RetainedRows retained,
      Outbox outbox,
      Digest digest,
      PartitionState stored,
      Consumer<PartitionMachine> onChange) {
    this.root = root;
    this.effects = root.getEffects();
    this.outbox = outbox;
    partition =
        new Partition(
            root, groupCountsTable, retained, digest, stored, () -> onChange.accept(this));
    speculations = new SpeculativeDequeues(partition, keys, this::requeueDelivery);
    consumers = new ConsumerQueue(partition, keys, speculations, outbox, this::onLoadChange);
    scheduler = consumers.scheduler;
    sizer = new QueueSizer(partition, () -> scheduler.countStored() > 0, this::updateQueue);
    coordinator = new Coordinator(partition, sizer, this::updateQueue);
    load = new LoadReporter(partition, consumers, sizer);
    mover = new MessageMover(partition, scheduler::getSubqueues, outbox);
    enqueuer =
        new Enqueuer(
            partition,
            keys,
            consumers,
            load,
            mover,
            new ItemStager(root, partition),
            this::updateQueue);
    settlement = new Settlement(partition, keys, scheduler, outbox);
    cleaner = new PurgeCleaner(partition);
    cancelCleaner = new CancelCleaner(partition, scheduler);
    editor = new MessageEditor(partition, consumers, outbox, this::getMoveIndexLimit);
    var _ = new QueueReopener(partition, scheduler, this::updateQueue);
  }

  /** Restores a delivery, a key lock or a blocked key. The blocked keys must come last. */
  void loadRow(Entry entry) {
    if (entry.hasBlockedKey()) {
      scheduler.loadBlockedKey(entry.getBlockedKey());
    } else if (entry.hasKeyLock()) {
      scheduler.locks.loadLock(entry);
    } else {
      scheduler.loadDelivery(entry);
    }
  }

  /** Resumes the stored work, once the rows are loaded. */
  void start() {
    // A change of layout copies the catalog's settings without applying them.
    clearDisabledOrder();
    scheduler.getSubqueues().sequencer.requestAdvance();
    partition.jobs.startJobs();
    settlement.recoverTasks(_ -> true);
    sizer.announceMessages();
    if (load.isOverloaded()) {
      load.scheduleCheck();
    }
    notifyCoordinator();
    if (!root.isConfirmed()) {
      effects.afterCommit(consumers::onMessagesReady);
    }
  }

  Digest getDigest() {
    return partition.getRoutes().digest();
  }

  QueueEntry getQueue() {
    return partition.getQueue();
  }

  boolean isOpen() {
    return !isEvicted && partition.isOpen();
  }

  boolean mayStore(List<NewBatch> batches) {
    return !isEvicted && partition.mayStore(batches);
  }

  void applyCall(CallView call) {
    Command command = call.getCommand();
    updateQueue(command.getQueue());
    switch (command.getOperationCase()) {
      case ENQUEUE -> enqueuer.enqueueMessages(call);
      case DEQUEUE -> {
        load.recordDequeue(command.getDequeue());
        consumers.dequeueMessages(call);
      }
      case ACK -> settlement.ackMessages(call);
      case NACK -> settlement.nackMessages(call);
      case EXTEND -> settlement.extendVisibility(call);
      case APPLY_TASK_RESULT -> {
        settlement.applyResult(command.getApplyTaskResult());
        // The completion's `next` may be waiting for the task's successor.
        scheduler.getSubqueues().sequencer.advance();
        speculations.confirmCompletion(command.getApplyTaskResult().getRequestHash());
        effects.confirmReply(call, Reply.getDefaultInstance());
      }
      case VERIFY_CLAIM -> consumers.claimer.verifyClaim(call);
      case GET_COUNTS -> sendCounts(call);
      case PURGE -> applyPurge(call);
      case REDRIVE -> applyCounted(call, this::redriveDeadLetters);
      case LIST_MESSAGES -> listMessages(call);
      case REDRIVE_MESSAGES -> editor.editMessages(call, command.getRedriveMessages());
      case DELETE_MESSAGES -> editor.editMessages(call, command.getDeleteMessages());
      case RESERVE_GROUPS -> GroupReservations.reserveGroups(partition, call);
      case SET_QUOTA -> scheduler.limit.applyQuota(call);
      case AWAIT_LOAD -> load.awaitLoad(call);
      case WAKE_COORDINATOR -> {
        coordinator.wakeFor(command.getWakeCoordinator());
        effects.sendReply(call, Reply.getDefaultInstance());
      }
      case RECORD_REDIRECTS -> DequeueResponder.recordRedirects(root, call);
      case REPORT_HELD_POLLS -> {
        heldPolls.recordReport(command.getReportHeldPolls(), root.getClockMillis());
        effects.sendReply(call, Reply.getDefaultInstance());
      }
      case CLOSE_PARTITION -> closeIfEmpty(call);
      case UPDATE_QUEUE -> {
        partition.updatePendingIndexLimit(command.getPendingIndexLimit());
        effects.confirmReply(call, partition.newReply(call).build());
      }
      default ->
          effects.sendFailure(
              call, FailureCode.UNAVAILABLE, "is not supported by the partition's owner");
    }
  }

  void onOwnersChanged(Predicate<RootId> hasMoved) {
    settlement.recoverTasks(hasMoved);
    if (getQueue().getPartitionIndexLimit() > 1
        && hasMoved.test(partition.getRoutes().getRoot(0))) {
      load.restartCoordination();
    }
  }

  // A waiting consumer's claim shares the commit that adds the message.
  void prepareCommit() {
    enqueuer.appender.closeBatch();
    scheduler.getSubqueues().sequencer.advance();
    consumers.prepareCommit();
  }

  /** Stores the changed blocked keys, and returns the partition's own entry. */
  Entry saveState() {
    scheduler.blocked.saveChanges();
    scheduler.getSubqueues().saveState();
    checkState(
        partition.getInFlightCount() >= 0
            && partition.getDeliveryCount() >= partition.getInFlightCount()
            && scheduler.blocked.getMessageCount() >= 0,
        "the partition counts %s deliveries, %s of them in flight, and %s blocked tasks",
        partition.getDeliveryCount(),
        partition.getInFlightCount(),
        scheduler.blocked.getMessageCount());
    return partition.encodeState();
  }

  /** Frees buffers and advances the counts. */
  void runMaintenance() {
    if (consumers.getWaiterCount() == 0) {
      scheduler.getSubqueues().listCursors().forEach(SubqueueCursor::releaseData);
      scheduler.blocked.releaseData();
      consumers.freeUnclaimedDeliveries();
    }
    listingCalls.removeIf(call -> !call.isLive());
    scheduler.listScans(false).forEach(SharedScan::start);
    startJobs();
  }

  private void startJobs() {
    mover.planSpreading();
    partition.jobs.startJobs();
  }

  boolean hasBackgroundWork() {
    return partition.jobs.hasRunningJobs()
        || scheduler.getSubqueues().sequencer.hasWork()
        || coordinator.isRunning();
  }

  /** Returns whether the partition has no call, no timer and no resident row besides its own. */
  boolean isEvictable() {
    return !hasBackgroundWork()
        // An eviction discards the state of a partition that has no catalog entry.
        && (getQueue().getVersion() > 0 || !partition.getState().hasPendingIndexLimit())
        && partition.getDeliveryCount()
                + scheduler.locks.getLockCount()
                + scheduler.blocked.getMessageCount()
                + consumers.getWaiterCount()
            == 0
        && consumers.isIdle()
        && enqueuer.isIdle()
        && editor.isIdle()
        && listingCalls.stream().noneMatch(CallView::isLive)
        && load.isIdle()
        && scheduler.listScans(true).stream().noneMatch(SharedScan::isRunning);
  }

  void evict() {
    isEvicted = true;
    scheduler.getSubqueues().close();
  }

  boolean isEmpty() {
    enqueuer.appender.closeBatch();
    return partition.getDeliveryCount()
            + scheduler.countStored()
            + outbox.countMoving(getDigest().high())
            + outbox.countOutgoing(getDigest().high())
        == 0;
  }

  /** Counts a moving message as ready here, until its new partition has confirmed it. */
  GetQueueResponse countForStatus() {
    // For the next call, since this one cannot wait for reads.
    scheduler.listScans(true).forEach(SharedScan::start);
    GetQueueResponse counts = countMessages();
    return counts.toBuilder()
        .setReadyCount(counts.getReadyCount() + outbox.countMoving(getDigest().high()))
        .build();
  }

  private GetQueueResponse countMessages() {
    enqueuer.appender.closeBatch();
    scheduler.getSubqueues().sequencer.advance();
    Subqueues subqueues = scheduler.getSubqueues();
    long readyWallMillis =
        Longs.min(
            subqueues.getFirstReadyWallMillis(),
            scheduler.blocked.getFirstReadyWallMillis(),
            partition.getFirstReadyWallMillis());
    long delayedArrivalCount = subqueues.sequencer.getDelayedArrivalCount();
    return GetQueueResponse.newBuilder()
        .setQueue(getQueue().getName())
        .setSettings(getQueue().getSettings())
        .setPartitionCount(getQueue().getPartitionCount())
        .setReadyCount(
            subqueues.countReady()
                + scheduler.countWaitingForKeys()
                + partition.getDeliveryCount()
                - partition.getInFlightCount()
                - delayedArrivalCount)
        .setBlockedCount(scheduler.countBlocked())
        .setInFlightCount(partition.getInFlightCount())
        .setDelayedCount(subqueues.countDelayed() + delayedArrivalCount)
        .setDeadCount(subqueues.countDead())
        .setOutgoingCount(outbox.countOutgoing(getDigest().high()))
        .setConsumerCount(consumers.getWaiterCount() + heldPolls.countPolls(root.getClockMillis()))
        .setOldestAgeMs(Math.max(0, partition.getClusterTimeMillis() - readyWallMillis))
        .build();
  }

  private void requeueDelivery(Entry delivery, int delayMillis) {
    settlement.requeueDelivery(delivery, delayMillis);
  }

  private void onLoadChange() {
    load.scheduleCheck();
  }

  private void clearDisabledOrder() {
    if (partition.isOrdered()) {
      return;
    }
    scheduler.locks.releaseAllLocks();
    if (partition.getState().getUsesSequencer()
        || partition.getState().getConvertsFreshSubqueue()) {
      partition.editState().clearUsesSequencer().clearConvertsFreshSubqueue();
    }
  }

  private void updateQueue(QueueEntry queue) {
    if (!isEvicted && partition.updateQueue(queue)) {
      clearDisabledOrder();
      scheduler.getSubqueues().sequencer.requestAdvance();
      notifyCoordinator();
      enqueuer.appender.closeBatch();
      startJobs();
      consumers.onMessagesReady();
    }
  }

  private void notifyCoordinator() {
    if (partition.getIndex() == 0) {
      coordinator.onQueueChanged();
    }
  }

  private void sendCounts(CallView call) {
    if (call.getCommand().getGetCounts().getIsEstimate()) {
      SharedScan.runAll(
          scheduler.listScans(/* includesAge= */ false),
          () -> consumers.reportAvailableCount(call));
    } else {
      enqueuer.appender.closeBatch();
      scheduler.awaitChecks(
          () -> {
            // The scans must count a newly sequenced task whose delay has ended already.
            scheduler.getSubqueues().sequencer.advance();
            SharedScan.runAll(
                scheduler.listScans(/* includesAge= */ true), () -> confirmCounts(call));
          });
    }
  }

  private void confirmCounts(CallView call) {
    GetQueueResponse counts = countMessages();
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
                            getQueue().getPartitionIndexLimit(),
                            isMovingMessages() ? getMoveIndexLimit() : 0)))
            .build());
  }

  private void listMessages(CallView call) {
    enqueuer.appender.closeBatch();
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
      outbox.awaitMoves(getDigest().high(), call::isLive, send);
    } else {
      send.run();
    }
  }

  private void closeIfEmpty(CallView call) {
    if (!isEmpty()
        || cleaner.isRunning()
        || scheduler.getSubqueues().sequencer.hasWork()
        || !partition.groups.isReported()) {
      effects.sendFailure(
          call, FailureCode.UNAVAILABLE, "must wait until the partition has drained");
      return;
    }
    root.getCounters().incrementCounter(Counter.PARTITION_CLOSES);
    partition
        .editState()
        .setClosedVersion(
            Math.max(
                partition.getState().getClosedVersion(),
                call.getCommand().getQueue().getVersion()));

    effects.confirmReply(call, Reply.getDefaultInstance());
  }

  private boolean isMovingMessages() {
    return outbox.countMoving(getDigest().high()) > 0;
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
    enqueuer.appender.closeBatch();
    Outcome outcome =
        root.getDeduplicator()
            .applyOnce(
                call,
                () ->
                    Outcome.newBuilder()
                        .setMessageCount(purgeMessages())
                        .setPartitionIndexLimit(getMoveIndexLimit())
                        .build());
    if (outcome != null) {
      effects.requestCommit();
      outbox.awaitMoves(
          getDigest().high(),
          call::isLive,
          () -> effects.confirmReply(call, Outcomes.createReply(outcome)));
    }
  }

  private void applyCounted(CallView call, LongSupplier rule) {
    enqueuer.appender.closeBatch();
    Outcome outcome =
        root.getDeduplicator()
            .applyOnce(call, () -> Outcome.newBuilder().setMessageCount(rule.getAsLong()).build());
    if (outcome != null) {
      effects.confirmReply(call, Outcomes.createReply(outcome));
    }
  }

  private long redriveDeadLetters() {
    partition.groups.clearDeadCounts();
    return scheduler.getSubqueues().redriveDeadLetters();
  }

  private long purgeMessages() {
    consumers.claimer.releaseRetainedLeases();
    long count = scheduler.clearSubqueues();
    for (Entry message : partition.listDeliveries()) {
      if (scheduler.tryRemoveDelivery(message)) {
        count += MessageRules.countMessages(message);
      }
    }
    scheduler.locks.releaseAllLocks();
    partition.groups.countPurge(partition.listDeliveries());
    cleaner.startIfNeeded();
    return count;
  }
}
