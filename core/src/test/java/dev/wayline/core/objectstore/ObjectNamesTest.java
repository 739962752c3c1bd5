package dev.wayline.core.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.ObjectNames.DataName;
import dev.wayline.core.proto.Blob;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.QueueEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObjectNamesTest {
  private static final String HOSTILE_TEXT = "../a b/ü?#";
  private static final List<RootId> ROOTS =
      List.of(
          RootId.CATALOG,
          RootId.forKey(Format.getDefaultInstance(), HOSTILE_TEXT),
          RootId.forKey(Format.newBuilder().setShardCount(64).build(), HOSTILE_TEXT),
          QueueRoutes.of(
                  Format.getDefaultInstance(),
                  QueueEntry.newBuilder().setName(HOSTILE_TEXT).build())
              .getRoot(17));

  @Test
  void rootNamesAreSafeAndParseBack() {
    for (RootId root : ROOTS) {
      String name = ObjectNames.getRootName(root);
      assertThat(name).matches("[0-9a-f]/[a-z]+/[0-9a-f.]+");
      assertThat(ObjectNames.parseRootName(name)).isEqualTo(root);
      assertThat(ObjectNames.parseDataName(name)).isNull();
    }
  }

  @Test
  void dataNamesCarryTheirRootAndFence() {
    DataObject object = DataObject.newBuilder().setEpoch(3).setNonce(-5).build();
    Blob blob = Blob.newBuilder().setToken(9).setNonce(6).build();
    for (RootId root : ROOTS) {
      assertThat(ObjectNames.parseDataName(ObjectNames.getDataName(root, object)))
          .isEqualTo(new DataName(root, 3, -5, null, 0));
      assertThat(ObjectNames.parseDataName(ObjectNames.getChunkName(root, HOSTILE_TEXT, blob, 12)))
          .isEqualTo(new DataName(root, 9, 6, Digests.hashText(HOSTILE_TEXT), 0));
      Blob sequenced = blob.toBuilder().setWriteSequence(Long.MAX_VALUE).build();
      assertThat(ObjectNames.parseDataName(ObjectNames.getChunkName(root, "key", sequenced, 12)))
          .isEqualTo(new DataName(root, 9, 6, Digests.hashText("key"), Long.MAX_VALUE));
    }
  }

  @Test
  void foreignNamesAreNeverCandidatesForDeletion() {
    assertThat(ObjectNames.parseDataName("0/data/report.csv")).isNull();
    assertThat(ObjectNames.parseDataName("0/data/shard-1_1-0000000000000001.bak")).isNull();
  }
}
