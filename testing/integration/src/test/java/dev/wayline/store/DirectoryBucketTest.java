package dev.wayline.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.simulator.http.SimulatorOptions;
import dev.wayline.simulator.http.SimulatorServer;
import dev.wayline.simulator.model.TagKind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The adapter on the simulator's directory buckets. */
@Timeout(300)
final class DirectoryBucketTest {
  /** Backups wait for one name to be listed, and sweeps list the logs of one process. */
  @Test
  void listsAPrefixWithoutATrailingSlash() throws IOException {
    try (SimulatorServer server =
            new SimulatorServer(SimulatorOptions.createEphemeral(TagKind.OPAQUE));
        TestClient client =
            new TestClient(
                "s3://data--use1-az4--x-s3/test",
                "http://localhost:" + server.getEndpoint().getPort())) {
      for (String name : List.of("format", "a/log/12.0", "a/log/12.1", "a/log/34.0")) {
        assertThat(client.store.put(name, ByteString.EMPTY, new IfAbsent()).join())
            .isInstanceOf(Written.class);
      }

      assertThat(client.listNames("format")).containsExactly("format");
      assertThat(client.listNames("a/log/12"))
          .containsExactlyInAnyOrder("a/log/12.0", "a/log/12.1");
      assertThat(client.listNames("a/log/")).hasSize(3);
    }
  }
}
