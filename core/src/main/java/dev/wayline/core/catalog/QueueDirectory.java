package dev.wayline.core.catalog;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.runtime.CommandSender;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * One loop's cache of the catalog. An entry may be out of date: commands carry it to partitions,
 * whose replies carry a newer one back.
 */
public final class QueueDirectory {
  private static final int MAX_CACHED_COUNT = 20_000;

  private final Loop loop;
  private final Format format;
  private final CommandSender sender;
  private final SequencedMap<String, QueueRoutes> cache = new LinkedHashMap<>();

  /** For each open catalog command, the other callers that continue when it ends. */
  private final Map<String, Set<Runnable>> followersByName = new HashMap<>();

  public QueueDirectory(Loop loop, Format format, CommandSender sender) {
    this.loop = loop;
    this.format = format;
    this.sender = sender;
  }

  public Format getFormat() {
    return format;
  }

  public static Command.Builder newCommand(String name) {
    return Command.newBuilder().setQueue(QueueEntry.newBuilder().setName(name));
  }

  public boolean isCached(String name) {
    return cache.containsKey(name);
  }

  /** Returns the cached routes, or else routes whose entry has only the name. */
  public QueueRoutes getRoutes(String name) {
    QueueRoutes cached = cache.get(name);
    return cached != null
        ? cached
        : QueueRoutes.of(format, QueueEntry.newBuilder().setName(name).build());
  }

  /** Caches a committed entry unless a newer one is known, and returns the newest. */
  public QueueRoutes updateQueue(QueueEntry entry) {
    QueueRoutes routes = getRoutes(entry.getName());
    if (entry.getVersion() > routes.entry().getVersion()) {
      routes = routes.withEntry(entry);
      cache.put(entry.getName(), routes);
      if (cache.size() > MAX_CACHED_COUNT) {
        cache.pollFirstEntry();
      }
    }
    return routes;
  }

  /**
   * Finds or creates a queue. {@code onOpen} runs at once when it is cached. Callers share a
   * lookup, because thousands of workers start together and the catalog has one loop.
   */
  public void openQueue(
      String name,
      IntSupplier remainingMillis,
      Consumer<QueueRoutes> onOpen,
      Consumer<Failure> onFailure) {
    QueueRoutes cached = cache.get(name);
    if (cached != null) {
      onOpen.accept(cached);
      return;
    }
    int timeoutMillis = remainingMillis.getAsInt();
    Set<Runnable> followers = followersByName.get(name);
    if (followers != null) {
      // The shared lookup may be lost, so a follower keeps half of its time for its own.
      awaitLookup(
          followers,
          timeoutMillis / 2,
          () -> sendLookup(name, remainingMillis.getAsInt(), onOpen, onFailure));
      return;
    }
    followersByName.put(name, new LinkedHashSet<>());
    Consumer<Object> finish =
        _ -> List.copyOf(requireNonNull(followersByName.remove(name))).forEach(Runnable::run);
    sendLookup(name, timeoutMillis, onOpen.andThen(finish), onFailure.andThen(finish));
  }

  private void awaitLookup(Set<Runnable> followers, int timeoutMillis, Runnable onEnd) {
    followers.add(
        new Runnable() {
          private final Cancellable timer = loop.schedule(timeoutMillis, this);

          @Override
          public void run() {
            timer.cancel();
            followers.remove(this);
            onEnd.run();
          }
        });
  }

  private void sendLookup(
      String name, int timeoutMillis, Consumer<QueueRoutes> onOpen, Consumer<Failure> onFailure) {
    QueueRoutes cached = cache.get(name);
    if (cached != null) {
      onOpen.accept(cached);
      return;
    }
    sender.sendCommand(
        RootId.CATALOG,
        newCommand(name)
            .setCreateQueue(Command.Empty.getDefaultInstance())
            .setTimeoutMs(timeoutMillis),
        reply -> {
          if (reply.hasFailure()) {
            onFailure.accept(reply.getFailure());
          } else {
            onOpen.accept(updateQueue(reply.getQueues(0)));
          }
        });
  }
}
