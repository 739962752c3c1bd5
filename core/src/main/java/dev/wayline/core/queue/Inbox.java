package dev.wayline.core.queue;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Relay.Part;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.NewBatches;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.queue.enqueue.BatchAppender.LocatedBatch;
import dev.wayline.core.queue.relay.RelayRules;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Accepts another root's follow-ups and moved messages exactly once, by a high-water mark that
 * never expires.
 *
 * <p>While a relay's items are being written, a repeat of it can be accepted, its partition can
 * close, and a commit can delete the items. Each of these restarts it.
 *
 * <p>Writing the items can outlast the call. They are published anyway, because the source can only
 * repeat the relay; the mark then answers its next attempt.
 */
public final class Inbox {
  private final RootView root;
  private final Effects effects;
  private final Predicate<DataObject> isAdopted;
  private final BiPredicate<CallView, List<String>> loadAdmission;
  private final Join.Step<String, PartitionMachine> partitionLoader;

  /** The mark keys of the sources for which items are being written. */
  private final Set<RowKey> stagingSources = new HashSet<>(0);

  /** The new follow-ups for one partition. */
  private record Arrival(PartitionMachine machine, Part firstPart, List<LocatedBatch> batches) {}

  Inbox(
      RootView root,
      Predicate<DataObject> isAdopted,
      BiPredicate<CallView, List<String>> loadAdmission,
      Join.Step<String, PartitionMachine> partitionLoader) {
    this.loadAdmission = loadAdmission;
    this.root = root;
    this.isAdopted = isAdopted;
    this.effects = root.getEffects();
    this.partitionLoader = partitionLoader;
  }

  static RowKey toMarkKey(long sourceHigh, long sourceLow) {
    return RowKind.RELAY_MARK.toKey().withDigest(new Digest(sourceHigh, sourceLow));
  }

  /** Returns the row key of the high-water mark for one channel of {@code source}. */
  public static RowKey toMarkKey(Format format, RootRef source, long channel) {
    // Only its kind tells the catalog from shard 0. In `objects`, stored marks have the index 0.
    boolean isBesideShards = source.getKind() == RootRef.Kind.CATALOG && format.getShardCount() > 0;
    return toMarkKey(
        source.getHigh() ^ channel, isBesideShards ? -1 : source.getLow() + source.getIndex());
  }

  boolean isStaging() {
    return !stagingSources.isEmpty();
  }

  void acceptRelays(CallView call) {
    if (!call.isLive()) {
      return;
    }
    List<Command.Relay> relays = RelayRules.listRelays(call.getCommand());
    List<RowKey> markKeys = new ArrayList<>(relays.size());
    relays.forEach(
        relay -> markKeys.add(toMarkKey(root.getFormat(), relay.getSource(), relay.getChannel())));
    readMarks(
        call,
        markKeys,
        marks -> {
          long changeCount = root.getTable().getChangeCount();
          RelayRules.Selection selection = RelayRules.selectNewParts(relays, markKeys, marks);
          if (!loadAdmission.test(
              call,
              Lists.transform(selection.partsByQueue(), parts -> parts.getFirst().getQueue()))) {
            effects.sendFailure(
                call, FailureCode.OVERLOADED, "exceeds the server's memory for partitions");
            return;
          }
          Join.<List<Part>, Arrival>runAll(
              selection.partsByQueue(),
              (parts, onArrival, onFailure) ->
                  partitionLoader.run(
                      parts.getFirst().getQueue(),
                      machine ->
                          prepareArrival(call, markKeys.getFirst(), machine, parts, onArrival),
                      onFailure),
              arrivals -> {
                Consumer<List<Long>> finish =
                    presentMarks -> {
                      if (presentMarks.equals(marks)
                          && Iterables.all(arrivals, this::isPublishable)) {
                        publishArrivals(call, arrivals, selection.newMarks());
                      } else {
                        acceptRelays(call);
                      }
                    };
                if (root.getTable().getChangeCount() == changeCount) {
                  finish.accept(marks);
                } else {
                  readMarks(call, markKeys, finish);
                }
              },
              effects.createFailureHandler(call));
        });
  }

  /** Reports an arrival without batches if the relay must start again. */
  private void prepareArrival(
      CallView call,
      RowKey source,
      PartitionMachine machine,
      List<Part> parts,
      Consumer<Arrival> callback) {
    List<NewBatch> batches = new ArrayList<>(parts.size());
    for (Part part : parts) {
      batches.addAll(
          Envelope.parseVerified(part.getBatches(), NewBatches.parser()).getBatchesList());
    }
    Consumer<List<LocatedBatch>> onLocated =
        located -> callback.accept(new Arrival(machine, parts.getFirst(), located));
    Runnable restartRelay = () -> onLocated.accept(List.of());
    if (!machine.mayStore(batches)) {
      machine.enqueuer.openPartition(
          parts.getFirst().getQueue(),
          !Iterables.all(batches, NewBatch::hasMove),
          call,
          restartRelay);
    } else if (machine.enqueuer.arrivalLimit.tryAdmitCall(call, batches, restartRelay)) {
      // A follow-up was counted at its source, so no phase of its group refuses it.
      machine.enqueuer.joinGroups(
          call, batches, _ -> locateBatches(call, source, machine, batches, onLocated));
    }
  }

  /** Only a shard gets several sources in one command, and it writes no items. */
  private void locateBatches(
      CallView call,
      RowKey source,
      PartitionMachine machine,
      List<NewBatch> batches,
      Consumer<List<LocatedBatch>> callback) {
    if (!stagingSources.add(source)) {
      effects.sendFailure(
          call, FailureCode.UNAVAILABLE, "must wait for the items of an earlier relay");
      return;
    }
    machine.enqueuer.locateBatches(
        call,
        batches,
        located -> {
          stagingSources.remove(source);
          callback.accept(requireNonNullElse(located, List.of()));
        });
  }

  private void publishArrivals(CallView call, List<Arrival> arrivals, Map<RowKey, Long> newMarks) {
    Reply.Builder reply = Reply.newBuilder();
    for (Arrival arrival : arrivals) {
      arrival.machine.enqueuer.appendBatches(arrival.batches);
      if (arrival.machine.getQueue().getVersion() > arrival.firstPart.getKnownQueueVersion()) {
        reply.addQueues(arrival.machine.getQueue());
      }
    }
    newMarks.forEach((key, mark) -> root.getTable().overwritePaged(key, toEntry(mark)));
    effects.confirmReply(call, reply.build());
  }

  private boolean isPublishable(Arrival arrival) {
    // A commit while the mark was read has deleted the items, since nothing referenced them.
    return !arrival.batches.isEmpty()
        && arrival.machine.mayStore(Lists.transform(arrival.batches, LocatedBatch::batch))
        && Iterables.all(
            arrival.batches, batch -> batch.object() == null || isAdopted.test(batch.object()));
  }

  private void readMarks(CallView call, List<RowKey> markKeys, Consumer<List<Long>> onMarks) {
    root.getTable()
        .readPaged(
            reader -> {
              List<Long> marks = new ArrayList<>(markKeys.size());
              for (RowKey key : markKeys) {
                marks.add(reader.findEntry(key).map(Entry::getOutgoingNumber).orElse(0L));
              }
              return marks;
            },
            onMarks,
            effects.createFailureHandler(call));
  }

  private static Entry toEntry(long mark) {
    return Entry.newBuilder().setOutgoingNumber(mark).build();
  }
}
