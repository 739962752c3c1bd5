package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.ACQUIRE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.api.CredentialFiles;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import io.grpc.ServerCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettySslContextServerCredentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClientOptionsTest extends ClientTestBase {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "host",
        "host:0",
        "host:65536",
        "http://host:1",
        "a:1,,b:2",
        "::1:7400",
        "[1]:2"
      })
  void malformedEndpointIsRejected(String endpoints) {
    assertThatThrownBy(() -> ClientOptions.newBuilder(endpoints))
        .hasMessageEndingWith("is not a valid host:port");
  }

  @ParameterizedTest
  @ValueSource(strings = {"app_wayline_1:7400", "wayline.1a:7400", "a:1,-b:2", "a..b:1"})
  void hostNameThatGrpcRefusesIsRejected(String endpoints) {
    assertThatThrownBy(() -> ClientOptions.newBuilder(endpoints))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("has an invalid host name");
  }

  @Test
  void endpointsMayHaveSpacesAndDuplicates() {
    assertThat(ClientOptions.newBuilder("a:1, [::1]:2 ,a:1\n").build().endpoints)
        .containsExactly("a:1", "[::1]:2");
  }

  @Test
  void hostNameIsResolved() throws Exception {
    server.setHandler(ACQUIRE, request -> createGrant(1_000));

    assertThat(sendCall(ClientOptions.newBuilder("localhost:" + server.getPort())))
        .isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void callTimeoutNearDeduplicationWindowIsRejected() {
    assertThatThrownBy(() -> createOptions().setCallTimeout(Duration.ofMinutes(3)))
        .hasMessageEndingWith("at most 120000 ms");
  }

  @Test
  void bearerTokenIsSentAndWrongOneIsRefused() throws Exception {
    server.expectedAuthorization = "Bearer secret";
    server.setHandler(ACQUIRE, request -> createGrant(1_000));

    assertThat(sendCall(createOptions().setBearerToken("\uFEFFsecret\r\n")))
        .isInstanceOf(Outcome.Applied.class);
    assertThat(
            sendCall(createOptions().setBearerToken("wrong"))
                .isRefusedWith(FailureCode.UNAUTHENTICATED))
        .isTrue();
    assertThatThrownBy(() -> createOptions().setBearerToken("top\nsecret"))
        .hasMessageNotContaining("secret");
  }

  @Test
  void mutualTlsNeedsTrustedServerAndClientCertificate() throws Exception {
    Path certificate = directory.resolve("certificate.pem");
    Path key = directory.resolve("key.pem");
    writeSelfSignedCertificate(certificate, key);
    server.killServer();
    server =
        new FakeServer(
            0,
            TlsServerCredentials.newBuilder()
                .keyManager(certificate.toFile(), key.toFile())
                .trustManager(certificate.toFile())
                .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
                .build());
    server.setHandler(ACQUIRE, request -> createGrant(1_000));

    assertThat(
            sendCall(
                createOptions()
                    .setTrustedCertificates(certificate)
                    .setClientCertificate(certificate, key)))
        .isInstanceOf(Outcome.Applied.class);
    for (ClientOptions.Builder incomplete :
        List.of(
            createOptions().setTrustedCertificates(certificate),
            createOptions().setClientCertificate(certificate, key))) {
      assertThat(sendCall(incomplete.setCallTimeout(Duration.ofSeconds(1))))
          .isInstanceOf(Outcome.Refused.class);
    }
  }

  @Test
  void keyOfAnotherCertificateIsRejected() throws Exception {
    Path certificate = directory.resolve("certificate.pem");
    Path key = directory.resolve("key.pem");
    writeSelfSignedCertificate(certificate, key);
    writePem(
        key,
        "PRIVATE KEY",
        KeyPairGenerator.getInstance("EC").generateKeyPair().getPrivate().getEncoded());

    assertThatThrownBy(() -> createOptions().setClientCertificate(certificate, key).build())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("key.pem", "certificate.pem");
  }

  /** Both servers have one TLS context, as Wayline's have one ticket key. */
  @Test
  void failoverResumesTheTlsSessionOnAnotherEndpoint() throws Exception {
    Path certificate = directory.resolve("certificate.pem");
    Path key = directory.resolve("key.pem");
    writeSelfSignedCertificate(certificate, key);
    ServerCredentials credentials =
        NettySslContextServerCredentials.create(
            GrpcSslContexts.forServer(
                    CredentialFiles.readPem(certificate), CredentialFiles.readPem(key))
                .build());
    stopServers();
    server = new FakeServer(0, credentials);
    standby = new FakeServer(0, credentials);
    server.setHandler(ACQUIRE, request -> createGrant(1_000));
    standby.setHandler(ACQUIRE, request -> createGrant(1_000));
    WaylineClient client =
        createClient(createFailoverOptions().setTrustedCertificates(certificate));
    client.call(createAcquireRequest(0)).getOrThrow();

    server.killServer();
    client.call(createAcquireRequest(0)).getOrThrow();

    assertThat(standby.tlsSession.getCreationTime()).isEqualTo(server.tlsSession.getCreationTime());
  }

  @Test
  void malformedCertificateIsRejectedBeforeFirstCall() throws Exception {
    Path file = Files.writeString(directory.resolve("ca.pem"), "not a certificate");

    assertThatThrownBy(() -> createOptions().setTrustedCertificates(file).build())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("ca.pem");
  }

  @Test
  void fileInAnotherEncodingIsNamed() throws Exception {
    Path file = Files.writeString(directory.resolve("credential"), "text", StandardCharsets.UTF_16);

    assertThatThrownBy(() -> createOptions().setBearerTokenFile(file))
        .hasMessageContaining("credential is not UTF-8");
    assertThatThrownBy(() -> createOptions().setTrustedCertificates(file).build())
        .hasMessageContaining("credential is not UTF-8");
    assertThatThrownBy(() -> createOptions().setClientCertificate(file, file).build())
        .hasMessageContaining("credential is not UTF-8");
  }

  @Test
  void pemFilesMayHaveTrailingSpaces() throws Exception {
    Path certificate = directory.resolve("certificate.pem");
    Path key = directory.resolve("key.pem");
    writeSelfSignedCertificate(certificate, key);
    for (Path file : List.of(certificate, key)) {
      Files.writeString(file, Files.readString(file).replace("\r\n", " \r\n"));
    }
    ClientOptions.Builder options =
        createOptions().setTrustedCertificates(certificate).setClientCertificate(certificate, key);

    assertThatCode(options::build).doesNotThrowAnyException();
  }

  @Test
  void pageSizeOfZeroIsRefused() {
    WorkQueue queue = createClient().getQueue("queue");

    assertThatThrownBy(() -> queue.listMessages(MessageState.DEAD, 0, ""))
        .hasMessage("pageSize is 0; it must be positive");
  }

  private Outcome<Response> sendCall(ClientOptions.Builder options) throws InterruptedException {
    return createClient(options).call(createAcquireRequest(0));
  }

  private void writeSelfSignedCertificate(Path certificate, Path key) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    Collections.addAll(
        command, "-genkeypair -keyalg EC -dname CN=test -ext san=ip:127.0.0.1".split(" "));
    Collections.addAll(command, "-alias test -keystore store.p12 -storepass password".split(" "));
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
    char[] password = "password".toCharArray();
    KeyStore store = KeyStore.getInstance(directory.resolve("store.p12").toFile(), password);
    writePem(certificate, "CERTIFICATE", store.getCertificate("test").getEncoded());
    writePem(key, "PRIVATE KEY", store.getKey("test", password).getEncoded());
  }

  /** Writes a byte order mark and CRLF line ends, as a Windows editor does. */
  private static void writePem(Path file, String type, byte[] der) throws IOException {
    Files.writeString(
        file,
        "\uFEFF-----BEGIN %s-----\r\n%s\r\n-----END %s-----\r\n"
            .formatted(type, Base64.getMimeEncoder().encodeToString(der), type));
  }
}
