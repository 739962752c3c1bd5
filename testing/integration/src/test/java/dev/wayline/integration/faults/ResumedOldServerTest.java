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

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A real server of an earlier release is paused during the upgrade, and then serves and sweeps
 * beside a new one. {@code testing/check-upgrade} builds the releases and runs this.
 */
@EnabledIfSystemProperty(named = ResumedOldServerTest.RELEASE_PROPERTY, matches = ".+")
class ResumedOldServerTest extends ClusterFixture {
  /** Comma-separated directories of built releases before 0.4.0. */
  static final String RELEASE_PROPERTY = "wayline.oldReleases";

  /** Those of the releases from which the upgrade rolls. */
  private static final String PREVIOUS_RELEASE_PROPERTY = "wayline.previousRelease";

  private static final int OLD_INDEX = 0;
  private static final int NEW_INDEX = 1;
  private static final int KEY_COUNT = 18;

  /** Inline in a root, in a segment, and in chunks. */
  private static final int[] VALUE_SIZES = {1_000, 60_000, 200_000};

  /** Two waits of the migration for the member list to stay unchanged. */
  private static final Duration REFUSAL_DURATION = Duration.ofSeconds(50);

  /** After this time, the peers of a silent server remove it from the member list. */
  private static final Duration PAUSE_DURATION = Duration.ofMinutes(2);

  /** Three refreshes of the member list, and dozens of sweeps. */
  private static final Duration RESUMED_DURATION = Duration.ofSeconds(50);

  /** Each cycle raises the version of its key by 1. */
  private final int[] cycleCounts = new int[KEY_COUNT];

  private final long[] tokens = new long[KEY_COUNT];

  private final List<String> bodies = new ArrayList<>();
  private boolean isOldServerPaused;

  static Stream<Arguments> listOldReleases() {
    return Splitter.on(',')
        .splitToStream(System.getProperty(RELEASE_PROPERTY))
        .flatMap(ResumedOldServerTest::addLayouts);
  }

  static Stream<Arguments> listAllReleases() {
    return Stream.concat(
        listOldReleases(),
        Stream.ofNullable(System.getProperty(PREVIOUS_RELEASE_PROPERTY))
            .flatMap(Splitter.on(',')::splitToStream)
            .flatMap(ResumedOldServerTest::addLayouts));
  }

  private static Stream<Arguments> addLayouts(String directory) {
    Path release = Path.of(directory);
    return Stream.of(Layout.values())
        .map(layout -> Arguments.of(Named.of(release.getFileName().toString(), release), layout));
  }

  /** The old server first keeps running, and later resumes as soon as the new one is ready. */
  @ParameterizedTest
  @MethodSource("listOldReleases")
  void newServerWaitsForARunningServerAndFencesAPausedOne(Path release, Layout layout)
      throws Exception {
    startOldCluster(release, layout);
    cluster.stopServer(NEW_INDEX);
    cluster.enableUpgrade();
    cluster.spawnServer(NEW_INDEX);
    for (Stopwatch watch = Stopwatch.createStarted();
        watch.elapsed().compareTo(REFUSAL_DURATION) < 0; ) {
      runCycles(0, 2 * KEY_COUNT / 3);
      assertThat(cluster.isServerReady(NEW_INDEX)).isFalse();
    }

    assertResumedServerDoesNoHarm(() -> cluster.waitUntilReady(NEW_INDEX));
  }

  @ParameterizedTest
  @MethodSource("listAllReleases")
  void serverThatResumesAtTheLatestLevelLosesAndRepeatsNothing(Path release, Layout layout)
      throws Exception {
    startOldCluster(release, layout);

    assertResumedServerDoesNoHarm(this::upgradeToLatestLevel);
  }

  private void startOldCluster(Path release, Layout layout) {
    startCluster(
        createOptions(layout)
            .setServerCount(2)
            .setInitialDistribution(ServerDistribution.loadDirectory(release))
            .setFaults(Faults.NONE.withStaleReads(0.3, 5_000))
            .addServerFlags("--cleanup-interval-ms=1000"));
    runCycles(0, 2 * KEY_COUNT / 3);
  }

  /** Pauses the old server during {@code upgrade}. */
  private void assertResumedServerDoesNoHarm(Runnable upgrade) throws Exception {
    client.runRequest(createEnqueue("tasks", NewMessage.newBuilder().setKey("task")));
    Delivery task = client.receiveMessage("tasks", LONG_TTL_MILLIS);
    client.acquireToken("held");

    cluster.pauseServer(OLD_INDEX);
    isOldServerPaused = true;
    upgrade.run();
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

  private void upgradeToLatestLevel() {
    cluster.enableUpgrade();
    cluster.restartServer(NEW_INDEX);
    Uninterruptibles.sleepUninterruptibly(PAUSE_DURATION);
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
        State state = runWithFailover(createGetState(key)).getGetState();
        assertThat(state.getVersion()).isEqualTo(cycleCounts[index]);
        ByteString stored = state.getData();
        assertThat(stored.equals(createValue(index))).as("the value of %s", key).isTrue();
      }
      long token = runWithFailover(createAcquire(key)).getAcquire().getToken();
      assertThat(token).isGreaterThan(tokens[index]);
      tokens[index] = token;
      cycleCounts[index]++;
      Response written = runWithFailover(createPutState(key, token, createValue(index)));
      assertThat(written.getPutState().getVersion()).isEqualTo(cycleCounts[index]);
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
