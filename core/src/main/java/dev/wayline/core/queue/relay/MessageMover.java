package dev.wayline.core.queue.relay;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.group.GroupEvent;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Move;
import dev.wayline.core.proto.MoveTotals;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.scaling.SizingRules;
import dev.wayline.core.queue.storage.SubqueueCursor;
import dev.wayline.core.queue.storage.SubqueueKind;
import dev.wayline.core.queue.storage.Subqueues;
import dev.wayline.core.runtime.BackgroundJob;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.TreeReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves messages to the queue's other partitions, through the {@link Outbox}, so that every loop
 * delivers its share and a task meets its key. A new batch of tasks is split in the commit that
 * accepts it. Stored batches are read and spread after the queue has grown.
 *
 * <p>A consumer or a purge can take a batch while its payload is being read. So the rows are
 * scanned again, and only those that are still there move.
 */
public final class MessageMover extends BackgroundJob {
  /** Bounds the concurrent reads of one step to several hundred. */
  private static final int BLOCKS_PER_STEP = 2;

  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final Supplier<Subqueues> subqueues;
  private final Outbox outbox;
  private int nextPlainIndex;

  public MessageMover(Partition partition, Supplier<Subqueues> subqueues, Outbox outbox) {
    super(partition.jobs);
    this.partition = partition;
    this.root = partition.root;
    this.effects = root.getEffects();
    this.subqueues = subqueues;
    this.outbox = outbox;
  }

  public boolean isSplitOnArrival(NewBatch batch) {
    // A source with an outdated partition count has sent these tasks past their keys' order.
    if (partition.getQueue().getSettings().getOrderedByKey()) {
      return partition.isRetired() && batch.getHasTasks() && !batch.hasMove();
    }
    return MoveRules.isSplitOnArrival(partition.getRoutes(), batch, partition.getLimits());
  }

  /** Stores the part of a new batch that belongs here, and sends the rest away. */
  public void splitNewBatch(Entry batch, ByteString data) {
    // Stored tasks of an ordered queue would be delivered beside the ones that have moved. Their
    // sources learn the partition count from the reply, so they cannot fill the outbox for long.
    if (!hasOutboxSpace() && !partition.getQueue().getSettings().getOrderedByKey()) {
      spreadFrom(subqueues.get().addEntry(batch));
    } else if (splitEnqueuedBatch(batch, data, partition.getIndex())
        instanceof MoveRules.Split split) {
      sendBatches(split.batchesByPartition());
      if (split.remainder() != null) {
        subqueues.get().addEntry(split.remainder());
      }
    } else {
      subqueues.get().addEntry(batch);
    }
  }

  public void recordArrival(NewBatch batch) {
    // A recovery or a restore has reset the sender's total, so this one must omit the batch too.
    if (batch.getMove().getGeneration() < root.getFormat().getGeneration()) {
      return;
    }
    MoveRules.addReceived(
        getTotals(batch.getMove()),
        batch.getMove().getOrigin().getPartition(),
        batch.getMessageCount(),
        root.getNumberFloor());
  }

  @Override
  protected boolean hasWork() {
    return !partition.getState().getSpreadFrom().isEmpty();
  }

  @Override
  protected void startRun() {
    effects.afterCommit(this::readNextBatches);
  }

  /** Marks the stored batches for spreading, if the partition count calls for it. */
  public void planSpreading() {
    int count = partition.getQueue().getPartitionCount();
    int spreadCount = partition.getState().getSpreadCount();
    boolean hasGrown = MoveRules.needsSpreading(partition.getRoutes(), spreadCount);
    if (hasGrown || count < spreadCount) {
      partition.editState().setSpreadCount(count);
    }
    if (hasGrown
        && subqueues.get().countWaiting()
            >= SizingRules.getLargeBatchCount(partition.getLimits())) {
      spreadFrom(getPrefix(SubqueueKind.FRESH));
    }
  }

  private boolean hasOutboxSpace() {
    return outbox.getMoveBytes()
        <= (root.getStateMemory().isUnderPressure() ? 0 : partition.getLimits().segmentBytes());
  }

  private void spreadFrom(RowKey key) {
    if (partition.getState().getSpreadFrom().isEmpty() || key.isBefore(getSpreadStart())) {
      partition.editState().setSpreadFrom(key.getSuffixAfter(partition.getSubqueuePrefix()));
    }
  }

  private RowKey getSpreadStart() {
    return partition.getSubqueuePrefix().withBytes(partition.getState().getSpreadFrom());
  }

  private RowKey getPrefix(SubqueueKind kind) {
    return partition.getSubqueuePrefix().withByte(kind.code);
  }

  /** After a failure, or while the outbox is full, the next maintenance resumes. */
  private void scanRows(Consumer<TreeReader.RowPage> onPage) {
    partition.table.readPaged(
        reader ->
            reader.scanRows(
                getSpreadStart(),
                getPrefix(SubqueueKind.DELAYED).getPrefixEnd(),
                BLOCKS_PER_STEP * partition.getLimits().blockBytes()),
        page -> {
          if (hasOutboxSpace()) {
            onPage.accept(page);
          } else {
            finishRun();
          }
        },
        _ -> finishRun());
  }

  private void readNextBatches() {
    scanRows(
        page -> {
          MemoryPool.Reservation reservation =
              root.getStateMemory().getReplyPool().openReservation();
          List<Row> rows = new ArrayList<>();
          long byteCount = 0;
          for (Row row : listMovable(page)) {
            byteCount += Payloads.getSize(row.getEntry().getPayload());
            if ((!rows.isEmpty() && byteCount > partition.getLimits().segmentBytes())
                || !reservation.tryGrowTo(byteCount, SubqueueCursor.READ_AHEAD_FRACTION)) {
              break;
            }
            rows.add(row);
          }

          Map<RowKey, ByteString> payloads = new HashMap<>();
          Join.<Row, Row>runAll(
              rows,
              (row, onRead, _) -> {
                Consumer<ByteString> onData =
                    data -> {
                      payloads.put(row.getKey(), data);
                      onRead.accept(row);
                    };
                effects.readPayload(
                    row.getEntry().getPayload(), onData, _ -> onData.accept(ByteString.EMPTY));
              },
              _ -> {
                reservation.releaseAll();
                effects.executeTask(() -> scanRows(present -> moveBatches(present, payloads)));
              },
              _ -> {});
        });
  }

  private List<Row> listMovable(TreeReader.RowPage page) {
    return page.rows().stream()
        .filter(row -> MoveRules.isMovable(row.getEntry(), partition.getIndex()))
        .toList();
  }

  private void moveBatches(TreeReader.RowPage page, Map<RowKey, ByteString> payloads) {
    for (Row row : listMovable(page)) {
      ByteString data = payloads.get(row.getKey());
      if (data == null) {
        finishStep(row.getKey());
        return;
      }
      // A consumer may have shortened an inline payload, and an unreadable one is empty. Both stay.
      if (data.size() != Payloads.getSize(row.getEntry().getPayload())) {
        continue;
      }
      switch (splitEnqueuedBatch(row.getEntry(), data, nextPlainIndex++)) {
        case MoveRules.Stay() -> {}
        case MoveRules.AwaitGrowth() -> {
          subqueues.get().setHasTasks(row.getEntry().getEnqueuedBatch().getCommonKey().isEmpty());
          finishStep(null);
          return;
        }
        case MoveRules.Split split -> {
          subqueues.get().replaceBatch(row.getKey(), row.getEntry(), split.remainder());
          sendBatches(split.batchesByPartition());
          root.getCounters().incrementCounter(Counter.SPREAD_RUNS);
        }
      }
    }
    finishStep(page.next());
  }

  /** Gives each task to its key's partition, and the plain messages to {@code plainSelector}. */
  private MoveRules.Decision splitEnqueuedBatch(Entry batch, ByteString data, int plainSelector) {
    QueueRoutes routes = partition.getRoutes();
    return MoveRules.splitEnqueuedBatch(
        routes,
        partition.getIndex(),
        key -> PartitionLocality.selectIndex(root.getTopology(), routes, plainSelector, key),
        batch,
        data);
  }

  private void finishStep(@Nullable RowKey next) {
    partition
        .editState()
        .setSpreadFrom(
            next == null ? ByteString.EMPTY : next.getSuffixAfter(partition.getSubqueuePrefix()));

    effects.requestCommit();
    if (next == null) {
      finishRun();
    } else {
      effects.afterCommit(
          () ->
              outbox.awaitMoves(
                  partition.getReference().getHigh(), () -> true, this::readNextBatches));
    }
  }

  private void sendBatches(Map<Integer, NewBatch> batchesByPartition) {
    Map<Integer, NewBatch> movedBatches = new LinkedHashMap<>();
    batchesByPartition.forEach(
        (index, batch) -> {
          Move.Builder move = batch.getMove().toBuilder();
          move.setGeneration(root.getFormat().getGeneration());
          if (move.getDueWallMs() <= partition.getClusterTimeMillis()) {
            move.setEnqueuedWallMs(Math.max(move.getEnqueuedWallMs(), move.getDueWallMs()))
                .clearDueWallMs();
          }
          movedBatches.put(index, batch.toBuilder().setMove(move).build());
          MoveRules.addSent(
              getTotals(move.build()), index, batch.getMessageCount(), root.getNumberFloor());
          partition.groups.countEvent(batch.getTraits(), GroupEvent.MOVED, batch.getMessageCount());
          root.getCounters().addToCounter(Counter.MOVED_MESSAGES, batch.getMessageCount());
        });
    outbox.addMoves(partition.getRoutes(), movedBatches);
  }

  private MoveTotals.Builder getTotals(Move move) {
    return move.getDueWallMs() == 0
        ? partition.editState().getReadyMovesBuilder()
        : partition.editState().getDelayedMovesBuilder();
  }
}
