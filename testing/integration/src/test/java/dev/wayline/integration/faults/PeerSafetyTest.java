package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createGetClusterStatus;
import static dev.wayline.integration.support.Requests.createGetLease;
import static dev.wayline.integration.support.Requests.createRelease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one server accepts from another can change an answer in these two cases. */
class PeerSafetyTest extends ClusterFixture {
  private static final int ROOT_COUNT = 20;

  @Test
  void forwardThatWaitedForAPausedServerIsNotApplied() throws InterruptedException {
    startCluster(createOptions(Layout.OBJECTS).setServerCount(2));
    TestClient healthy = client.selectServer(1);
    healthy.waitForOwningServers(2);
    Waits.runConcurrently(
        ROOT_COUNT,
        index ->
            healthy.runRequest(
                createRelease("key-" + index, healthy.acquireToken("key-" + index))));

    cluster.pauseServer(0);
    // A call that times out before the failover leaves no request record on the new owner.
    Waits.runConcurrently(
        ROOT_COUNT,
        index ->
            healthy.sendAttempt(
                createAcquire("key-" + index).toBuilder().setTimeoutMs(300 + 40 * index).build()));
    List<Long> expectedTokens = readTokens(healthy);
    cluster.resumeServer(0);
    healthy.waitForOwningServers(2);
    // A wrongly applied forward would have had its whole timeout by then.
    Thread.sleep(2_000);

    assertThat(readTokens(client)).isEqualTo(expectedTokens);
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
          assertThat(copyClient.acquireToken("key-" + index)).isPositive();
        }
      }
      assertThat(client.runRequest(createGetClusterStatus()).getGetClusterStatus().getServersList())
          .hasSize(1);
    }
  }

  private static List<Long> readTokens(TestClient reader) {
    return IntStream.range(0, ROOT_COUNT)
        .mapToObj(
            index -> reader.runRequest(createGetLease("key-" + index)).getGetLease().getToken())
        .toList();
  }
}
