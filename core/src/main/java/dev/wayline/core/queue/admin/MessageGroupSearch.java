package dev.wayline.core.queue.admin;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.MessageId;
import dev.wayline.core.queue.delivery.DeliveryScheduler;
import dev.wayline.core.queue.partition.Partition;
import dev.wayline.core.queue.storage.MessageIds;
import dev.wayline.core.queue.storage.MessageTraits;
import dev.wayline.core.table.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Reads the groups of some messages that were enqueued in a partition, and are still there. */
public final class MessageGroupSearch implements MessageFinder.Listener {
  /** A scan of a whole backlog, for a message that has left it, could outlast every attempt. */
  private static final int MAX_STEP_COUNT = 64;

  private final Partition partition;
  private final DeliveryScheduler scheduler;
  private final MessageFinder finder;
  private final Consumer<Map<Long, String>> onGroups;
  private final Consumer<Failure> onFailure;
  private int stepCount;

  private MessageGroupSearch(
      Partition partition,
      DeliveryScheduler scheduler,
      Set<Long> sequences,
      Consumer<Map<Long, String>> onGroups,
      Consumer<Failure> onFailure) {
    this.partition = partition;
    this.scheduler = scheduler;
    this.onGroups = onGroups;
    this.onFailure = onFailure;
    Command.SelectMessages.Builder selection =
        Command.SelectMessages.newBuilder().setScansSubqueues(true);
    sequences.forEach(
        sequence ->
            selection.addIdsBuilder().setPartition(partition.getIndex()).setSequence(sequence));
    finder = new MessageFinder(partition, scheduler, selection.build(), this);
  }

  /** Reports the group of each message that it finds, by its sequence number. */
  public static void findGroups(
      Partition partition,
      DeliveryScheduler scheduler,
      Set<Long> sequences,
      Consumer<Map<Long, String>> onGroups,
      Consumer<Failure> onFailure) {
    if (sequences.isEmpty()) {
      onGroups.accept(Map.of());
    } else {
      new MessageGroupSearch(partition, scheduler, sequences, onGroups, onFailure).finder.resume();
    }
  }

  @Override
  public boolean tryContinue() {
    if (++stepCount > MAX_STEP_COUNT) {
      finder.readFoundRows();
      return false;
    }
    return true;
  }

  @Override
  public void onRowsFound(List<Row> rows) {
    finder.close();
    Map<Long, String> groupsBySequence = new HashMap<>();
    rows.forEach(row -> addGroups(row.getEntry(), groupsBySequence));
    scheduler.deliveries.listEntries().forEach(entry -> addGroups(entry, groupsBySequence));
    onGroups.accept(groupsBySequence);
  }

  @Override
  public void onFailure(Failure failure) {
    finder.close();
    onFailure.accept(failure);
  }

  private void addGroups(Entry entry, Map<Long, String> groupsBySequence) {
    for (MessageId id : MessageIds.findIds(partition.getIndex(), entry, finder.ids).values()) {
      groupsBySequence.put(id.getSequence(), MessageTraits.getTraits(entry).getGroup());
    }
  }
}
