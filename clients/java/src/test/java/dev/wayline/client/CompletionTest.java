package dev.wayline.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FollowUp;
import org.junit.jupiter.api.Test;

final class CompletionTest {
  @Test
  void followUpInheritsNamesOrLeavesAGroup() {
    Completion completion =
        new Completion()
            .addTask("queue", "key", ByteString.EMPTY)
            .addTask("queue", "key", ByteString.EMPTY, FollowUpGroup.of("other"))
            .addMessage("queue", ByteString.EMPTY, FollowUpGroup.NO_GROUP);

    assertThat(completion.followUps)
        .extracting(FollowUp::getKey, FollowUp::getGroup, FollowUp::getNoGroup)
        .containsExactly(
            tuple("key", "", false), tuple("key", "other", false), tuple("", "", true));
  }

  @Test
  void emptyGroupNameIsRefused() {
    assertThatIllegalArgumentException().isThrownBy(() -> FollowUpGroup.of(""));
  }
}
