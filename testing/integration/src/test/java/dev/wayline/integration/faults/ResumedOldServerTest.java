package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createComplete;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createGetClusterStatus;
import static dev.wayline.integration.support.Requests.createGetState;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRandomBytes;
import static dev.wayline.integration.support.Requests.createRelease;
import static dev.wayline.integration.support.Requests.setRequestIdIfAbsent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.cluster.ServerDistribution;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Members;
import dev.wayline.integration.support.Waits;
import dev.wayline.simulator.model.Faults;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A real server of an earlier release is paused during the upgrade, and then serves and sweeps
 * beside a new one. {@code testing/check-upgrade} builds the release and runs this.
 */
@EnabledIfSystemProperty(named = ResumedOldServerTest.RELEASE_PROPERTY, matches = ".+")
class ResumedOldServerTest extends ClusterFixture {
  static final String RELEASE_PROPERTY = "wayline.oldRelease";

  private static final int OLD_INDEX = 0;
  private static final int NEW_INDEX = 1;
  private static final int KEY_COUNT = 18;

  /** Inline in a root, in a segment, and in chunks. */
  private static final int[] VALUE_SIZES = {1_000, 60_000, 200_000};

  /** After this time, the peers of a silent server remove it from the member list. */
  private static final Duration PAUSE_DURATION = Duration.ofMinutes(2);

  /** Three refreshes of the member list, and dozens of sweeps. */
  private static final Duration RESUMED_DURATION = Duration.ofSeconds(50);

  /** Each cycle raises its key's token and version by 1. */
  private final int[] cycleCounts = new int[KEY_COUNT];

  private final List<String> bodies = new ArrayList<>();
  private boolean isOldServerPaused;

  @ParameterizedTest
  @EnumSource
  void resumedServerLosesAndRepeatsNothing(Layout layout) throws Exception {
    Path release = Path.of(System.getProperty(RELEASE_PROPERTY));
    startCluster(
        createOptions(layout)
            .setServerCount(2)
            .setInitialDistribution(ServerDistribution.loadDirectory(release))
            .setFaults(Faults.NONE.withStaleReads(0.3, 5_000))
            .addServerFlags("--cleanup-interval-ms=1000"));
    runCycles(0, 2 * KEY_COUNT / 3);
    client.runRequest(createEnqueue("tasks", NewMessage.newBuilder().setKey("task")));
    Delivery task = client.receiveMessage("tasks", LONG_TTL_MILLIS);
    client.acquireToken("held");

    upgradeWhilePaused();
    // A third of the keys is converted, a third is as the old release left it, and a third is new.
    runCycles(0, KEY_COUNT / 3);
    cluster.resumeServer(OLD_INDEX);
    isOldServerPaused = false;

    assertThat(client.selectServer(OLD_INDEX).sendAttempt(createAcquire("held")).hasFailure())
        .isTrue();
    runWithFailover(createComplete("tasks", task, "follow-ups"));
    Set<Members> listsWithoutNewServer = new HashSet<>();
    for (Stopwatch watch = Stopwatch.createStarted();
        watch.elapsed().compareTo(RESUMED_DURATION) < 0; ) {
      runCycles(0, KEY_COUNT);
      ByteString body = ByteString.copyFrom(cluster.getStore().readObject(ObjectNames.MEMBERS));
      Members members = Envelope.decodeObject(body, Envelope.Kind.MEMBERS, Members.parser());
      if (members.getMembersCount() == 0) {
        listsWithoutNewServer.add(members);
      }
    }

    cluster.killServer(OLD_INDEX);
    cluster.restartServer(NEW_INDEX);
    runCycles(0, KEY_COUNT);
    TestClient newServer = client.selectServer(NEW_INDEX);
    newServer.assertRefused(createAcquire("held"), FailureCode.LEASE_HELD);
    assertThat(newServer.drainQueue("messages")).containsExactlyInAnyOrderElementsOf(bodies);
    newServer.receiveMessage("follow-ups", LONG_TTL_MILLIS);
    assertThat(newServer.drainQueue("follow-ups")).isEmpty();
    assertThat(listsWithoutNewServer).hasSizeLessThanOrEqualTo(1);
  }

  private void upgradeWhilePaused() throws InterruptedException {
    cluster.pauseServer(OLD_INDEX);
    isOldServerPaused = true;
    cluster.enableUpgrade();
    cluster.restartServer(NEW_INDEX);
    Thread.sleep(PAUSE_DURATION);
    Waits.pollUntil(
        () -> client.selectServer(NEW_INDEX).runRequest(createGetClusterStatus()),
        status ->
            status.getGetClusterStatus().getServersList().stream()
                .anyMatch(server -> server.getFeatureLevel() == FeatureLevel.LATEST));
  }

  private void runCycles(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      String key = "key" + index;
      if (cycleCounts[index] > 0) {
        ByteString stored = runWithFailover(createGetState(key)).getGetState().getData();
        assertThat(stored.equals(createValue(index))).as("the value of %s", key).isTrue();
      }
      long token = runWithFailover(createAcquire(key)).getAcquire().getToken();
      assertThat(token).isEqualTo(++cycleCounts[index]);
      Response written = runWithFailover(createPutState(key, token, createValue(index)));
      assertThat(written.getPutState().getVersion()).isEqualTo(token);
      runWithFailover(createRelease(key, token));
      bodies.add(key + "/" + token);
      runWithFailover(createEnqueue("messages", bodies.getLast()));
    }
  }

  private ByteString createValue(int keyIndex) {
    return createRandomBytes(
        VALUE_SIZES[keyIndex % VALUE_SIZES.length],
        (long) cycleCounts[keyIndex] * KEY_COUNT + keyIndex);
  }

  /** Tries the old server, and after any failure repeats the request on the new one. */
  private Response runWithFailover(Request request) {
    Request attempt = setRequestIdIfAbsent(request);
    if (!isOldServerPaused) {
      Response response = client.selectServer(OLD_INDEX).sendAttempt(attempt);
      if (!response.hasFailure()) {
        return response;
      }
      assertThat(response)
          .matches(
              failed ->
                  TestClient.isRetryable(failed)
                      || failed.getFailure().getCode() == FailureCode.DATA_CORRUPTED);
    }
    return client.selectServer(NEW_INDEX).runRequest(attempt);
  }
}
