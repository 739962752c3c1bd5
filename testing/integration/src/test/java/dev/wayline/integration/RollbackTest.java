package dev.wayline.integration;

import static dev.wayline.integration.faults.StoreCommands.assertGeneration;
import static dev.wayline.integration.support.Waits.pollUntil;
import static dev.wayline.integration.support.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.io.MoreFiles;
import com.google.gson.JsonParser;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.store.StoreProcess;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** MinIO loses acknowledged writes under a running server. */
@Timeout(600)
@Execution(ExecutionMode.CONCURRENT)
final class RollbackTest {
  private static final String PREFIX_DIRECTORY = "data/" + StoreProcess.BUCKET + "/test";

  @TempDir private Path directory;
  @AutoClose private StoreProcess store;
  @AutoClose private LocalCluster cluster;
  @AutoClose private Shell shell;
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();

  @BeforeEach
  void startCluster() throws Exception {
    store = StoreProcess.start(StoreProcess.Kind.MINIO, directory);
    cluster =
        LocalCluster.newBuilder()
            .setServerCount(1)
            .setExternalStore(StoreProcess.createAccess(store.getEndpointUrl()))
            .start();
    shell = new Shell(directory, Shell.DISTRIBUTION);
    shell.setVariable("WAYLINE_STORE", cluster.getStoreAccess().url());
    shell.setVariable("WAYLINE_STORE_ENDPOINT", store.getEndpointUrl());
    shell.setVariable("AWS_ACCESS_KEY_ID", StoreProcess.CREDENTIALS.accessKeyId());
    shell.setVariable("AWS_SECRET_ACCESS_KEY", StoreProcess.CREDENTIALS.secretAccessKey());
    shell.setVariable("AWS_EC2_METADATA_DISABLED", true);
  }

  @Test
  void oldDiskStopsTheServerUntilTheBucketIsRecovered() throws Exception {
    store.close();
    shell.runScript("cp -a data backup");
    store.startProcess();
    long lostToken = acquireToken();

    store.close();
    shell.runScript("rm -r data && mv backup data");
    store.startProcess();

    assertAlarm();
    cluster.killServers();
    assertThatIllegalStateException()
        .isThrownBy(cluster::startServers)
        .withMessageContaining("wayline recover");
    shell.assertFailure("wayline recover", 2, "--workers-stopped");
    assertGeneration(shell.runScript("wayline recover --workers-stopped"), 0);
    cluster.startServers();
    assertThat(acquireToken()).isGreaterThan(lostToken);
  }

  @Test
  void oldDiskIsRefusedAlthoughNoServerRanDuringItsRestore() throws Exception {
    cluster.stopServer(0);
    store.close();
    shell.runScript("cp -a data backup");
    store.startProcess();
    cluster.startServers();
    long lostToken = acquireToken();
    cluster.stopServer(0);

    store.close();
    shell.runScript("rm -r data && mv backup data");
    store.startProcess();

    assertThatIllegalStateException()
        .isThrownBy(cluster::startServers)
        .withMessageContaining("wayline recover");
    shell.runScript("wayline recover --workers-stopped");
    cluster.startServers();
    assertThat(acquireToken()).isGreaterThan(lostToken);
  }

  @Test
  void emptiedBucketStopsTheServer() throws Exception {
    acquireToken();

    store.close();
    MoreFiles.deleteRecursively(directory.resolve(PREFIX_DIRECTORY));
    store.startProcess();

    assertAlarm();
    assertThat(directory.resolve(PREFIX_DIRECTORY + "/format")).doesNotExist();
    assertGeneration(
        shell.runScript("wayline init --allow-unsynced-store && wayline recover --wait 1s"), 0);
    waitUntil("the server's exit", () -> !cluster.isServerRunning(0));
  }

  /** An index root may have gone back alone, and would then omit keys. */
  @Test
  void keyListingIsIncompleteAfterARecovery() throws Exception {
    acquireToken();
    cluster.killServers();
    shell.runScript("wayline recover --workers-stopped");
    cluster.startServers();

    shell.runScript(
        "curl -sS --fail-with-body " + cluster.getEndpoint(0) + "/v1/keys | jq -e .incomplete");
  }

  @Test
  void recoveryStopsAServerThatStillRuns() throws Exception {
    assertThat(shell.runScript("wayline recover --workers-stopped --min-generation 8000"))
        .endsWith("generation 8000");

    try {
      assertThat(sendAcquire("key").statusCode()).isGreaterThanOrEqualTo(500);
    } catch (IOException expected) {
      // The server exited before it had answered.
    }
    waitUntil("the server's exit", () -> !cluster.isServerRunning(0));
  }

  /** As after a root went back to a value that the cleanup had deleted. */
  @Test
  void valueWithoutItsChunksReadsAsDamagedAfterTheRecovery() throws Exception {
    String url = "http://" + cluster.getEndpoint(0) + "/v1/state?key=key";
    HttpRequest write =
        HttpRequest.newBuilder(URI.create(url + "&token=" + acquireToken()))
            .version(HttpClient.Version.HTTP_1_1)
            .PUT(HttpRequest.BodyPublishers.ofByteArray(new byte[300_000]))
            .build();
    assertThat(http.send(write, HttpResponse.BodyHandlers.ofString()).statusCode()).isEqualTo(200);
    cluster.killServers();
    store.close();
    shell.runScript("rm -r " + PREFIX_DIRECTORY + "/*/data/key-*.[0-9]*");
    store.startProcess();

    shell.runScript("wayline recover --workers-stopped");
    cluster.startServers();

    HttpRequest read =
        HttpRequest.newBuilder(URI.create(url)).version(HttpClient.Version.HTTP_1_1).build();
    assertThat(http.send(read, HttpResponse.BodyHandlers.ofString()).body())
        .contains("DATA_CORRUPTED");
  }

  private void assertAlarm() throws Exception {
    assertThat(sendAcquire("unused").statusCode()).isGreaterThanOrEqualTo(500);
    waitUntil(
        "the stored alarm",
        () -> shell.runScript("wayline inspect object alarm || true").contains("min_generation"));
    assertThat(sendAcquire("key").body()).contains("wayline recover");
    assertThat(cluster.isServerReady(0)).isFalse();
  }

  private long acquireToken() {
    String body =
        pollUntil(() -> sendAcquire("key"), response -> response.statusCode() == 200).body();
    return JsonParser.parseString(body).getAsJsonObject().get("token").getAsLong();
  }

  private HttpResponse<String> sendAcquire(String key) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://" + cluster.getEndpoint(0) + "/v1/leases/acquire"))
            .version(HttpClient.Version.HTTP_1_1)
            .header("content-type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{\"key\": \"" + key + "\"}"))
            .build();
    return http.send(request, HttpResponse.BodyHandlers.ofString());
  }
}
