package dev.wayline.core.queue.relay;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.NewBatches;
import dev.wayline.core.proto.Outgoing;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The follow-ups of a root's completed tasks. Those for a partition in the same root are added to
 * it in the same commit. The others are numbered and committed here, relayed in order to each
 * destination root, and removed once that has committed them. Messages that move to another
 * partition of their queue take the same path.
 */
public final class Outbox {
  public static final RowKey COUNTER_KEY = RowKind.OUTGOING_COUNTER.toKey();

  /** Each relay keeps its destination in memory, and follow-ups can name 10,000 queues. */
  private static final int MAX_OPEN_QUEUE_RELAY_COUNT = 512;

  /** A relay of up to this size never waits for the memory that a stalled destination holds. */
  private static final int MAX_UNRESERVED_RELAY_BYTES = 64 << 10;

  private static final long SHARED_CHANNEL = 0;

  private final RootView root;
  private final Effects effects;
  private final Table table;

  private final QueueDirectory directory;
  private final FollowUpRouter router;
  private final BiPredicate<QueueRoutes, ByteString> localPartitions;
  private final Map<Address, UnnumberedBatches> unnumbered = new LinkedHashMap<>();

  private final Map<Destination, RelayQueue> relayQueues = new HashMap<>();
  private final Map<Destination, Cancellable> pauseTimers = new HashMap<>();
  private final Deque<Runnable> deferredRelays = new ArrayDeque<>(0);
  private final PendingMoves moves = new PendingMoves();
  private final Map<Long, Long> messageCountsBySource = new HashMap<>();
  private List<RowKey> uncommittedRows = new ArrayList<>();
  private long lastNumber;
  private int openQueueRelayCount;

  private record Destination(RootId root, long channel) {}

  private record Address(
      long sourceQueue, String queue, int partition, boolean isInShard, long channel) {
    Outgoing.Builder newOutgoing(int messageCount) {
      return Outgoing.newBuilder()
          .setQueue(queue)
          .setPartition(partition)
          .setInShard(isInShard)
          .setChannel(channel)
          .setMessageCount(messageCount)
          .setSourceQueue(sourceQueue);
    }
  }

  private static final class UnnumberedBatches {
    final List<ByteString> parts = new ArrayList<>();
    int byteCount;
    int messageCount;
  }

  /** Creates an outbox that first offers the batches for this root to {@code localPartitions}. */
  public Outbox(
      RootView root,
      QueueDirectory directory,
      BiPredicate<QueueRoutes, ByteString> localPartitions) {
    this.root = root;
    this.effects = root.getEffects();
    this.table = root.getTable();

    this.directory = directory;
    this.localPartitions = localPartitions;
    router = new FollowUpRouter(root, directory);
    Entry counter = table.getResident(COUNTER_KEY);
    lastNumber = Math.max(root.getNumberFloor(), counter == null ? 0 : counter.getOutgoingNumber());
  }

  public static RowKey toRowKey(long number) {
    return RowKind.OUTGOING.toKey().withLong(number);
  }

  public void resendAll() {
    List<Row> rows = table.listResident(RowKind.OUTGOING.toKey());
    rows.forEach(row -> countRow(row.getKey(), row.getEntry()));
    relayCommitted(Lists.transform(rows, Row::getKey));
  }

  public boolean isRelaying() {
    return !relayQueues.isEmpty();
  }

  /**
   * Counts the undelivered follow-ups of the queue whose digest starts with {@code sourceQueue}.
   */
  public long countOutgoing(long sourceQueue) {
    closeRows();
    return messageCountsBySource.getOrDefault(sourceQueue, 0L);
  }

  public void addFollowUps(long sourceQueue, ByteString followUps) {
    for (FollowUps.Batch batch :
        Envelope.parseVerified(followUps, FollowUps.parser()).getBatchesList()) {
      router.routeBatch(
          batch,
          (routes, index, batches, messageCount) -> {
            if (!routes.getRoot(index).equals(root.getId())
                || !localPartitions.test(routes, batches)) {
              addBatches(
                  new Address(
                      sourceQueue,
                      batch.getQueue(),
                      index,
                      routes.isInShard(index),
                      selectChannel(routes, index, batch.getOrderedByKey())),
                  batches,
                  messageCount);
            }
          });
    }
  }

  void addMove(QueueRoutes routes, int partitionIndex, NewBatch enqueuedBatch) {
    Address address =
        new Address(
            routes.digest().high(),
            routes.entry().getName(),
            partitionIndex,
            routes.isInShard(partitionIndex),
            selectChannel(routes, partitionIndex, /* isOrdered= */ false));
    putRow(
        address.newOutgoing(enqueuedBatch.getMessageCount()).setIsMove(true),
        NewBatches.newBuilder().addBatches(enqueuedBatch).build().toByteString());
  }

  /**
   * An ordered queue gets its own channel, since its {@code ArrivalLimit} would otherwise delay the
   * relays to the shard's other queues. {@code routes} can lack the queue's settings.
   */
  private long selectChannel(QueueRoutes routes, int partitionIndex, boolean isOrdered) {
    if (!routes.isInShard(partitionIndex)) {
      return SHARED_CHANNEL;
    }
    long channel = routes.digest().high();
    boolean needsChannel = (isOrdered || routes.entry().getSettings().getOrderedByKey());
    // New rows must not overtake those that are in the queue's channel.
    return needsChannel
            || relayQueues.containsKey(new Destination(routes.getRoot(partitionIndex), channel))
        ? channel
        : SHARED_CHANNEL;
  }

  long getMoveBytes() {
    return moves.getByteCount();
  }

  /** Counts the moved messages of a queue that their new partitions have not confirmed. */
  public long countMoving(long queue) {
    return moves.countMessages(queue);
  }

  /** Runs {@code action} once the queue's present moves have arrived, if it is still live. */
  public void awaitMoves(long queue, BooleanSupplier isLive, Runnable action) {
    if (!moves.tryAddWaiter(queue, isLive, action)) {
      action.run();
    }
  }

  public void prepareCommit() {
    closeRows();
    if (!uncommittedRows.isEmpty()) {
      List<RowKey> rows = uncommittedRows;
      uncommittedRows = new ArrayList<>();
      table.putResident(COUNTER_KEY, Entry.newBuilder().setOutgoingNumber(lastNumber).build());
      effects.afterCommit(() -> relayCommitted(rows));
    }
  }

  private void addBatches(Address address, ByteString batches, int messageCount) {
    UnnumberedBatches open = unnumbered.computeIfAbsent(address, _ -> new UnnumberedBatches());
    open.parts.add(batches);
    open.byteCount += batches.size();
    open.messageCount += messageCount;
    if (RelayQueue.isFull(open.byteCount, open.messageCount)) {
      unnumbered.remove(address);
      putRow(address, open);
    }
  }

  private void closeRows() {
    unnumbered.forEach(this::putRow);
    unnumbered.clear();
  }

  private void putRow(Address address, UnnumberedBatches batches) {
    putRow(address.newOutgoing(batches.messageCount), Payloads.concatenateParts(batches.parts));
  }

  private void putRow(Outgoing.Builder outgoing, ByteString batches) {
    RowKey key = toRowKey(++lastNumber);
    Entry entry =
        Entry.newBuilder().setPayload(Payloads.createInline(batches)).setOutgoing(outgoing).build();
    table.putResident(key, entry);
    uncommittedRows.add(key);
    countRow(key, entry);
  }

  private void countRow(RowKey key, Entry entry) {
    if (entry.getOutgoing().getIsMove()) {
      moves.addRow(key.getLastLong(), entry);
    } else {
      countMessages(entry.getOutgoing(), 1);
    }
  }

  private void relayCommitted(List<RowKey> rows) {
    Set<Destination> destinations = new LinkedHashSet<>();
    for (RowKey key : rows) {
      Entry entry = getEntry(key);
      Outgoing outgoing = entry.getOutgoing();
      PartitionRef partition =
          directory
              .getRoutes(outgoing.getQueue())
              .getPartition(outgoing.getPartition(), outgoing.getInShard());
      Destination destination =
          new Destination(RootId.forPartition(root.getFormat(), partition), outgoing.getChannel());
      destinations.add(destination);
      int byteCount = entry.getSerializedSize() + entry.getPayload().getLength();
      relayQueues
          .computeIfAbsent(destination, _ -> new RelayQueue())
          .addRow(
              new RelayQueue.PendingRow(
                  key.getLastLong(), byteCount, outgoing.getMessageCount(), outgoing.getIsMove()));
    }
    destinations.forEach(this::pollRelayQueue);
  }

  private void pollRelayQueue(Destination destination) {
    requireNonNullElse(pauseTimers.remove(destination), Cancellable.NONE).cancel();
    RelayQueue.Effect effect =
        hasRowsInSharedChannel(destination)
            ? new RelayQueue.Pause(RelayQueue.INTERVAL_MILLIS)
            : requireNonNull(relayQueues.get(destination))
                .pollEffect(root.getClockMillis(), computeIntervalMillis(destination));
    switch (effect) {
      case RelayQueue.Send(List<Long> numbers) ->
          startRelay(destination, Lists.transform(numbers, Outbox::toRowKey));
      case RelayQueue.Pause(long delayMillis) ->
          pauseTimers.put(
              destination, effects.scheduleTask(delayMillis, () -> pollRelayQueue(destination)));
      case RelayQueue.AwaitReply() -> {}
      case RelayQueue.Finish() -> relayQueues.remove(destination);
    }
  }

  /** Returns whether a queue with its own channel still has earlier rows, which must go first. */
  private boolean hasRowsInSharedChannel(Destination destination) {
    if (destination.channel == SHARED_CHANNEL) {
      return false;
    }
    RelayQueue shared = relayQueues.get(new Destination(destination.root, SHARED_CHANNEL));
    return shared != null
        && shared.hasRow(
            number -> {
              String queue = getEntry(toRowKey(number)).getOutgoing().getQueue();
              return directory.getRoutes(queue).digest().high() == destination.channel;
            });
  }

  /** A shard commits all the time anyway, and its consumers' {@code next} needs an even flow. */
  private long computeIntervalMillis(Destination destination) {
    return destination.root.kind() == RootRef.Kind.SHARD
        ? RelayQueue.INTERVAL_MILLIS
        : RelayQueue.computeAlignedIntervalMillis(
            root.getClusterTimeMillis() + destination.root.hashCode());
  }

  /** Shards are always loaded, so only the relays to other roots are limited. */
  private void startRelay(Destination destination, List<RowKey> rows) {
    if (destination.root.kind() == RootRef.Kind.SHARD
        || ++openQueueRelayCount <= MAX_OPEN_QUEUE_RELAY_COUNT) {
      relayRows(destination, rows, 0);
    } else {
      deferredRelays.add(() -> relayRows(destination, rows, 0));
    }
  }

  private void endRelay(Destination destination) {
    if (destination.root.kind() != RootRef.Kind.SHARD) {
      openQueueRelayCount--;
      if (!deferredRelays.isEmpty()) {
        deferredRelays.remove().run();
      }
    }
  }

  /** Each attempt reserves its memory anew, so that the waiting relays take turns. */
  private void relayRows(Destination destination, List<RowKey> rows, int failureCount) {
    long byteCount = 0;
    for (RowKey key : rows) {
      byteCount += Payloads.getSize(getEntry(key).getPayload());
    }
    if (byteCount <= MAX_UNRESERVED_RELAY_BYTES) {
      sendRows(destination, rows, failureCount, () -> {});
      return;
    }
    MemoryPool.Reservation reservation = root.getStateMemory().getRelayPool().openReservation();
    // One relay may exceed the pool, so that smaller ones cannot starve it.
    if (!reservation.tryGrowTo(1, 1)) {
      scheduleRelay(destination, rows, /* failureCount= */ 1);
      return;
    }
    reservation.addBytes(byteCount);
    Cancellable closeListener = effects.addCloseListener(reservation::releaseAll);
    sendRows(
        destination,
        rows,
        failureCount,
        () -> {
          closeListener.cancel();
          reservation.releaseAll();
        });
  }

  private void scheduleRelay(Destination destination, List<RowKey> rows, int failureCount) {

    effects.scheduleRetry(failureCount + 2, () -> relayRows(destination, rows, failureCount));
  }

  private void sendRows(
      Destination destination, List<RowKey> rows, int failureCount, Runnable releaseMemory) {

    Runnable retry =
        () -> {
          releaseMemory.run();
          scheduleRelay(destination, rows, failureCount + 1);
        };
    Consumer<Reply> onReply =
        reply -> {
          if (reply.hasFailure()) {
            retry.run();
            return;
          }
          releaseMemory.run();
          reply.getQueuesList().forEach(directory::updateQueue);
          rows.forEach(this::removeRow);
          requireNonNull(relayQueues.get(destination)).confirmRelay();
          endRelay(destination);
          pollRelayQueue(destination);
        };
    Join.<RowKey, Command.Relay.Part>runAll(
        rows,
        this::readPart,
        parts ->
            effects.sendCommand(
                destination.root,
                Command.newBuilder()
                    .setRelay(
                        Command.Relay.newBuilder()
                            .setSource(root.getId().toRef())
                            .setChannel(destination.channel)
                            .addAllParts(parts)),
                onReply),
        _ -> retry.run());
  }

  private void readPart(
      RowKey key, Consumer<Command.Relay.Part> onPart, Consumer<Failure> onFailure) {
    Entry entry = getEntry(key);
    String queue = entry.getOutgoing().getQueue();
    Command.Relay.Part.Builder part =
        Command.Relay.Part.newBuilder()
            .setNumber(key.getLastLong())
            .setQueue(queue)
            .setKnownQueueVersion(directory.getRoutes(queue).entry().getVersion());
    effects.readPayload(
        entry.getPayload(), batches -> onPart.accept(part.setBatches(batches).build()), onFailure);
  }

  private void removeRow(RowKey key) {
    Entry entry = getEntry(key);
    table.removeResident(key);
    if (entry.getOutgoing().getIsMove()) {
      moves.removeRow(key.getLastLong(), entry).forEach(effects::executeTask);
    } else {
      countMessages(entry.getOutgoing(), -1);
    }
  }

  private void countMessages(Outgoing outgoing, long sign) {
    long count =
        messageCountsBySource.merge(
            outgoing.getSourceQueue(), sign * outgoing.getMessageCount(), Long::sum);
    checkState(count >= 0, "the outbox counts %s follow-ups of a queue", count);
    messageCountsBySource.remove(outgoing.getSourceQueue(), 0L);
  }

  private Entry getEntry(RowKey key) {
    return requireNonNull(table.getResident(key));
  }
}
