package dev.wayline.core.queue.relay;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Outgoing;
import dev.wayline.core.proto.PartitionRef;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.queue.relay.RelayQueue.Destination;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Sends the committed parts of an {@link Outbox} until their destinations have confirmed them. */
final class RelaySender {
  private static final long SHARED_CHANNEL = 0;

  /** Each relay keeps its destination in memory, and follow-ups can name 10,000 queues. */
  private static final int MAX_OPEN_QUEUE_RELAY_COUNT = 512;

  /** A relay of up to this size never waits for the memory that a stalled destination holds. */
  private static final int MAX_UNRESERVED_RELAY_BYTES = 64 << 10;

  private final RootView root;
  private final Effects effects;
  private final QueueDirectory directory;
  private final OutgoingRows rows;
  private final Consumer<OutgoingPart> onConfirmed;
  private final Map<Destination, RelayQueue> queues = new HashMap<>();
  private final Queue<Relay> deferredRelays = new ArrayDeque<>(0);
  private int openQueueRelayCount;

  RelaySender(
      RootView root,
      QueueDirectory directory,
      OutgoingRows rows,
      Consumer<OutgoingPart> onConfirmed) {
    this.root = root;
    this.effects = root.getEffects();
    this.directory = directory;
    this.rows = rows;
    this.onConfirmed = onConfirmed;
  }

  boolean isIdle() {
    return queues.isEmpty();
  }

  /** Ignores the parts that cannot arrive, because they are damaged or behind a damaged one. */
  boolean hasDeliverablePart(Predicate<OutgoingPart> isMatch) {
    return queues.values().stream()
        .anyMatch(queue -> !queue.isBlockedByDamage && queue.hasPart(isMatch));
  }

  /**
   * An ordered queue gets its own channel, since its {@code ArrivalLimit} would otherwise delay the
   * relays to the shard's other queues. {@code routes} can lack the queue's settings.
   */
  long selectChannel(QueueRoutes routes, int partitionIndex, boolean isOrdered) {
    if (!routes.isInShard(partitionIndex)) {
      return SHARED_CHANNEL;
    }
    long channel = routes.digest().high();
    boolean needsChannel = isOrdered || routes.entry().getSettings().getOrderedByKey();
    // New parts must not overtake those that are in the queue's channel.
    return needsChannel
            || queues.containsKey(new Destination(routes.getRoot(partitionIndex), channel))
        ? channel
        : SHARED_CHANNEL;
  }

  void relayCommitted(List<OutgoingPart> parts) {
    List<RelayQueue> changedQueues = new ArrayList<>(parts.size());
    for (OutgoingPart part : parts) {
      Outgoing header = part.header;
      PartitionRef partition =
          getRoutes(part)
              .getPartition(header.getPartition(), header.getInShard(), header.getShardTier());
      Destination destination =
          new Destination(RootId.forPartition(root.getFormat(), partition), header.getChannel());
      RelayQueue queue = queues.computeIfAbsent(destination, RelayQueue::new);
      queue.addPart(part);
      changedQueues.add(queue);
    }
    changedQueues.forEach(queue -> pollQueue(queue, /* hasTurn= */ false));
  }

  private void pollQueue(RelayQueue queue, boolean hasTurn) {
    if (!queue.isReady()) {
      // A shard's log confirms sooner, and its moves are too small to be worth a command each.
      if (queue.destination.root().kind() != RootRef.Kind.SHARD && queue.canOverlap()) {
        new Relay(queue).start();
      }
      return;
    }
    if ((hasTurn || queue.isUrgent()) && !hasPartsInSharedChannel(queue.destination)) {
      new Relay(queue).start();
    } else if (!queue.isAwaitingTurn) {
      queue.isAwaitingTurn = true;
      effects.awaitRelayTurn(
          queue.destination.root(),
          () -> {
            queue.isAwaitingTurn = false;
            pollQueue(queue, /* hasTurn= */ true);
          });
    }
  }

  /** Returns whether a queue with its own channel still has earlier parts, which must go first. */
  private boolean hasPartsInSharedChannel(Destination destination) {
    if (destination.channel() == SHARED_CHANNEL) {
      return false;
    }
    RelayQueue shared = queues.get(new Destination(destination.root(), SHARED_CHANNEL));
    return shared != null
        && shared.hasPart(part -> getRoutes(part).digest().high() == destination.channel());
  }

  private QueueRoutes getRoutes(OutgoingPart part) {
    return directory.getRoutes(part.header.getQueue());
  }

  /** An open relay of one queue. */
  private final class Relay {
    private final RelayQueue queue;
    private final RootId destination;
    private final List<OutgoingPart> parts;
    private long byteCount;
    private int failureCount;
    private Runnable releaseMemory = () -> {};

    Relay(RelayQueue queue) {
      this.queue = queue;
      destination = queue.destination.root();
      parts = queue.startRelay();
      for (OutgoingPart part : parts) {
        byteCount += part.byteCount;
      }
    }

    /** Shards are always loaded, so only the relays to other roots are limited. */
    void start() {
      if (destination.kind() == RootRef.Kind.SHARD
          || ++openQueueRelayCount <= MAX_OPEN_QUEUE_RELAY_COUNT) {
        startAttempt();
      } else {
        deferredRelays.add(this);
      }
    }

    /** Each attempt reserves its memory anew, so that the waiting relays take turns. */
    private void startAttempt() {
      // The rows of confirmed parts are gone.
      parts.removeIf(queue::isConfirmed);
      if (parts.isEmpty()) {
        finish();
        return;
      }
      if (byteCount > MAX_UNRESERVED_RELAY_BYTES && !tryReserveMemory()) {
        failureCount = 0;
        scheduleAttempt();
        return;
      }
      Join.runAll(parts, this::readPart, this::sendParts, this::handleReadFailure);
    }

    private void handleReadFailure(Failure failure) {
      queue.isBlockedByDamage = failure.getCode() == FailureCode.DATA_CORRUPTED;
      scheduleAttempt();
    }

    private boolean tryReserveMemory() {
      MemoryPool.Reservation reservation = root.getStateMemory().getRelayPool().openReservation();
      // One relay may exceed the pool, so that smaller ones cannot starve it.
      if (!reservation.tryGrowTo(1, 1)) {
        return false;
      }
      reservation.addBytes(byteCount);
      Cancellable closeListener = effects.addCloseListener(reservation::releaseAll);
      releaseMemory =
          () -> {
            closeListener.cancel();
            reservation.releaseAll();
          };
      return true;
    }

    private void scheduleAttempt() {
      releaseMemory.run();
      effects.scheduleRetry(++failureCount + 2, this::startAttempt);
    }

    private void readPart(
        OutgoingPart part, Consumer<Command.Relay.Part> onPart, Consumer<Failure> onFailure) {
      Command.Relay.Part.Builder sentPart =
          Command.Relay.Part.newBuilder()
              .setNumber(part.number)
              .setQueue(part.header.getQueue())
              .setKnownQueueVersion(getRoutes(part).entry().getVersion());
      effects.readPayload(
          rows.getPayload(part),
          batches -> onPart.accept(sentPart.setBatches(batches).build()),
          onFailure);
    }

    private void sendParts(List<Command.Relay.Part> sentParts) {
      queue.isBlockedByDamage = false;
      Command.Relay.Builder relay =
          Command.Relay.newBuilder()
              .setSource(root.getId().toRef())
              .setChannel(queue.destination.channel())
              .addAllParts(sentParts);
      effects.sendRelay(destination, relay.build(), byteCount, this::handleReply);
    }

    private void handleReply(Reply reply) {
      if (reply.hasFailure()) {
        scheduleAttempt();
        return;
      }
      releaseMemory.run();
      reply.getQueuesList().forEach(directory::updateQueue);
      finish();
    }

    private void finish() {
      queue.confirmRelay(parts, onConfirmed);
      if (destination.kind() != RootRef.Kind.SHARD) {
        openQueueRelayCount--;
        if (!deferredRelays.isEmpty()) {
          deferredRelays.remove().startAttempt();
        }
      }
      if (queue.isEmpty()) {
        queues.remove(queue.destination, queue);
      } else {
        pollQueue(queue, /* hasTurn= */ false);
      }
    }
  }
}
