package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createGetLease;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.setRequestIdIfAbsent;
import static dev.wayline.integration.support.Requests.setSequence;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.Profile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** As {@link StoredBucketTest}, for buckets whose newest commits are only in commit logs. */
class StoredLogTest extends ClusterFixture {
  private static final Path RELEASE_DIRECTORY = Path.of("src/test/logs");
  private static final Path OUTPUT_DIRECTORY =
      Boolean.getBoolean("wayline.saveBuckets") ? RELEASE_DIRECTORY : Path.of("target/logs");
  private static final int KEY_COUNT = 16;
  private static final String VALUE_PREFIX = "the last value of ";

  private long sequence;

  static List<Path> listArchives() throws IOException {
    try (Stream<Path> archives = Files.list(RELEASE_DIRECTORY)) {
      return archives.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void replaysReleasedLogs(Path archive) throws Exception {
    startCluster(createOptions(Layout.PACKED).setServerCount(0));
    BucketArchive.restoreBucket(archive, cluster.getStoreAccess());
    cluster.addServer();
    client = TestClient.connectTo(cluster.getEndpoints());

    for (int index = 0; index < KEY_COUNT; index++) {
      String key = "key" + index;
      assertThat(client.readState(key).getData().toStringUtf8()).isEqualTo(VALUE_PREFIX + key);
      client.assertRefused(createAcquire(key), FailureCode.LEASE_HELD);
      enqueueMessage(key);
    }
    assertThat(client.drainQueue("queue"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, KEY_COUNT).mapToObj(index -> "key" + index).toList());
  }

  @Test
  void replaysNewLogs() throws Exception {
    startCluster(
        createOptions(Layout.PACKED)
            .setServerCount(1)
            .setProfile(Profile.S3_STANDARD)
            .addServerFlags("--shards=7"));
    Waits.runConcurrently(KEY_COUNT, index -> client.acquireToken("key" + index));
    // A log can close just before the kill.
    Waits.waitUntil("a value is only in a log", this::tryKillServerWithLoggedValues);

    Path archive =
        OUTPUT_DIRECTORY.resolve("packed-" + System.getProperty("wayline.version") + ".zip");
    BucketArchive.saveBucket(cluster.getStore(), archive);
    client.close();
    cluster.close();
    replaysReleasedLogs(archive);
  }

  private boolean tryKillServerWithLoggedValues() {
    writeValues("an earlier value of ");
    Waits.runConcurrently(
        KEY_COUNT,
        index -> {
          for (int count = 0; count < 25; count++) {
            client.runRequest(createGetLease("key" + index));
          }
          enqueueMessage("key" + index);
        });
    writeValues(VALUE_PREFIX);
    cluster.killServers();
    if (IntStream.range(0, KEY_COUNT).anyMatch(this::isValueOnlyInLog)) {
      return true;
    }
    cluster.startServers();
    return false;
  }

  private void writeValues(String prefix) {
    sequence++;
    Waits.runConcurrently(
        KEY_COUNT,
        index -> {
          String key = "key" + index;
          client.runRequest(
              setSequence(createPutState(key, client.readToken(key), prefix + key), sequence));
        });
  }

  private void enqueueMessage(String body) {
    client.runRequest(setRequestIdIfAbsent(createEnqueue("queue", body), body));
  }

  private boolean isValueOnlyInLog(int keyIndex) {
    String value = VALUE_PREFIX + "key" + keyIndex;
    return cluster.getStore().listObjects("").stream()
        .map(ObjectSummary::name)
        .filter(name -> ObjectNames.parseLogEntryName(name) == null)
        .map(name -> new String(cluster.getStore().readObject(name), StandardCharsets.ISO_8859_1))
        .noneMatch(body -> body.contains(value));
  }
}
