package dev.wayline.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.Unconditional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UploadChecksumsTest {
  @ParameterizedTest
  @CsvSource({
    "400, BadDigest, 200, true, false",
    "200, '', 200, true, true",
    // The store kept the damaged body, although it reported the mismatch.
    "400, BadDigest, 412, false, true",
    // The store refuses every CRC32C, or needs an MD5.
    "400, BadDigest, 400, false, true",
    "400, RequestTimeout, 200, false, true",
    "503, SlowDown, 200, false, true"
  })
  void md5IsOmittedOnlyAfterAMismatchAndASuccess(
      int damagedStatus,
      String damagedCode,
      int intactStatus,
      boolean expectsConclusion,
      boolean expectsMd5)
      throws Exception {
    AtomicInteger requestCount = new AtomicInteger();
    try (MockServer server =
            new MockServer(
                request ->
                    request.sendResponse(
                        requestCount.getAndIncrement() == 0
                            ? MockServer.formatError(damagedStatus, damagedCode)
                            : MockServer.formatResponse(intactStatus, "", "ETag: 1")));
        TestClient client = new TestClient("s3://bucket", server.getUrl())) {
      assertThat(StoreQueries.selectChecksums(client.store, "a/probe").join())
          .isEqualTo(expectsConclusion);

      client.store.put("a/key", ByteString.copyFromUtf8("1"), new Unconditional()).join();

      assertThat(server.requestHeads.getLast()).contains("a/key", "x-amz-checksum-crc32c");
      assertThat(server.requestHeads.getLast().contains("content-md5")).isEqualTo(expectsMd5);
    }
  }
}
