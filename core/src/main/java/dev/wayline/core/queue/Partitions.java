package dev.wayline.core.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.group.GroupCountsTable;
import dev.wayline.core.group.GroupIds;
import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.NewBatches;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.TaskId;
import dev.wayline.core.queue.enqueue.BatchAppender.LocatedBatch;
import dev.wayline.core.queue.relay.Outbox;
import dev.wayline.core.retention.RetainedRows;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.FanOutLimit;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.Table;
import dev.wayline.core.task.KeyClient;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The partitions of one root, at most one for each queue. A partition's row is resident while it is
 * in use or has messages to show in the status, and is paged otherwise.
 */
public final class Partitions implements StateMachine {
  private static final long MAINTENANCE_MILLIS = 2000;
  private static final int MACHINE_MEMORY_BYTES = 4000;

  private final Root root;

  private final QueueDirectory directory;
  private final KeyClient keys;
  private final GroupCountsTable groupCountsTable;
  private final RetainedRows retained;
  private final Outbox outbox;
  private final Inbox inbox;
  private final MemoryPool.Reservation machineMemory;
  private final Map<Digest, PartitionMachine> machines = new LinkedHashMap<>();
  private final Queue<PartitionMachine> changedMachines = new ArrayDeque<>(1);
  private boolean isMaintenanceScheduled;

  public Partitions(
      Root root,
      QueueDirectory directory,
      KeyClient keys,
      GroupCountsTable groupCountsTable,
      RetainedRows retained) {
    this.root = root;
    machineMemory = root.getStateMemory().getPartitionPool().openReservation();
    root.getScope().addCloseListener(machineMemory::releaseAll);

    this.directory = directory;
    this.keys = keys;
    this.groupCountsTable = groupCountsTable;
    this.retained = retained;
    outbox = new Outbox(root, directory, this::tryAppend);
    inbox =
        new Inbox(
            root,
            root.getStager()::isAdopted,
            this::tryAdmitLoads,
            (queue, onLoaded, onFailure) ->
                loadMachine(directory.getRoutes(queue).digest(), onLoaded, onFailure));
    Table table = root.getTable();
    table
        .listResident(RowKind.PARTITION.toKey())
        .forEach(row -> addMachine(row.getKey().getDigest(), row.getEntry()));
    for (RowKind kind : List.of(RowKind.DELIVERY, RowKind.KEY_LOCK, RowKind.BLOCKED_KEY)) {
      table
          .listResident(kind.toKey())
          .forEach(row -> getMachine(row.getKey().getDigest()).loadRow(row.getEntry()));
    }
    machines.values().forEach(PartitionMachine::start);
    outbox.resendAll();
    root.getScope()
        .addCloseListener(() -> machines.values().forEach(PartitionMachine::onRootClosed));
    groupCountsTable.setRelayTracker(outbox::trackPresentParts);
    groupCountsTable.setCleanupListener(
        member -> loadMachine(GroupIds.getDigest(member), PartitionMachine::startJobs, _ -> {}));
  }

  @Override
  public void applyCall(Call call) {
    Command command = call.getCommand();
    if (command.hasRelay() || command.hasRelays()) {
      inbox.acceptRelays(call);
      return;
    }
    Digest digest =
        switch (command.getOperationCase()) {
          case APPLY_TASK_RESULT -> getDigest(command.getApplyTaskResult().getResult().getTask());
          case VERIFY_CLAIM -> getDigest(command.getVerifyClaim().getHolder().getTask());
          default -> directory.updateQueue(command.getQueue()).digest();
        };
    loadMachine(
        digest,
        machine -> {
          if (call.isLive()) {
            machine.applyCall(call);
          }
        },
        call::sendFailure);
  }

  /** Enqueues the serialized follow-ups of the group whose hash is {@code sourceHash}. */
  public void addFollowUps(ByteString followUps, long sourceHash) {
    outbox.addFollowUps(sourceHash, followUps);
    root.requestCommit();
  }

  public boolean hasOutgoing(long sourceHash) {
    return outbox.countOutgoing(sourceHash) > 0;
  }

  /** Has the next commit apply the result of a key of this root, if its task is here too. */
  public boolean trySendResult(Command.ApplyTaskResult taskResult) {
    TaskId task = taskResult.getResult().getTask();
    if (!root.getTopology().getPartitionRoot(task.getPartition()).equals(root.getId())
        || !FanOutLimit.tryAdmitFollowUps(root, taskResult.getFollowUps())) {
      return false;
    }
    root.getCounters().incrementCounter(Counter.SAME_ROOT_TASKS);
    // A partition with a delivery is never evicted.
    PartitionMachine machine = machines.get(getDigest(task));
    if (machine != null) {
      root.getEffects().sendLocalMessage(() -> machine.settlement.applyResult(taskResult));
    }
    return true;
  }

  @Override
  public void expireRow(RowKey key, Entry entry) {
    getMachine(key.getDigest()).settlement.expireDelivery(entry.getMessage().getSequence());
  }

  @Override
  public void prepareCommit() {
    while (!changedMachines.isEmpty()) {
      PartitionMachine machine = changedMachines.remove();
      if (!machine.isEvicted()) {
        machine.prepareCommit();
        // The keys of this root answer, and their tasks are claimed.
        root.getScope().runDeferredActions();
        root.getTable().putResident(toRowKey(machine.getDigest()), machine.saveState());
      }
    }
    outbox.prepareCommit();
  }

  @Override
  public void onOwnersChanged(Predicate<RootId> hasMoved) {
    machines.values().forEach(machine -> machine.onOwnersChanged(hasMoved));
  }

  @Override
  public boolean hasBackgroundWork() {
    return outbox.isRelaying()
        || inbox.isStaging()
        || Iterables.any(machines.values(), PartitionMachine::hasBackgroundWork);
  }

  @Override
  public boolean isClosed() {
    return root.getId().kind() == RootRef.Kind.QUEUE
        && !Iterables.any(machines.values(), PartitionMachine::isOpen);
  }

  @Override
  public void addStatus(ServerStatus.Builder status) {
    machines.values().stream()
        .filter(machine -> !machine.administration.isEmpty())
        .forEach(machine -> status.addQueues(machine.administration.countForStatus()));
  }

  static RowKey toRowKey(Digest queue) {
    return RowKind.PARTITION.toKey().withDigest(queue);
  }

  private boolean tryAppend(QueueRoutes routes, ByteString batches) {
    PartitionMachine machine = machines.get(routes.digest());
    if (machine == null || !machine.isOpen() || !routes.isPacked()) {
      return false;
    }
    List<NewBatch> parsed = Envelope.parseVerified(batches, NewBatches.parser()).getBatchesList();
    // In an ordered queue, these batches must not overtake earlier ones that are still in the
    // outbox.
    if (machine.getQueue().getSettings().getOrderedByKey()
        || !machine.enqueuer.hasJoinedGroups(parsed)) {
      return false;
    }
    machine.enqueuer.appendBatches(LocatedBatch.listInline(parsed));
    return true;
  }

  /** A relay with a few bytes for each of {@code queues} loads a partition for each. */
  private boolean tryAdmitLoads(CallView call, List<String> queues) {
    long loadCount = 0;
    for (String queue : queues) {
      loadCount += machines.containsKey(directory.getRoutes(queue).digest()) ? 0 : 1;
    }
    if (loadCount <= 1) {
      return true;
    }
    StateMemory memory = root.getStateMemory();
    long byteCount = loadCount * MACHINE_MEMORY_BYTES;
    if (!memory.tryAdmitPartitions(byteCount, root.getMonotonicMillis())) {
      return false;
    }
    root.getEffects().addReplyBytes(call, memory.getPartitionPool(), byteCount);
    return true;
  }

  private void loadMachine(
      Digest digest, Consumer<PartitionMachine> onLoaded, Consumer<Failure> onFailure) {
    PartitionMachine cached = machines.get(digest);
    if (cached != null) {
      onLoaded.accept(cached);
      return;
    }
    RowKey key = toRowKey(digest);
    root.getTable()
        .readPaged(
            reader -> reader.findEntry(key),
            stored -> {
              if (!machines.containsKey(digest)) {
                if (stored.isPresent()) {
                  root.getTable().replacePaged(key, stored.get(), null);
                  root.getTable().putResident(key, stored.get());
                }
                addMachine(digest, stored.orElse(Entry.getDefaultInstance())).start();
              }
              onLoaded.accept(getMachine(digest));
            },
            onFailure);
  }

  private PartitionMachine addMachine(Digest digest, Entry stored) {
    PartitionMachine machine =
        new PartitionMachine(
            root,
            keys,
            groupCountsTable,
            retained,
            outbox,
            digest,
            stored.getPartition(),
            changedMachines::add);
    machines.put(digest, machine);
    root.getMemory().addBytes(MACHINE_MEMORY_BYTES);
    machineMemory.addBytes(MACHINE_MEMORY_BYTES);
    scheduleMaintenance();
    return machine;
  }

  private void scheduleMaintenance() {
    if (!isMaintenanceScheduled && !machines.isEmpty()) {
      isMaintenanceScheduled = true;
      root.getScope().scheduleTask(MAINTENANCE_MILLIS, this::runMaintenance);
    }
  }

  private void runMaintenance() {
    isMaintenanceScheduled = false;
    for (PartitionMachine machine : List.copyOf(machines.values())) {
      if (root.getId().kind() == RootRef.Kind.SHARD
          && machine.isEvictable()
          && (machine.administration.isEmpty()
              || root.getStateMemory().isUnderPressure()
              || !root.getStateMemory().hasPartitionSpace())) {
        evictMachine(machine);
      } else {
        machine.runMaintenance();
      }
    }
    // Consumers have their own admission, and no relay may wait for them to release a partition.
    long unheldCount = machines.values().stream().filter(m -> !m.isHeldByConsumers()).count();
    machineMemory.addBytes(unheldCount * MACHINE_MEMORY_BYTES - machineMemory.getReservedBytes());
    scheduleMaintenance();
  }

  private void evictMachine(PartitionMachine machine) {
    RowKey key = toRowKey(machine.getDigest());
    root.getTable().removeResident(key);
    // Without a version, it has only answered commands for messages that it never had.
    if (machine.getQueue().getVersion() > 0) {
      root.getTable().replacePaged(key, null, machine.saveState());
    }
    machine.evict();
    machines.remove(machine.getDigest());
    root.getMemory().addBytes(-MACHINE_MEMORY_BYTES);
  }

  private PartitionMachine getMachine(Digest digest) {
    return requireNonNull(machines.get(digest));
  }

  private static Digest getDigest(TaskId task) {
    return new Digest(task.getPartition().getHigh(), task.getPartition().getLow());
  }
}
