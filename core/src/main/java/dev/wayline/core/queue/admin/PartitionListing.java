package dev.wayline.core.queue.admin;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.core.objectstore.PayloadReader;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageFilter;
import dev.wayline.core.proto.MessagePage;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.queue.delivery.AttemptHistory;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import dev.wayline.core.queue.storage.MessageIds;
import dev.wayline.core.queue.storage.MessageRules;
import dev.wayline.core.queue.storage.RowRange;
import dev.wayline.core.queue.storage.SubqueueKind;
import dev.wayline.core.queue.storage.Subqueues;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Assembles one partition's part of a page of messages: first from the subqueues, in the order of
 * their row keys, and then from the deliveries. Payloads are read while the scan goes on.
 */
public final class PartitionListing {
  /** A scan through tombstones, or through rows of another state, then ends with a short page. */
  private static final long MAX_SCAN_MILLIS = 300;

  private static final int BLOCKS_PER_SCAN = 4;

  /** A page reads this much more when it looks for a key, which only the payloads have. */
  private static final int KEY_SEARCH_BYTES = 2 << 20;

  /** After this many payloads in one object, the next ones share a read of it. */
  private static final int MAX_RANGE_READS_PER_OBJECT = 8;

  /** Takes the position of a {@link SubqueueKind}, and sorts after all of them. */
  private static final int DELIVERY_MARKER = 0xFF;

  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final DeliveryScheduler scheduler;
  private final CallView call;
  private final Command.ListMessages request;
  private final MessageFilter filter;
  private final RowKey subqueuePrefix;
  private final RowKey startKey;
  private final long startWallMillis;
  private final long scanEndMillis;
  private final Consumer<MessagePage.Builder> callback;
  private final MessagePage.Builder page = MessagePage.newBuilder();
  private final List<ListedRow> listedRows = new ArrayList<>();
  private final Map<Long, Integer> readCountsByNonce = new HashMap<>();
  private final long maxReadBytes;
  private long byteCount;

  /** The messages of {@link #listedRows} that are known to match. */
  private int matchCount;

  /** The scan, and each read. */
  private int pendingCount = 1;

  /** The messages of a row from index {@code first} on, and the result of its payload's read. */
  private static final class ListedRow {
    final RowKey key;
    final Entry entry;
    final int first;
    @Nullable ByteString payload;
    @Nullable Failure failure;

    ListedRow(RowKey key, Entry entry, int first) {
      this.key = key;
      this.entry = entry;
      this.first = first;
    }
  }

  public PartitionListing(
      Partition partition,
      DeliveryScheduler scheduler,
      CallView call,
      Consumer<MessagePage.Builder> callback) {
    this.partition = partition;
    this.root = partition.root;
    this.effects = root.getEffects();
    this.scheduler = scheduler;
    this.call = call;
    this.callback = callback;
    request = call.getCommand().getListMessages();
    filter = request.getFilter();
    maxReadBytes = request.getMaxBytes() + (filter.getKey().isEmpty() ? 0L : computeSearchBytes());
    subqueuePrefix = partition.getSubqueuePrefix();
    startKey = subqueuePrefix.withBytes(request.getStart().getRow());
    startWallMillis = partition.getClusterTimeMillis();
    scanEndMillis = root.getMonotonicMillis() + MAX_SCAN_MILLIS;
  }

  /**
   * The reads of a page divide its {@code max_bytes}. Those after the first divide a part of the
   * pool in the same way, so that a lone listing fits, however many partitions it reads.
   */
  private long computeSearchBytes() {
    long sharedBytes = root.getStateMemory().getListingPool().getCapacityBytes() / 8;
    return request.getMustAdvance()
        ? KEY_SEARCH_BYTES
        : Math.min(
            KEY_SEARCH_BYTES, sharedBytes * request.getMaxBytes() / ListingRules.MAX_PAGE_BYTES);
  }

  public void start() {
    page.setLastSequence(partition.getState().getLastSequence());
    if (request.getMaxCount() == 0) {
      callback.accept(page.setEstimatedCount(estimateCount()));
      return;
    }
    MemoryPool pool = root.getStateMemory().getListingPool();
    long memoryBytes =
        ListingRules.computeMaxMemoryBytes(
            request.getMaxCount(), maxReadBytes, request.getMustAdvance());
    if (pool.hasSpace(memoryBytes, 1)) {
      effects.addReplyBytes(call, pool, memoryBytes);
      scanSubqueues(startKey);
    } else {
      effects.sendFailure(call, FailureCode.OVERLOADED, "exceeds the server's memory for listings");
    }
  }

  private long estimateCount() {
    if (filter.getSelectsArrivals()) {
      return page.getLastSequence() > ListingRules.getLastSequence(filter, partition.getIndex())
          ? 1
          : 0;
    }
    Subqueues subqueues = scheduler.getSubqueues();
    long count =
        switch (filter.getState()) {
          case DELAYED -> subqueues.countDelayed();
          case BLOCKED -> scheduler.countBlocked();
          case IN_FLIGHT -> scheduler.deliveries.getInFlightCount();
          case DEAD -> subqueues.countDead();
          default ->
              subqueues.countReady()
                  + (scheduler.countWaitingForKeys() - scheduler.countBlocked())
                  + (scheduler.deliveries.getMessageCount()
                      - scheduler.deliveries.getInFlightCount());
        };
    // The count of due messages lags behind the clock.
    count = Math.max(count, RowRange.findNext(listRanges(), subqueuePrefix).isPresent() ? 1 : 0);
    // A recovery can have lost a count record, and kept its messages.
    return filter.getGroup().isEmpty() || root.getFormat().getRecoveryGeneration() > 0
        ? count
        : Math.min(
            count,
            partition.groups.countMessages(
                filter.getGroup(), filter.getState() == MessageFilter.State.DEAD));
  }

  private List<RowRange> listRanges() {
    long lastSequence = ListingRules.getLastSequence(filter, partition.getIndex());
    List<RowRange> ranges =
        new ArrayList<>(
            filter.getSelectsArrivals()
                ? scheduler
                    .getSubqueues()
                    .listRanges(filter.getState(), startWallMillis, lastSequence, Long.MAX_VALUE)
                : scheduler
                    .getSubqueues()
                    .listRanges(filter.getState(), startWallMillis, 0, lastSequence));
    if (filter.getState() == MessageFilter.State.BLOCKED
        || (filter.getState() == MessageFilter.State.READY
            && scheduler.blocked.mayHaveReadyTasks())) {
      ranges.addAll(scheduler.blocked.listRanges());
    }
    return ranges;
  }

  private void scanSubqueues(RowKey position) {
    // The subqueues after a purge have only messages that are newer than this call.
    Optional<RowRange> next =
        RowRange.findNext(listRanges(), position)
            .filter(range -> range.start().startsWith(subqueuePrefix));
    RowKey freshEnd = subqueuePrefix.withByte(SubqueueKind.FRESH.code).getPrefixEnd();
    if (filter.getState() == MessageFilter.State.READY
        && scheduler.converter.hasConvertedDuring(call)
        && startKey.isBefore(freshEnd)
        && next.filter(range -> range.start().isBefore(freshEnd)).isEmpty()) {
      // The next page waits until the sequencer has stored the tasks that have left the fresh
      // subqueue.
      page.getNextBuilder().setRow(freshEnd.getSuffixAfter(subqueuePrefix));
      finishStep();
    } else if (next.isEmpty()) {
      addDeliveries();
      finishStep();
    } else if (call.isLive()) {
      RowRange range = next.get();
      partition.table.readPaged(
          reader ->
              reader.scanRows(
                  range.start(), range.end(), BLOCKS_PER_SCAN * partition.getLimits().blockBytes()),
          rows -> addRows(rows.rows(), requireNonNullElse(rows.next(), range.end())),
          effects.createFailureHandler(call));
    }
  }

  private void addRows(List<Row> rows, RowKey rowsEnd) {
    RowKey next = rowsEnd;
    for (Row row : rows) {
      String key = scheduler.blocked.findKey(row);
      if (key != null
          && !scheduler.blocked.mayBeInState(key, filter.getState() == MessageFilter.State.READY)) {
        next = Comparators.max(next, scheduler.blocked.getSubqueuePrefix(key).getPrefixEnd());
      } else if (!tryAddRow(row.getKey(), row.getEntry())) {
        finishStep();
        return;
      }
    }
    continueScan(next);
  }

  private void continueScan(RowKey position) {
    if (root.getMonotonicMillis() < scanEndMillis) {
      effects.executeTask(() -> scanSubqueues(position));
    } else {
      page.getNextBuilder().setRow(position.getSuffixAfter(subqueuePrefix));
      finishStep();
    }
  }

  private void addDeliveries() {
    boolean listsInFlight = filter.getState() == MessageFilter.State.IN_FLIGHT;
    if (!listsInFlight && filter.getState() != MessageFilter.State.READY) {
      return;
    }
    for (Entry delivery : scheduler.deliveries.listEntries()) {
      if (MessageRules.isInFlight(delivery) != listsInFlight) {
        continue;
      }
      for (Entry message :
          MessageRules.isBatch(delivery) ? MessageRules.splitBatch(delivery) : List.of(delivery)) {
        RowKey key =
            subqueuePrefix.withByte(DELIVERY_MARKER).withLong(message.getMessage().getSequence());
        if (!key.isBefore(startKey) && !tryAddRow(key, message)) {
          return;
        }
      }
    }
  }

  /** Starts to read a row that may match, unless the page must end before it. */
  private boolean tryAddRow(RowKey key, Entry entry) {
    int index = partition.getIndex();
    int count = MessageRules.countMessages(entry);
    int first =
        key.equals(startKey)
            ? ListingRules.countBefore(index, entry, request.getStart().getIdSequence())
            : 0;
    if (first == count
        || !ListingRules.isInRound(filter, index, entry)
        || !ListingRules.mayMatch(filter, entry)) {
      return true;
    }
    ListedRow row = new ListedRow(key, entry, first);
    int rowBytes = entry.getSerializedSize() + entry.getPayload().getLength();
    boolean fits =
        byteCount + rowBytes <= maxReadBytes || (listedRows.isEmpty() && request.getMustAdvance());
    if (matchCount >= request.getMaxCount() || !(fits || request.getOmitsContents())) {
      endPageBefore(row, first);
      return false;
    }
    listedRows.add(row);
    matchCount += ListingRules.needsKeySearch(filter, entry) ? 0 : count - first;
    if (fits && (entry.hasEnqueuedBatch() || !request.getOmitsContents())) {
      byteCount += rowBytes;
      readPayload(row);
    }
    // The remaining messages of the row end the page.
    return matchCount <= request.getMaxCount();
  }

  private void endPageBefore(ListedRow row, int index) {
    page.getNextBuilder()
        .setRow(row.key.getSuffixAfter(subqueuePrefix))
        .setIdSequence(MessageIds.getId(partition.getIndex(), row.entry, index).getSequence());
  }

  private void readPayload(ListedRow row) {
    pendingCount++;
    effects.readPayload(
        row.entry.getPayload(),
        selectExtent(row.entry.getPayload()),
        payload -> {
          row.payload = payload;
          finishStep();
        },
        failure -> onReadFailure(row, failure));
  }

  /** Each row of a page can be in another object, so most must not be read whole. */
  private PayloadReader.Extent selectExtent(Payload payload) {
    return readCountsByNonce.merge(payload.getObject().getNonce(), 1, Integer::sum)
            > MAX_RANGE_READS_PER_OBJECT
        ? PayloadReader.Extent.ADAPTIVE
        : PayloadReader.Extent.RANGE;
  }

  /** A damaged message is listed, because an operator needs its ID to delete it. */
  private void onReadFailure(ListedRow row, Failure failure) {
    if (failure.getCode() == FailureCode.DATA_CORRUPTED) {
      row.failure = failure;
      finishStep();
    } else {
      effects.sendFailure(call, failure);
    }
  }

  private void finishStep() {
    if (--pendingCount == 0) {
      addMessages();
      callback.accept(page);
    }
  }

  /** Adds the matching messages of the rows, and moves the page's end if they exceed a limit. */
  private void addMessages() {
    long wallMillis = partition.getClusterTimeMillis();
    long contentBytes = 0;
    for (ListedRow row : listedRows) {
      var reader = row.payload == null ? null : ListingRules.openPayload(row.entry, row.payload);
      for (int index = 0; index < MessageRules.countMessages(row.entry); index++) {
        EnqueuedBatches.DecodedMessage decoded = reader == null ? null : reader.get();
        if (index < row.first
            || (decoded != null
                && !filter.getKey().isEmpty()
                && !filter.getKey().equals(decoded.key()))) {
          continue;
        }
        contentBytes += decoded == null ? 0 : decoded.content().data().size();
        if (page.getMessagesCount() == request.getMaxCount()
            || (contentBytes > request.getMaxBytes()
                && (page.getMessagesCount() > 0 || !request.getMustAdvance()))) {
          endPageBefore(row, index);
          return;
        }
        ListedMessage.Builder message =
            ListingRules.describeMessage(partition.getIndex(), row.entry, index, wallMillis)
                .setState(Ascii.toLowerCase(filter.getState().name()));
        if (filter.getState() == MessageFilter.State.DEAD) {
          message.setLastError(AttemptHistory.explainDeadLetter(row.entry.getMessage()));
        }
        if (row.failure != null) {
          message.setError(row.failure);
        } else if (decoded != null && request.getOmitsContents()) {
          message.setKey(decoded.key());
        } else if (decoded != null) {
          message
              .setKey(decoded.key())
              .setBody(decoded.content().getBody())
              .putAllAttributes(decoded.content().decodeAttributes());
        }
        page.addMessages(message);
      }
    }
  }
}
