package dev.wayline.core.runtime;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Paces one loop's relays to each root, and sends those to a shard as one command. Their number
 * thus follows the loops and not the roots. See journal/decisions/follow-up-path.md.
 */
final class RelayLinks {
  /** The longest time between two turns of a link. */
  private static final long MAX_INTERVAL_MILLIS = 300;

  /** A loop with few busy links can afford short intervals. */
  private static final long MAX_LINK_COUNT = 10;

  /** Beyond this size, a combined command saves nothing. */
  private static final int MAX_COMBINED_BYTES = 256 << 10;

  private final Storage storage;
  private final CommandSender sender;
  private final LongSupplier commitIntervalMillis;

  /** Has the destinations whose turn is due, or whose last turn was within their interval. */
  private final Map<RootId, List<Runnable>> waitersByDestination = new HashMap<>();

  private final List<Command.Relay> combinedRelays = new ArrayList<>();
  private final List<Consumer<Reply>> combinedCallbacks = new ArrayList<>();
  private int combinedBytes;

  /** The shard whose turn is running, if its relays may be combined. */
  private @Nullable RootId combiningShard;

  /** {@code commitIntervalMillis} follows the store's latency and the loop's lack of CPU time. */
  RelayLinks(Storage storage, CommandSender sender, LongSupplier commitIntervalMillis) {
    this.commitIntervalMillis = commitIntervalMillis;
    this.storage = storage;
    this.sender = sender;
  }

  /** Runs {@code startRelay} in the next turn of {@code destination}. */
  void awaitTurn(RootId destination, Runnable startRelay) {
    List<Runnable> waiters = waitersByDestination.get(destination);
    if (waiters == null) {
      waiters = new ArrayList<>();
      waitersByDestination.put(destination, waiters);
      // The other roots of the same log entry join this turn.
      storage.loop().execute(() -> runTurn(destination));
    }
    waiters.add(startRelay);
  }

  /**
   * Sends {@code relay}, whose parts have {@code byteCount} bytes. During a turn it can share the
   * command, and so the failure, of others. A retry has no turn, and is sent alone.
   */
  void sendRelay(
      RootId destination, Command.Relay relay, long byteCount, Consumer<Reply> callback) {
    // A relay with a channel can wait for its queue's arrival limit.
    if (!destination.equals(combiningShard)
        || relay.getChannel() != 0
        || byteCount > MAX_COMBINED_BYTES) {
      sender.sendCommand(destination, Command.newBuilder().setRelay(relay), callback);
      return;
    }
    combinedRelays.add(relay);
    combinedCallbacks.add(callback);
    combinedBytes += (int) byteCount;
    if (combinedBytes >= MAX_COMBINED_BYTES) {
      sendCombined(destination);
    }
  }

  private void runTurn(RootId destination) {
    List<Runnable> waiters = requireNonNull(waitersByDestination.remove(destination));
    if (waiters.isEmpty()) {
      return;
    }
    waitersByDestination.put(destination, new ArrayList<>());
    storage.loop().schedule(computeIntervalMillis(destination), () -> runTurn(destination));
    if (destination.kind() == RootRef.Kind.SHARD
        && storage.featureLevel().isActive(FeatureLevel.RELEASE_0_5)) {
      combiningShard = destination;
    }
    waiters.forEach(Runnable::run);
    combiningShard = null;
    sendCombined(destination);
  }

  private void sendCombined(RootId destination) {
    if (combinedRelays.isEmpty()) {
      return;
    }
    Command.Builder command =
        Command.newBuilder().setRelays(Command.Relays.newBuilder().addAllRelays(combinedRelays));
    List<Consumer<Reply>> callbacks = List.copyOf(combinedCallbacks);
    combinedRelays.clear();
    combinedCallbacks.clear();
    combinedBytes = 0;
    sender.sendCommand(
        destination, command, reply -> callbacks.forEach(callback -> callback.accept(reply)));
  }

  /**
   * A shard commits all the time anyway, and its consumers' {@code next} needs an even flow. Any
   * other root writes an item for the relays that arrive together, so all loops align their turns.
   */
  private long computeIntervalMillis(RootId destination) {
    if (destination.kind() == RootRef.Kind.SHARD) {
      long linkCount = Math.min(MAX_LINK_COUNT, waitersByDestination.size());
      return Math.min(MAX_INTERVAL_MILLIS, linkCount * commitIntervalMillis.getAsLong());
    }
    long phaseMillis =
        storage.clusterClock().getTimeMillis(storage.loop()) + destination.hashCode();
    long halfMillis = MAX_INTERVAL_MILLIS / 2;
    return MAX_INTERVAL_MILLIS
        + halfMillis
        - Math.floorMod(phaseMillis + halfMillis, MAX_INTERVAL_MILLIS);
  }
}
