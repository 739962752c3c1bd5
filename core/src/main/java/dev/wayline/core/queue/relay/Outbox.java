package dev.wayline.core.queue.relay;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.NewBatches;
import dev.wayline.core.proto.Outgoing;
import dev.wayline.core.queue.relay.OpenPart.Address;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The follow-ups of a root's completed tasks. Those for a partition in the same root are added to
 * it in the same commit. The others are numbered and committed here, relayed in order to each
 * destination root, and removed once that has committed them. Messages that move to another
 * partition of their queue take the same path.
 */
public final class Outbox {
  public static final RowKey COUNTER_KEY = RowKind.OUTGOING_COUNTER.toKey();

  private final RootView root;
  private final Effects effects;
  private final FollowUpRouter router;
  private final OutgoingRows rows;
  private final RelaySender sender;
  private final BiPredicate<QueueRoutes, ByteString> localPartitions;
  private final Map<Address, OpenPart> openParts = new LinkedHashMap<>();
  private final PendingMoves moves = new PendingMoves();
  private final Map<Long, Long> messageCountsBySource = new HashMap<>();
  private List<OutgoingPart> uncommittedParts = new ArrayList<>();
  private long lastNumber;

  /** The parts up to this number have been passed to {@code sender}. */
  private long committedNumber;

  /** Creates an outbox that first offers the batches for this root to {@code localPartitions}. */
  public Outbox(
      RootView root,
      QueueDirectory directory,
      BiPredicate<QueueRoutes, ByteString> localPartitions) {
    this.root = root;
    this.effects = root.getEffects();
    this.localPartitions = localPartitions;
    router = new FollowUpRouter(root, directory);
    rows = new OutgoingRows(root);
    sender = new RelaySender(root, directory, rows, this::removePart);
    Entry counter = root.getTable().getResident(COUNTER_KEY);
    lastNumber = Math.max(root.getNumberFloor(), counter == null ? 0 : counter.getOutgoingNumber());
    committedNumber = lastNumber;
  }

  /** Must precede any new part. */
  public void resendAll() {
    List<OutgoingPart> parts = rows.loadParts();
    parts.forEach(this::countPart);
    sender.relayCommitted(parts);
  }

  public boolean isRelaying() {
    return !sender.isIdle();
  }

  /**
   * Counts the undelivered follow-ups of the queue whose digest starts with {@code sourceQueue}.
   */
  public long countOutgoing(long sourceQueue) {
    storeOpenParts();
    return messageCountsBySource.getOrDefault(sourceQueue, 0L);
  }

  /**
   * Returns a check of whether the present follow-ups and moves of {@code source} have arrived, or
   * are damaged. Later ones do not count, since a busy queue always has some in transit.
   */
  public BooleanSupplier trackPresentParts(long source) {
    storeOpenParts();
    long maxNumber = lastNumber;
    Predicate<OutgoingPart> isTracked =
        part -> part.number <= maxNumber && part.header.getSourceQueue() == source;
    return () -> committedNumber >= maxNumber && !sender.hasDeliverablePart(isTracked);
  }

  public void addFollowUps(long sourceQueue, ByteString followUps) {
    for (FollowUps.Batch batch :
        Envelope.parseVerified(followUps, FollowUps.parser()).getBatchesList()) {
      router.routeBatch(
          batch,
          (routes, index, batches, messageCount) -> {
            if (!routes.getRoot(index).equals(root.getId())
                || !localPartitions.test(routes, batches)) {
              Address address =
                  createAddress(
                      sourceQueue, routes, index, batch.getOrderedByKey(), /* isMove= */ false);
              addBatches(address, batches, messageCount);
            }
          });
    }
  }

  /** Stores a batch for each partition index, behind the follow-ups so far. */
  void addMoves(QueueRoutes routes, Map<Integer, NewBatch> batchesByPartition) {
    batchesByPartition.forEach(
        (index, batch) ->
            addBatches(
                createAddress(
                    routes.digest().high(),
                    routes,
                    index,
                    /* isOrdered= */ false,
                    /* isMove= */ true),
                NewBatches.newBuilder().addBatches(batch).build().toByteString(),
                batch.getMessageCount()));
    storeOpenParts();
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
    rows.splitOldBundles();
    storeOpenParts();
    if (!uncommittedParts.isEmpty()) {
      List<OutgoingPart> parts = uncommittedParts;
      uncommittedParts = new ArrayList<>();
      root.getTable()
          .putResident(COUNTER_KEY, Entry.newBuilder().setOutgoingNumber(lastNumber).build());
      effects.afterCommit(
          () -> {
            committedNumber = parts.getLast().number;
            sender.relayCommitted(parts);
          });
    }
  }

  private Address createAddress(
      long sourceQueue, QueueRoutes routes, int partitionIndex, boolean isOrdered, boolean isMove) {
    return new Address(
        sourceQueue,
        routes.entry().getName(),
        partitionIndex,
        routes.isInShard(partitionIndex),
        routes.getShardTier(partitionIndex),
        sender.selectChannel(routes, partitionIndex, isOrdered),
        isMove);
  }

  private void addBatches(Address address, ByteString batches, int messageCount) {
    OpenPart part = openParts.computeIfAbsent(address, OpenPart::new);
    part.addBatches(batches, messageCount);
    if (RelayQueue.isFull(part.byteCount, part.messageCount)) {
      storeOpenParts();
    }
  }

  private void storeOpenParts() {
    if (!openParts.isEmpty()) {
      List<OutgoingPart> parts = rows.storeParts(lastNumber + 1, openParts.values());
      openParts.clear();
      lastNumber += parts.size();
      parts.forEach(this::countPart);
      uncommittedParts.addAll(parts);
    }
  }

  private void countPart(OutgoingPart part) {
    if (part.header.getIsMove()) {
      moves.addPart(part);
    } else {
      countMessages(part.header, 1);
    }
  }

  private void removePart(OutgoingPart part) {
    rows.removePart(part);
    if (part.header.getIsMove()) {
      moves.removePart(part).forEach(effects::executeTask);
    } else {
      countMessages(part.header, -1);
    }
  }

  private void countMessages(Outgoing header, long sign) {
    long count =
        messageCountsBySource.merge(
            header.getSourceQueue(), sign * header.getMessageCount(), Long::sum);
    checkState(count >= 0, "the outbox counts %s follow-ups of a queue", count);
    if (count == 0) {
      messageCountsBySource.remove(header.getSourceQueue());
    }
  }
}
