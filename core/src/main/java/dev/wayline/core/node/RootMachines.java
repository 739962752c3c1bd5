package dev.wayline.core.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.admission.CommandType;
import dev.wayline.core.catalog.CatalogMachine;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.gc.OrphanCollector;
import dev.wayline.core.group.GroupCountsTable;
import dev.wayline.core.group.Groups;
import dev.wayline.core.index.IndexWriter;
import dev.wayline.core.index.KeyIndex;
import dev.wayline.core.index.NameLog;
import dev.wayline.core.index.TaskKeyFinder;
import dev.wayline.core.key.KeyWriter;
import dev.wayline.core.limit.LimitMachine;
import dev.wayline.core.migration.Format1Upgrade;
import dev.wayline.core.migration.KeyScanner;
import dev.wayline.core.migration.stored.Format1Roots;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.policy.PolicyCache;
import dev.wayline.core.policy.PolicyMachine;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.CommandOptions.Entity;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.queue.Partitions;
import dev.wayline.core.resharding.ShardMachine;
import dev.wayline.core.retention.RetainedRows;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.MachineFactory;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import dev.wayline.core.schedule.ScheduleMachine;
import dev.wayline.core.table.RequestRecords;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.TaskKeys;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Assembles the state machines that each kind of root has, for one loop. */
final class RootMachines implements MachineFactory {
  private static final StateMachine UNSUPPORTED =
      call -> call.sendFailure(FailureCode.UNAVAILABLE, "is not supported by its owner");

  private final CommandSender sender;
  private final QueueDirectory directory;
  private final Set<QueueEntry> announcedQueues = new HashSet<>();
  private final PolicyCache policies;
  private final KeyWriter keyWriter;

  RootMachines(
      CommandSender sender, QueueDirectory directory, PolicyCache policies, IndexWriter index) {
    this.sender = sender;
    this.directory = directory;
    this.policies = policies;
    this.keyWriter = new KeyWriter(policies, sender, index);
  }

  @Override
  public void upgradeRoot(
      Root root, RootVersion version, Runnable onDone, Consumer<Failure> onFailure) {
    if (Format1Roots.isFormat1(version)) {
      new Format1Upgrade(root, sender).start(version, onDone, onFailure);
    } else {
      onDone.run();
    }
  }

  @Override
  public StateMachine createMachine(Root root) {
    return new RootMachine(root);
  }

  /** Gives each command to the entity that its {@link CommandType} names, if the root has that. */
  private final class RootMachine implements StateMachine {
    private final Root root;
    private final @Nullable ShardMachine shard;
    private final TaskKeys keys;

    private final Map<Entity, StateMachine> entities = new LinkedHashMap<>();

    RootMachine(Root root) {
      this.root = root;
      shard =
          root.getId().kind() == RootRef.Kind.SHARD
              ? new ShardMachine(root, this::hasAllNames)
              : null;
      keys = new TaskKeys(root, keyWriter, this::trySendInCommit);
      if (shard != null && shard.isLoadedByMove()) {
        keys.awaitMovedWaiters();
      }
      if (!root.getId().isSingleKey()) {
        // The previous owner may have left leases that nobody has claimed.
        keys.onOwnersChanged(_ -> true);
      }
      switch (root.getId().kind()) {
        case INDEX -> entities.put(Entity.KEY_INDEX, createKeyIndex());
        case SHARD -> {
          KeyIndex index = createKeyIndex();
          // No key of `packed` is ever unindexed, so a shard's name log stays empty.
          addQueueEntities(new NameLog(root, sender));
          entities.put(Entity.KEY_INDEX, index);
          entities.put(Entity.SHARD, requireNonNull(shard));
        }
        case QUEUE -> {
          NameLog nameLog = new NameLog(root, sender);
          addQueueEntities(nameLog);
          entities.put(Entity.KEY_INDEX, nameLog);
        }
        case CATALOG -> {
          entities.put(Entity.KEY_POLICIES, new PolicyMachine(root));
          // It has no partition, and uses their outbox for its groups' and schedules' tasks.
          addQueueEntities(new NameLog(root, sender));
          Partitions outbox = (Partitions) getEntity(Entity.PARTITION);
          entities.put(Entity.SCHEDULES, new ScheduleMachine(root, directory, outbox));
          LimitMachine limits = new LimitMachine(root);
          entities.put(Entity.LIMITS, limits);
          entities.put(Entity.CATALOG, new CatalogMachine(root, sender, limits, announcedQueues));
        }
        case KEY, UNRECOGNIZED -> {}
      }
    }

    @Override
    public void applyCall(Call call) {
      if (call.getCommand().getFindsFormat1Record()) {
        reportFormat1Records(call);
        return;
      }
      Entity entity = CommandType.of(call.getCommand()).entity();
      switch (entity) {
        case KEY -> {
          if (shard == null || shard.tryAdmitKeyCall(call)) {
            keys.applyCall(call);
          }
        }
        case ROOT -> applyToRoot(call);
        // Most keys' own roots never get such a query.
        case TASK_KEY_FINDER ->
            entities.computeIfAbsent(entity, _ -> new TaskKeyFinder(root, sender)).applyCall(call);
        default -> getEntity(entity).applyCall(call);
      }
    }

    @Override
    public void expireRow(RowKey key, Entry entry) {
      if (entry.hasKey()) {
        keys.expireRow(key);
      } else {
        getEntity(entry.hasGroup() ? Entity.GROUP : Entity.PARTITION).expireRow(key, entry);
      }
    }

    @Override
    public void prepareCommit() {
      getEntity(Entity.PARTITION).prepareCommit();
      getEntity(Entity.GROUP_MEMBER).prepareCommit();
      keys.prepareCommit();
      getEntity(Entity.KEY_INDEX).prepareCommit();
      getEntity(Entity.KEY_POLICIES).prepareCommit();
      getEntity(Entity.SHARD).prepareCommit();
    }

    @Override
    public void onOwnersChanged(Predicate<RootId> hasMoved) {
      keys.onOwnersChanged(hasMoved);
      entities.values().forEach(entity -> entity.onOwnersChanged(hasMoved));
    }

    @Override
    public boolean hasBackgroundWork() {
      return keys.hasBackgroundWork()
          || Iterables.any(entities.values(), StateMachine::hasBackgroundWork);
    }

    @Override
    public boolean isClosed() {
      return getEntity(Entity.PARTITION).isClosed();
    }

    @Override
    public void addStatus(ServerStatus.Builder status) {
      keys.addStatus(status);
      getEntity(Entity.PARTITION).addStatus(status);
      getEntity(Entity.GROUP).addStatus(status);
    }

    private StateMachine getEntity(Entity entity) {
      return entities.getOrDefault(entity, UNSUPPORTED);
    }

    private void reportFormat1Records(Call call) {
      RequestRecords records = root.getRecords();
      root.confirmReply(
          call,
          Reply.newBuilder()
              .setHasFormat1Record(
                  records.findCommandFingerprint(call.getCommand().getRequest()).isPresent())
              .setHasAnyFormat1Record(records.hasCommandFingerprints())
              .build());
    }

    private void applyToRoot(Call call) {
      Command command = call.getCommand();
      if (command.hasCollect()) {
        OrphanCollector.collectOrphans(root, call);
      } else if (command.hasPinBlob()) {
        root.getStorage().deleter().pinBlob(command.getPinBlob());
        call.sendReply(Reply.getDefaultInstance());
      } else {
        root.confirmReply(
            call, Reply.newBuilder().addAllLogPositions(root.listLogPositions()).build());
      }
    }

    private boolean hasAllNames() {
      return getEntity(Entity.KEY_INDEX) instanceof KeyIndex index
          && !index.startScanIfIncomplete();
    }

    private KeyIndex createKeyIndex() {
      return new KeyIndex(root, sender, policies, addName -> new KeyScanner(root, sender, addName));
    }

    private void addQueueEntities(NameLog nameLog) {
      RetainedRows retained = new RetainedRows(root);
      GroupCountsTable members = new GroupCountsTable(root, sender);
      Partitions partitions =
          new Partitions(
              root, directory, new KeyClient(root, sender, keys, nameLog), members, retained);
      entities.put(Entity.PARTITION, partitions);
      entities.put(Entity.GROUP_MEMBER, members);
      entities.put(
          Entity.GROUP,
          new Groups(
              root, sender, members, retained, partitions::addFollowUps, partitions::hasOutgoing));
    }

    private boolean trySendInCommit(Command.ApplyTaskResult taskResult) {
      return getEntity(Entity.PARTITION) instanceof Partitions partitions
          && partitions.trySendResult(taskResult);
    }
  }
}
