package dev.wayline.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NextMessages;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WireScannerTest {
  private static final FollowUp FOLLOW_UP =
      FollowUp.newBuilder()
          .setQueue("q")
          .setBody(ByteString.copyFromUtf8("b"))
          .setDelayMs(300)
          .build();
  private static final CompleteRequest COMPLETION =
      CompleteRequest.newBuilder()
          .setQueue("q")
          .setReceipt("r")
          .setState(ByteString.copyFromUtf8("s"))
          .addFollowUps(FOLLOW_UP)
          .addFollowUps(FOLLOW_UP)
          .setFirstAttempt(true)
          .setNext(NextMessages.newBuilder().setMaxMessages(0))
          .build();
  private static final List<Message> REQUESTS =
      List.of(
          COMPLETION,
          AckRequest.newBuilder().setQueue("q").addReceipts("a").addReceipts("").build(),
          DequeueRequest.newBuilder().setQueue("q").setWaitMs(20_000).setPartition(0).build());

  @Test
  void librariesSendCanonicalEncodings() throws Exception {
    for (Message request : REQUESTS) {
      assertThat(scanMessage(request).isCanonical()).as("%s", request).isTrue();
    }
  }

  @Test
  void countsNestedValues() throws Exception {
    assertThat(scanMessage(COMPLETION).getFieldCount()).isEqualTo(7 + 2 * 3 + 1);
  }

  @Test
  void mapIsNeverCanonical() throws Exception {
    assertThat(scanMessage(FOLLOW_UP.toBuilder().putAttributes("a", "b").build()).isCanonical())
        .isFalse();
  }

  @Test
  void twoFieldsOfAOneofAreNotCanonical() throws Exception {
    ByteString state =
        CompleteRequest.newBuilder().setState(ByteString.EMPTY).build().toByteString();
    ByteString staged = CompleteRequest.newBuilder().setStagedState("s").build().toByteString();

    for (ByteString encoding : List.of(state.concat(staged), staged.concat(state))) {
      assertThat(
              new WireScanner(encoding.toByteArray(), CompleteRequest.getDescriptor())
                  .isCanonical())
          .isFalse();
    }
  }

  @Test
  void canonicalMutationsEncodeToThemselves() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    int[] countsByResult = new int[2];
    for (int round = 0; round < 300_000; round++) {
      Message request = REQUESTS.get(round % REQUESTS.size());
      byte[] encoding = mutateBytes(mutateBytes(request.toByteArray(), random), random);
      Message parsed;
      try {
        parsed = DiscardUnknownFieldsParser.wrap(request.getParserForType()).parseFrom(encoding);
      } catch (IOException _) {
        continue;
      }
      boolean isCanonical = new WireScanner(encoding, request.getDescriptorForType()).isCanonical();
      countsByResult[isCanonical ? 1 : 0]++;
      if (isCanonical) {
        assertThat(parsed.toByteArray()).isEqualTo(encoding);
      }
    }
    assertThat(Arrays.stream(countsByResult).min().orElseThrow()).isGreaterThan(1000);
  }

  private static WireScanner scanMessage(Message message) throws Exception {
    return new WireScanner(message.toByteArray(), message.getDescriptorForType());
  }

  private static byte[] mutateBytes(byte[] encoding, SplittableRandom random) {
    int index = random.nextInt(encoding.length);
    byte[] longer = Arrays.copyOf(encoding, encoding.length + 1);
    System.arraycopy(encoding, index, longer, index + 1, encoding.length - index);
    switch (random.nextInt(3)) {
      case 0 -> encoding[index] = (byte) random.nextInt(random.nextBoolean() ? 3 : 256);
      case 1 -> {
        // Makes a varint longer than necessary.
        longer[index] |= Byte.MIN_VALUE;
        longer[index + 1] = 0;
        return longer;
      }
      default -> {}
    }
    return encoding;
  }
}
