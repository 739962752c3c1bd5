package dev.wayline.integration;

import static dev.wayline.integration.support.Requests.createRandomBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.State;
import dev.wayline.client.Lease;
import dev.wayline.client.StateSource;
import dev.wayline.client.WaylineClient;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.store.StoreProcess;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every conditional write, those of the start-up included, may get a 412 for its own success. */
@Timeout(600)
final class RepeatedWriteTest {
  @Test
  void bucketBehindARepeatingGatewayAppliesEachCallOnce(@TempDir Path directory) throws Exception {
    try (StoreProcess store = StoreProcess.start(StoreProcess.Kind.MINIO, directory);
        RepeatingProxy proxy = new RepeatingProxy(store.getEndpointUrl());
        LocalCluster cluster =
            LocalCluster.newBuilder()
                .setServerCount(2)
                .setExternalStore(StoreProcess.createAccess(proxy.getUrl()))
                .start();
        WaylineClient client = new WaylineClient(cluster.getEndpoint(0))) {
      for (int version = 1; proxy.getHiddenSuccessCount() < 20; version++) {
        ByteString value = createRandomBytes(100_000, version);
        try (Lease lease = client.tryAcquireLease("key", Duration.ofMinutes(5)).getOrThrow()) {
          lease.releaseWithState(StateSource.of(value)).getOrThrow();
        }

        State state = client.getState("key").getOrThrow();
        assertThat(state.getVersion()).isEqualTo(version);
        assertThat(state.getData()).isEqualTo(value);
      }
    }
  }
}
