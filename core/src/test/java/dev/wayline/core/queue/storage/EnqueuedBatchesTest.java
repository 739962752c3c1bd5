package dev.wayline.core.queue.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.proto.NewBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EnqueuedBatchesTest {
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
    for (NewBatch whole : EnqueuedBatches.encodeMessages(expected)) {
      for (NewBatch batch : EnqueuedBatches.splitEnqueuedBatch(whole, maxCount)) {
        assertThat(batch.getMessageCount()).isBetween(1, maxCount);
        actual.addAll(EnqueuedBatches.decodeMessages(List.of(batch)));
      }
    }
    assertThat(actual).isEqualTo(expected);
  }

  @Test
  void requestJustAboveTheBatchLimitHasNoShortLastBatch() {
    NewMessage message =
        NewMessage.newBuilder().setBody(ByteString.copyFrom(new byte[550])).build();

    assertThat(EnqueuedBatches.encodeMessages(Collections.nCopies(1000, message)))
        .extracting(NewBatch::getMessageCount)
        .containsExactly(500, 500);
  }

  @Test
  void messageWithoutAttributesAndPriorityKeepsTheReleasedEncoding() {
    NewMessage message =
        NewMessage.newBuilder()
            .setKey("k")
            .setBody(ByteString.copyFromUtf8("ab"))
            .setPriority("normal")
            .build();
    NewBatch batch = EnqueuedBatches.encodeMessages(List.of(message)).getFirst();
    assertThat(batch.getData().toByteArray()).containsExactly(1, 'k', 2, 'a', 'b');
    assertThat(batch.hasTraits()).isFalse();
  }

  @Test
  void longestKeyIsNotTakenForAttributes() {
    List<NewMessage> messages =
        List.of(NewMessage.newBuilder().setKey("k".repeat(Limits.MAX_KEY_BYTES)).build());
    assertThat(EnqueuedBatches.decodeMessages(EnqueuedBatches.encodeMessages(messages)))
        .isEqualTo(messages);
  }
}
