package dev.wayline.core.queue.admin;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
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
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.partition.Partition;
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
import java.util.stream.IntStream;

/**
 * Assembles one partition's part of a page of messages: first from the subqueues, in the order of
 * their row keys, and then from the deliveries. Payloads are read while the scan goes on.
 */
public final class PartitionListing {
  /** A scan through tombstones, or through rows of another state, then ends with a short page. */
  private static final long MAX_SCAN_MILLIS = 300;

  private static final int BLOCKS_PER_SCAN = 4;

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
  private final List<ListedMessage.Builder> messages = new ArrayList<>();
  private final Map<Long, Integer> readCountsByNonce = new HashMap<>();
  private long byteCount;

  /** The scan, and each read. */
  private int pendingCount = 1;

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
    subqueuePrefix = partition.getSubqueuePrefix();
    startKey = subqueuePrefix.withBytes(request.getStart().getRow());
    startWallMillis = partition.getClusterTimeMillis();
    scanEndMillis = root.getMonotonicMillis() + MAX_SCAN_MILLIS;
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
            request.getMaxCount(), request.getMaxBytes(), request.getMustAdvance());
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
    return Math.max(count, RowRange.findNext(listRanges(), subqueuePrefix).isPresent() ? 1 : 0);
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

  /** Adds a row's messages, or as many as fit. In that case it sets the page's end, and fails. */
  private boolean tryAddRow(RowKey key, Entry entry) {
    int index = partition.getIndex();
    int count = MessageRules.countMessages(entry);
    int first =
        key.equals(startKey)
            ? ListingRules.countBefore(index, entry, request.getStart().getIdSequence())
            : 0;
    if (first == count || !ListingRules.isInRound(filter, index, entry)) {
      return true;
    }
    int rowBytes = entry.getSerializedSize() + entry.getPayload().getLength();
    boolean fits =
        byteCount + rowBytes <= request.getMaxBytes()
            || (messages.isEmpty() && request.getMustAdvance());
    int end = fits ? Math.min(count, first + request.getMaxCount() - messages.size()) : first;
    if (end > first) {
      byteCount += rowBytes;
      readMessages(entry, first, end);
    }
    if (end < count) {
      page.getNextBuilder()
          .setRow(key.getSuffixAfter(subqueuePrefix))
          .setIdSequence(MessageIds.getId(index, entry, end).getSequence());
    }
    return end == count;
  }

  private void readMessages(Entry entry, int first, int end) {
    long wallMillis = partition.getClusterTimeMillis();
    List<ListedMessage.Builder> added =
        IntStream.range(first, end)
            .mapToObj(
                index ->
                    ListingRules.describeMessage(partition.getIndex(), entry, index, wallMillis))
            .toList();
    messages.addAll(added);
    pendingCount++;
    effects.readPayload(
        entry.getPayload(),
        selectExtent(entry.getPayload()),
        payload -> {
          ListingRules.addContents(entry, payload, first, added);
          finishStep();
        },
        failure -> onReadFailure(added, failure));
  }

  /** Each row of a page can be in another object, so most must not be read whole. */
  private PayloadReader.Extent selectExtent(Payload payload) {
    return readCountsByNonce.merge(payload.getObject().getNonce(), 1, Integer::sum)
            > MAX_RANGE_READS_PER_OBJECT
        ? PayloadReader.Extent.ADAPTIVE
        : PayloadReader.Extent.RANGE;
  }

  /** A damaged message is listed, because an operator needs its ID to delete it. */
  private void onReadFailure(List<ListedMessage.Builder> unread, Failure failure) {
    if (failure.getCode() == FailureCode.DATA_CORRUPTED) {
      unread.forEach(message -> message.setError(failure));
      finishStep();
    } else {
      effects.sendFailure(call, failure);
    }
  }

  private void finishStep() {
    if (--pendingCount == 0) {
      messages.forEach(page::addMessages);
      callback.accept(page);
    }
  }
}
