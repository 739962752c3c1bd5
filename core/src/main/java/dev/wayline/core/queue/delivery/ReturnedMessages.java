package dev.wayline.core.queue.delivery;

import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.queue.storage.TakenMessage;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A first-in, first-out queue for each priority. A key is in at most one of them. */
final class ReturnedMessages {
  /** Has no empty queue. */
  private final Map<MessagePriority, SequencedMap<Long, TakenMessage>> queues =
      new EnumMap<>(MessagePriority.class);

  /** Keeps the position of a {@code key} that is already in the queue of {@code priority}. */
  void put(MessagePriority priority, Long key, TakenMessage value) {
    if (findPriority(key) != priority) {
      remove(key);
    }
    queues.computeIfAbsent(priority, _ -> new LinkedHashMap<>()).put(key, value);
  }

  @Nullable TakenMessage findValue(Long key) {
    SequencedMap<Long, TakenMessage> queue = queues.get(findPriority(key));
    return queue == null ? null : queue.get(key);
  }

  void changePriority(Long key, MessagePriority priority) {
    TakenMessage value = findValue(key);
    if (value != null) {
      put(priority, key, value);
    }
  }

  void remove(Long key) {
    queues.values().removeIf(queue -> queue.remove(key) != null && queue.isEmpty());
  }

  @Nullable TakenMessage peekFirst(MessagePriority priority) {
    SequencedMap<Long, TakenMessage> queue = queues.get(priority);
    return queue == null ? null : queue.sequencedValues().getFirst();
  }

  @Nullable MessagePriority findPriority(Long key) {
    for (var entry : queues.entrySet()) {
      if (entry.getValue().containsKey(key)) {
        return entry.getKey();
      }
    }
    return null;
  }

  boolean contains(Long key) {
    return findPriority(key) != null;
  }

  /** Returns a view of the priorities that have any value. */
  Set<MessagePriority> getPriorities() {
    return queues.keySet();
  }

  List<TakenMessage> listValues() {
    return queues.values().stream().flatMap(queue -> queue.values().stream()).toList();
  }

  int countValues(MessagePriority priority) {
    SequencedMap<Long, TakenMessage> queue = queues.get(priority);
    return queue == null ? 0 : queue.size();
  }

  int size() {
    int count = 0;
    for (SequencedMap<Long, TakenMessage> queue : queues.values()) {
      count += queue.size();
    }
    return count;
  }
}
