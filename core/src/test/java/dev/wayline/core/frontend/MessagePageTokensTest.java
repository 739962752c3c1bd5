package dev.wayline.core.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.proto.MessagePageToken;
import java.util.Random;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessagePageTokensTest {
  private static final int MAX_URL_LENGTH = 16 << 10;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 256, 1024, 2048, ShardMap.MAX_SHARD_COUNT})
  void parsesEachTokenThatItFormats(int partitionCount) throws InvalidProtocolBufferException {
    MessagePageToken token = createToken(partitionCount);
    String text = MessagePageTokens.formatToken(token);

    assertThat(text.length()).isLessThanOrEqualTo(MessagePageTokens.MAX_LENGTH);
    assertThat(MessagePageTokens.parseToken(text)).isEqualTo(token);
  }

  @Test
  void tokenOf2048PartitionsFitsInAUrl() {
    assertThat(MessagePageTokens.formatToken(createToken(2048))).hasSizeLessThan(12_000);
  }

  @Test
  void tokenOfTheMostPartitionsFitsInAUrl() {
    assertThat(MessagePageTokens.formatToken(createToken(ShardMap.MAX_SHARD_COUNT)))
        .as("the known issue is fixed; reverse this assertion, and remove its line in docs/")
        .hasSizeGreaterThan(MAX_URL_LENGTH);
    Assumptions.abort("Expected failure of a known issue");
  }

  /** The partitions' roots were loaded within one day, and one never had a message. */
  private static MessagePageToken createToken(int partitionCount) {
    Random random = new Random(1);
    MessagePageToken.Builder token = MessagePageToken.newBuilder().setQueue(7).setPartition(1);
    for (int index = 0; index < partitionCount; index++) {
      token
          .getFilterBuilder()
          .addLastSequences(index == 3 ? 0 : 1_800_000_000_000L + random.nextInt(86_400_000));
    }
    return token.build();
  }
}
