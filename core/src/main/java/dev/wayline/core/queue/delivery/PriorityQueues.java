package dev.wayline.core.queue.delivery;

import dev.wayline.core.proto.MessagePriority;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A first-in, first-out queue for each priority. A key is in at most one of them. */
final class PriorityQueues<K, V> {
  /** Has no empty queue. */
  private final Map<MessagePriority, SequencedMap<K, V>> queues =
      new EnumMap<>(MessagePriority.class);

  /** Keeps the position of a {@code key} that is already in the queue of {@code priority}. */
  void put(MessagePriority priority, K key, V value) {
    if (findPriority(key) != priority) {
      remove(key);
    }
    queues.computeIfAbsent(priority, _ -> new LinkedHashMap<>()).put(key, value);
  }

  @Nullable V findValue(K key) {
    SequencedMap<K, V> queue = queues.get(findPriority(key));
    return queue == null ? null : queue.get(key);
  }

  void changePriority(K key, MessagePriority priority) {
    V value = findValue(key);
    if (value != null) {
      put(priority, key, value);
    }
  }

  void remove(K key) {
    queues.values().removeIf(queue -> queue.remove(key) != null && queue.isEmpty());
  }

  @Nullable V peekFirst(MessagePriority priority) {
    SequencedMap<K, V> queue = queues.get(priority);
    return queue == null ? null : queue.sequencedValues().getFirst();
  }

  @Nullable MessagePriority findPriority(K key) {
    for (var entry : queues.entrySet()) {
      if (entry.getValue().containsKey(key)) {
        return entry.getKey();
      }
    }
    return null;
  }

  boolean contains(K key) {
    return findPriority(key) != null;
  }

  /** Returns a view of the priorities that have any value. */
  Set<MessagePriority> getPriorities() {
    return queues.keySet();
  }

  List<V> listValues() {
    return queues.values().stream().flatMap(queue -> queue.values().stream()).toList();
  }

  int countValues(MessagePriority priority) {
    SequencedMap<K, V> queue = queues.get(priority);
    return queue == null ? 0 : queue.size();
  }

  int size() {
    int count = 0;
    for (SequencedMap<K, V> queue : queues.values()) {
      count += queue.size();
    }
    return count;
  }
}
