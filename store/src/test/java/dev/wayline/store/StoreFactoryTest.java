package dev.wayline.store;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.wayline.store.MockServer.WRITTEN;
import static dev.wayline.store.MockServer.formatError;
import static dev.wayline.store.MockServer.formatResponse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.store.http.CredentialsCache;
import dev.wayline.store.s3.Encryption;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/** Sharding, credentials and TLS. */
@Timeout(300)
final class StoreFactoryTest {
  private static final ByteString BODY = copyFromUtf8("123456789");

  @Test
  void shardsByTheFirstHexadecimalDigit() throws Exception {
    try (MockServer first = new MockServer(request -> request.sendResponse(WRITTEN));
        MockServer second = new MockServer(request -> request.sendResponse(WRITTEN));
        TestClient client = new TestClient("s3://bucket/1", first.getUrl(), second.getUrl())) {
      for (String name : List.of("a/key", "members", "9/key", "format")) {
        client.store.put(name, BODY, new IfAbsent()).get();
      }
      client.store.list("b/data/", null).get();

      assertThat(listTargets(first)).containsExactly("/bucket/1/a/key", "/bucket/1/members");
      assertThat(listTargets(second))
          .containsExactly(
              "/bucket/1/9/key",
              "/bucket/1/format",
              "/bucket?encoding-type=url&list-type=2&max-keys=1000&prefix=1%2Fb%2Fdata%2F");
      // 0xE3069283 is the published check value of CRC32C.
      assertThat(first.requestHeads)
          .allMatch(head -> head.contains("x-amz-checksum-crc32c: 4waSgw==\r\n"));
    }
  }

  @Test
  void onlyWritesAskForEncryption() throws Exception {
    try (MockServer server =
        new MockServer(request -> request.sendResponse(formatResponse(200, "", "ETag: tag")))) {
      StoreConfig config =
          StoreConfig.parse("s3://bucket", List.of(server.getUrl()), "us-east-1")
              .withEncryption(new Encryption("aws:kms", "key-1"));
      var factory =
          new StoreFactory(
              config,
              TestClient.createStaticCredentials(),
              SslContextBuilder.forClient(),
              TestClient.LONG_TIMEOUTS);
      try (TestClient client = new TestClient(factory)) {
        client.store.put("a", ByteString.EMPTY, new IfAbsent()).get();
        client.store.get("a", null).get();
      }

      assertThat(server.requestHeads)
          .first()
          .asString()
          .contains(
              "x-amz-server-side-encryption: aws:kms\r\n",
              "x-amz-server-side-encryption-aws-kms-key-id: key-1\r\n",
              "x-amz-server-side-encryption-bucket-key-enabled: true\r\n");
      assertThat(server.requestHeads).last().asString().doesNotContain("encryption");
    }
  }

  @Test
  void deleteFailsIfAnyEndpointFails() throws Exception {
    List<String> bodies = new CopyOnWriteArrayList<>();
    MockServer.Script acceptDelete =
        request -> {
          bodies.add(request.readBody());
          request.writeText(formatResponse(200, "<DeleteResult/>"));
        };
    try (MockServer first = new MockServer(acceptDelete);
        MockServer second =
            new MockServer(request -> request.sendResponse(formatError(403, "AccessDenied")));
        TestClient client = new TestClient("s3://bucket", first.getUrl(), second.getUrl())) {
      assertThat(client.store.delete(List.of()).get()).isEqualTo(new Deleted());
      assertThat(client.store.delete(List.of("0/x", "1/x", "2/x")).get())
          .isEqualTo(new Failed(true, "HTTP 403 AccessDenied"));
      assertThat(bodies).singleElement().asString().contains("0/x", "2/x").doesNotContain("1/x");
    }
  }

  @Test
  void usesCredentialsThatAppearOrRotateLater() throws Exception {
    AtomicReference<AwsCredentials> current = new AtomicReference<>();
    CredentialsCache<AwsCredentials> cache =
        new CredentialsCache<>(current::get, Duration.ofMillis(5));
    try (MockServer server = new MockServer(request -> request.sendResponse(WRITTEN));
        TestClient client = openClient(server.getUrl(), cache, SslContextBuilder.forClient())) {
      assertThat(client.store.get("format", null).get())
          .asString()
          .contains("mayBeApplied=false", "no AWS credentials");

      for (String version : List.of("1", "2")) {
        current.set(AwsSessionCredentials.create("key" + version, "secret", "token" + version));
        while (!current.get().equals(cache.getCredentials())) {
          Thread.sleep(5);
        }
        client.store.get("format", null).get();
        assertThat(server.requestHeads.getLast())
            .contains("Credential=key" + version, "x-amz-security-token: token" + version);
      }
    }
  }

  @Test
  void failedOrBlockedRefreshKeepsTheLastCredentials() throws Exception {
    AtomicInteger callCount = new AtomicInteger();
    CompletableFuture<AwsCredentials> blockedRefresh = new CompletableFuture<>();
    CredentialsCache<AwsCredentials> cache =
        new CredentialsCache<>(
            () ->
                switch (callCount.incrementAndGet()) {
                  case 1 -> TestClient.CREDENTIALS;
                  case 2 -> throw new IllegalStateException("thrown by the test");
                  default -> blockedRefresh.join();
                },
            Duration.ofMillis(5));
    try (MockServer server = new MockServer(request -> request.sendResponse(WRITTEN));
        TestClient client = openClient(server.getUrl(), cache, SslContextBuilder.forClient())) {
      while (callCount.get() < 3) {
        Thread.sleep(5);
      }
      assertThat(client.store.put("format", BODY, new IfAbsent()).get())
          .isEqualTo(new Written("tag"));
    } finally {
      blockedRefresh.complete(TestClient.CREDENTIALS);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void tlsNeedsATrustedCertificateForTheHost(boolean isTrusted, boolean matchesHost)
      throws Exception {
    CertificateBuilder builder =
        new CertificateBuilder().subject("CN=store").setIsCertificateAuthority(true);
    X509Bundle certificate =
        (matchesHost
                ? builder.addSanIpAddress("127.0.0.1")
                : builder.addSanDnsName("other.invalid"))
            .buildSelfSigned();
    SSLContext serverTls = SSLContext.getInstance("TLS");
    serverTls.init(certificate.toKeyManagerFactory().getKeyManagers(), null, null);
    SslContextBuilder clientTls = SslContextBuilder.forClient();
    if (isTrusted) {
      clientTls.trustManager(certificate.getCertificate());
    }

    try (MockServer server =
            new MockServer(
                serverTls.getServerSocketFactory(), request -> request.sendResponse(WRITTEN));
        TestClient client =
            openClient(
                "https://127.0.0.1:" + server.getPort(),
                TestClient.createStaticCredentials(),
                clientTls)) {
      PutResult result =
          client.store.put("a/1", TestClient.createRope(3_000_000), new IfAbsent()).get();
      if (isTrusted && matchesHost) {
        assertThat(result).isEqualTo(new Written("tag"));
      } else {
        assertThat(result)
            .asString()
            .contains(
                "mayBeApplied=false",
                isTrusted ? "No subject alternative names" : "certification path");
        assertThat(server.requestHeads).isEmpty();
      }
    }
  }

  private static TestClient openClient(
      String endpointUrl, CredentialsCache<AwsCredentials> credentials, SslContextBuilder tls) {
    StoreConfig config = StoreConfig.parse("s3://bucket", List.of(endpointUrl), "us-east-1");
    return new TestClient(new StoreFactory(config, credentials, tls, TestClient.LONG_TIMEOUTS));
  }

  private static List<String> listTargets(MockServer server) {
    return server.requestHeads.stream().map(head -> head.split(" ", 3)[1]).toList();
  }
}
