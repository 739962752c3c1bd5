package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Faults;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** {@code wayline init}, and servers on buckets that it has not prepared for them. */
@Execution(ExecutionMode.CONCURRENT)
final class InitTest {
  @AutoClose private LocalCluster store = LocalCluster.newBuilder().setServerCount(0).start();
  @AutoClose private Shell shell;

  @BeforeEach
  void createShell(@TempDir Path directory) {
    shell = new Shell(directory, Shell.DISTRIBUTION);
    shell.setVariable("WAYLINE_STORE", store.getStoreAccess().url());
    shell.setVariable("WAYLINE_STORE_ENDPOINT", store.getStoreAccess().endpoints().getFirst());
    shell.setVariable("WAYLINE_THREADS", 1);
    shell.setVariable("WAYLINE_JAVA_OPTS", "-Xmx256m -XX:TieredStopAtLevel=1");
    shell.setVariable("AWS_ACCESS_KEY_ID", "test");
    shell.setVariable("AWS_SECRET_ACCESS_KEY", "test");
    shell.setVariable("AWS_EC2_METADATA_DISABLED", true);
  }

  @Test
  void serverExitsAndWritesNothingWithoutAFormat() throws Exception {
    Shell.Result result = shell.startScript("exec wayline server").awaitResult();

    assertThat(result.status()).isEqualTo(1);
    assertThat(result.errors().lines().toList().getLast())
        .contains("wayline init", store.getStoreAccess().url());
    assertThat(store.getStore().listObjects("")).isEmpty();
  }

  @Test
  void formatThatWouldHideRootsIsNotCreated() throws Exception {
    String rootName = ObjectNames.getRootName(RootId.forShard(4));
    writeObject(rootName);

    shell.assertFailure("wayline init", 1, rootName);
    shell.assertFailure("wayline init --layout packed --shards 4", 1, rootName);
    shell.assertFailure("wayline init --layout packed", 1, rootName);

    assertThat(store.getStore().readObject("format")).isNull();
    String output = shell.runScript("wayline init --layout packed --shards 5");
    assertThat(shell.runScript("wayline init")).isEqualTo(output);
  }

  @Test
  void formatWithMoreShardsThanTheLostOneIsNotCreated() throws Exception {
    store.close();
    store = LocalCluster.newBuilder().setLayout(Layout.PACKED).setServerCount(1).start();
    shell.setVariable("WAYLINE_STORE_ENDPOINT", store.getStoreAccess().endpoints().getFirst());
    shell.runScript("wayline lease acquire key --endpoints " + store.getEndpoint(0));
    store.killServers();
    sendRequest("format", HttpRequest.Builder::DELETE);
    store.getStore().setFaults(Faults.NONE.withListingsDisabled(true));

    shell.assertFailure("wayline init --layout packed --shards 128", 1, "one of 64 shards");

    assertThat(shell.runScript("wayline init --layout packed --shards 64")).endsWith("64 shards");
  }

  @Test
  void packedFormatThatWouldHidePartitionsIsNotCreated() throws Exception {
    String rootName = "0/queue/" + "0".repeat(32) + ".0";
    writeObject(rootName);

    shell.assertFailure("wayline init --layout packed", 1, rootName);

    // A packed bucket keeps the partitions from format 1 as roots of their own.
    assertThat(shell.runScript("wayline init --layout packed --shards 5")).endsWith("5 shards");
  }

  private void writeObject(String name) throws Exception {
    sendRequest(name, request -> request.PUT(BodyPublishers.ofString("root")));
  }

  private void sendRequest(String name, UnaryOperator<HttpRequest.Builder> setMethod)
      throws Exception {
    String prefixUrl =
        store
            .getStoreAccess()
            .url()
            .replace("s3:/", store.getStoreAccess().endpoints().getFirst().toString());
    URI uri = URI.create(prefixUrl + "/" + name).normalize();
    try (HttpClient client = HttpClient.newHttpClient()) {
      var request = setMethod.apply(HttpRequest.newBuilder(uri)).build();
      assertThat(client.send(request, BodyHandlers.discarding()).statusCode()).isIn(200, 204);
    }
  }

  @Test
  void formatIsCreatedOnceAndOnlyCheckedAfterwards() throws Exception {
    String output = shell.runScript("wayline init --layout packed --shards 5");
    byte[] format = store.getStore().readObject("format");

    assertThat(output).endsWith("layout packed, 5 shards");
    assertThat(shell.runScript("wayline init")).isEqualTo(output);
    for (String command : new String[] {"wayline init", "wayline server"}) {
      shell.assertFailure(command + " --layout objects", 1, "has the layout \"packed\"");
      shell.assertFailure(command + " --shards 6", 1, "has 5 shards");
    }
    shell.assertFailure("wayline init --shards 0", 2, "--shards must be 1 to");
    assertThat(store.getStore().readObject("format")).isEqualTo(format);
  }
}
