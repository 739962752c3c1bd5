package dev.wayline.core.queue;

import static com.google.common.base.Preconditions.checkState;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.group.GroupCountsTable;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.admin.CancelCleaner;
import dev.wayline.core.queue.admin.GroupRedriver;
import dev.wayline.core.queue.admin.MessageGroupSearch;
import dev.wayline.core.queue.admin.PartitionAdministration;
import dev.wayline.core.queue.admin.QueueReopener;
import dev.wayline.core.queue.delivery.ConsumerQueue;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.delivery.DequeueResponder;
import dev.wayline.core.queue.delivery.GroupReservations;
import dev.wayline.core.queue.delivery.LoadReporter;
import dev.wayline.core.queue.delivery.Settlement;
import dev.wayline.core.queue.enqueue.Enqueuer;
import dev.wayline.core.queue.enqueue.ItemStager;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.relay.MessageMover;
import dev.wayline.core.queue.relay.Outbox;
import dev.wayline.core.queue.scaling.Coordinator;
import dev.wayline.core.queue.scaling.QueueSizer;
import dev.wayline.core.queue.storage.SharedScan;
import dev.wayline.core.queue.storage.SubqueueCursor;
import dev.wayline.core.retention.RetainedRows;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.KeyClient;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One partition of a queue. Messages enter through the {@link Enqueuer}, wait in the {@link
 * DeliveryScheduler}, are delivered to the {@link ConsumerQueue}, and leave through {@link
 * Settlement}.
 */
final class PartitionMachine {

  final Enqueuer enqueuer;
  final Settlement settlement;
  final PartitionAdministration administration;

  private final RootView root;
  private final Effects effects;

  private final Partition partition;
  private final ConsumerQueue consumers;

  private final DeliveryScheduler scheduler;
  private final LoadReporter load;

  private final MessageMover mover;

  private final QueueSizer sizer;
  private final Coordinator coordinator;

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

    partition =
        new Partition(
            root, groupCountsTable, retained, digest, stored, () -> onChange.accept(this));

    consumers = new ConsumerQueue(partition, keys, outbox, this::onLoadChange);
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
            (sequences, onGroups, onFailure) ->
                MessageGroupSearch.findGroups(
                    partition, consumers.scheduler, sequences, onGroups, onFailure),
            this::updateQueue);
    settlement = consumers.settlement;

    var _ = new CancelCleaner(partition, scheduler);
    var _ = new GroupRedriver(partition, scheduler);
    administration =
        new PartitionAdministration(partition, consumers, outbox, this::applyPendingChanges);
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
    scheduler.blocked.resumeKeys();
    scheduler.getSubqueues().sequencer.requestAdvance();
    partition.jobs.startJobs();
    settlement.recoverTasks(_ -> true);
    sizer.announceMessages();
    if (load.exceedsCapacity(1)) {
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

  boolean isEvicted() {
    return isEvicted;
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
        scheduler.limit.shared.recordDequeue(command.getDequeue());
        consumers.dequeueMessages(call);
      }
      case ACK -> settlement.ackMessages(call);
      case NACK -> settlement.nackMessages(call);
      case EXTEND -> settlement.extendVisibility(call);
      case APPLY_TASK_RESULT -> {
        settlement.applyResult(command.getApplyTaskResult());
        // The completion's `next` follows, and may take the task's successor.
        scheduler.getSubqueues().sequencer.advance();

        effects.confirmReply(call, Reply.getDefaultInstance());
      }
      case VERIFY_CLAIM -> consumers.acquirer.verifyClaim(call);
      case GET_COUNTS,
          PURGE,
          REDRIVE,
          LIST_MESSAGES,
          REDRIVE_MESSAGES,
          DELETE_MESSAGES,
          REPORT_HELD_POLLS,
          CLOSE_PARTITION ->
          administration.applyCall(call);
      case RESERVE_GROUPS ->
          new GroupReservations(partition, scheduler.deliveries).reserveGroups(call);
      case SET_QUOTA -> scheduler.limit.applyQuota(call);
      case REQUEST_LIMIT_USAGE -> scheduler.limit.shared.requestReport(call);
      case AWAIT_LOAD -> load.awaitLoad(call);
      case WAKE_COORDINATOR -> {
        coordinator.wakeFor(command.getWakeCoordinator());
        effects.sendReply(call, Reply.getDefaultInstance());
      }
      case RECORD_REDIRECTS -> DequeueResponder.recordRedirects(root, call);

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

  /**
   * Runs before each commit. A waiting consumer's claim shares the commit that adds the message.
   */
  void prepareCommit() {
    applyPendingChanges();
    consumers.prepareCommit();
  }

  /** Does the work that is put off so that it covers many commands. */
  private void applyPendingChanges() {
    enqueuer.appender.closeBatch();
    scheduler.getSubqueues().sequencer.advance();
  }

  /** Stores the changed deliveries and blocked keys, and returns the partition's own entry. */
  Entry saveState() {
    scheduler.deliveries.saveChanges();
    scheduler.blocked.saveChanges();
    scheduler.getSubqueues().saveState();
    checkState(
        scheduler.deliveries.getInFlightCount() >= 0
            && scheduler.deliveries.getMessageCount() >= scheduler.deliveries.getInFlightCount()
            && scheduler.blocked.getMessageCount() >= 0,
        "the partition counts %s deliveries, %s of them in flight, and %s blocked tasks",
        scheduler.deliveries.getMessageCount(),
        scheduler.deliveries.getInFlightCount(),
        scheduler.blocked.getMessageCount());
    partition.markSaved();
    return partition.encodeState();
  }

  /** Frees buffers and advances the counts. */
  void runMaintenance() {
    if (consumers.getWaiterCount() == 0) {
      scheduler.getSubqueues().listCursors().forEach(SubqueueCursor::releaseData);
      scheduler.blocked.releaseData();
    }
    consumers.freeUnclaimedDeliveries();
    administration.forgetEndedCalls();
    scheduler.listScans(false).forEach(SharedScan::start);
    startJobs();
  }

  void startJobs() {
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
        && !isHeldByConsumers()
        && consumers.isIdle()
        && enqueuer.isIdle()
        && administration.isIdle()
        && load.isIdle()
        && scheduler.listScans(true).stream().noneMatch(SharedScan::isRunning);
  }

  /** Returns whether deliveries, blocked tasks or waiters keep the partition in memory. */
  boolean isHeldByConsumers() {
    return scheduler.deliveries.getMessageCount()
            + scheduler.locks.getLockCount()
            + scheduler.blocked.getMessageCount()
            + consumers.getWaiterCount()
        > 0;
  }

  void onRootClosed() {
    scheduler.deliveries.abandonGrants();
    scheduler.blocked.onRootClosed();
  }

  void evict() {
    isEvicted = true;
    scheduler.getSubqueues().close();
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
      applyPendingChanges();
      startJobs();
      consumers.onMessagesReady();
    }
  }

  private void notifyCoordinator() {
    if (partition.getIndex() == 0) {
      coordinator.onQueueChanged();
    }
  }
}
