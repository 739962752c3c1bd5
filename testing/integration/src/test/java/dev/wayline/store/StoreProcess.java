package dev.wayline.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import dev.wayline.cluster.ClusterOptions.StoreAccess;
import dev.wayline.cluster.Ports;
import dev.wayline.store.azure.AzureCredentials;
import dev.wayline.store.azure.AzureSigner;
import dev.wayline.store.http.Endpoint;
import dev.wayline.store.http.HttpRequest;
import dev.wayline.store.http.HttpRequest.Header;
import dev.wayline.store.s3.S3Signer;
import dev.wayline.store.s3.SigningMode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/**
 * A real S3-compatible server, or Azure's emulator, on loopback with one bucket, from {@code
 * .ci/install-stores}.
 */
public final class StoreProcess implements AutoCloseable {
  /** The installed servers, by their path under {@code .tools/}. */
  public enum Kind {
    SEAWEEDFS_4_18("seaweedfs-4.18/bin/weed"),
    SEAWEEDFS_4_09("seaweedfs-4.09/bin/weed"),
    AZURITE("azurite/bin/azurite-blob"),
    MINIO("minio/bin/minio"),
    MINIO_FOUR_DRIVES("minio/bin/minio");

    private final String executable;

    Kind(String executable) {
      this.executable = executable;
    }

    /** Returns the URL of {@code path}, which starts with the bucket's name. */
    public String getStoreUrl(String path) {
      return (this == AZURITE ? "azure://" + AZURE_ACCOUNT + "/" : "s3://") + path;
    }
  }

  public static final String BUCKET = "wayline";

  public static final AwsCredentials CREDENTIALS = TestClient.CREDENTIALS;

  private static final String AZURE_ACCOUNT = "account1";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final List<String> SEAWEEDFS_PORT_FLAGS =
      List.of(
          "s3.port",
          "s3.port.grpc",
          "master.port",
          "master.port.grpc",
          "volume.port",
          "volume.port.grpc",
          "filer.port",
          "filer.port.grpc");

  private final Kind kind;
  private final ProcessBuilder builder;
  private final int port;
  private Process process;

  private StoreProcess(Kind kind, ProcessBuilder builder, int port) {
    this.kind = kind;
    this.builder = builder;
    this.port = port;
  }

  /** Returns once the bucket accepts writes. Skips the test if the server is not installed. */
  public static StoreProcess start(Kind kind, Path directory)
      throws IOException, InterruptedException {
    Path executable = Path.of("../..", ".tools", kind.executable).toAbsolutePath().normalize();
    assumeTrue(Files.isExecutable(executable), executable + " is missing: run .ci/install-stores");
    Files.createDirectories(directory.resolve("data"));
    List<Integer> ports =
        Stream.generate(Ports::reservePort).limit(SEAWEEDFS_PORT_FLAGS.size()).toList();
    ProcessBuilder builder =
        switch (kind) {
          case AZURITE -> configureAzurite(executable, ports.getFirst());
          case MINIO -> configureMinio(executable, ports.getFirst(), "data");
          case MINIO_FOUR_DRIVES -> configureMinio(executable, ports.getFirst(), "data/{1...4}");
          case SEAWEEDFS_4_18, SEAWEEDFS_4_09 -> configureSeaweedFs(executable, directory, ports);
        };
    Path log = directory.resolve("store.log");
    builder.directory(directory.toFile()).redirectErrorStream(true).redirectOutput(log.toFile());
    StoreProcess store = new StoreProcess(kind, builder, ports.getFirst());
    store.startProcess();
    return store;
  }

  /** Returns the access to the prefix {@code test} through {@code endpointUrl}. */
  public static StoreAccess createAccess(String endpointUrl) {
    return createAccess(Kind.MINIO, "test", endpointUrl);
  }

  public StoreAccess getAccess(String prefix) {
    return createAccess(kind, prefix, getEndpointUrl());
  }

  /** Servers inherit Azure's key from the tests' environment. */
  private static StoreAccess createAccess(Kind kind, String prefix, String endpointUrl) {
    return new StoreAccess(
        kind.getStoreUrl(BUCKET + "/" + prefix),
        List.of(URI.create(endpointUrl)),
        CREDENTIALS.accessKeyId(),
        CREDENTIALS.secretAccessKey());
  }

  /** Starts the server, also after {@link #close}, on the same port and data directory. */
  public void startProcess() throws IOException, InterruptedException {
    process = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    if (!awaitWrite("", "") || !awaitWrite("ready", "1")) {
      close();
      throw new IOException(
          "the store did not start:\n"
              + Files.readString(builder.redirectOutput().file().toPath()));
    }
  }

  public String getEndpointUrl() {
    return "http://127.0.0.1:" + port;
  }

  private static ProcessBuilder configureAzurite(Path executable, int port) {
    ProcessBuilder builder =
        new ProcessBuilder(
            executable.toString(),
            "--silent",
            "--inMemoryPersistence",
            "--blobHost=127.0.0.1",
            "--blobPort=" + port,
            // Longer than a test's client keeps a connection, so that no request crosses a close.
            "--blobKeepAliveTimeout=600");
    builder.environment().put("AZURITE_ACCOUNTS", AZURE_ACCOUNT + ":" + TestClient.AZURE_KEY);
    return builder;
  }

  private static ProcessBuilder configureMinio(Path executable, int port, String drives) {
    ProcessBuilder builder =
        new ProcessBuilder(
            executable.toString(),
            "server",
            "--quiet",
            "--certs-dir=certs",
            "--address=127.0.0.1:" + port,
            drives);
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER", CREDENTIALS.accessKeyId(),
                "MINIO_ROOT_PASSWORD", CREDENTIALS.secretAccessKey(),
                // Lets several drives be directories of the root file system.
                "MINIO_CI_CD", "on",
                "MINIO_UPDATE", "off",
                "MINIO_BROWSER", "off",
                "MINIO_CALLHOME_ENABLE", "off"));
    return builder;
  }

  private static ProcessBuilder configureSeaweedFs(
      Path executable, Path directory, List<Integer> ports) throws IOException {
    Files.writeString(
        directory.resolve("s3.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(CREDENTIALS.accessKeyId(), CREDENTIALS.secretAccessKey()));
    ProcessBuilder builder =
        new ProcessBuilder(
            executable.toString(),
            "server",
            "-dir=data",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
            "-master.peers=none",
            "-master.volumeSizeLimitMB=1024",
            "-volume.max=100",
            "-filer",
            "-filer.localSocket=filer.sock",
            "-s3",
            "-s3.localSocket=s3.sock",
            "-s3.port.iceberg=0",
            "-s3.config=s3.json");
    for (int i = 0; i < ports.size(); i++) {
      builder.command().add("-" + SEAWEEDFS_PORT_FLAGS.get(i) + "=" + ports.get(i));
    }
    return builder;
  }

  /** Repeats a PUT until it succeeds. An empty {@code key} creates the bucket. */
  private boolean awaitWrite(String key, String body) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (process.isAlive() && System.nanoTime() - startNanos < START_TIMEOUT.toNanos()) {
      if (tryWrite(key, body)) {
        return true;
      }
      Thread.sleep(100);
    }
    return false;
  }

  private byte[] buildWriteHead(String key, ByteString body) {
    Endpoint endpoint =
        StoreConfig.parse(kind.getStoreUrl(BUCKET), List.of(getEndpointUrl()), "us-east-1")
            .listEndpoints()
            .getFirst();
    if (kind != Kind.AZURITE) {
      return new S3Signer(
              endpoint,
              "us-east-1",
              SigningMode.GENERAL_PURPOSE,
              () -> CREDENTIALS,
              InstantSource.system())
          .buildSignedHead(new HttpRequest("PUT", key, "", List.of(), body, 0));
    }
    List<Header> headers = List.of(new Header("x-ms-blob-type", "BlockBlob"));
    return new AzureSigner(
            endpoint, () -> new AzureCredentials.SharedKey(AZURE_ACCOUNT, TestClient.AZURE_KEY))
        .buildSignedHead(
            key.isEmpty()
                ? new HttpRequest("PUT", key, "restype=container", List.of(), body, 0)
                : new HttpRequest("PUT", key, "", headers, body, 0));
  }

  private boolean tryWrite(String key, String body) {
    byte[] head = buildWriteHead(key, ByteString.copyFromUtf8(body));
    try (Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), port)) {
      socket.setSoTimeout(Math.toIntExact(START_TIMEOUT.toMillis()));
      socket.getOutputStream().write(head);
      socket.getOutputStream().write(body.getBytes(ISO_8859_1));
      // 409 means that the bucket exists.
      return new String(socket.getInputStream().readNBytes(12), ISO_8859_1)
          .matches("HTTP/1.1 (200|201|409)");
    } catch (IOException e) {
      return false;
    }
  }

  /** Sends SIGKILL, because SeaweedFS takes over 25 s to handle SIGTERM. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
