package dev.wayline.integration.faults;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import dev.wayline.simulator.model.WriteRule;
import dev.wayline.store.RoutingCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every version must open the buckets of every release; see "Stored buckets" in CONTRIBUTING.md.
 */
class StoredBucketTest extends ClusterFixture {
  private static final Path RELEASE_DIRECTORY = Path.of("src/test/buckets");
  private static final Path OUTPUT_DIRECTORY =
      Boolean.getBoolean("wayline.saveBuckets")
          ? RELEASE_DIRECTORY.resolve("format-" + Envelope.FORMAT_VERSION)
          : Path.of("target/buckets");

  static List<Path> listArchives() throws IOException {
    try (Stream<Path> archives = Files.walk(RELEASE_DIRECTORY)) {
      return archives.filter(Files::isRegularFile).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void opensReleasedBucket(Path archive) throws Exception {
    verifyArchive(archive);
  }

  @ParameterizedTest
  @EnumSource
  void opensNewBucket(Layout layout) throws Exception {
    // The fewest shards with which the sample can stop each task at its step.
    startCluster(createOptions(layout).setServerCount(1).addServerFlags("--shards=7"));
    new SampleBucket(cluster, client).writeContent();
    cluster.killServers();
    assertEveryStructureIsStored(layout);

    Path archive =
        OUTPUT_DIRECTORY.resolve(layout + "-" + System.getProperty("wayline.version") + ".zip");
    BucketArchive.saveBucket(cluster.getStore(), archive);
    client.close();
    cluster.close();
    verifyArchive(archive);
  }

  private void verifyArchive(Path archive) throws Exception {
    Layout layout =
        archive.getFileName().toString().startsWith("packed-") ? Layout.PACKED : Layout.OBJECTS;
    startCluster(
        createOptions(layout).setServerCount(0).addServerFlags("--cleanup-interval-ms=1000"));
    BucketArchive.restoreBucket(archive, cluster.getStoreAccess());
    // Without the catalog, no scan loads a root before the sweep does. The write that fences a
    // catalog of format 1 converts nothing, and the server does not start without it.
    int fenceCount = RELEASE_DIRECTORY.equals(archive.getParent()) ? 1 : 0;
    WriteRule catalogRule =
        WriteRule.of(WriteRule.Action.HOLD_REQUEST, "/catalog/").withSkipCount(fenceCount);
    cluster.getStore().addWriteRule(catalogRule);
    cluster.addServer();
    waitForSweeps();
    cluster.getStore().removeWriteRule(catalogRule);
    cluster.addServer();
    client = TestClient.connectTo(cluster.getEndpoints());
    client.waitForOwningServers(2);
    new SampleBucket(cluster, client).verifyContent();
  }

  /** Waits for the start of the third sweep, because the first may skip objects as too new. */
  private void waitForSweeps() {
    Request status =
        Request.newBuilder()
            .setGetClusterStatus(GetClusterStatusRequest.getDefaultInstance())
            .build();
    try (TestClient observer = TestClient.connectTo(cluster.getEndpoints())) {
      Waits.pollUntil(
          () -> observer.runRequest(status).getGetClusterStatus().getServers(0),
          server -> server.getCountersOrDefault("store_lists", 0) > 2 * ObjectNames.PREFIX_COUNT);
    }
  }

  private void assertEveryStructureIsStored(Layout layout) {
    Set<String> lines =
        cluster.getStore().listObjects("").stream()
            .filter(object -> !object.name().startsWith(RoutingCheck.NAME_PREFIX))
            .flatMap(
                object ->
                    new BucketReader(cluster.getStore()).describeWithRows(object.name()).lines())
            .map(String::strip)
            .filter(line -> line.matches(".* (\\{|[A-Z_]+)"))
            .collect(toSet());
    assertThat(lines)
        .contains("kind: FORMAT", "kind: ROOT", "kind: SEGMENT", "kind: CHUNK")
        .contains("resident {", "paged {", "segments {", "usage {", "record_logs {", "parts {")
        .contains("lease {", "blob {", "staged_values {", "task_result {")
        .contains("enqueued_batch {", "outgoing {", "status: IN_FLIGHT", "status: DEAD");
    assertThat(lines.contains("kind: ITEM")).isEqualTo(layout == Layout.OBJECTS);
  }
}
