package dev.wayline.core.queue.scaling;

import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Changes a queue's partition count and index limit. The {@link Coordinator} beside partition 0
 * drives it.
 *
 * <p>A queue shrinks in three steps. The catalog lowers the partition count. Each retired partition
 * drains, and then commits that it is closed at the queue's present version. The catalog reduces
 * the index limit, if it still has that version. A closed partition that gets a follow-up first
 * raises the version, so no message is ever outside the index limit.
 */
public final class QueueSizer {
  private static final long MIN_CLOSE_DELAY_MILLIS = 500;
  private static final long MAX_CLOSE_DELAY_MILLIS = 30_000;
  private static final long ANNOUNCE_RETRY_MILLIS = 1000;

  private final HostPartition partition;
  private final RootView root;
  private final Effects effects;
  private final BooleanSupplier hasMessages;
  private final Consumer<QueueEntry> onQueueEntry;
  private int previousNeededCount;
  private int highestRecentCount;
  private long lowSinceMillis;

  /** Since when every tick has needed only the minimum count. */
  private long idleSinceMillis;

  private long nextCloseMillis;
  private long closeDelayMillis;
  private long announcedVersion;
  private boolean isClosing;

  public QueueSizer(
      HostPartition partition, BooleanSupplier hasMessages, Consumer<QueueEntry> onQueueEntry) {
    this.partition = partition;
    this.root = partition.getRoot();
    this.effects = root.getEffects();
    this.hasMessages = hasMessages;
    this.onQueueEntry = onQueueEntry;
  }

  boolean isClosing() {
    return isClosing;
  }

  /** Returns whether the index limit would shrink if the queue had no load. */
  boolean isOversized() {
    QueueEntry queue = partition.getQueue();
    return queue.getPartitionIndexLimit()
        > (queue.getDeleted() ? 0 : partition.getRoutes().getMinCount());
  }

  /** Returns whether the last tick has asked for growth, which the next one must confirm. */
  boolean isUndersized() {
    return !partition.getQueue().getDeleted()
        && previousNeededCount > partition.getQueue().getPartitionCount();
  }

  void onQueueChanged() {
    nextCloseMillis = 0;
    closeDelayMillis = MIN_CLOSE_DELAY_MILLIS;
  }

  void restartShrinkDelay() {
    idleSinceMillis = root.getClockMillis();
    startLowPeriod();
  }

  private void startLowPeriod() {
    lowSinceMillis = root.getClockMillis();
    highestRecentCount = 0;
  }

  /** Returns the partition count for {@code factor} times the sum of {@code loads}. */
  public int computeCount(List<PartitionLoad> loads, double factor) {
    return SizingRules.computeCount(
        partition.getRoutes(),
        loads,
        factor,
        partition.getLimits().partitionWorkPerSecond(),
        root.getTopology().getLoopCount(),
        getMaxCount());
  }

  private int getMaxCount() {
    int shardCount = root.getTopology().getShardMap().getUsedCount();
    return partition.getRoutes().getMaxCount(shardCount);
  }

  /** Grows a queue of one partition without ticks, each of which waits for a saturated loop. */
  public void growForBurst(PartitionLoad load) {
    if (partition.getIndex() == 0 && partition.getQueue().getPartitionCount() == 1) {
      setPartitionCount(computeCount(List.of(load), 1));
    }
  }

  /** Runs on each tick, with the load of every partition in the index limit. */
  void resizeQueue(List<PartitionLoad> loads) {
    if (!partition.getQueue().getDeleted()) {
      setPartitionCount(selectCount(loads));
    }
    closeRetiredPartitions();
  }

  /**
   * Has partition 0 commit an entry whose index limit covers this partition's messages. Consumers
   * start there, and after a restart its entry and their cached ones could all be older.
   */
  public void announceMessages() {
    long version = partition.getQueue().getVersion();
    if (partition.getIndex() == 0 || version == announcedVersion || !hasMessages.getAsBoolean()) {
      return;
    }
    announcedVersion = version;
    partition.sendCommand(
        partition.getRoutes().getRoot(0),
        Command.newBuilder().setUpdateQueue(Command.Empty.getDefaultInstance()),
        reply -> {
          if (reply.hasFailure()) {
            announcedVersion = 0;
            effects.scheduleTask(ANNOUNCE_RETRY_MILLIS, this::announceMessages);
          }
        });
  }

  private int selectCount(List<PartitionLoad> loads) {
    int count = partition.getQueue().getPartitionCount();
    int neededCount = computeCount(loads, 1);
    // Growth takes two ticks in a row, so that one large call does not cause it.
    int newCount = Math.max(count, Math.min(neededCount, previousNeededCount));
    previousNeededCount = neededCount;

    int countWithReserve = computeCount(loads, 2);
    if (countWithReserve > partition.getRoutes().getMinCount()) {
      idleSinceMillis = root.getClockMillis();
    }
    highestRecentCount = Math.max(highestRecentCount, countWithReserve);
    long delayStartMillis = root.getClockMillis() - partition.getLimits().shrinkDelayMillis();
    if (highestRecentCount >= count) {
      restartShrinkDelay();
    } else if (idleSinceMillis <= delayStartMillis) {
      newCount = countWithReserve;
      restartShrinkDelay();
    } else if (lowSinceMillis <= delayStartMillis) {
      newCount = highestRecentCount;
      startLowPeriod();
    }
    // A shard that loses its keys would serve each task across roots.
    return Math.min(newCount, getMaxCount());
  }

  private void setPartitionCount(int newCount) {
    int count = partition.getQueue().getPartitionCount();
    if (newCount != count) {
      root.getCounters()
          .incrementCounter(newCount > count ? Counter.QUEUE_GROWTHS : Counter.QUEUE_SHRINKS);
      partition.sendCommand(
          RootId.CATALOG, Command.newBuilder().setSetPartitionCount(newCount), this::acceptEntries);
    }
  }

  private void closeRetiredPartitions() {
    QueueEntry queue = partition.getQueue();
    if (isClosing
        || queue.getPartitionIndexLimit() <= QueueRoutes.getNeededIndexLimit(queue)
        || root.getClockMillis() < nextCloseMillis) {
      return;
    }
    isClosing = true;
    Consumer<Reply> finish =
        reply -> {
          isClosing = false;
          closeDelayMillis = Math.min(2 * closeDelayMillis, MAX_CLOSE_DELAY_MILLIS);
          nextCloseMillis = root.getClockMillis() + closeDelayMillis;
          acceptEntries(reply);
        };
    // The last partition goes first: while it has messages, closing the others gains nothing.
    int lastIndex = queue.getPartitionIndexLimit() - 1;
    closePartitions(
        queue,
        lastIndex,
        queue.getPartitionIndexLimit(),
        partitionIndexLimit -> {
          if (partitionIndexLimit > lastIndex) {
            finish.accept(Reply.getDefaultInstance());
            return;
          }
          closePartitions(
              queue,
              QueueRoutes.getNeededIndexLimit(queue),
              lastIndex,
              newIndexLimit ->
                  effects.sendCommand(
                      RootId.CATALOG,
                      Command.newBuilder().setQueue(queue).setReduceIndexLimit(newIndexLimit),
                      finish));
        });
  }

  /** Reports the lowest index from which all partitions before {@code end} are closed. */
  private void closePartitions(QueueEntry queue, int start, int end, Consumer<Integer> callback) {
    Command close =
        Command.newBuilder()
            .setQueue(queue)
            .setClosePartition(Command.Empty.getDefaultInstance())
            .build();
    Join.<Integer, Integer>runAll(
        IntStream.range(start, end).boxed().toList(),
        (index, onIndexLimit, _) ->
            effects.sendCommand(
                partition.getRoutes().getRoot(index),
                close.toBuilder(),
                reply -> onIndexLimit.accept(reply.hasFailure() ? index + 1 : start)),
        indexLimits -> callback.accept(indexLimits.stream().reduce(start, Math::max)),
        _ -> {});
  }

  private void acceptEntries(Reply reply) {
    reply.getQueuesList().forEach(onQueueEntry);
  }
}
