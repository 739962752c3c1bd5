package dev.wayline.core.queue;

import dev.wayline.api.v1.Failure;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.OpenMode;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.runtime.CommandSender;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One loop's cache of the catalog. Only an entry's partition count is certain to be current; each
 * partition keeps the newest settings that any command has carried to it.
 */
public final class QueueDirectory {
  private static final int MAX_CACHED_COUNT = 100_000;

  private final CommandSender sender;
  private final SequencedMap<String, CachedQueue> cache = new LinkedHashMap<>();

  /** A committed catalog entry. */
  public record CachedQueue(QueueEntry entry, RootId firstPartition) {
    public static CachedQueue of(QueueEntry entry) {
      return new CachedQueue(entry, RootId.forPartition(entry.getName(), 0));
    }

    public int getPartitionCount() {
      return entry.getSettings().getPartitions();
    }

    public RootId selectPartition(long number) {
      return firstPartition.withIndex(Math.floorMod(number, getPartitionCount()));
    }

    public List<RootId> listPartitions() {
      return IntStream.range(0, getPartitionCount()).mapToObj(firstPartition::withIndex).toList();
    }
  }

  public QueueDirectory(CommandSender sender) {
    this.sender = sender;
  }

  public static Command.Builder newCommand(String name) {
    return Command.newBuilder().setQueue(QueueEntry.newBuilder().setName(name));
  }

  /** Finds or creates a queue. {@code onOpen} runs at once when it is cached. */
  public void openQueue(
      String name, int timeoutMillis, Consumer<CachedQueue> onOpen, Consumer<Failure> onFailure) {
    CachedQueue cached = cache.get(name);
    if (cached != null) {
      onOpen.accept(cached);
      return;
    }
    Command.Builder command =
        newCommand(name).setOpenQueue(OpenMode.CREATE).setTimeoutMs(timeoutMillis);
    sender.sendCommand(
        RootId.CATALOG,
        command,
        reply -> {
          if (reply.hasFailure()) {
            onFailure.accept(reply.getFailure());
            return;
          }
          CachedQueue queue = CachedQueue.of(reply.getQueues(0));
          cache.put(name, queue);
          if (cache.size() > MAX_CACHED_COUNT) {
            cache.pollFirstEntry();
          }
          onOpen.accept(queue);
        });
  }
}
