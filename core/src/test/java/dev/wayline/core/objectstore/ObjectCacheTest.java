package dev.wayline.core.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Payload;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ObjectCacheTest {
  @Test
  void returnedBytesStayCorrectAfterTheirPagesAreReused() {
    Random random = new Random(1);
    ObjectCache cache = new ObjectCache(20_000);
    List<ByteString> expected = new ArrayList<>();
    List<ByteString> actual = new ArrayList<>();

    for (int nonce = 0; nonce < 2_000; nonce++) {
      byte[] bytes = new byte[random.nextInt(1, 5_000)];
      random.nextBytes(bytes);
      int rangeOffset = random.nextInt(1, 3_000);
      int start = random.nextInt(bytes.length);
      int length = 1 + random.nextInt(bytes.length - start);
      cache.putRange(nonce, rangeOffset, ByteString.copyFrom(bytes));

      expected.add(ByteString.copyFrom(bytes, start, length));
      actual.add(cache.getPayload(createPayload(nonce, rangeOffset + start, length)));
      assertThat(cache.getPayload(createPayload(nonce, rangeOffset - 1, 1))).isNull();
      assertThat(cache.getPayload(createPayload(nonce, rangeOffset + 1, bytes.length))).isNull();
    }

    assertThat(actual).isEqualTo(expected);
  }

  private static Payload createPayload(long nonce, int offset, int length) {
    return Payload.newBuilder()
        .setObject(DataObject.newBuilder().setNonce(nonce))
        .setOffset(offset)
        .setLength(length)
        .build();
  }
}
