package dev.wayline.core.queue.admin;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.group.GroupEvent;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageId;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.queue.delivery.DeliveryRow;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.relay.Outbox;
import dev.wayline.core.queue.storage.BatchDeletions;
import dev.wayline.core.queue.storage.MessageIds;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Redrives or deletes a partition's messages by ID, all in the task in which they are found. */
public final class MessageEditor {
  private static final int MAX_EDIT_COUNT = 16;

  /** An edit that has had no call for this long is dropped, and a retry starts its scan again. */
  private static final long RETENTION_MILLIS = 15_000;

  private static final long CLAIM_WAIT_MILLIS = 20;

  private final Partition partition;
  private final RootView root;
  private final Effects effects;
  private final DeliveryScheduler scheduler;

  private final Outbox outbox;
  private final IntSupplier moveIndexLimit;
  private final Map<EditKey, Edit> edits = new HashMap<>(0);

  private record EditKey(long requestHash, int fingerprint) {}

  /** {@code moveIndexLimit} is above the index of every partition to which messages have moved. */
  public MessageEditor(
      Partition partition, DeliveryScheduler scheduler, Outbox outbox, IntSupplier moveIndexLimit) {
    this.partition = partition;
    this.root = partition.root;
    this.effects = root.getEffects();
    this.scheduler = scheduler;

    this.outbox = outbox;
    this.moveIndexLimit = moveIndexLimit;
  }

  public boolean isIdle() {
    return edits.isEmpty();
  }

  public void editMessages(CallView call, Command.SelectMessages selection) {
    RequestKey request = call.getCommand().getRequest();
    EditKey key = new EditKey(request.getHigh(), request.getFingerprint());
    if (!root.getDeduplicator().isNew(call)) {
      applyOnce(call, List::of);
    } else if (edits.size() >= MAX_EDIT_COUNT && !edits.containsKey(key)) {
      effects.sendFailure(
          call,
          FailureCode.OVERLOADED,
          "exceeds the limit of " + MAX_EDIT_COUNT + " concurrent calls with message_ids");
    } else {
      edits.computeIfAbsent(key, _ -> new Edit(key, selection)).addCall(call);
    }
  }

  /**
   * As after a purge, the caller may look for a message in other partitions once it has arrived.
   */
  private void applyOnce(CallView call, Supplier<List<MessageId>> edit) {
    Outcome outcome =
        root.getDeduplicator()
            .applyOnce(
                call,
                () ->
                    Outcome.newBuilder()
                        .addAllMessageIds(edit.get())
                        .setPartitionIndexLimit(moveIndexLimit.getAsInt())
                        .build());
    if (outcome != null) {
      effects.requestCommit();
      outbox.awaitMoves(
          partition.getReference().getHigh(),
          call::isLive,
          () -> effects.confirmReply(call, Outcomes.createReply(outcome)));
    }
  }

  /** One request, and its open attempts. */
  private final class Edit implements MessageFinder.Listener {
    private final EditKey key;
    private final MessageFinder finder;
    private final GroupEvent deletionEvent;
    private final List<CallView> calls = new ArrayList<>(1);
    private Cancellable retentionTimer = Cancellable.NONE;

    Edit(EditKey key, Command.SelectMessages selection) {
      this.key = key;
      deletionEvent = selection.getSkip() ? GroupEvent.SKIPPED : GroupEvent.REMOVED;
      finder = new MessageFinder(partition, scheduler, selection, this);
    }

    void addCall(CallView call) {
      retentionTimer.cancel();
      calls.add(call);
      // The finder runs for as long as the list is not empty.
      if (calls.size() == 1) {
        finder.resume();
      }
    }

    @Override
    public boolean tryContinue() {
      calls.removeIf(call -> !call.isLive());
      if (calls.isEmpty()) {
        retentionTimer = effects.scheduleTask(RETENTION_MILLIS, this::close);
      }
      return !calls.isEmpty();
    }

    @Override
    public void onFailure(Failure failure) {
      List.copyOf(calls).forEach(call -> effects.sendFailure(call, failure));
      finder.resume();
    }

    @Override
    public void onRowsFound(List<Row> rows) {
      boolean isDeletion = calls.getFirst().getCommand().hasDeleteMessages();
      if (isDeletion && !listDeliveries().stream().allMatch(scheduler::trySplitBatch)) {

        effects.scheduleTask(CLAIM_WAIT_MILLIS, finder::resume);
        return;
      }
      close();
      calls.forEach(
          call ->
              applyOnce(call, () -> isDeletion ? deleteMessages(rows) : redriveDeadLetters(rows)));
    }

    private List<MessageId> redriveDeadLetters(List<Row> rows) {
      List<MessageId> redrivenIds = new ArrayList<>();
      for (Row row : rows) {
        if (scheduler.getSubqueues().isDeadLetter(row.getKey())) {
          GroupRedriver.redriveRow(partition, scheduler, row);
          redrivenIds.addAll(findIds(row.getEntry()).values());
        }
      }
      return redrivenIds;
    }

    private List<MessageId> deleteMessages(List<Row> rows) {
      List<MessageId> deletedIds = new ArrayList<>();
      for (Row row : rows) {
        Map<Integer, MessageId> idsByIndex = findIds(row.getEntry());
        if (!idsByIndex.isEmpty()) {
          scheduler.deleteMessages(
              row,
              BatchDeletions.deleteMessages(
                  partition.getIndex(), row.getEntry(), idsByIndex.keySet()),
              deletionEvent);
          deletedIds.addAll(idsByIndex.values());
        }
      }
      for (DeliveryRow delivery : listDeliveries()) {
        if (scheduler.tryRemoveDelivery(delivery, deletionEvent)) {

          deletedIds.addAll(findIds(delivery.getContent()).values());
        }
      }
      return deletedIds;
    }

    private List<DeliveryRow> listDeliveries() {
      return scheduler.deliveries.listRows().stream()
          .filter(row -> !findIds(row.getContent()).isEmpty())
          .toList();
    }

    private Map<Integer, MessageId> findIds(Entry entry) {
      return MessageIds.findIds(partition.getIndex(), entry, finder.ids);
    }

    private void close() {
      finder.close();
      edits.remove(key);
    }
  }
}
