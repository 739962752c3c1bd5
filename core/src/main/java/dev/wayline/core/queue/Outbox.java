package dev.wayline.core.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.objectstore.Backoff;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.Join;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.Outgoing;
import dev.wayline.core.queue.QueueDirectory.CachedQueue;
import dev.wayline.core.runtime.EntryId;
import dev.wayline.core.runtime.Root;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The follow-ups of a partition's completed tasks. They are numbered and committed here, relayed in
 * order to each destination, and removed once the destination has committed them.
 */
final class Outbox {
  private static final int MAX_RELAY_BYTES = 4 << 20;

  private final Partition partition;
  private final Root root;
  private final QueueDirectory directory;
  private final Map<String, List<FollowUps.Group>> unnumberedGroups = new LinkedHashMap<>();

  /** The committed entries of each destination. A relay is in progress for each element. */
  private final Map<Destination, Queue<EntryId>> pendingEntries = new HashMap<>();

  private record Destination(String queue, int partitionIndex) {}

  Outbox(Partition partition, QueueDirectory directory) {
    this.partition = partition;
    this.root = partition.root;
    this.directory = directory;
  }

  void resendAll() {
    relayCommitted(partition.table.listEntries(Entry.OUTGOING_FIELD_NUMBER));
  }

  boolean isRelaying() {
    return !pendingEntries.isEmpty();
  }

  void addFollowUps(ByteString followUps) {
    for (FollowUps.Group group :
        Envelope.parseVerified(followUps, FollowUps.parser()).getGroupsList()) {
      unnumberedGroups.computeIfAbsent(group.getQueue(), _ -> new ArrayList<>()).add(group);
    }
  }

  /**
   * Adds the new follow-ups to the table, usually as one entry a queue. This must precede a commit.
   */
  void closeEntries() {
    if (unnumberedGroups.isEmpty()) {
      return;
    }
    List<Entry> entries = new ArrayList<>();
    for (List<FollowUps.Group> groups : unnumberedGroups.values()) {
      int start = 0;
      int byteCount = 0;
      for (int end = 1; end <= groups.size(); end++) {
        byteCount += groups.get(end - 1).getRuns().size();
        if (end == groups.size() || byteCount >= MAX_RELAY_BYTES) {
          entries.add(createEntry(groups.subList(start, end)));
          start = end;
          byteCount = 0;
        }
      }
    }
    unnumberedGroups.clear();
    entries.forEach(partition.table::putEntry);
    root.afterCommit(() -> relayCommitted(entries));
  }

  private Entry createEntry(List<FollowUps.Group> groups) {
    FollowUps.Group first = groups.getFirst();
    return new EntryId(Entry.OUTGOING_FIELD_NUMBER, 0, partition.allocateOutgoingNumber())
        .newEntry()
        .setPayload(
            Payloads.createInline(
                Payloads.concatenateParts(Lists.transform(groups, FollowUps.Group::getRuns))))
        .setOutgoing(
            Outgoing.newBuilder()
                .setQueue(first.getQueue())
                .setPartition(root.getLoop().getRandom().nextInt(first.getPartitionCount()))
                .setMessageCount(groups.stream().mapToInt(FollowUps.Group::getMessageCount).sum()))
        .build();
  }

  private void relayCommitted(List<Entry> entries) {
    for (Entry entry : entries) {
      Destination destination =
          new Destination(entry.getOutgoing().getQueue(), entry.getOutgoing().getPartition());
      Queue<EntryId> ids = pendingEntries.computeIfAbsent(destination, _ -> new ArrayDeque<>());
      ids.add(EntryId.of(entry));
      if (ids.size() == 1) {
        relayEntries(destination, ids, 0);
      }
    }
  }

  private void relayEntries(Destination destination, Queue<EntryId> ids, int failureCount) {
    if (root.isClosed()) {
      return;
    }
    Consumer<Failure> retry =
        _ ->
            Backoff.scheduleRetry(
                root.getLoop(),
                failureCount + 3,
                () -> relayEntries(destination, ids, failureCount + 1));
    Join.<Entry, Command.Relay.Part>runAll(
        selectOldest(ids),
        (entry, onPart, onFailure) ->
            root.readPayload(
                entry.getPayload(),
                runs ->
                    onPart.accept(
                        Command.Relay.Part.newBuilder()
                            .setNumber(entry.getLow())
                            .setRuns(runs)
                            .build()),
                onFailure),
        parts ->
            directory.openQueue(
                destination.queue,
                Limits.ATTEMPT_TIMEOUT_MILLIS,
                queue -> sendParts(destination, queue, parts, retry),
                retry),
        retry);
  }

  private List<Entry> selectOldest(Queue<EntryId> ids) {
    List<Entry> entries = new ArrayList<>();
    int byteCount = 0;
    for (EntryId id : ids) {
      Entry entry = requireNonNull(partition.table.getEntry(id));
      entries.add(entry);
      byteCount += Payloads.getSize(entry.getPayload());
      if (byteCount >= MAX_RELAY_BYTES) {
        break;
      }
    }
    return entries;
  }

  private void sendParts(
      Destination destination,
      CachedQueue queue,
      List<Command.Relay.Part> parts,
      Consumer<Failure> retry) {
    Command.Builder command =
        Command.newBuilder()
            .setQueue(queue.entry())
            .setRelay(
                Command.Relay.newBuilder().setSource(root.getId().toRef()).addAllParts(parts));
    partition.sender.sendCommand(
        queue.selectPartition(destination.partitionIndex),
        command,
        root.guardCallback(
            reply -> {
              if (reply.hasFailure()) {
                retry.accept(reply.getFailure());
                return;
              }
              Queue<EntryId> ids = requireNonNull(pendingEntries.get(destination));
              parts.forEach(_ -> partition.table.removeEntry(ids.remove()));
              if (ids.isEmpty()) {
                pendingEntries.remove(destination);
              } else {
                relayEntries(destination, ids, 0);
              }
            }));
  }
}
