package dev.wayline.core.lane;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.proto.NewRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, Integer.MAX_VALUE})
  void splitRunsKeepEveryMessageInOrder(int maxCount) {
    Random random = new Random(1);
    List<NewMessage> expected = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      byte[] body = new byte[random.nextInt(3) * random.nextInt(20_000)];
      random.nextBytes(body);
      expected.add(
          NewMessage.newBuilder()
              .setBody(ByteString.copyFrom(body))
              .setKey(index % 3 == 0 ? "clé " + index : "")
              .setDelayMs(index / 200)
              .setPriority(index / 70 % 2 == 0 ? "" : "high")
              .putAllAttributes(index % 4 == 0 ? Map.of("trace", "é".repeat(index)) : Map.of())
              .build());
    }
    List<NewMessage> actual = new ArrayList<>();
    for (NewRun whole : Runs.encodeMessages(expected)) {
      for (NewRun run : Runs.splitRun(whole, maxCount)) {
        assertThat(run.getMessageCount()).isBetween(1, maxCount);
        actual.addAll(Runs.decodeMessages(List.of(run)));
      }
    }
    assertThat(actual).isEqualTo(expected);
  }

  @Test
  void messageWithoutAttributesAndPriorityKeepsTheReleasedEncoding() {
    NewMessage message =
        NewMessage.newBuilder()
            .setKey("k")
            .setBody(ByteString.copyFromUtf8("ab"))
            .setPriority("normal")
            .build();
    NewRun run = Runs.encodeMessages(List.of(message)).getFirst();
    assertThat(run.getData().toByteArray()).containsExactly(1, 'k', 2, 'a', 'b');
    assertThat(run.hasTraits()).isFalse();
  }

  @Test
  void longestKeyIsNotTakenForAttributes() {
    List<NewMessage> messages =
        List.of(NewMessage.newBuilder().setKey("k".repeat(Limits.MAX_KEY_BYTES)).build());
    assertThat(Runs.decodeMessages(Runs.encodeMessages(messages))).isEqualTo(messages);
  }
}
