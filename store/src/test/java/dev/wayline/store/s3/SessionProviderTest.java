package dev.wayline.store.s3;

import static dev.wayline.store.MockServer.formatError;
import static dev.wayline.store.MockServer.formatResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.store.MockServer;
import dev.wayline.store.TestClient;
import dev.wayline.store.http.Endpoint;
import dev.wayline.store.http.HttpClient;
import dev.wayline.transport.DescriptorBudget;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

@Timeout(300)
final class SessionProviderTest {
  private static final S3Bucket BUCKET =
      new S3Bucket(
          "data--use1-az4--x-s3", "", "us-east-1", new Encryption("aws:kms", "key-1"), true);

  private volatile String response = formatSession("1");
  private Duration elapsedTime = Duration.ZERO;
  private MockServer server;
  private SessionProvider provider;

  @BeforeEach
  void startServer() throws IOException {
    server = new MockServer(request -> request.sendResponse(response));
    List<Endpoint> endpoints =
        Addressing.DEFAULT.listEndpoints(
            BUCKET.name(),
            BUCKET.region(),
            List.of(URI.create("http://localhost:" + server.getPort())));
    var client =
        new HttpClient(
            endpoints,
            SslContextBuilder.forClient(),
            TestClient.LONG_TIMEOUTS,
            DescriptorBudget.UNLIMITED);
    provider =
        new SessionProvider(
            client, BUCKET, TestClient.createStaticCredentials(), () -> elapsedTime.toNanos());
  }

  @AfterEach
  void stopServer() throws IOException {
    provider.close();
    server.close();
  }

  @Test
  void createsASessionForWritesWithTheEncryptionSettings() {
    assertThat(provider.resolveCredentials())
        .isEqualTo(AwsSessionCredentials.create("key1", "secret1", "token1"));

    assertThat(server.requestHeads)
        .singleElement()
        .asString()
        .startsWith("GET /?session= ")
        .contains(
            "host: " + BUCKET.name() + ".localhost:",
            "/us-east-1/s3express/aws4_request",
            "x-amz-create-session-mode: ReadWrite",
            "x-amz-server-side-encryption-aws-kms-key-id: key-1");
  }

  @Test
  void renewsASessionAfterAMinuteAndRetriesAFailure() {
    assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("key1");
    response = formatError(403, "AccessDenied");
    elapsedTime = Duration.ofSeconds(59);
    assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("key1");

    elapsedTime = Duration.ofSeconds(60);
    assertThatThrownBy(provider::resolveCredentials)
        .hasMessage("CreateSession failed: HTTP 403 AccessDenied");
    response = formatSession("2");
    assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("key2");
  }

  @Test
  void rejectsAResponseWithoutAToken() {
    response = formatSession("1").replace("token1", "      ");

    assertThatThrownBy(provider::resolveCredentials)
        .hasMessageContaining("no valid Credentials")
        .hasMessageNotContaining("secret1");
  }

  private static String formatSession(String suffix) {
    return formatResponse(
        200,
        "<CreateSessionResult><Credentials><SessionToken>token%1$s</SessionToken><SecretAccessKey>secret%1$s</SecretAccessKey><AccessKeyId>key%1$s</AccessKeyId></Credentials></CreateSessionResult>"
            .formatted(suffix));
  }
}
