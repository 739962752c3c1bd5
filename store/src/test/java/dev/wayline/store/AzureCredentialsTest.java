package dev.wayline.store;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.wayline.store.MockServer.formatResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.Deleted;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.store.azure.AzureCredentialsProvider;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One server of the test is both the authority and the store. */
@Timeout(300)
final class AzureCredentialsTest {
  private final List<String> tokenRequests = new CopyOnWriteArrayList<>();
  private final Map<String, String> environment = new HashMap<>();
  private volatile int tokenLifetimeSeconds = 3600;
  private X509Bundle certificate;
  private SSLContext tls;
  private MockServer server;
  private Path tokenFile;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    certificate =
        new CertificateBuilder()
            .subject("CN=store")
            .setIsCertificateAuthority(true)
            .addSanIpAddress("127.0.0.1")
            .buildSelfSigned();
    tls = SSLContext.getInstance("TLS");
    tls.init(
        certificate.toKeyManagerFactory().getKeyManagers(),
        new TrustManager[] {certificate.toTrustManager()},
        null);
    server = new MockServer(tls.getServerSocketFactory(), this::handleRequest);
    tokenFile = Files.writeString(directory.resolve("token"), "assertion-1");
    environment.put("AZURE_AUTHORITY_HOST", getTlsUrl());
    environment.put("AZURE_TENANT_ID", "tenant");
    environment.put("AZURE_CLIENT_ID", "client");
    environment.put("AZURE_FEDERATED_TOKEN_FILE", tokenFile.toString());
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @Test
  void authorizesRequestsAndSubrequestsWithTheExchangedToken() {
    try (TestClient client = openClient(getTlsUrl())) {
      assertThat(client.store.put("a/1", ByteString.EMPTY, new IfAbsent()).join())
          .isEqualTo(new Written("0x1"));
      assertThat(client.store.delete(List.of("a/1")).join()).isEqualTo(new Deleted());
    }

    assertThat(tokenRequests)
        .singleElement()
        .asString()
        .contains(
            "client_assertion=assertion-1", "client_id=client", "storage.azure.com%2F.default");
    assertThat(server.requestHeads)
        .filteredOn(head -> head.contains("/container"))
        .hasSize(2)
        .allMatch(head -> head.contains("\r\nAuthorization: Bearer access-1\r\n"));
  }

  @Test
  void renewsATokenOnlyNearItsExpiryAndFromTheRotatedFile() throws IOException {
    AzureCredentialsProvider provider = createProvider();
    tokenLifetimeSeconds = 200;
    assertThat(resolveAuthorization(provider)).isEqualTo("Bearer access-1");

    Files.writeString(tokenFile, "assertion-2");
    tokenLifetimeSeconds = 3600;
    assertThat(resolveAuthorization(provider)).isEqualTo("Bearer access-2");
    assertThat(resolveAuthorization(provider)).isEqualTo("Bearer access-2");
    assertThat(tokenRequests.getLast()).contains("client_assertion=assertion-2");
  }

  @Test
  void sendsNoTokenWithoutTls() throws IOException {
    try (MockServer plaintext = new MockServer(this::handleRequest);
        TestClient client = openClient(plaintext.getUrl())) {
      assertThat(client.store.get("a/1", null).join())
          .asString()
          .contains("mayBeApplied=false", "https");
      assertThat(plaintext.requestHeads).isEmpty();
    }
  }

  @Test
  void keyTakesPrecedence() {
    environment.put("AZURE_STORAGE_KEY", TestClient.AZURE_KEY);

    assertThat(resolveAuthorization(createProvider())).startsWith("SharedKey account:");
    assertThat(tokenRequests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "AZURE_TENANT_ID, '', AZURE_TENANT_ID is not set",
    "AZURE_STORAGE_KEY, pass word, not valid Base64"
  })
  void namesAnInvalidVariable(String name, String value, String expectedMessage) {
    environment.put(name, value);

    assertThatThrownBy(createProvider()::resolveCredentials)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("pass word");
    try (TestClient client = openClient(getTlsUrl())) {
      assertThat(client.store.get("a/1", null).join()).asString().contains("no Azure credentials");
      assertThat(client.store.delete(List.of("a/1")).join())
          .asString()
          .contains("no Azure credentials");
    }
    assertThat(server.requestHeads).isEmpty();
  }

  private void handleRequest(MockServer.Request request) throws IOException {
    String body = request.readBody();
    if (request.head().startsWith("POST /tenant/oauth2/v2.0/token ")) {
      tokenRequests.add(body);
      String token =
          "{\"token_type\":\"Bearer\",\"expires_in\":%d,\"access_token\":\"access-%d\"}"
              .formatted(tokenLifetimeSeconds, tokenRequests.size());
      request.writeText(formatResponse(200, token, "Content-Type: application/json"));
    } else if (body.contains("\r\nAuthorization: Bearer access-1\r\n")) {
      request.writeText(
          formatResponse(
              202,
              "--b\r\nContent-ID: 0\r\n\r\nHTTP/1.1 202 Accepted\r\n\r\n--b--",
              "Content-Type: multipart/mixed; boundary=b"));
    } else {
      request.writeText(formatResponse(201, "", "ETag: \"0x1\""));
    }
  }

  private String getTlsUrl() {
    return "https://127.0.0.1:" + server.getPort();
  }

  private static String resolveAuthorization(AzureCredentialsProvider provider) {
    return provider
        .resolveCredentials()
        .createAuthorization("GET", "/", Map.of("content-length", "0"));
  }

  private TestClient openClient(String endpointUrl) {
    StoreConfig config =
        StoreConfig.parse("azure://account/container", List.of(endpointUrl), "none");
    SslContextBuilder clientTls =
        SslContextBuilder.forClient().trustManager(certificate.getCertificate());
    return new TestClient(
        TestClient.createAzureFactory(
            config, createProvider(), clientTls, TestClient.LONG_TIMEOUTS));
  }

  /** A request of the SDK to any other server fails before it connects. */
  private AzureCredentialsProvider createProvider() {
    ProxySelector guard =
        new ProxySelector() {
          @Override
          public List<Proxy> select(URI url) {
            checkArgument(
                url.toString().startsWith(getTlsUrl() + "/"), "unexpected request to %s", url);
            return List.of(Proxy.NO_PROXY);
          }

          @Override
          public void connectFailed(URI url, SocketAddress address, IOException cause) {}
        };
    return new AzureCredentialsProvider(
        "account", environment, () -> HttpClient.newBuilder().sslContext(tls).proxy(guard));
  }
}
