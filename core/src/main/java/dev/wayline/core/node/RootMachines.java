package dev.wayline.core.node;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.gc.OrphanCollector;
import dev.wayline.core.index.IndexWriter;
import dev.wayline.core.index.KeyIndex;
import dev.wayline.core.index.NameLog;
import dev.wayline.core.index.TaskKeyFinder;
import dev.wayline.core.key.KeyWriter;
import dev.wayline.core.migration.Format1Upgrade;
import dev.wayline.core.migration.KeyScanner;
import dev.wayline.core.migration.stored.Format1Roots;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.policy.PolicyCache;
import dev.wayline.core.policy.PolicyMachine;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.MachineFactory;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.task.KeyClient;
import dev.wayline.core.task.TaskKeys;
import java.util.HashSet;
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
    return new CombinedMachine(root);
  }

  private final class CombinedMachine implements StateMachine {
    private final Root root;
    private final TaskKeys keys;

    /** The names of keys, a partition's log of them, or the catalog's key policies. */
    private final StateMachine keyMetadata;

    /** The partitions or the catalog, and the groups. */
    private final StateMachine queues;

    /** Created by the first query, which most keys' own roots never get. */
    private @Nullable TaskKeyFinder taskKeyFinder;

    CombinedMachine(Root root) {
      this.root = root;
      keys = new TaskKeys(root, keyWriter, this::trySendInCommit);
      if (!root.getId().isSingleKey()) {
        // The previous owner may have left leases that nobody has claimed.
        keys.onOwnersChanged(_ -> true);
      }
      keyMetadata =
          switch (root.getId().kind()) {
            case CATALOG -> new PolicyMachine(root);
            case SHARD, INDEX ->
                new KeyIndex(
                    root, sender, policies, addName -> new KeyScanner(root, sender, addName));
            case QUEUE -> new NameLog(root, sender);
            default -> UNSUPPORTED;
          };
      queues =
          switch (root.getId().kind()) {
            case CATALOG, SHARD, QUEUE ->
                new SharedRootMachine(root, sender, directory, createKeyClient(), announcedQueues);
            default -> UNSUPPORTED;
          };
    }

    @Override
    public void applyCall(Call call) {
      Command command = call.getCommand();
      switch (command.getOperationCase()) {
        case COLLECT -> OrphanCollector.collectOrphans(root, call);
        case CONFIRM -> root.confirmReply(call, Reply.getDefaultInstance());
        case PIN_BLOB -> {
          root.getStorage().deleter().pinBlob(command.getPinBlob());
          call.sendReply(Reply.getDefaultInstance());
        }
        case FIND_TASK_KEYS -> getTaskKeyFinder().applyCall(call);
        case GET_KEY_NAME -> keys.applyCall(call);
        case LIST_KEYS, INDEX_KEYS, START_KEY_EXPIRY, START_KEY_SCAN -> keyMetadata.applyCall(call);
        case PUT_KEY_POLICY, DELETE_KEY_POLICY, LIST_KEY_POLICIES, AWAIT_KEY_POLICIES ->
            keyMetadata.applyCall(call);
        case OPERATION_NOT_SET -> UNSUPPORTED.applyCall(call);
        default -> {
          if (command.getKey().isEmpty()) {
            queues.applyCall(call);
          } else {
            keys.applyCall(call);
          }
        }
      }
    }

    @Override
    public void expireRow(RowKey key, Entry entry) {
      if (entry.hasKey()) {
        keys.expireRow(key);
      } else {
        queues.expireRow(key, entry);
      }
    }

    @Override
    public void prepareCommit() {
      queues.prepareCommit();
      keys.prepareCommit();
      keyMetadata.prepareCommit();
    }

    @Override
    public void onOwnersChanged(Predicate<RootId> hasMoved) {
      keys.onOwnersChanged(hasMoved);
      queues.onOwnersChanged(hasMoved);
    }

    @Override
    public boolean hasBackgroundWork() {
      return keys.hasBackgroundWork()
          || keyMetadata.hasBackgroundWork()
          || queues.hasBackgroundWork()
          || (taskKeyFinder != null && taskKeyFinder.isScanning());
    }

    @Override
    public boolean isClosed() {
      return queues.isClosed();
    }

    @Override
    public void addStatus(ServerStatus.Builder status) {
      keys.addStatus(status);
      queues.addStatus(status);
    }

    private TaskKeyFinder getTaskKeyFinder() {
      if (taskKeyFinder == null) {
        taskKeyFinder = new TaskKeyFinder(root, sender);
      }
      return taskKeyFinder;
    }

    /** No key of {@code packed} is ever unindexed, so a shard's name log stays empty. */
    private KeyClient createKeyClient() {
      NameLog nameLog = keyMetadata instanceof NameLog log ? log : new NameLog(root, sender);
      return new KeyClient(root, sender, keys, nameLog);
    }

    private boolean trySendInCommit(Command.ApplyTaskResult taskResult) {
      return queues instanceof SharedRootMachine shared
          && shared.partitions.trySendResult(taskResult);
    }
  }
}
