package dev.wayline.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.wayline.core.port.Layout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory that the servers count is about what they retain, for each state that can pile up. */
final class HeapEstimateTest {
  /**
   * What three servers and their simulated connections retain and do not count, with little work.
   */
  private static final long FIXED_BYTES = 4 << 20;

  /** A task that waits in the backlog takes no memory, once its row has been flushed. */
  private static final long MAX_BACKLOG_BYTES = 6 << 20;

  @ParameterizedTest
  @CsvSource({
    "BLOCKED_KEYS, OBJECTS",
    "BLOCKED_KEYS, PACKED",
    "DELIVERIES_DURING_RELOAD, OBJECTS",
    "PAUSE, OBJECTS",
    "FULL_LIMIT, OBJECTS"
  })
  void countedBytesMatchTheHeap(HeapProbe.State state, Layout layout)
      throws IOException, InterruptedException {
    List<Long> numbers = runProbe(state, layout);
    long countedBytes = numbers.get(0);
    long retainedBytes = numbers.get(1);

    assertThat(retainedBytes).isBetween(countedBytes / 2, countedBytes * 5 / 4 + FIXED_BYTES);
    if (state == HeapProbe.State.PAUSE || state == HeapProbe.State.FULL_LIMIT) {
      assertThat(retainedBytes).isLessThan(MAX_BACKLOG_BYTES);
    }
  }

  /** The simulation itself retains the calls of a takeover, so bytes would not show this. */
  @Test
  void previousOwnersRetainNoBlockedKeys() throws IOException, InterruptedException {
    assertThat(runProbe(HeapProbe.State.BLOCKED_KEYS_AFTER_TAKEOVERS, Layout.OBJECTS).get(2))
        .isEqualTo(HeapProbe.KEY_COUNT);
  }

  private static List<Long> runProbe(HeapProbe.State state, Layout layout)
      throws IOException, InterruptedException {
    Process probe =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                // By default, a collection may leave dead objects in place.
                "-XX:MarkSweepDeadRatio=0",
                "-XX:TieredStopAtLevel=1",
                "--sun-misc-unsafe-memory-access=allow",
                "--class-path",
                System.getProperty("java.class.path"),
                HeapProbe.class.getName(),
                state.name(),
                layout.name())
            .redirectErrorStream(true)
            .start();
    String output = new String(probe.getInputStream().readAllBytes(), UTF_8);
    assertThat(probe.waitFor()).as(output).isZero();
    return Splitter.on(' ')
        .splitToStream(output.lines().toList().getLast())
        .map(Long::valueOf)
        .toList();
  }
}
