package dev.wayline.store;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.ListedObject;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Page;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.store.azure.AzureCredentials;
import dev.wayline.store.http.CredentialsCache;
import dev.wayline.transport.FutureStore;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** The contract of {@link ObjectStore}, on servers that verify signatures and checksums. */
@ParameterizedClass
@EnumSource(names = {"SEAWEEDFS_4_18", "MINIO", "AZURITE"})
final class RealStoreTest {
  @TempDir static Path directory;
  private static StoreProcess process;

  @Parameter StoreProcess.Kind kind;

  /** Every test runs under a prefix that needs percent-encoding and XML escaping. */
  private String storeUrl;

  private TestClient client;
  private FutureStore store;

  @BeforeParameterizedClassInvocation
  static void startStore(StoreProcess.Kind kind) throws Exception {
    process = StoreProcess.start(kind, directory.resolve(kind.name()));
  }

  @AfterParameterizedClassInvocation
  static void stopStore() {
    if (process != null) {
      process.close();
    }
  }

  @BeforeEach
  void openClient() {
    storeUrl = kind.getStoreUrl("wayline/pré fix+&=/" + UUID.randomUUID());
    client = new TestClient(storeUrl, process.getEndpointUrl());
    store = client.store;
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void enforcesPreconditions() {
    assertThat(store.get("a/key", null).join()).isEqualTo(new NotFound());
    String firstTag = writeObject("a/key", copyFromUtf8("1"), new IfAbsent());
    String secondTag = writeObject("a/key", copyFromUtf8("2"), new IfMatch(firstTag));

    assertThat(store.put("a/key", copyFromUtf8("3"), new IfAbsent()).join())
        .isEqualTo(new PreconditionFailed());
    assertThat(store.put("a/key", copyFromUtf8("4"), new IfMatch(firstTag)).join())
        .isEqualTo(new PreconditionFailed());
    assertThat(store.get("a/key", null).join()).isEqualTo(new Found(copyFromUtf8("2"), secondTag));

    String thirdTag = writeObject("a/key", copyFromUtf8("5"), new Unconditional());
    assertThat(store.get("a/key", null).join()).isEqualTo(new Found(copyFromUtf8("5"), thirdTag));
  }

  @Test
  void probeKnowsThatTheStoreDoesNotSync() throws InterruptedException {
    StoreProbe probe = StoreProbe.start(store);
    ProbeResult result = probe.awaitResult();
    probe.awaitCleanup();

    assertThat(((ProbeResult.Safe) result).risks()).isEqualTo(Set.of(StoreRisk.UNSYNCED));
  }

  @Test
  void consecutiveRejectionsAreAllDefinite() {
    writeObject("a/key", copyFromUtf8("1"), new IfAbsent());
    for (int i = 0; i < 60; i++) {
      ByteString body = TestClient.createRope(1 << (i % 21));
      assertThat(store.put("a/key", body, new IfAbsent()).join())
          .as("write %d, of %d bytes", i, body.size())
          .isEqualTo(new PreconditionFailed());
      assertThat(store.get("a/missing", null).join()).isEqualTo(new NotFound());
    }
  }

  @Test
  void roundTripsBodiesOfEverySize() {
    for (int size : List.of(0, 1, 200, 256 << 10, (256 << 10) + 1, 50_000_000)) {
      ByteString body = TestClient.createRope(size);
      String tag = writeObject("b/" + size, body, new IfAbsent());
      assertThat(store.get("b/" + size, null).join()).isEqualTo(new Found(body, tag));
    }
  }

  @Test
  void uploadThatIsDamagedInTransitIsNotStored() throws Exception {
    String tag = writeObject("a/key", copyFromUtf8("1"), new IfAbsent());
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket listener = new ServerSocket(0, 1, loopback);
        TestClient proxied =
            new TestClient(storeUrl, "http://127.0.0.1:" + listener.getLocalPort())) {
      var write = proxied.store.put("a/key", copyFromUtf8("\1"), new IfMatch(tag));
      try (Socket downstream = listener.accept();
          Socket upstream = new Socket(loopback, URI.create(process.getEndpointUrl()).getPort())) {
        // Only the body has the byte 1.
        for (int value; (value = downstream.getInputStream().read()) > 1; ) {
          upstream.getOutputStream().write(value);
        }
        upstream.getOutputStream().write(2);
        assertThat(new String(upstream.getInputStream().readNBytes(12), US_ASCII))
            .isEqualTo("HTTP/1.1 400");
      }
      assertThat(write.join()).isInstanceOf(Failed.class);
    }

    assertThat(store.get("a/key", null).join()).isEqualTo(new Found(copyFromUtf8("1"), tag));
  }

  @Test
  void onlyMinioNeedsNoMd5AfterTheProbe() throws Exception {
    try (DamagingProxy proxy = new DamagingProxy(process.getEndpointUrl());
        TestClient proxied = new TestClient(storeUrl, proxy.getUrl())) {
      assertThat(StoreQueries.selectChecksums(proxied.store, "a/probe").join()).isTrue();

      assertThat(proxy.sendDamagedUpload(proxied.store, "a/key").contains("content-md5"))
          .isEqualTo(kind != StoreProcess.Kind.MINIO);
    }
  }

  @Test
  void readsRanges() {
    ByteString body = TestClient.createRope(1000);
    String tag = writeObject("c/blob", body, new IfAbsent());

    assertThat(store.get("c/blob", new Range(0, 1000)).join()).isEqualTo(new Found(body, tag));
    assertThat(store.get("c/blob", new Range(7, 1)).join())
        .isEqualTo(new Found(body.substring(7, 8), tag));
    assertThat(store.get("c/blob", new Range(900, 500)).join())
        .isEqualTo(new Found(body.substring(900), tag));
    assertThat(store.get("c/blob", new Range(2000, 1)).join()).isEqualTo(Found.EMPTY_RANGE);
    assertThat(store.get("c/missing", new Range(0, 1)).join()).isEqualTo(new NotFound());
  }

  @Test
  void listsAndDeletesMoreThanOnePage() {
    List<String> names = IntStream.range(0, 1005).mapToObj(i -> "d/data/+ " + i).toList();
    names.stream()
        .map(name -> store.put(name, copyFromUtf8("abc"), new Unconditional()))
        .toList()
        .forEach(write -> assertThat(write.join()).isInstanceOf(Written.class));
    writeObject("d/database", copyFromUtf8("outside the listed prefix"), new IfAbsent());

    Page page = (Page) store.list("d/data/", null).join();
    ListedObject first = page.objects().getFirst();
    assertThat(page.nextPageToken()).isNotNull();
    assertThat(first.size()).isEqualTo(3);
    assertThat(first.modifiedWallMillis()).isCloseTo(System.currentTimeMillis(), within(600_000L));
    assertThat(client.listNames("d/data/")).containsExactlyInAnyOrderElementsOf(names);

    assertThat(store.delete(names.subList(0, 1000)).join()).isEqualTo(new Deleted());
    assertThat(client.listNames("d/data/"))
        .containsExactlyInAnyOrderElementsOf(names.subList(1000, 1005));
    assertThat(store.delete(List.of("d/data/missing")).join()).isEqualTo(new Deleted());
  }

  @Test
  void preservesPunctuationInNames() {
    String name = "e/a !\"#$%41&'()*+,-.:;<=>?@[]^_`{|}~z";
    String tag = writeObject(name, copyFromUtf8("1"), new IfAbsent());

    assertThat(store.get(name, null).join()).isEqualTo(new Found(copyFromUtf8("1"), tag));
    assertThat(client.listNames("e/")).containsExactly(name);
    assertThat(store.delete(List.of(name)).join()).isEqualTo(new Deleted());
    assertThat(store.get(name, null).join()).isEqualTo(new NotFound());
  }

  @Test
  void missingBucketIsNotAMissingObject() {
    try (TestClient other = new TestClient(kind.getStoreUrl("missing"), process.getEndpointUrl())) {
      assertFailed(
          other.store.get("format", null).join(),
          new Failed(true, isAzure() ? "HTTP 404 ContainerNotFound" : "HTTP 404 NoSuchBucket"));
    }
  }

  @Test
  void wrongSecretKeyIsADefiniteFailure() {
    StoreConfig config =
        StoreConfig.parse(storeUrl, List.of(process.getEndpointUrl()), "us-east-1");
    StoreFactory factory =
        isAzure()
            ? TestClient.createAzureFactory(
                config,
                () -> new AzureCredentials.SharedKey(config.azureAccount(), "AAAA"),
                SslContextBuilder.forClient(),
                TestClient.LONG_TIMEOUTS)
            : new StoreFactory(
                config,
                new CredentialsCache<>(
                    () -> AwsBasicCredentials.create("wayline-test", "wrong"), Duration.ofHours(1)),
                SslContextBuilder.forClient(),
                TestClient.LONG_TIMEOUTS);
    Failed expected =
        new Failed(
            false, isAzure() ? "HTTP 403 AuthorizationFailure" : "HTTP 403 SignatureDoesNotMatch");
    try (TestClient other = new TestClient(factory)) {
      assertFailed(other.store.put("format", copyFromUtf8("1"), new IfAbsent()).join(), expected);
      for (int i = 0; i < 50; i++) {
        assertFailed(other.store.get("format", null).join(), expected);
      }
    }
  }

  /** The reason must continue with the store's ID of the request. */
  private static void assertFailed(Object result, Failed expected) {
    assertThat(result).usingRecursiveComparison().ignoringFields("reason").isEqualTo(expected);
    assertThat(((Failed) result).reason()).startsWith(expected.reason() + " (request ID ");
  }

  @Test
  void doctorAcceptsTheStoreAndLeavesNoObjects() {
    List<String> arguments =
        new ArrayList<>(
            List.of("--json", "--store", storeUrl, "--store-endpoint", process.getEndpointUrl()));
    arguments.add("--allow-unsynced-store");
    StringWriter output = new StringWriter();
    int exitCode =
        new CommandLine(new DoctorCommand())
            .setOut(new PrintWriter(output))
            .execute(arguments.toArray(String[]::new));

    assertThat(exitCode).as(output.toString()).isZero();
    JsonObject report = JsonParser.parseString(output.toString()).getAsJsonObject();
    assertThat(report.get("status").getAsString()).isEqualTo("safe");
    assertThat(report.get("has_md5_tags").getAsBoolean()).isEqualTo(!isAzure());
    assertThat(report.getAsJsonArray("operations"))
        .hasSize(9)
        .allMatch(row -> row.getAsJsonObject().get("success_count").getAsInt() > 0);
    for (int i = 0; i < 16; i++) {
      assertThat(client.listNames(ScratchObjects.getPrefix(i))).isEmpty();
    }
  }

  private boolean isAzure() {
    return kind == StoreProcess.Kind.AZURITE;
  }

  private String writeObject(String name, ByteString body, Precondition precondition) {
    PutResult result = store.put(name, body, precondition).join();
    assertThat(result).isInstanceOf(Written.class);
    return ((Written) result).tag();
  }
}
