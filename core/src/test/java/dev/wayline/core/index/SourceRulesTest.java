package dev.wayline.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.proto.ClaimId;
import dev.wayline.core.proto.NameSource;
import dev.wayline.core.proto.NameSources;
import dev.wayline.core.proto.RootRef;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceRulesTest {
  private static final NameSources EMPTY = NameSources.getDefaultInstance();

  @Test
  void lateMessagesOfAnEarlierOpeningDoNotRemoveASource() {
    NameSource present = createSource(0, 5, 2);
    NameSources sources = SourceRules.openSource(EMPTY, present);
    for (NameSource earlier : List.of(createSource(0, 5, 1), createSource(0, 4, 9))) {
      assertThat(SourceRules.closeSource(SourceRules.openSource(sources, earlier), earlier))
          .isEqualTo(sources);
    }
    assertThat(SourceRules.closeSource(sources, present)).isEqualTo(EMPTY);
    assertThat(SourceRules.closeSource(sources, createSource(0, 6, 0))).isEqualTo(EMPTY);
  }

  @Test
  void fullRegistryKeepsItsSourcesAndRefusesOthers() {
    NameSources sources = EMPTY;
    for (int index = 0; index <= SourceRules.MAX_SOURCE_COUNT; index++) {
      sources = SourceRules.openSource(sources, createSource(index, 1, 1));
    }
    assertThat(SourceRules.isRegistered(sources, createSource(0, 2, 1))).isTrue();
    assertThat(SourceRules.isRegistered(sources, createSource(SourceRules.MAX_SOURCE_COUNT, 1, 1)))
        .isFalse();
  }

  private static NameSource createSource(int partitionIndex, long term, long number) {
    return NameSource.newBuilder()
        .setRoot(RootRef.newBuilder().setKind(RootRef.Kind.QUEUE).setIndex(partitionIndex))
        .setOpening(ClaimId.newBuilder().setTerm(term).setNumber(number))
        .build();
  }
}
