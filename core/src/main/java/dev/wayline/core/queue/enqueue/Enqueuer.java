package dev.wayline.core.queue.enqueue;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.group.GroupEvent;
import dev.wayline.core.group.GroupRules;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.GroupPhase;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.queue.delivery.Claimer;
import dev.wayline.core.queue.delivery.ConsumerQueue;
import dev.wayline.core.queue.delivery.LoadReporter;
import dev.wayline.core.queue.enqueue.BatchAppender.LocatedBatch;
import dev.wayline.core.queue.partition.EnqueueRules;
import dev.wayline.core.queue.partition.GroupAccounting;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.relay.MessageMover;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import dev.wayline.core.queue.storage.TakenMessage;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.task.KeyClient;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds messages to a partition. Opening a closed partition and writing an item both take time, so
 * every condition is checked again in the task that publishes the messages.
 */
public final class Enqueuer {
  private static final int SPLIT_LOAD_FACTOR = 2;

  public final BatchAppender appender;
  public final ArrivalLimit arrivalLimit;
  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final KeyClient keys;
  private final ConsumerQueue consumers;
  private final LoadReporter load;
  private final ItemStager stager;
  private final MessageMover mover;
  private final Consumer<QueueEntry> onQueueEntry;
  private final GroupFinder groupFinder;
  private int waitingCallCount;

  /** Reports the groups of those messages that the partition still has, by sequence number. */
  public interface GroupFinder {
    void findGroups(
        Set<Long> sequences, Consumer<Map<Long, String>> onGroups, Consumer<Failure> onFailure);
  }

  public Enqueuer(
      Partition partition,
      KeyClient keys,
      ConsumerQueue consumers,
      LoadReporter load,
      MessageMover mover,
      ItemStager stager,
      GroupFinder groupFinder,
      Consumer<QueueEntry> onQueueEntry) {
    this.mover = mover;
    this.partition = partition;
    this.root = partition.root;
    this.effects = root.getEffects();
    this.keys = keys;
    this.consumers = consumers;
    this.load = load;
    this.onQueueEntry = onQueueEntry;
    appender = new BatchAppender(partition, consumers.scheduler, mover);
    arrivalLimit = new ArrivalLimit(partition, consumers.scheduler);
    this.stager = stager;
    this.groupFinder = groupFinder;
  }

  public boolean isIdle() {
    return waitingCallCount == 0 && stager.isIdle() && arrivalLimit.isIdle();
  }

  public void enqueueMessages(CallView call) {
    if (!root.getDeduplicator().isNew(call)) {
      applyOnce(call, () -> Outcomes.ACCEPTED);
      return;
    }
    switch (EnqueueRules.decideEnqueue(
        partition.getRoutes(),
        partition.getIndex(),
        partition.getState().getClosedVersion(),
        isOverloadedBy(call.getCommand().getEnqueue()),
        call.getCommand().getEnqueue())) {
      case EnqueueRules.Redirect(int targetIndex) -> redirectCall(call, targetIndex);
      case EnqueueRules.Open() ->
          openPartition(partition.getQueue().getName(), true, call, () -> enqueueMessages(call));
      case EnqueueRules.Append() -> appendMessages(call);
    }
  }

  /** A redirect costs a commit, and spares this partition little of a batch that is split. */
  private boolean isOverloadedBy(Command.Enqueue enqueue) {
    return load.exceedsCapacity(
        Iterables.all(enqueue.getBatchesList(), mover::isSplitOnArrival) ? SPLIT_LOAD_FACTOR : 1);
  }

  /** Tasks that move stay inline, since an item on either side would delay them by a write. */
  private boolean isPartOfSplit(NewBatch batch) {
    return mover.isSplitOnArrival(batch) || (batch.hasMove() && batch.getHasTasks());
  }

  private void redirectCall(CallView call, int targetIndex) {
    root.getCounters().incrementCounter(Counter.ENQUEUE_REDIRECTS);
    applyOnce(call, () -> Outcome.newBuilder().setRedirectPartition(targetIndex).build());
  }

  private void appendMessages(CallView call) {
    Command.Enqueue enqueue = call.getCommand().getEnqueue();
    if (!arrivalLimit.tryAdmitCall(call, enqueue.getBatchesList(), () -> enqueueMessages(call))) {
      return;
    }
    if (enqueue.getUniqueIdsCount() > 0) {
      appendUniqueMessages(call, null);
      return;
    }
    if (tryStartJoin(call, enqueue.getBatchesList()) || tryClaimWhileStaging(call)) {
      return;
    }
    locateBatches(
        call,
        enqueue.getBatchesList(),
        batches -> {
          if (batches == null) {
            enqueueMessages(call);
          } else {
            addOnce(
                call,
                enqueue.getBatchesList(),
                () -> Outcome.newBuilder().setFirstSequence(appendBatches(batches)).build());
          }
        });
    if (!enqueue.getCommonKey().isEmpty() && consumers.getWaiterCount() > 0) {
      keys.prefetchKey(enqueue.getCommonKey());
    }
  }

  /**
   * The messages are stored inline, because no other enqueue may run between lookup and commit.
   *
   * @param evidence null until a duplicate has required a join
   */
  private void appendUniqueMessages(CallView call, UniqueIds.@Nullable GroupEvidence evidence) {
    UniqueIds ids = new UniqueIds(partition, call.getCommand().getEnqueue());
    Consumer<Failure> onFailure =
        failure -> {
          waitingCallCount--;
          effects.sendFailure(call, failure);
        };
    waitingCallCount++;
    ids.selectNewBatches(
        call,
        batches -> {
          Set<String> groups = ids.listGroupsToJoin();
          if (evidence == null && !groups.isEmpty()) {
            Set<Long> originals = ids.listOriginalsWithoutGroup();
            partition.groups.findGroupsWithoutOlderMessages(
                groups,
                excludedGroups ->
                    groupFinder.findGroups(
                        excludedGroups.containsAll(groups) ? Set.of() : originals,
                        found -> {
                          waitingCallCount--;
                          appendUniqueMessages(
                              call, new UniqueIds.GroupEvidence(excludedGroups, found));
                        },
                        onFailure),
                onFailure);
            return;
          }
          waitingCallCount--;
          Outcome conflict =
              ids.findConflict(requireNonNullElse(evidence, UniqueIds.GroupEvidence.NONE));
          if (conflict != null) {
            applyOnce(call, () -> conflict);
          } else if (!partition.mayStore(batches)) {
            enqueueMessages(call);
          } else if (!tryStartJoin(call, batches)) {
            addOnce(
                call, batches, () -> ids.storeIds(appendBatches(LocatedBatch.listInline(batches))));
          }
        },
        onFailure);
  }

  public boolean hasJoinedGroups(List<NewBatch> batches) {
    return partition.groups.hasJoined(GroupAccounting.listGroups(batches));
  }

  /**
   * Joins the groups of {@code batches} and reports whether they are open, or fails {@code call}.
   */
  public void joinGroups(CallView call, List<NewBatch> batches, Consumer<Outcome> onJoined) {
    waitingCallCount++;
    partition.groups.joinGroups(
        GroupAccounting.listGroups(batches),
        admission -> {
          waitingCallCount--;
          onJoined.accept(admission);
        },
        failure -> {
          waitingCallCount--;
          effects.sendFailure(call, failure);
        });
  }

  /** Returns false if no join is needed. Otherwise the enqueue starts again after it. */
  private boolean tryStartJoin(CallView call, List<NewBatch> batches) {
    if (hasJoinedGroups(batches)) {
      return false;
    }
    joinGroups(
        call,
        batches,
        admission -> {
          if (Outcomes.isRefusal(admission)) {
            applyOnce(call, () -> admission);
          } else {
            enqueueMessages(call);
          }
        });
    return true;
  }

  /**
   * Runs {@code append}, which stores {@code batches}, unless one of their groups has been closed.
   */
  private void addOnce(CallView call, List<NewBatch> batches, Supplier<Outcome> append) {
    applyOnce(
        call,
        () ->
            partition.groups.tryAddMessages(batches)
                ? append.get()
                : GroupRules.decideAdmission(GroupPhase.CLOSED));
  }

  /**
   * Gets a catalog entry whose index limit covers the partition, or fails {@code call}. Only new
   * messages create a deleted queue again; moved ones do not.
   */
  public void openPartition(
      String queue, boolean hasNewMessages, CallView call, Runnable onOpened) {
    if (partition.getState().getClosedVersion() > 0) {
      root.getCounters().incrementCounter(Counter.PARTITION_REOPENS);
    }
    waitingCallCount++;
    Command.Builder command =
        Command.newBuilder().setQueue(partition.getQueue().toBuilder().setName(queue));
    effects.sendCommand(
        RootId.CATALOG,
        hasNewMessages
            ? command.setOpenPartition(partition.getIndex())
            : command.setExtendIndexLimit(partition.getIndex()),
        reply -> {
          waitingCallCount--;
          if (reply.hasFailure()) {
            effects.sendFailure(call, reply.getFailure());
          } else {
            onQueueEntry.accept(reply.getQueues(0));
            onOpened.run();
          }
        });
  }

  /** Stages batches if the layout has items. Null means that the caller must start again. */
  public void locateBatches(
      CallView call, List<NewBatch> batches, Consumer<@Nullable List<LocatedBatch>> callback) {

    if (!stager.isEnabled() || Iterables.any(batches, this::isPartOfSplit)) {
      callback.accept(LocatedBatch.listInline(batches));
    } else {
      stager.stageBatches(
          call, batches, located -> callback.accept(partition.mayStore(batches) ? located : null));
    }
  }

  /** Returns the sequence number of the first message. */
  public long appendBatches(List<LocatedBatch> batches) {
    long firstSequence = appender.appendBatches(batches);
    for (LocatedBatch located : batches) {
      NewBatch batch = located.batch();
      int share = Math.ceilDiv(batch.getMessageCount(), partition.getQueue().getPartitionCount());
      load.recordBatch(
          share < batch.getMessageCount() && mover.isSplitOnArrival(batch)
              ? batch.toBuilder().setMessageCount(share).build()
              : batch);
      if (stager.isEnabled() && mover.isSplitOnArrival(batch) && canDeliverAtOnce(share)) {
        keys.preloadKeys(EnqueuedBatches.listKeys(batch));
      }
    }
    if (consumers.acquirer.hasDurableGrants() && consumers.countIdle() > 0) {
      appender.closeBatch();
    }
    return firstSequence;
  }

  /** The other partitions are in about the same state. Behind a backlog, a read would expire. */
  private boolean canDeliverAtOnce(int taskCount) {
    return taskCount <= consumers.getWaiterCount()
        && !consumers.acquirer.isThrottled()
        && consumers.scheduler.getSubqueues().countWaiting() <= taskCount;
  }

  /** Acquires a single task's key for an idle consumer, while the task's item is being written. */
  private boolean tryClaimWhileStaging(CallView call) {
    Command.Enqueue enqueue = call.getCommand().getEnqueue();
    NewBatch batch = enqueue.getBatches(0);
    boolean isEligible =
        stager.isEnabled()
            && enqueue.getBatchesCount() == 1
            && batch.getMessageCount() == 1
            && !enqueue.getCommonKey().isEmpty()
            && batch.getDelayMs() == 0
            && !QueueRoutes.hasOnePartition(partition.getQueue().getSettings())
            && !consumers.acquirer.isThrottled()
            && !consumers.scheduler.blocked.isBusy(enqueue.getCommonKey());
    CallView consumer = isEligible ? consumers.pollIdleWaiter() : null;
    if (consumer == null) {
      return false;
    }
    appender.closeBatch();
    long sequence = partition.allocateSequences(1);
    EnqueuedBatches.DecodedMessage message =
        new EnqueuedBatches.Reader(batch.getData(), 0).readMessage();
    TakenMessage task =
        message.toTaken(Payload.getDefaultInstance(), sequence, 0, batch.getTraits());
    Claimer.StagedTask staged = consumers.claimer.startStagedClaim(consumer, task);
    locateBatches(
        call,
        enqueue.getBatchesList(),
        batches -> {
          if (batches != null) {
            addOnce(
                call,
                enqueue.getBatchesList(),
                () -> {
                  load.recordBatch(batch);
                  partition.groups.countEvent(task.entry(), GroupEvent.ARRIVED);
                  Payload payload = batches.getFirst().toPayload(batch.getData());
                  consumers.scheduler.deliveries.publishRow(
                      staged.row(),
                      message
                          .toTaken(
                              payload,
                              sequence,
                              partition.getClusterTimeMillis(),
                              batch.getTraits())
                          .entry());
                  return Outcome.newBuilder().setFirstSequence(sequence).build();
                });
          }
          staged.onWriteEnded().run();
          if (batches == null) {
            enqueueMessages(call);
          }
        });
    return true;
  }

  private void applyOnce(CallView call, Supplier<Outcome> rule) {
    Outcome outcome = root.getDeduplicator().applyOnce(call, rule);
    if (outcome != null) {
      effects.confirmReply(call, partition.newReply(call).setOutcome(outcome).build());
    }
  }
}
