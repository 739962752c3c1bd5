package dev.wayline.core.key;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.RowKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The due keys of one root whose tasks are being searched for. A removal counts as having happened
 * when its mark was set, before any enqueue that the search can have missed. So no client may see a
 * marked key: a read waits for the decision or ends the mark, and an acquisition ends it.
 *
 * <p>Marks are only in memory. Another server can show the key only by a commit, which makes this
 * one load the root again.
 */
final class ExpiryMarks {
  private static final long TIMEOUT_MILLIS = 120_000;
  private static final long MAX_READ_DELAY_MILLIS = 2000;

  private final RootView root;
  private final Effects effects;
  private final Map<RowKey, Mark> marks = new HashMap<>(0);

  private record Mark(long id, long token, List<Runnable> reads, List<Cancellable> timers) {}

  ExpiryMarks(RootView root) {
    this.root = root;
    this.effects = root.getEffects();
  }

  boolean isEmpty() {
    return marks.isEmpty();
  }

  /** Returns the ID of the key's mark, which is never 0. Several index roots can share a mark. */
  long markKey(KeyRow key) {
    Mark mark = findMark(key);
    if (mark == null) {
      long id = root.getRandom().nextLong() | 1;
      mark = new Mark(id, key.getState().getToken(), new ArrayList<>(0), new ArrayList<>(1));
      marks.put(key.getRowKey(), mark);
      scheduleEnd(key.getRowKey(), mark, TIMEOUT_MILLIS);
    }
    return mark.id;
  }

  /** Ends the key's mark and returns true, if that has {@code id}. */
  boolean tryEndMark(KeyRow key, long id) {
    Mark mark = findMark(key);
    if (mark == null || mark.id != id) {
      return false;
    }
    endMark(key.getRowKey(), mark);
    return true;
  }

  /** Returns false if the key has no mark. Otherwise {@code read} runs after the mark's end. */
  boolean tryDeferRead(KeyRow key, CallView call, Runnable read) {
    Mark mark = findMark(key);
    if (mark == null) {
      return false;
    }
    int remainingMillis =
        call.getCommand().getTimeoutMs() - call.getMillisUntil(root.getMonotonicMillis());
    mark.reads.add(read);
    scheduleEnd(key.getRowKey(), mark, Math.clamp(remainingMillis / 2, 0, MAX_READ_DELAY_MILLIS));
    return true;
  }

  private @Nullable Mark findMark(KeyRow key) {
    Mark mark = marks.isEmpty() ? null : marks.get(key.getRowKey());
    if (mark != null && mark.token != key.getState().getToken()) {
      endMark(key.getRowKey(), mark);
      return null;
    }
    return mark;
  }

  private void scheduleEnd(RowKey rowKey, Mark mark, long delayMillis) {
    mark.timers.add(effects.scheduleTask(delayMillis, () -> endMark(rowKey, mark)));
  }

  private void endMark(RowKey rowKey, Mark mark) {
    marks.remove(rowKey);
    mark.timers.forEach(Cancellable::cancel);
    mark.reads.forEach(effects::executeTask);
  }
}
