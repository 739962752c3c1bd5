package dev.wayline.core.table;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Entry;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TableBuilderTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  void refusesTwoRowsWithOneKey(int bufferBytes) {
    TableBuilder builder = new TableBuilder(new SplittableRandom(1), (_, _) -> {});
    for (long number : new long[] {1, 2, 1}) {
      builder.addRow(
          new Row(RowKind.OUTGOING.toKey().withLong(number), Entry.getDefaultInstance()), true);
    }

    assertThatThrownBy(
            () -> {
              builder.flushRows(bufferBytes);
              builder.buildVersion(RootId.forShard(0));
            })
        .hasMessageContaining("two rows");
  }
}
