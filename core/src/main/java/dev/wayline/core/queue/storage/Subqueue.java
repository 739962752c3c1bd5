package dev.wayline.core.queue.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.SubqueueState;
import dev.wayline.core.table.ReadAhead;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.Table;
import dev.wayline.core.table.TreeReader;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A sorted range of paged rows, of any length, that is consumed from its start. Only its first rows
 * are in memory. Scans begin at the stored start, so they never visit the tombstones before it.
 */
public final class Subqueue {
  private static final int SCAN_BYTES_PER_ROW = 128;
  private static final long RETRY_MILLIS = 1000;

  private final SubqueueContext partition;
  private final Table table;
  private final Listener listener;
  private final RowKey prefix;
  private final RowKey end;
  private final int maxHeadCount;
  private final ReadAhead readAhead = new ReadAhead();

  /** The keys of all rows before {@code headEnd}. Their rows are pinned. */
  private final NavigableSet<RowKey> head = new TreeSet<>();

  private RowKey start;
  private RowKey headEnd;
  private long messageCount;
  private long deferredDelayCount;
  private long firstReadyWallMillis;
  private Phase phase = Phase.IDLE;

  private enum Phase {
    IDLE,
    SCANNING,
    BACKING_OFF,
    CLOSED
  }

  /** Is notified when a read has ended. */
  public interface Listener {
    void onMessagesReady();

    void onReadFailure(Failure failure);
  }

  public Subqueue(
      SubqueueContext partition,
      Listener listener,
      SubqueueState stored,
      RowKey end,
      int maxHeadCount) {
    this.partition = partition;
    this.table = partition.table;
    this.listener = listener;
    this.end = end;
    this.maxHeadCount = maxHeadCount;
    prefix = partition.getSubqueuePrefix();
    start = prefix.withBytes(stored.getStart());
    headEnd = start;
    messageCount = stored.getMessageCount();
    deferredDelayCount = stored.getDeferredDelayCount();
    firstReadyWallMillis = stored.getFirstReadyWallMs();
  }

  public SubqueueState toStored() {
    checkState(messageCount >= 0, "the subqueue before %s counts %s messages", end, messageCount);
    return messageCount == 0
        ? SubqueueState.getDefaultInstance()
        : SubqueueState.newBuilder()
            .setMessageCount(messageCount)
            .setStart(start.getSuffixAfter(prefix))
            .setFirstReadyWallMs(firstReadyWallMillis)
            .setDeferredDelayCount(
                partition.root.getFeatureLevel().isActive(FeatureLevel.RELEASE_0_5)
                    ? deferredDelayCount
                    : 0)
            .build();
  }

  public long getMessageCount() {
    return messageCount;
  }

  /** Counts the messages whose delay applies only once their batch has been taken. */
  long getDeferredDelayCount() {
    return deferredDelayCount;
  }

  RowKey getStart() {
    return start;
  }

  RowKey getEnd() {
    return end;
  }

  RowRange getRange() {
    return new RowRange(messageCount == 0 ? end : start, end);
  }

  /** Returns {@link Long#MAX_VALUE} for an empty subqueue. */
  public long getFirstReadyWallMillis() {
    return messageCount == 0 ? Long.MAX_VALUE : firstReadyWallMillis;
  }

  public boolean isLoading() {
    return messageCount > 0 && head.isEmpty() && phase == Phase.SCANNING;
  }

  /** Returns whether the first row is unknown until a failed read has been repeated. */
  boolean isBackingOff() {
    return messageCount > 0 && head.isEmpty() && phase == Phase.BACKING_OFF;
  }

  public void addRow(RowKey key, Entry entry) {
    if (messageCount == 0) {
      headEnd = end;
    }
    if (messageCount == 0 || !start.isBefore(key)) {
      setFirst(key, entry);
    }
    messageCount += MessageRules.countMessages(entry);
    deferredDelayCount += countDeferredDelays(entry);
    table.replacePaged(key, null, entry);
    if (key.isBefore(headEnd)) {
      addToHead(key, entry);
    }
    partition.markChanged();
    partition.notifyRowObservers(key, entry);
  }

  /** Returns the first row's entry, or null if there is none or it must be read first. */
  public @Nullable Entry peekEntry() {
    if (messageCount == 0) {
      return null;
    }
    if (head.isEmpty()) {
      fillHead();
    }
    return head.isEmpty() ? null : table.getPinned(head.first());
  }

  List<Entry> listHead() {
    return head.stream().map(table::getPinned).toList();
  }

  /** Replaces the entry from {@link #peekEntry} with what remains of it. */
  void replaceFirst(Entry first, @Nullable Entry remainder) {
    replaceRow(head.first(), first, remainder);
  }

  /** Replaces {@code previous}, which must be the row's present entry. */
  public void replaceRow(RowKey key, Entry previous, @Nullable Entry remainder) {
    table.replacePaged(key, previous, remainder);
    messageCount -= MessageRules.countMessages(previous);
    // Below feature level 4, a load forgets this count.
    deferredDelayCount =
        Math.max(
            0, deferredDelayCount - countDeferredDelays(previous) + countDeferredDelays(remainder));
    partition.markChanged();
    if (remainder != null) {
      messageCount += MessageRules.countMessages(remainder);
      return;
    }
    head.remove(key);
    updateStart();
    if (maxHeadCount > 0 && head.size() <= maxHeadCount / 2) {
      fillHead();
    }
  }

  private static long countDeferredDelays(@Nullable Entry entry) {
    return entry == null || entry.getEnqueuedBatch().getTraits().getNotBeforeWallMs() == 0
        ? 0
        : MessageRules.countMessages(entry);
  }

  public void close() {
    phase = Phase.CLOSED;
    head.forEach(table::unpinRow);
    head.clear();
  }

  private void fillHead() {
    if (phase != Phase.IDLE || messageCount == 0) {
      return;
    }
    if (!headEnd.isBefore(end)) {
      checkState(
          !head.isEmpty(),
          "the subqueue before %s counts %s messages, but has no row",
          end,
          messageCount);
      return;
    }
    phase = Phase.SCANNING;
    scanRows();
  }

  private void scanRows() {
    int pageBytes = maxHeadCount * SCAN_BYTES_PER_ROW;
    int readAheadBytes = readAhead.recordPage(pageBytes, partition.root.getMonotonicMillis());
    table.readPaged(
        reader -> reader.scanRows(headEnd, end, pageBytes, readAheadBytes),
        this::acceptPage,
        this::backOff);
  }

  private void acceptPage(TreeReader.RowPage page) {
    if (phase == Phase.CLOSED) {
      return;
    }
    headEnd = requireNonNullElse(page.next(), end);
    for (Row row : page.rows()) {
      if (row.getKey().isBefore(headEnd)) {
        addToHead(row.getKey(), row.getEntry());
      }
    }
    updateStart();
    if (head.isEmpty() && page.next() != null) {
      partition.effects.executeTask(this::scanRows);
    } else {
      phase = Phase.IDLE;
      listener.onMessagesReady();
    }
  }

  private void backOff(Failure failure) {
    if (phase == Phase.SCANNING) {
      phase = Phase.BACKING_OFF;
      listener.onReadFailure(failure);
      partition.effects.scheduleTask(
          RETRY_MILLIS,
          () -> {
            phase = phase == Phase.CLOSED ? phase : Phase.IDLE;
            listener.onMessagesReady();
          });
    }
  }

  private void addToHead(RowKey key, Entry entry) {
    head.add(key);
    table.pinRow(key, entry);
    if (head.size() > maxHeadCount) {
      headEnd = head.removeLast();
      table.unpinRow(headEnd);
    }
  }

  private void updateStart() {
    if (head.isEmpty()) {
      start = headEnd;
    } else {
      setFirst(head.first(), table.getPinned(head.first()));
    }
  }

  private void setFirst(RowKey key, Entry entry) {
    start = key;
    firstReadyWallMillis = MessageRules.getReadyWallMillis(entry);
  }
}
