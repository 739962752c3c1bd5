package dev.wayline.core.catalog;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.runtime.CommandSender;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * One loop's cache of the catalog. An entry may be out of date: commands carry it to partitions,
 * whose replies carry a newer one back.
 */
public final class QueueDirectory {
  private static final int MAX_CACHED_COUNT = 20_000;

  private final Format format;
  private final CommandSender sender;
  private final SequencedMap<String, QueueRoutes> cache = new LinkedHashMap<>();
  private final Map<String, Lookup> lookups = new HashMap<>();

  /** An open catalog command, and the callers that continue when it ends. */
  private static final class Lookup {
    final int timeoutMillis;
    final List<Runnable> followers = new ArrayList<>();

    Lookup(int timeoutMillis) {
      this.timeoutMillis = timeoutMillis;
    }
  }

  public QueueDirectory(Format format, CommandSender sender) {
    this.format = format;
    this.sender = sender;
  }

  public static Command.Builder newCommand(String name) {
    return Command.newBuilder().setQueue(QueueEntry.newBuilder().setName(name));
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
    Lookup shared = lookups.get(name);
    if (shared != null && shared.timeoutMillis <= timeoutMillis) {
      shared.followers.add(() -> openAlone(name, remainingMillis.getAsInt(), onOpen, onFailure));
      return;
    }
    Lookup lookup = new Lookup(timeoutMillis);
    lookups.put(name, lookup);
    Consumer<Object> finish =
        _ -> {
          lookups.remove(name, lookup);
          lookup.followers.forEach(Runnable::run);
        };
    openAlone(name, timeoutMillis, onOpen.andThen(finish), onFailure.andThen(finish));
  }

  private void openAlone(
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
