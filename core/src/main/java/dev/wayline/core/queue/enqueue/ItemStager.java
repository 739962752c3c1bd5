package dev.wayline.core.queue.enqueue;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.TransferGroup;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.queue.enqueue.BatchAppender.LocatedBatch;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Root;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the messages that arrive together as item objects, before they are published. */
public final class ItemStager {
  private static final int MAX_ITEM_BYTES = 2 << 20;

  /** More writes would wait in the store client, where they delay commits and time out. */
  private static final int MAX_CONCURRENT_WRITE_COUNT = 256;

  /**
   * How long a client's messages wait for others while an earlier item is being written, and how
   * long a relay waits for those of the other sources.
   */
  private static final long GROUPING_MILLIS = 20;

  private final Root root;
  private final Partition partition;

  private List<Arrival> waiting = new ArrayList<>();
  private int inFlightCount;
  private boolean isScheduled;

  private static final class Item {
    final List<ByteString> payloads = new ArrayList<>();
    final List<Consumer<DataObject>> locationSetters = new ArrayList<>();
    int byteCount;
    int messageCount;
  }

  private record Arrival(
      CallView call,
      List<NewBatch> batches,
      List<LocatedBatch> stagedBatches,
      Consumer<@Nullable List<LocatedBatch>> callback) {
    /** The {@code Inbox} publishes a relay also after its call has ended. */
    boolean isPublishable() {
      return call.isLive() || call.getCommand().hasRelay();
    }
  }

  public ItemStager(Root root, Partition partition) {
    this.root = root;
    this.partition = partition;
  }

  /** Returns whether the layout stores messages as items, and not in their rows. */
  boolean isEnabled() {
    return !partition.getRoutes().isPacked();
  }

  boolean isIdle() {
    return inFlightCount == 0 && waiting.isEmpty();
  }

  /**
   * Reports where the batches are, or null if they were not staged. A failure also ends the call.
   */
  void stageBatches(
      CallView call, List<NewBatch> batches, Consumer<@Nullable List<LocatedBatch>> callback) {
    waiting.add(new Arrival(call, batches, new ArrayList<>(batches.size()), callback));
    if (inFlightCount == 0 || call.getCommand().hasEnqueue()) {
      scheduleStaging(inFlightCount == 0 && call.getCommand().hasEnqueue() ? 0 : GROUPING_MILLIS);
    }
  }

  private void scheduleStaging(long delayMillis) {
    if (!isScheduled) {
      isScheduled = true;
      partition.effects.scheduleTask(
          delayMillis + root.getStorage().store().getBatchDelayMillis(),
          () -> {
            isScheduled = false;
            stageWaiting();
          });
    }
  }

  private void stageWaiting() {

    if (waiting.isEmpty()) {
      return;
    }
    List<Arrival> arrivals = waiting;
    waiting = new ArrayList<>();
    inFlightCount++;
    List<Item> items = packItems(arrivals);
    List<DataObject> objects = new ArrayList<>(items.size());
    List<Failure> failures = new ArrayList<>(0);
    TransferGroup transfers = TransferGroup.createForCall();
    Pipeline.runSteps(
        Iterables.filter(
            items, _ -> failures.isEmpty() && Iterables.any(arrivals, Arrival::isPublishable)),
        MAX_CONCURRENT_WRITE_COUNT,
        (item, onDone) ->
            writeItem(
                item,
                transfers,
                object -> {
                  objects.add(object);
                  onDone.run();
                },
                failure -> {
                  failures.add(failure);
                  onDone.run();
                }),
        () -> {
          boolean isStaged =
              objects.stream().filter(root.getStager()::tryAdopt).count() == items.size();
          if (!failures.isEmpty()) {
            arrivals.forEach(
                arrival -> partition.effects.sendFailure(arrival.call(), failures.getFirst()));
          }
          arrivals.forEach(
              arrival -> arrival.callback.accept(isStaged ? arrival.stagedBatches : null));
          finishGroup();
        });
  }

  private void finishGroup() {
    if (--inFlightCount == 0 && !waiting.isEmpty()) {
      scheduleStaging(0);
    }
  }

  private List<Item> packItems(List<Arrival> arrivals) {
    int limit = partition.getQueue().getSettings().getMaxMessagesPerItem();
    int maxCount = limit == 0 ? Integer.MAX_VALUE : limit;
    List<Item> items = new ArrayList<>(List.of(new Item()));
    for (Arrival arrival : arrivals) {
      for (NewBatch wholeBatch : arrival.batches()) {
        for (NewBatch batch : EnqueuedBatches.splitEnqueuedBatch(wholeBatch, maxCount)) {
          if (items.getLast().byteCount >= MAX_ITEM_BYTES
              || batch.getMessageCount() > maxCount - items.getLast().messageCount) {
            items.add(new Item());
          }
          Item item = items.getLast();
          int offset = Envelope.HEADER_BYTES + item.byteCount;
          item.locationSetters.add(
              object -> arrival.stagedBatches().add(new LocatedBatch(batch, object, offset)));
          item.payloads.add(batch.getData());
          item.byteCount += batch.getData().size();
          item.messageCount += batch.getMessageCount();
        }
      }
    }
    return items;
  }

  private void writeItem(
      Item item,
      TransferGroup transfers,
      Consumer<DataObject> onWritten,
      Consumer<Failure> onFailure) {
    DataObject object = root.getStager().createObject(item.byteCount);
    item.locationSetters.forEach(setter -> setter.accept(object));
    ByteString body = Envelope.encodeObject(Envelope.Kind.ITEM, item.payloads);
    root.getStorage().reader().addToCache(object, body);
    root.getStager()
        .writeObject(object, body, transfers, () -> onWritten.accept(object), onFailure);
  }
}
