package dev.wayline.simulator.model;

import static java.util.Objects.requireNonNull;

import dev.wayline.simulator.model.StoreReply.Page;
import dev.wayline.simulator.model.StoreRequest.ListPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The version history of every name. */
final class ObjectTable {
  // A lookup among millions of sorted names costs dozens of cache misses, so only listings,
  // creations and removals use the tree.
  private final Map<String, History> histories = new HashMap<>();
  private final NavigableMap<String, History> sortedHistories = new TreeMap<>();

  /** One element for each replaced version, in the order of replacement. */
  private final Queue<History> pruneQueue = new ArrayDeque<>();

  private long objectCount;
  private long storedBytes;

  long getObjectCount() {
    return objectCount;
  }

  long getStoredBytes() {
    return storedBytes;
  }

  @Nullable Version getNewest(String name) {
    History history = histories.get(name);
    return history == null ? null : history.newest;
  }

  void addVersion(String name, Version version) {
    updateTotals(version, 1);
    History history = histories.get(name);
    if (history == null) {
      history = new History(name, version);
      histories.put(name, history);
      sortedHistories.put(name, history);
      return;
    }
    updateTotals(history.newest, -1);
    version.older = history.newest;
    history.newest.newer = version;
    history.newest = version;
    pruneQueue.add(history);
  }

  /** Makes the versions that were the newest at {@code micros} the newest again. */
  void rollBack(long micros, long nowMicros) {
    for (History history : sortedHistories.values()) {
      if (history.newest.createdMicros > micros) {
        Version old = history.newest.findVisible(micros, 0);
        Body body = old == null ? null : old.body;
        if (body != null) {
          body.retain();
        }
        addVersion(history.name, new Version(body, old == null ? "" : old.tag, nowMicros));
      }
    }
  }

  /** Drops the versions that were replaced at or before {@code micros}. */
  void pruneVersions(long micros) {
    for (History history; (history = pruneQueue.peek()) != null; pruneQueue.remove()) {
      Version pruned = history.oldest;
      Version successor = requireNonNull(pruned.newer);
      if (successor.createdMicros > micros) {
        return;
      }
      if (pruned.body != null) {
        pruned.body.release();
      }
      // A link from garbage in the old generation would get every later version promoted.
      pruned.newer = null;
      successor.older = null;
      history.oldest = successor;
      if (successor.body == null && successor.newer == null) {
        histories.remove(history.name);
        sortedHistories.remove(history.name);
      }
    }
  }

  /** Lists the objects that were visible at {@code micros}. */
  Page listObjects(ListPage request, long micros, long deleteLagMicros) {
    String startAfter = request.startAfter();
    var candidates =
        startAfter == null || startAfter.compareTo(request.prefix()) < 0
            ? sortedHistories.tailMap(request.prefix(), true)
            : sortedHistories.tailMap(startAfter, false);
    List<ObjectSummary> objects = new ArrayList<>();
    for (History history : candidates.values()) {
      if (!history.name.startsWith(request.prefix())) {
        break;
      }
      Version version = history.newest.findVisible(micros, deleteLagMicros);
      if (version == null || version.body == null) {
        continue;
      }
      if (objects.size() == request.maxCount()) {
        return new Page(objects, !objects.isEmpty());
      }
      objects.add(
          new ObjectSummary(
              history.name, version.body.getSize(), version.tag, version.createdMicros / 1000));
    }
    return new Page(objects, false);
  }

  private void updateTotals(Version version, int sign) {
    if (version.body != null) {
      objectCount += sign;
      storedBytes += (long) sign * version.body.getSize();
    }
  }

  private static final class History {
    final String name;
    Version oldest;
    Version newest;

    History(String name, Version version) {
      this.name = name;
      this.oldest = version;
      this.newest = version;
    }
  }
}
