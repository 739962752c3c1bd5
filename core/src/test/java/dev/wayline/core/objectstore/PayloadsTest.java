package dev.wayline.core.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PayloadsTest {
  @ParameterizedTest
  @CsvSource({"1, false", "749, false", "750, true", "1000, true"})
  void sliceSharesOnlyAnArrayThatItNearlyFills(int sliceBytes, boolean isShared) {
    byte[] frame = new byte[1000];
    ByteString slice = UnsafeByteOperations.unsafeWrap(frame).substring(0, sliceBytes);

    ByteString compact = Payloads.compactSlice(slice);

    assertThat(compact).isEqualTo(slice);
    frame[0] = 1;
    assertThat(compact.byteAt(0) == 1).isEqualTo(isShared);
  }
}
