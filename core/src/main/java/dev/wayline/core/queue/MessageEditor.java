package dev.wayline.core.queue;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.group.TallyEvent;
import dev.wayline.core.lane.MessageIds;
import dev.wayline.core.lane.MessageRules;
import dev.wayline.core.lane.RunDeletions;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageId;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Redrives or deletes a partition's messages by ID, all in the task in which they are found. */
final class MessageEditor {
  private static final int MAX_EDIT_COUNT = 16;

  /** An edit that has had no call for this long is dropped, and a retry starts its scan again. */
  private static final long RETENTION_MILLIS = 15_000;

  private static final long CLAIM_WAIT_MILLIS = 20;

  private final Partition partition;
  private final Root root;
  private final Backlog backlog;
  private final Claimer claimer;
  private final Outbox outbox;
  private final IntSupplier moveSpan;
  private final Map<EditKey, Edit> edits = new HashMap<>(0);

  private record EditKey(long requestHash, int fingerprint) {}

  /** {@code moveSpan} is above the index of every partition to which messages have moved. */
  MessageEditor(Partition partition, ConsumerQueue consumers, Outbox outbox, IntSupplier moveSpan) {
    this.partition = partition;
    this.root = partition.root;
    this.backlog = consumers.backlog;
    this.claimer = consumers.claimer;
    this.outbox = outbox;
    this.moveSpan = moveSpan;
  }

  boolean isIdle() {
    return edits.isEmpty();
  }

  void editMessages(Call call, Command.SelectMessages selection) {
    RequestKey request = call.getCommand().getRequest();
    EditKey key = new EditKey(request.getHigh(), request.getFingerprint());
    if (!root.getDeduplicator().isNew(call)) {
      applyOnce(call, List::of);
    } else if (edits.size() >= MAX_EDIT_COUNT && !edits.containsKey(key)) {
      call.sendFailure(
          FailureCode.OVERLOADED,
          "exceeds the limit of " + MAX_EDIT_COUNT + " concurrent calls with message_ids");
    } else {
      edits.computeIfAbsent(key, _ -> new Edit(key, selection)).addCall(call);
    }
  }

  /**
   * As after a purge, the caller may look for a message in other partitions once it has arrived.
   */
  private void applyOnce(Call call, Supplier<List<MessageId>> edit) {
    Outcome outcome =
        root.getDeduplicator()
            .applyOnce(
                call,
                () ->
                    Outcome.newBuilder()
                        .addAllMessageIds(edit.get())
                        .setSpan(moveSpan.getAsInt())
                        .build());
    if (outcome != null) {
      root.requestCommit();
      outbox.awaitMoves(
          partition.getReference().getHigh(),
          call::isLive,
          () -> root.confirmReply(call, Outcomes.createReply(outcome)));
    }
  }

  /** One request, and its open attempts. */
  private final class Edit implements MessageFinder.Listener {
    private final EditKey key;
    private final MessageFinder finder;
    private final TallyEvent deletionEvent;
    private final List<Call> calls = new ArrayList<>(1);
    private Cancellable retentionTimer = Cancellable.NONE;

    Edit(EditKey key, Command.SelectMessages selection) {
      this.key = key;
      deletionEvent = selection.getSkip() ? TallyEvent.SKIPPED : TallyEvent.REMOVED;
      finder = new MessageFinder(partition, backlog, selection, this);
    }

    void addCall(Call call) {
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
        retentionTimer = partition.scope.scheduleTask(RETENTION_MILLIS, this::close);
      }
      return !calls.isEmpty();
    }

    @Override
    public void onFailure(Failure failure) {
      List.copyOf(calls).forEach(call -> call.sendFailure(failure));
      finder.resume();
    }

    @Override
    public void onRowsFound(List<Row> rows) {
      boolean isDeletion = calls.getFirst().getCommand().hasDeleteMessages();
      if (isDeletion
          && !listDeliveries().stream()
              .filter(MessageRules::isBatch)
              .allMatch(backlog::trySplitBatch)) {
        partition.scope.scheduleTask(CLAIM_WAIT_MILLIS, finder::resume);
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
        if (backlog.getLanes().isDeadLetter(row.getKey())) {
          partition.groups.countEvent(row.getEntry(), TallyEvent.LEFT_DEAD);
          backlog.replaceRow(row, null);
          backlog.getLanes().addEntry(MessageRules.takeMessage(row.getEntry()));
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
          backlog.deleteMessages(
              row,
              RunDeletions.deleteMessages(
                  partition.getIndex(), row.getEntry(), idsByIndex.keySet()),
              deletionEvent);
          deletedIds.addAll(idsByIndex.values());
        }
      }
      for (Entry delivery : listDeliveries()) {
        if (backlog.tryRemoveDelivery(delivery, deletionEvent)) {
          claimer.releaseRetainedLeases();
          deletedIds.addAll(findIds(delivery).values());
        }
      }
      return deletedIds;
    }

    private List<Entry> listDeliveries() {
      return partition.listDeliveries().stream()
          .filter(entry -> !findIds(entry).isEmpty())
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
