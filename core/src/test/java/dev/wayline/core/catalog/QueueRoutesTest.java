package dev.wayline.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RootRef;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueueRoutesTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "7, 0", "64, 0", "7, 3", "7, 256"})
  void everyPartitionHasItsOwnRootFromWhichItsIndexFollows(int shardCount, int rootPartitionCount) {
    for (int number = 0; number < 20; number++) {
      QueueRoutes routes = createRoutes("queue" + number, shardCount, rootPartitionCount);
      for (int index = 0; index < routes.getBaseCount(); index++) {
        RootId root = routes.getRoot(index);
        assertThat(routes.getIndexIn(root)).isEqualTo(index);
        assertThat(root.kind() == RootRef.Kind.SHARD)
            .isEqualTo(shardCount > 0 && index >= rootPartitionCount);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "64, 0", "7, 3"})
  void taskOfAFullySpreadQueueSharesItsKeysRoot(int shardCount, int rootPartitionCount) {
    QueueRoutes routes = createRoutes("queue", shardCount, rootPartitionCount);
    for (int number = 0; number < 200; number++) {
      String key = "key" + number;
      assertThat(routes.getRoot(routes.selectIndex(routes.getBaseCount(), number, key)))
          .isEqualTo(RootId.forKey(routes.format(), key));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "64, 0", "7, 3", "7, 256"})
  void partitionsOfAGrownBucketHaveTheirKeysAndTheSlotsThatClientsCompute(
      int baseCount, int rootPartitionCount) {
    int shardCount = 4 * baseCount;
    QueueRoutes base = createRoutes("queue", baseCount, rootPartitionCount);
    int count = base.getMaxCount(shardCount);
    QueueRoutes routes = base.withEntry(base.entry().toBuilder().setPartitionCount(count).build());

    assertThat(routes.isInEveryShard()).isTrue();
    for (int index = rootPartitionCount; index < count; index++) {
      int number = routes.toPublicNumber(index);
      assertThat(base.fromPublicNumber(number)).isEqualTo(index);
      assertThat(base.fromPublicNumber(index)).isEqualTo(index % base.getBaseCount());
      assertThat(routes.getRoot(index).index())
          .isEqualTo(Math.floorMod(routes.digest().high() + number, shardCount));
      String key = "key" + index;
      assertThat(routes.getRoot(routes.selectIndex(count, 0, key)).index())
          .isEqualTo(Math.floorMod(Digests.hashText(key).high(), shardCount));
    }
  }

  @Test
  void retryWithAPinnedCountStartsAtTheSamePartitionAfterTheQueueHasGrown() {
    QueueRoutes before = createRoutes("queue", 64, 0);
    QueueRoutes after =
        before.withEntry(
            before.entry().toBuilder()
                .setVersion(9)
                .setPartitionCount(64)
                .setPartitionIndexLimit(64)
                .build());
    for (int count = 1; count <= 64; count++) {
      for (String key : List.of("", "key")) {
        assertThat(after.getRoot(after.selectIndex(count, -77, key)))
            .isEqualTo(before.getRoot(before.selectIndex(count, -77, key)));
      }
    }
  }

  @Test
  void selectorsAreUnsignedAndAKeyOverridesThem() {
    QueueRoutes routes = createRoutes("queue", 0, 0);
    assertThat(IntStream.range(-50, 0).map(selector -> routes.selectIndex(3, selector, "")))
        .containsOnly(0, 1, 2);
    assertThat(IntStream.range(0, 50).map(number -> routes.selectIndex(3, 0, "key" + number)))
        .containsOnly(0, 1, 2);
    assertThat(
            IntStream.range(0, 50)
                .map(selector -> routes.selectIndex(3, selector, "key"))
                .distinct())
        .hasSize(1);
  }

  private static QueueRoutes createRoutes(String name, int shardCount, int rootPartitionCount) {
    return QueueRoutes.of(
        Format.newBuilder().setShardCount(shardCount).build(),
        QueueEntry.newBuilder().setName(name).setRootPartitionCount(rootPartitionCount).build());
  }
}
