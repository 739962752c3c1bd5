package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createGetClusterStatus;
import static dev.wayline.integration.support.Requests.createGetQueue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one server accepts from another can change an answer in these two cases. */
class PeerSafetyTest extends ClusterFixture {
  private static final int ROOT_COUNT = 20;

  @Test
  void forwardThatWaitedForAPausedServerIsNotApplied() {
    startCluster(createOptions(Layout.OBJECTS).setServerCount(2));
    TestClient healthy = client.selectServer(1);
    healthy.waitForOwningServers(2);
    Waits.runConcurrently(ROOT_COUNT, index -> healthy.runRequest(createEnqueue("q" + index, "a")));
    Waits.runConcurrently(ROOT_COUNT, index -> healthy.runRequest(createPurge("q" + index, 0)));

    cluster.pauseServer(0);
    // The timeout ends before the failover, so no other copy of the purge leaves a request record.
    Waits.runConcurrently(ROOT_COUNT, index -> healthy.sendAttempt(createPurge("q" + index, 500)));
    Waits.runConcurrently(ROOT_COUNT, index -> healthy.runRequest(createEnqueue("q" + index, "b")));
    cluster.resumeServer(0);
    healthy.waitForOwningServers(2);

    for (int index = 0; index < ROOT_COUNT; index++) {
      assertThat(client.runRequest(createGetQueue("q" + index)).getGetQueue().getReadyCount())
          .isEqualTo(1);
    }
  }

  @Test
  void serverOnACopyOfTheBucketDoesNotJoin(@TempDir Path directory) throws Exception {
    startCluster(createOptions(Layout.OBJECTS).setServerCount(1));
    Path archive = directory.resolve("copy.zip");
    BucketArchive.saveObjects(cluster.getStore(), _ -> true, archive);
    Waits.runConcurrently(ROOT_COUNT, index -> client.acquireToken("key-" + index));

    try (LocalCluster copy =
        createOptions(Layout.OBJECTS).setServerCount(0).setLogDirectory(directory).start()) {
      BucketArchive.restoreBucket(archive, copy.getStoreAccess());
      copy.addServer();

      try (TestClient copyClient = TestClient.connectTo(copy.getEndpoints())) {
        for (int index = 0; index < ROOT_COUNT; index++) {
          client.assertRefused(createAcquire("key-" + index), FailureCode.LEASE_HELD);
          assertThat(copyClient.acquireToken("key-" + index)).isEqualTo(1);
        }
      }
      assertThat(client.runRequest(createGetClusterStatus()).getGetClusterStatus().getServersList())
          .hasSize(1);
    }
  }

  private static Request createPurge(String queue, int timeoutMillis) {
    return Request.newBuilder()
        .setPurgeQueue(PurgeQueueRequest.newBuilder().setQueue(queue))
        .setTimeoutMs(timeoutMillis)
        .build();
  }
}
