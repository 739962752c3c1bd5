package dev.wayline.core.queue;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.proto.Command.Relay.Part;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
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
import java.util.Set;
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
  private final Join.Step<String, PartitionMachine> partitionLoader;

  /** The mark keys of the sources for which items are being written. */
  private final Set<RowKey> stagingSources = new HashSet<>(0);

  /** The new follow-ups for one partition. */
  private record Arrival(PartitionMachine machine, Part firstPart, List<LocatedBatch> batches) {}

  Inbox(
      RootView root,
      Predicate<DataObject> isAdopted,
      Join.Step<String, PartitionMachine> partitionLoader) {
    this.root = root;
    this.isAdopted = isAdopted;
    this.effects = root.getEffects();
    this.partitionLoader = partitionLoader;
  }

  static RowKey toMarkKey(long sourceHigh, long sourceLow) {
    return RowKind.RELAY_MARK.toKey().withDigest(new Digest(sourceHigh, sourceLow));
  }

  /** Returns the row key of the high-water mark for one channel of {@code source}. */
  public static RowKey toMarkKey(RootRef source, long channel) {
    return toMarkKey(source.getHigh() ^ channel, source.getLow() + source.getIndex());
  }

  boolean isStaging() {
    return !stagingSources.isEmpty();
  }

  void acceptRelay(CallView call) {
    if (!call.isLive()) {
      return;
    }
    readMark(
        call,
        mark ->
            Join.<List<Part>, Arrival>runAll(
                RelayRules.selectNewParts(call.getCommand().getRelay(), mark),
                (parts, onArrival, onFailure) ->
                    partitionLoader.run(
                        parts.getFirst().getQueue(),
                        machine -> prepareArrival(call, machine, parts, onArrival),
                        onFailure),
                arrivals ->
                    readMark(call, presentMark -> finishRelay(call, arrivals, mark, presentMark)),
                effects.createFailureHandler(call)));
  }

  /** Reports an arrival without batches if the relay must start again. */
  private void prepareArrival(
      CallView call, PartitionMachine machine, List<Part> parts, Consumer<Arrival> callback) {
    List<NewBatch> batches = new ArrayList<>();
    parts.forEach(
        part ->
            batches.addAll(
                Envelope.parseVerified(part.getBatches(), NewBatches.parser()).getBatchesList()));
    Runnable restartRelay =
        () -> callback.accept(new Arrival(machine, parts.getFirst(), List.of()));
    if (!machine.mayStore(batches)) {
      machine.enqueuer.openPartition(
          parts.getFirst().getQueue(),
          !Iterables.all(batches, NewBatch::hasMove),
          call,
          restartRelay);
      return;
    }
    if (!machine.enqueuer.arrivalLimit.tryAdmitCall(call, batches, restartRelay)) {
      return;
    }
    // A follow-up was counted at its source, so no phase of its group refuses it.
    machine.enqueuer.joinGroups(
        call,
        batches,
        _ ->
            locateBatches(
                call,
                machine,
                batches,
                located -> callback.accept(new Arrival(machine, parts.getFirst(), located))));
  }

  private void locateBatches(
      CallView call,
      PartitionMachine machine,
      List<NewBatch> batches,
      Consumer<List<LocatedBatch>> callback) {
    RowKey source = getMarkKey(call);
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

  private void finishRelay(CallView call, List<Arrival> arrivals, long selectedMark, long mark) {
    switch (RelayRules.decideRelay(call.getCommand().getRelay(), selectedMark, mark)) {
      case RelayRules.Restart() -> acceptRelay(call);
      case RelayRules.Duplicate() -> effects.confirmReply(call, Reply.getDefaultInstance());
      case RelayRules.Accept(long newMark) -> publishArrivals(call, arrivals, mark, newMark);
    }
  }

  private void publishArrivals(CallView call, List<Arrival> arrivals, long mark, long newMark) {
    if (!Iterables.all(arrivals, this::isPublishable)) {
      acceptRelay(call);
      return;
    }
    Reply.Builder reply = Reply.newBuilder();
    for (Arrival arrival : arrivals) {
      arrival.machine.enqueuer.appendBatches(arrival.batches);
      if (arrival.machine.getQueue().getVersion() > arrival.firstPart.getKnownQueueVersion()) {
        reply.addQueues(arrival.machine.getQueue());
      }
    }
    root.getTable()
        .replacePaged(getMarkKey(call), mark == 0 ? null : toEntry(mark), toEntry(newMark));
    effects.confirmReply(call, reply.build());
  }

  private boolean isPublishable(Arrival arrival) {
    // A commit while the mark was read has deleted the items, since nothing referenced them.
    return !arrival.batches.isEmpty()
        && arrival.machine.mayStore(Lists.transform(arrival.batches, LocatedBatch::batch))
        && Iterables.all(
            arrival.batches, batch -> batch.object() == null || isAdopted.test(batch.object()));
  }

  private void readMark(CallView call, Consumer<Long> onMark) {
    RowKey key = getMarkKey(call);
    root.getTable()
        .readPaged(
            reader -> reader.findEntry(key).map(Entry::getOutgoingNumber).orElse(0L),
            onMark,
            effects.createFailureHandler(call));
  }

  private static RowKey getMarkKey(CallView call) {
    var relay = call.getCommand().getRelay();
    return toMarkKey(relay.getSource(), relay.getChannel());
  }

  private static Entry toEntry(long mark) {
    return Entry.newBuilder().setOutgoingNumber(mark).build();
  }
}
