package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.createGetClusterStatus;
import static dev.wayline.integration.support.Requests.createGetState;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRandomBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transfers whose data together exceeds the server's heap. */
class ManyReadersTest extends ClusterFixture {
  private static final String KEY = "key";

  @BeforeEach
  void startServer() {
    startCluster(createOptions(Layout.OBJECTS).setServerCount(1).setServerHeapMebibytes(1024));
  }

  @Test
  void slowReadersShareChunksAndBlockNoWrite() throws Exception {
    ByteString value = writeValue(KEY, 50_000_000);
    long startReadBytes = getStoreReadBytes();
    URI uri = URI.create("http://" + cluster.getEndpoint(0) + "/v1/state?key=" + KEY);
    try (Closer closer = Closer.create()) {
      List<InputStream> downloads = new ArrayList<>();
      while (downloads.size() < 300) {
        downloads.add(closer.register(uri.toURL().openStream()));
      }
      writeValue("other", value.size());
      for (InputStream download : downloads.subList(0, 10)) {
        assertThat(ByteString.readFrom(download).equals(value)).isTrue();
      }
    }
    assertThat(getStoreReadBytes() - startReadBytes)
        .isBetween((long) value.size(), 3L * value.size());
  }

  @Test
  void exchangeServesMoreReadsThanFitInMemory() throws Exception {
    ByteString value = writeValue(KEY, 4_000_000);
    var channel = client.getConnections().getFirst().createBlockingStub().getChannel();
    var exchange = WaylineGrpc.newBlockingV2Stub(channel).exchange();
    // On a slow machine, the last reads of a batch reach their timeout.
    for (int missingCount = 300; missingCount > 0; ) {
      int sentCount = missingCount;
      exchange.write(
          RequestBatch.newBuilder()
              .addAllRequests(Collections.nCopies(sentCount, createGetState(KEY)))
              .build());
      for (int receivedCount = 0; receivedCount < sentCount; ) {
        for (Response response : exchange.read().getResponsesList()) {
          receivedCount++;
          if (!TestClient.isRetryable(response)) {
            assertThat(response.getGetState().getData().equals(value)).isTrue();
            missingCount--;
          }
        }
      }
      assertThat(missingCount).isLessThan(sentCount);
    }
  }

  @Test
  void concurrentUploadsOfDistinctValuesAllArriveAndAreReadBack() {
    Waits.runConcurrently(
        30,
        index -> {
          ByteString value = writeValue(KEY + index, 9_000_000 + index);
          assertThat(client.readState(KEY + index).getData().equals(value)).isTrue();
        });
  }

  private ByteString writeValue(String key, int size) {
    ByteString value = createRandomBytes(size, key.hashCode());
    client.runRequest(createPutState(key, client.acquireToken(key), value));
    return value;
  }

  private long getStoreReadBytes() {
    return client
        .runRequest(createGetClusterStatus())
        .getGetClusterStatus()
        .getServers(0)
        .getCountersOrThrow("store_read_bytes");
  }
}
