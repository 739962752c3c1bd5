package dev.wayline.core.queue;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.group.GroupRules;
import dev.wayline.core.group.TallyEvent;
import dev.wayline.core.lane.Runs;
import dev.wayline.core.lane.TakenMessage;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.GroupPhase;
import dev.wayline.core.proto.NewRun;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.queue.RunAppender.LocatedRun;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.task.KeyClient;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds messages to a partition. Opening a closed partition and writing an item both take time, so
 * every condition is checked again in the task that publishes the messages.
 */
final class Enqueuer {
  final RunAppender appender;
  final ArrivalLimit arrivalLimit;
  private final Partition partition;
  private final Root root;
  private final KeyClient keys;
  private final ConsumerQueue consumers;
  private final LoadReporter load;
  private final ItemStager stager;
  private final MessageMover mover;
  private final Consumer<QueueEntry> onQueueEntry;
  private int waitingCallCount;

  Enqueuer(
      Partition partition,
      KeyClient keys,
      ConsumerQueue consumers,
      LoadReporter load,
      MessageMover mover,
      Consumer<QueueEntry> onQueueEntry) {
    this.mover = mover;
    this.partition = partition;
    this.root = partition.root;
    this.keys = keys;
    this.consumers = consumers;
    this.load = load;
    this.onQueueEntry = onQueueEntry;
    appender = new RunAppender(partition, consumers.backlog, mover);
    arrivalLimit = new ArrivalLimit(partition, consumers.backlog);
    stager = new ItemStager(partition);
  }

  boolean isIdle() {
    return waitingCallCount == 0 && stager.isIdle() && arrivalLimit.isIdle();
  }

  void enqueueMessages(Call call) {
    if (!root.getDeduplicator().isNew(call)) {
      applyOnce(call, () -> Outcomes.ACCEPTED);
      return;
    }
    switch (EnqueueRules.decideEnqueue(
        partition.getRoutes(),
        partition.getIndex(),
        partition.state.getClosedVersion(),
        load.isOverloaded(),
        call.getCommand().getEnqueue())) {
      case EnqueueRules.Redirect(int targetIndex) -> redirectCall(call, targetIndex);
      case EnqueueRules.Open() ->
          openPartition(partition.getQueue().getName(), true, call, () -> enqueueMessages(call));
      case EnqueueRules.Append() -> appendMessages(call);
    }
  }

  /** Tasks that move stay inline, since an item on either side would delay them by a write. */
  private boolean isPartOfSplit(NewRun run) {
    return mover.isSplitOnArrival(run) || (run.hasMove() && run.getHasTasks());
  }

  private void redirectCall(Call call, int targetIndex) {
    root.getStorage().counters().incrementCounter(Counter.ENQUEUE_REDIRECTS);
    applyOnce(call, () -> Outcome.newBuilder().setRedirectPartition(targetIndex).build());
  }

  private void appendMessages(Call call) {
    Command.Enqueue enqueue = call.getCommand().getEnqueue();
    if (!arrivalLimit.tryAdmitCall(call, enqueue.getRunsList(), () -> enqueueMessages(call))) {
      return;
    }
    if (enqueue.getUniqueIdsCount() > 0) {
      appendUniqueMessages(call, null);
      return;
    }
    if (tryStartJoin(call, enqueue.getRunsList()) || tryClaimWhileStaging(call)) {
      return;
    }
    locateRuns(
        call,
        enqueue.getRunsList(),
        runs -> {
          if (runs == null) {
            enqueueMessages(call);
          } else {
            addOnce(
                call,
                enqueue.getRunsList(),
                () -> Outcome.newBuilder().setFirstSequence(appendRuns(runs)).build());
          }
        });
    if (!enqueue.getCommonKey().isEmpty() && consumers.getWaiterCount() > 0) {
      keys.prefetchKey(enqueue.getCommonKey());
    }
  }

  /**
   * The messages are stored inline, because no other enqueue may run between lookup and commit.
   *
   * @param excludedGroups null until an ID without a stored group has required them
   */
  private void appendUniqueMessages(Call call, @Nullable Set<String> excludedGroups) {
    UniqueIds ids = new UniqueIds(partition, call.getCommand().getEnqueue());
    Consumer<Failure> onFailure =
        failure -> {
          waitingCallCount--;
          call.sendFailure(failure);
        };
    waitingCallCount++;
    ids.selectNewRuns(
        call,
        runs -> {
          Set<String> groups = ids.listGroupsOfOlderIds();
          if (excludedGroups == null && !groups.isEmpty()) {
            partition.groups.findGroupsWithoutOlderMessages(
                groups,
                found -> {
                  waitingCallCount--;
                  appendUniqueMessages(call, found);
                },
                onFailure);
            return;
          }
          waitingCallCount--;
          Outcome conflict = ids.findConflict(requireNonNullElse(excludedGroups, Set.of()));
          if (conflict != null) {
            applyOnce(call, () -> conflict);
          } else if (!partition.mayStore(runs)) {
            enqueueMessages(call);
          } else if (!tryStartJoin(call, runs)) {
            addOnce(call, runs, () -> ids.storeIds(appendRuns(LocatedRun.listInline(runs))));
          }
        },
        onFailure);
  }

  boolean hasJoinedGroups(List<NewRun> runs) {
    return partition.groups.hasJoined(GroupAccounting.listGroups(runs));
  }

  /** Joins the groups of {@code runs} and reports whether they are open, or fails {@code call}. */
  void joinGroups(Call call, List<NewRun> runs, Consumer<Outcome> onJoined) {
    waitingCallCount++;
    partition.groups.joinGroups(
        GroupAccounting.listGroups(runs),
        admission -> {
          waitingCallCount--;
          onJoined.accept(admission);
        },
        failure -> {
          waitingCallCount--;
          call.sendFailure(failure);
        });
  }

  /** Returns false if no join is needed. Otherwise the enqueue starts again after it. */
  private boolean tryStartJoin(Call call, List<NewRun> runs) {
    if (hasJoinedGroups(runs)) {
      return false;
    }
    joinGroups(
        call,
        runs,
        admission -> {
          if (Outcomes.isRefusal(admission)) {
            applyOnce(call, () -> admission);
          } else {
            enqueueMessages(call);
          }
        });
    return true;
  }

  /** Runs {@code append}, which stores {@code runs}, unless one of their groups has been closed. */
  private void addOnce(Call call, List<NewRun> runs, Supplier<Outcome> append) {
    applyOnce(
        call,
        () ->
            partition.groups.tryAddMessages(runs)
                ? append.get()
                : GroupRules.decideAdmission(GroupPhase.CLOSED));
  }

  /**
   * Gets a catalog entry whose span covers the partition, or fails {@code call}. Only new messages
   * create a deleted queue again; moved ones do not.
   */
  void openPartition(String queue, boolean hasNewMessages, Call call, Runnable onOpened) {
    if (partition.state.getClosedVersion() > 0) {
      root.getStorage().counters().incrementCounter(Counter.PARTITION_REOPENS);
    }
    waitingCallCount++;
    Command.Builder command =
        Command.newBuilder().setQueue(partition.getQueue().toBuilder().setName(queue));
    partition.sender.sendCommand(
        RootId.CATALOG,
        hasNewMessages
            ? command.setOpenPartition(partition.getIndex())
            : command.setExtendSpan(partition.getIndex()),
        partition.scope.guardCallback(
            reply -> {
              waitingCallCount--;
              if (reply.hasFailure()) {
                call.sendFailure(reply.getFailure());
              } else {
                onQueueEntry.accept(reply.getQueues(0));
                onOpened.run();
              }
            }));
  }

  /** Stages runs if the layout has items. Null means that the caller must start again. */
  void locateRuns(Call call, List<NewRun> runs, Consumer<@Nullable List<LocatedRun>> callback) {

    if (partition.getRoutes().isPacked() || Iterables.any(runs, this::isPartOfSplit)) {
      callback.accept(LocatedRun.listInline(runs));
    } else {
      stager.stageRuns(
          call, runs, located -> callback.accept(partition.mayStore(runs) ? located : null));
    }
  }

  /** Returns the sequence number of the first message. */
  long appendRuns(List<LocatedRun> runs) {
    long firstSequence = appender.appendRuns(runs);
    for (LocatedRun located : runs) {
      NewRun run = located.run();
      int share = Math.ceilDiv(run.getMessageCount(), partition.getQueue().getPartitionCount());
      load.recordRun(
          share < run.getMessageCount() && mover.isSplitOnArrival(run)
              ? run.toBuilder().setMessageCount(share).build()
              : run);
    }
    if (consumers.claimer.hasRemoteKeys() && consumers.countIdle() > 0) {
      appender.closeRun();
    }
    return firstSequence;
  }

  /** Acquires a single task's key for an idle consumer, while the task's item is being written. */
  private boolean tryClaimWhileStaging(Call call) {
    Command.Enqueue enqueue = call.getCommand().getEnqueue();
    NewRun run = enqueue.getRuns(0);
    boolean isEligible =
        !partition.getRoutes().isPacked()
            && enqueue.getRunsCount() == 1
            && run.getMessageCount() == 1
            && !enqueue.getCommonKey().isEmpty()
            && run.getDelayMs() == 0
            && !QueueRoutes.hasOnePartition(partition.getQueue().getSettings())
            && !consumers.claimer.isThrottled()
            && !consumers.backlog.blocked.isBusy(enqueue.getCommonKey());
    Call consumer = isEligible ? consumers.pollIdleWaiter() : null;
    if (consumer == null) {
      return false;
    }
    appender.closeRun();
    long sequence = partition.allocateSequences(1);
    Runs.DecodedMessage message = new Runs.Reader(run.getData(), 0).readMessage();
    TakenMessage task = message.toTaken(Payload.getDefaultInstance(), sequence, 0, run.getTraits());
    consumers.backlog.blocked.lockKey(task.entry());
    Runnable onPublished = consumers.claimer.startDelivery(consumer, List.of(task));
    locateRuns(
        call,
        enqueue.getRunsList(),
        runs -> {
          if (runs != null) {
            addOnce(
                call,
                enqueue.getRunsList(),
                () -> {
                  load.recordRun(run);
                  partition.groups.countEvent(task.entry(), TallyEvent.ARRIVED);
                  Payload payload = runs.getFirst().toPayload(run.getData());
                  partition.replaceDelivery(
                      null,
                      message
                          .toTaken(payload, sequence, partition.getWallMillis(), run.getTraits())
                          .entry());
                  return Outcome.newBuilder().setFirstSequence(sequence).build();
                });
          }
          onPublished.run();
          if (runs == null) {
            enqueueMessages(call);
          }
        });
    return true;
  }

  private void applyOnce(Call call, Supplier<Outcome> rule) {
    Outcome outcome = root.getDeduplicator().applyOnce(call, rule);
    if (outcome != null) {
      root.confirmReply(call, partition.newReply(call).setOutcome(outcome).build());
    }
  }
}
