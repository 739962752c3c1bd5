package dev.wayline.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LinkAllocatorTest {
  private final LinkAllocator<String> allocator = new LinkAllocator<>(List.of("a", "b"), 2);

  @Test
  void fillsThreadsInOrderAndThenEvenly() {
    assertThat(Stream.generate(allocator::addConnection).limit(7))
        .containsExactly("a", "a", "b", "b", "a", "b", "a");
  }

  @Test
  void reusesTheCapacityOfAClosedConnection() {
    Stream.generate(allocator::addConnection).limit(3).forEach(_ -> {});
    allocator.removeConnection("a");

    assertThat(allocator.addConnection()).isEqualTo("a");
  }
}
