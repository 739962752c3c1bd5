package dev.wayline.core.queue.scaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.PartitionLoad;
import dev.wayline.core.proto.QueueEntry;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SizingRulesTest {
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          shards, minimum, present,       work, tasks, consumers, expected
               0,       1,       1,       5900,     0,         0,        1
               0,       1,       1,      48000,  8000,     30000,       10
               0,       1,      10,      58000,     0,         0,       10
               0,       4,      10,          0,     0,         0,        4
               0,       1,       1, 2000000000,     0,         0,       24
              64,       1,       1,       2400,   400,       256,       64
              64,       1,       1,       2400,   400,        16,        1
              64,     256,      64,          0,     0,         0,       64
          """)
  void computesPartitionCount(
      int shardCount,
      int minimum,
      int presentCount,
      int work,
      int taskCount,
      int consumerCount,
      int expectedCount) {
    PartitionLoad load =
        PartitionLoad.newBuilder()
            .setWorkPerSecond(work)
            .setTasksPerSecond(taskCount)
            .setIdleConsumerCount(consumerCount)
            .build();

    assertThat(computeCount(shardCount, minimum, presentCount, load)).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          shards, present, backlog, tasks, expected
               0,       1,   60000, false,        1
               0,       1,   60000,  true,        5
               0,       1, 1500000,  true,       24
               0,      24,   20000,  true,       24
               0,      24,    1000,  true,        1
              64,       1,    2999,  true,        1
              64,       1,    3000,  true,       64
              64,       1, 1500000, false,       24
              64,      64, 1500000, false,       64
          """)
  void countsABacklogUpToTheClustersLoops(
      int shardCount, int presentCount, int backlogCount, boolean hasTasks, int expectedCount) {
    PartitionLoad load =
        PartitionLoad.newBuilder()
            .setBacklogCount(backlogCount)
            .setHasTaskBacklog(hasTasks)
            .build();

    assertThat(computeCount(shardCount, 1, presentCount, load)).isEqualTo(expectedCount);
  }

  private static int computeCount(
      int shardCount, int minimum, int presentCount, PartitionLoad load) {
    QueueRoutes routes =
        QueueRoutes.of(
            Format.newBuilder().setShardCount(shardCount).build(),
            QueueEntry.newBuilder()
                .setSettings(QueueSettings.newBuilder().setPartitions(minimum))
                .setPartitionCount(presentCount)
                .build());
    return SizingRules.computeCount(routes, List.of(load), 1, 6000, 12, routes.getBaseCount());
  }
}
