package dev.wayline.core.queue.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.queue.storage.PriorityRules;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PriorityQueuesTest {
  @Test
  void matchesListsUnderRandomChanges() {
    PriorityQueues<BusyKey> queues = new PriorityQueues<>();
    Map<MessagePriority, List<BusyKey>> expected = new EnumMap<>(MessagePriority.class);
    List<BusyKey> keys = IntStream.range(0, 6).mapToObj(index -> new BusyKey("k" + index)).toList();
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 5000; step++) {
      BusyKey key = keys.get(random.nextInt(keys.size()));
      MessagePriority priority = PriorityRules.HIGHEST_FIRST.get(random.nextInt(3));
      if (random.nextBoolean()) {
        queues.remove(key);
        expected.values().forEach(list -> list.remove(key));
      } else {
        queues.put(priority, key);
        if (!expected.computeIfAbsent(priority, _ -> new ArrayList<>()).contains(key)) {
          expected.values().forEach(list -> list.remove(key));
          expected.computeIfAbsent(priority, _ -> new ArrayList<>()).add(key);
        }
      }
      expected.values().removeIf(List::isEmpty);

      assertThat(queues.listNodes())
          .isEqualTo(expected.values().stream().flatMap(List::stream).toList())
          .hasSize(queues.size());
      assertThat(queues.getPriorities()).isEqualTo(expected.keySet());
    }
  }
}
