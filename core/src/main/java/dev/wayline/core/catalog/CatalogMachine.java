package dev.wayline.core.catalog;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.core.limit.LimitMachine;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.ShardCounts;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link CatalogRules}. Entries are paged rows in name order, and deleted queues have a kind
 * of their own, so no listing visits them.
 */
public final class CatalogMachine implements StateMachine {
  public static final RowKey SHARD_COUNTS_KEY = RowKind.SHARD_COUNTS.toKey();

  private static final int PAGE_SIZE = 1000;
  private static final ImmutableList<RowKind> ROW_KINDS =
      ImmutableList.of(RowKind.QUEUE, RowKind.DELETED_QUEUE, RowKind.ROOT_QUEUE);
  private static final int SCAN_BYTES = 128 << 10;

  /** The objects of a decoded entry. */
  private static final long ENTRY_OVERHEAD_BYTES = 400;

  private final Root root;
  private final CommandSender sender;
  private final LimitMachine limits;
  private final QueueAnnouncer announcer;

  public CatalogMachine(
      Root root, CommandSender sender, LimitMachine limits, Set<QueueEntry> announcedQueues) {
    this.root = root;
    this.sender = sender;
    this.limits = limits;
    announcer = new QueueAnnouncer(root, sender, announcedQueues);
  }

  /** Stores {@code queue} in place of {@code previous}, whose version is 0 if there was none. */
  public static void replaceQueue(Root root, QueueEntry previous, QueueEntry queue) {
    for (RowKind kind : ROW_KINDS) {
      root.getTable()
          .replacePaged(
              toRowKey(kind, queue.getName()),
              toEntry(root.getFormat(), kind, previous),
              toEntry(root.getFormat(), kind, queue));
    }
  }

  /** Returns the rows that the catalog of a bucket with {@code format} has for {@code queue}. */
  public static List<Row> listRows(Format format, QueueEntry queue) {
    List<Row> rows = new ArrayList<>();
    for (RowKind kind : ROW_KINDS) {
      Entry entry = toEntry(format, kind, queue);
      if (entry != null) {
        rows.add(new Row(toRowKey(kind, queue.getName()), entry));
      }
    }
    return rows;
  }

  /** Returns the resident row that makes the catalog announce {@code queue} to its partitions. */
  public static Row createPendingRow(QueueEntry queue) {
    return new Row(
        toRowKey(RowKind.QUEUE, queue.getName()), Entry.newBuilder().setQueue(queue).build());
  }

  @Override
  public void applyCall(Call call) {
    Command command = call.getCommand();
    switch (command.getOperationCase()) {
      case LIST_QUEUES -> listQueues(call, RowKind.QUEUE, command.getListQueues());
      case LIST_ROOT_QUEUES -> listQueues(call, RowKind.ROOT_QUEUE, command.getListRootQueues());
      case UPDATE_SHARD_COUNTS -> updateShardCounts(call, command.getUpdateShardCounts());
      default ->
          readQueue(
              call,
              queue -> {
                if (mayHaveGoneBack(queue, command)) {
                  reconcileQueue(queue, call);
                } else {
                  runRules(queue, call);
                }
              });
    }
  }

  private void updateShardCounts(Call call, ShardCounts next) {
    Entry stored = root.getTable().getResident(SHARD_COUNTS_KEY);
    if (next.getVersion() == (stored == null ? 0 : stored.getShardCounts().getVersion()) + 1) {
      root.getTable()
          .putResident(SHARD_COUNTS_KEY, Entry.newBuilder().setShardCounts(next).build());
    }
    confirmReply(call, Reply.newBuilder());
  }

  private void confirmReply(Call call, Reply.Builder reply) {
    addShardCounts(reply);
    root.confirmReply(call, reply.build());
  }

  /** Each reply brings its receiver's {@link ShardMap} up to date, here and on other servers. */
  private void addShardCounts(Reply.Builder reply) {
    Entry stored = root.getTable().getResident(SHARD_COUNTS_KEY);
    if (stored != null) {
      reply.setShardCounts(stored.getShardCounts());
      root.afterCommit(() -> sender.getShardMap().updateCounts(stored.getShardCounts()));
    }
  }

  private void readQueue(Call call, Consumer<QueueEntry> onQueue) {
    String name = call.getCommand().getQueue().getName();
    root.getTable()
        .readPaged(
            reader ->
                reader
                    .findEntry(toRowKey(RowKind.QUEUE, name))
                    .or(() -> reader.findEntry(toRowKey(RowKind.DELETED_QUEUE, name)))
                    .map(Entry::getQueue)
                    .orElseGet(() -> QueueEntry.newBuilder().setName(name).build()),
            onQueue,
            call::sendFailure);
  }

  /** Returns whether partitions may have a newer entry, from before the last recovery. */
  private boolean mayHaveGoneBack(QueueEntry queue, Command command) {
    // A call that finds no queue must not create a partition's root.
    boolean needsEntry =
        queue.getVersion() > 0
            || command.getQueue().getVersion() > 0
            || command.hasCreateQueue()
            || command.hasConfigureQueue()
            || command.hasUpdateQueueSettings();
    return needsEntry && queue.getVersion() < root.getNumberFloor();
  }

  /** Adopts the entry of partition 0 if it is newer, with a version above every lost one. */
  private void reconcileQueue(QueueEntry queue, Call call) {
    Consumer<Reply> onReply =
        reply -> {
          // A damaged partition 0 must not stop the others.
          if (Failures.isRetryable(reply.getFailure().getCode())) {
            failAsUnavailable(call);
          } else {
            readQueue(call, stored -> runRules(storeReconciled(stored, reply), call));
          }
        };
    sender.sendCommand(
        QueueRoutes.of(root.getFormat(), queue).getRoot(0),
        Command.newBuilder().setQueue(queue).setUpdateQueue(Command.Empty.getDefaultInstance()),
        root.getScope().guardCallback(onReply));
  }

  private static void failAsUnavailable(Call call) {
    call.sendFailure(FailureCode.UNAVAILABLE, "needs partition 0, which is unavailable");
  }

  private QueueEntry storeReconciled(QueueEntry stored, Reply partitionReply) {
    QueueEntry newest = partitionReply.getQueuesCount() > 0 ? partitionReply.getQueues(0) : stored;
    if (stored.getVersion() >= root.getNumberFloor() || newest.getVersion() == 0) {
      return stored;
    }
    QueueEntry next = raiseAboveFloor(newest);
    storeQueue(stored, next, /* needsAnnouncement= */ true);
    root.requestCommit();
    return next;
  }

  private void storeQueue(QueueEntry previous, QueueEntry next, boolean needsAnnouncement) {
    replaceQueue(root, previous, next);
    if (needsAnnouncement) {
      limits.updateQueue(next);
    }
    announcer.recordChange(
        toRowKey(RowKind.QUEUE, next.getName()), previous, next, needsAnnouncement);
  }

  private QueueEntry raiseAboveFloor(QueueEntry queue) {
    return queue.getVersion() == 0 || queue.getVersion() > root.getNumberFloor()
        ? queue
        : queue.toBuilder().setVersion(root.getNumberFloor() + 1).build();
  }

  private void runRules(QueueEntry queue, Call call) {
    Command command = CatalogRules.keepOmittedSettings(queue, call.getCommand());
    boolean isNew = command.hasRequest() ? root.getDeduplicator().isNew(call) : call.isLive();
    Failure limitFailure = limits.checkQueue(command);
    boolean isRefused = limitFailure != null || CatalogRules.ordersBacklog(queue, command);
    if (isNew && !isRefused && hasOutdatedCount(queue, command)) {
      confirmReply(call, Reply.newBuilder());
      return;
    }
    FailureCode refusal =
        limitFailure != null ? limitFailure.getCode() : FailureCode.INVALID_ARGUMENT;
    QueueEntry next =
        isNew && !isRefused
            ? raiseAboveFloor(
                CatalogRules.applyCommand(
                    queue,
                    command,
                    Math.max(
                        queue.getPartitionCount(),
                        QueueRoutes.of(root.getFormat(), queue).getBaseCount())))
            : queue;
    Outcome result =
        isRefused || next.getVersion() == 0 || (command.hasSetPauseReason() && next.getDeleted())
            ? Outcomes.createRefusal(isRefused ? refusal : FailureCode.NOT_FOUND)
            : describeResult(command, next);
    Supplier<Outcome> store =
        () -> {
          if (next.getVersion() != queue.getVersion()) {
            storeQueue(queue, next, reportsSettings(command) || command.hasDeleteQueue());
          }
          return result;
        };
    Outcome outcome =
        command.hasRequest() ? root.getDeduplicator().applyOnce(call, store) : store.get();
    if (outcome == null) {
      return;
    }
    Reply.Builder reply = Reply.newBuilder();
    // The partitions of a deleted queue can still have messages, so its entry is returned too.
    if (!Outcomes.isRefusal(outcome)) {
      reply.setOutcome(outcome).addQueues(next);
    }
    if (outcome.getRefusal() == FailureCode.INVALID_ARGUMENT) {
      reply.setFailure(
          Failures.create(
              FailureCode.INVALID_ARGUMENT,
              "ordered_by_key cannot be turned on while %s has messages; drain or purge it first"
                  .formatted(call.describeSubject())));
    } else if (Outcomes.isRefusal(outcome) && command.hasConfigureQueue()) {
      // A repeat gets its recorded refusal, even if the limit has been created since.
      reply.setFailure(
          limitFailure != null && refusal == outcome.getRefusal()
              ? limitFailure
              : Failures.create(outcome.getRefusal(), "A name in limits was refused"));
    } else if (Outcomes.isRefusal(outcome) || (command.hasFindQueue() && next.getDeleted())) {
      reply.setFailure(
          Failures.create(
              FailureCode.NOT_FOUND, "The " + call.describeSubject() + " does not exist"));
    }
    addShardCounts(reply);
    root.confirmReply(
        call,
        () ->
            announcer.confirmIndexLimit(
                next, () -> call.sendReply(reply.build()), () -> failAsUnavailable(call)));
  }

  /** Returns whether a message may have arrived since the sender of {@code command} found none. */
  private static boolean hasOutdatedCount(QueueEntry queue, Command command) {
    return command.hasCountedQueueVersion()
        && command.getCountedQueueVersion() != queue.getVersion()
        && !queue.getSettings().getOrderedByKey();
  }

  private static Outcome describeResult(Command command, QueueEntry queue) {
    Outcome.Builder result =
        Outcome.newBuilder().setPartitionIndexLimit(queue.getPartitionIndexLimit());
    return (reportsSettings(command) ? result.setSettings(queue.getSettings()) : result).build();
  }

  private static boolean reportsSettings(Command command) {
    return command.hasConfigureQueue() || command.hasSetPauseReason();
  }

  private void listQueues(Call call, RowKind kind, ListQueuesRequest request) {
    RowKey prefix = toRowKey(kind, request.getPrefix());
    scanQueues(
        call,
        Comparators.max(prefix, toRowKey(kind, request.getPageToken())),
        prefix.getPrefixEnd(),
        Reply.newBuilder());
  }

  private void scanQueues(Call call, RowKey start, RowKey end, Reply.Builder reply) {
    root.getTable()
        .readPaged(
            reader -> reader.scanRows(start, end, SCAN_BYTES),
            page -> {
              List<Row> rows = page.rows();
              long memoryBytes =
                  rows.stream()
                      .limit(PAGE_SIZE - reply.getQueuesCount())
                      .mapToLong(row -> ENTRY_OVERHEAD_BYTES + row.getEntry().getSerializedSize())
                      .sum();
              if (!call.tryReserveListing(root.getStateMemory().getListingPool(), memoryBytes)) {
                return;
              }
              for (Row row : rows) {
                QueueEntry queue = row.getEntry().getQueue();
                if (reply.getQueuesCount() == PAGE_SIZE) {
                  confirmReply(call, reply.setNextPageToken(queue.getName()));
                  return;
                }
                reply.addQueues(queue);
              }
              RowKey next = page.next();
              if (next == null) {
                confirmReply(call, reply);
              } else if (call.isLive()) {
                root.getScope().executeTask(() -> scanQueues(call, next, end, reply));
              }
            },
            call::sendFailure);
  }

  private static RowKey toRowKey(RowKind kind, String name) {
    return kind.toKey().withBytes(ByteString.copyFromUtf8(name));
  }

  /** Returns null unless {@code queue} has a row of that kind. */
  private static @Nullable Entry toEntry(Format format, RowKind kind, QueueEntry queue) {
    boolean hasRow =
        kind == RowKind.ROOT_QUEUE
            ? queue.getPartitionIndexLimit() > 0 && !QueueRoutes.of(format, queue).isInShard(0)
            : queue.getVersion() > 0 && queue.getDeleted() == (kind == RowKind.DELETED_QUEUE);
    return hasRow ? Entry.newBuilder().setQueue(queue).build() : null;
  }
}
