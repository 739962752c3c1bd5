package dev.wayline.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.server.security.RefusedException;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.server.security.SecurityOptions;
import dev.wayline.server.security.Tls;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class TlsTest {
  private static final X509Bundle AUTHORITY = createAuthority();
  private static final X509Bundle OTHER_AUTHORITY = createAuthority();

  @TempDir private Path directory;

  @Test
  void servesAllThreeProtocolsAndNoPlainText() throws Exception {
    SecurityConfig security = loadSecurity(issueCertificate(AUTHORITY));
    try (TestServer server = new TestServer(security)) {
      assertThat(callHttps(server, null, "/v1/cluster")).isEqualTo(200);
      assertThat(callGrpc(server, null)).isEqualTo(Status.Code.OK);
      assertThat(callPeer(server, security)).isEqualTo(ByteString.EMPTY);
      assertThat(callPeer(server, SecurityConfig.DISABLED)).isEqualTo(TestPeer.Failed.NOT_SENT);
      assertThatThrownBy(() -> server.callHttp("GET /v1/cluster", ""))
          .isInstanceOf(IOException.class);
    }
  }

  /** An incomplete record, and a whole record with an incomplete ClientHello. */
  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {"\26\3\1\100\0", "\26\3\1\76\177\1\0\77\0"})
  void incompleteHandshakesHaveBoundedMemory(String header) throws Exception {
    try (TestServer server =
            InputMemoryTest.startServer(loadSecurity(issueCertificate(AUTHORITY)));
        Closer connections = Closer.create()) {
      InputMemoryTest.exceedBudget(server, connections, header + "x".repeat(15_995));
      try (RawHttp http = new RawHttp(openSocket(server, null))) {
        http.sendHeaders("GET /metrics");
        assertThat(http.readReply().getText()).contains("reason=\"memory\"");
      }
    }
  }

  @Test
  void loopReportsTheWaitOfQueuedHandshakes() throws Exception {
    try (TestServer server = new TestServer(loadSecurity(issueCertificate(AUTHORITY)));
        Closer sockets = Closer.create()) {
      CountDownLatch connected = new CountDownLatch(1);
      AtomicBoolean hasDelay = new AtomicBoolean();
      for (NettyLoop loop : server.loops) {
        loop.execute(
            () -> {
              Uninterruptibles.awaitUninterruptibly(connected);
              awaitInputDelay(loop, hasDelay);
            });
      }
      for (int index = 0; index < 400; index++) {
        sockets.register(new Socket(InetAddress.getLoopbackAddress(), server.port));
      }

      connected.countDown();

      TestServer.waitUntil(hasDelay::get);
      for (NettyLoop loop : server.loops) {
        TestServer.waitUntil(
            () -> loop.getEventLoop().submit(loop::getInputDelayMillis).get() == 0);
      }
    }
  }

  private static void awaitInputDelay(NettyLoop loop, AtomicBoolean hasDelay) {
    if (loop.getInputDelayMillis() > 0) {
      hasDelay.set(true);
    } else if (!hasDelay.get()) {
      loop.schedule(0, () -> awaitInputDelay(loop, hasDelay));
    }
  }

  @Test
  void mutualTlsRefusesMissingAndUntrustedCertificates() throws Exception {
    X509Bundle trusted = issueCertificate(AUTHORITY);
    X509Bundle untrusted = issueCertificate(OTHER_AUTHORITY);
    try (TestServer server = new TestServer(loadSecurity(trusted, "--tls-require-client-cert"))) {
      assertThat(callHttps(server, null, "/readyz")).isEqualTo(200);
      assertThat(callHttps(server, null, "/v1/cluster")).isEqualTo(401);
      assertThat(callGrpc(server, null)).isEqualTo(Status.Code.UNAUTHENTICATED);
      assertThatThrownBy(() -> callHttps(server, untrusted, "/v1/cluster"))
          .isInstanceOf(IOException.class);
      assertThat(callGrpc(server, untrusted)).isNotEqualTo(Status.Code.OK);
      assertThat(callPeer(server, loadSecurity(untrusted))).isEqualTo(TestPeer.Failed.NOT_SENT);
      try (RawHttp anonymousPeer = new RawHttp(openSocket(server, null))) {
        anonymousPeer.sendText("\0WAYLINE-PEER/1\n" + "\0".repeat(4 + 16));
        assertThat(anonymousPeer.readUntilClosed()).isEmpty();
      }
      assertThat(server.node.requests).isEmpty();
      assertThat(server.node.peerCallThreads).isEmpty();

      assertThat(callHttps(server, trusted, "/v1/cluster")).isEqualTo(200);
      assertThat(callGrpc(server, trusted)).isEqualTo(Status.Code.OK);
      assertThat(callPeer(server, loadSecurity(trusted))).isEqualTo(ByteString.EMPTY);
    }
  }

  @Test
  void resumedSessionDoesNotOutliveItsCertificateOrIssuer() throws Exception {
    try (TestServer server =
        new TestServer(loadSecurity(issueCertificate(AUTHORITY), "--tls-require-client-cert"))) {
      Instant expiry = Instant.now().plusSeconds(15);
      var expiring = new CertificateBuilder().subject("CN=expiring").notAfter(expiry);
      X509Bundle leaf = expiring.buildIssuedBy(AUTHORITY);
      X509Bundle issuer = expiring.setIsCertificateAuthority(true).buildIssuedBy(AUTHORITY);
      List<SSLContext> contexts =
          List.of(createContext(leaf), createContext(issueCertificate(issuer)));
      for (SSLContext context : contexts) {
        for (int count = 0; count < 2; count++) {
          assertThat(callHttps(connectSocket(server, context), "/v1/cluster")).isEqualTo(200);
        }
      }
      TestServer.waitUntil(() -> Instant.now().isAfter(expiry.plusSeconds(1)));
      for (SSLContext context : contexts) {
        assertThat(callHttps(connectSocket(server, context), "/v1/cluster")).isEqualTo(401);
      }
    }
  }

  @Test
  void expiredCertificateAboveTheTrustedAuthorityIsIgnored() throws Exception {
    X509Bundle crossSigned =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .keyPair(AUTHORITY.getKeyPair())
            .notBefore(Instant.EPOCH)
            .notAfter(Instant.EPOCH.plusSeconds(60))
            .buildIssuedBy(OTHER_AUTHORITY);
    SSLContext context = createContext(issueCertificate(crossSigned));
    try (TestServer server =
        new TestServer(loadSecurity(issueCertificate(AUTHORITY), "--tls-require-client-cert"))) {
      for (int count = 0; count < 2; count++) {
        assertThat(callHttps(connectSocket(server, context), "/v1/cluster")).isEqualTo(200);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"TLSv1.3,same,1", "TLSv1.2,same,2", "TLSv1.3,key,2", "TLSv1.3,setting,2"})
  void onlyAServerWithTheSameFilesResumesASessionOfTls13(
      String protocol, String difference, int expectedHandshakeCount) throws Exception {
    X509Bundle certificate = issueCertificate(AUTHORITY);
    SecurityConfig otherSecurity =
        loadSecurity(
            difference.equals("key") ? issueCertificate(AUTHORITY) : certificate,
            "--tls-require-client-cert=" + difference.equals("setting"));
    AtomicInteger fullHandshakeCount = new AtomicInteger();
    SSLContext context = SSLContext.getInstance(protocol);
    context.init(null, new TrustManager[] {new CountingTrustManager(fullHandshakeCount)}, null);

    // The JDK caches a session under its host and port, so both servers have the same one.
    int port = 0;
    for (SecurityConfig security : List.of(loadSecurity(certificate), otherSecurity)) {
      try (TestServer server = new TestServer(security, port, 10, 60_000);
          RawHttp http = new RawHttp(connectSocket(server, context))) {
        port = server.port;
        http.sendHeaders("GET /healthz");
        assertThat(http.readReply().status()).isEqualTo(200);
      }
    }

    assertThat(fullHandshakeCount).hasValue(expectedHandshakeCount);
  }

  @Test
  void peerVerifiesTheServersIssuerAndName() throws Exception {
    X509Bundle certificate = issueCertificate(AUTHORITY);
    try (TestServer server = new TestServer(loadSecurity(certificate));
        TestServer untrustedServer =
            new TestServer(loadSecurity(issueCertificate(OTHER_AUTHORITY)))) {
      assertThat(callPeer(untrustedServer, loadSecurity(certificate)))
          .isEqualTo(TestPeer.Failed.NOT_SENT);
      assertThat(callPeer(server, loadSecurity(certificate, "--tls-peer-name=other.test")))
          .isEqualTo(TestPeer.Failed.NOT_SENT);
      assertThat(callPeer(server, loadSecurity(certificate, "--tls-peer-name=wayline.test")))
          .isEqualTo(ByteString.EMPTY);
    }
  }

  @Test
  void plainTextServerClosesATlsConnection() throws Exception {
    try (TestServer server = new TestServer()) {
      assertThatThrownBy(() -> callHttps(server, null, "/healthz"))
          .isInstanceOf(SSLException.class);
    }
  }

  @Test
  void expiredCertificateIsRefused() throws Exception {
    X509Bundle expired =
        new CertificateBuilder()
            .subject("CN=wayline")
            .notBefore(Instant.EPOCH)
            .notAfter(Instant.EPOCH.plusSeconds(60))
            .buildIssuedBy(AUTHORITY);
    assertThatThrownBy(() -> loadSecurity(expired)).hasMessageContaining("expired at 1970");
  }

  @Test
  void filesMayHaveAByteOrderMarkCrlfAndTrailingSpaces() throws Exception {
    X509Bundle bundle = issueCertificate(AUTHORITY);
    File certificate = saveAsAnEditorMight("cert", bundle.getCertificatePEM());
    File key = saveAsAnEditorMight("key", bundle.getPrivateKeyPEM());
    File authority = saveAsAnEditorMight("ca", AUTHORITY.getCertificatePEM());

    assertThatCode(() -> new Tls(certificate, key, authority, true, null))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> new Tls(key, certificate, authority, true, null))
        .hasMessage(key + " has no valid certificate");
    assertThatThrownBy(() -> new Tls(certificate, authority, null, false, null))
        .hasMessage(authority + " has no valid private key");
    assertThatThrownBy(() -> new Tls(certificate, key, key, false, null))
        .hasMessage(key + " has no valid certificate");
  }

  @Test
  void keyOfAnotherCertificateIsRefused() throws Exception {
    File certificate =
        Files.writeString(directory.resolve("cert"), AUTHORITY.getCertificatePEM()).toFile();
    File key =
        Files.writeString(directory.resolve("key"), OTHER_AUTHORITY.getPrivateKeyPEM()).toFile();
    assertThatThrownBy(() -> new Tls(certificate, key, null, false, null))
        .hasMessageContaining("is not the key of");
  }

  @Test
  void changedFilesApplyWithoutARestart() throws Exception {
    String tokens = "{tokens: [{name: a, rights: read, token: 0123456789abcdef-old}]}";
    Path tokenFile = Files.writeString(directory.resolve("tokens"), tokens);
    SecurityConfig security =
        loadSecurity(directory, issueCertificate(OTHER_AUTHORITY), "--token-file=" + tokenFile);
    try (TestServer server = new TestServer(security)) {
      assertThat(callGrpc(server, null)).isEqualTo(Status.Code.UNAVAILABLE);
      assertThat(isAccepted(security, "old")).isTrue();

      Files.writeString(tokenFile, tokens.replace("old", "newer"));
      loadSecurity(directory, issueCertificate(AUTHORITY));

      TestServer.waitUntil(() -> callGrpc(server, null) == Status.Code.UNAUTHENTICATED);
      TestServer.waitUntil(() -> isAccepted(security, "newer"));
      assertThat(isAccepted(security, "old")).isFalse();
    }
  }

  /** A resumed session has no certificate to check. */
  private record CountingTrustManager(AtomicInteger checkCount) implements X509TrustManager {
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) {
      checkCount.incrementAndGet();
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) {
      throw new UnsupportedOperationException();
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }

  private File saveAsAnEditorMight(String name, String text) throws IOException {
    String saved = text.lines().collect(Collectors.joining(" \r\n", "\uFEFF", " \r\n"));
    return Files.writeString(directory.resolve(name), saved).toFile();
  }

  private static boolean isAccepted(SecurityConfig security, String tokenSuffix) {
    try {
      return security
              .authenticator()
              .authenticateCaller("Bearer 0123456789abcdef-" + tokenSuffix, false)
          != null;
    } catch (RefusedException _) {
      return false;
    }
  }

  private SecurityConfig loadSecurity(X509Bundle certificate, String... extraFlags)
      throws IOException {
    return loadSecurity(Files.createTempDirectory(directory, "tls"), certificate, extraFlags);
  }

  private static SecurityConfig loadSecurity(
      Path directory, X509Bundle certificate, String... extraFlags) throws IOException {
    List<String> flags = Lists.newArrayList(extraFlags);
    flags.add(
        "--tls-cert="
            + Files.writeString(directory.resolve("cert"), certificate.getCertificatePEM()));
    flags.add(
        "--tls-key=" + Files.writeString(directory.resolve("key"), certificate.getPrivateKeyPEM()));
    flags.add(
        "--tls-ca=" + Files.writeString(directory.resolve("ca"), AUTHORITY.getCertificatePEM()));
    flags.add(
        "--peer-secret-file=" + Files.writeString(directory.resolve("secret"), "0123456789abcdef"));
    return CommandLine.populateCommand(new SecurityOptions(), flags.toArray(String[]::new))
        .toConfig();
  }

  private static int callHttps(TestServer server, X509Bundle certificate, String path)
      throws Exception {
    return callHttps(openSocket(server, certificate), path);
  }

  private static int callHttps(SSLSocket socket, String path) throws Exception {
    try (RawHttp http = new RawHttp(socket)) {
      http.sendHeaders("GET " + path);
      assertThat(socket.getApplicationProtocol()).isEqualTo("http/1.1");
      return http.readReply().status();
    }
  }

  private static SSLSocket openSocket(TestServer server, X509Bundle certificate) throws Exception {
    return connectSocket(server, createContext(certificate));
  }

  private static SSLContext createContext(X509Bundle certificate) throws Exception {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(
        getKeyManagers(certificate), new TrustManager[] {AUTHORITY.toTrustManager()}, null);
    return context;
  }

  /** Offers the protocols that curl and browsers do. */
  private static SSLSocket connectSocket(TestServer server, SSLContext context) throws IOException {
    SSLSocket socket =
        (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", server.port);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2", "http/1.1"});
    socket.setSSLParameters(parameters);
    return socket;
  }

  private static Status.Code callGrpc(TestServer server, X509Bundle certificate) throws Exception {
    TlsChannelCredentials.Builder credentials =
        TlsChannelCredentials.newBuilder().trustManager(AUTHORITY.toTrustManager());
    if (certificate != null) {
      credentials.keyManager(getKeyManagers(certificate));
    }
    return new GrpcCall<>(server.openChannel(credentials.build()), WaylineGrpc.getExchangeMethod())
        .sendLast(GrpcTest.createReadBatch(1))
        .awaitStatus();
  }

  private static Object callPeer(TestServer server, SecurityConfig security) throws Exception {
    try (TestPeer peer = new TestPeer(security)) {
      return peer.callPeer(server.getAddress(), ByteString.EMPTY);
    }
  }

  private static KeyManager[] getKeyManagers(X509Bundle certificate) throws Exception {
    return certificate == null ? null : certificate.toKeyManagerFactory().getKeyManagers();
  }

  private static X509Bundle issueCertificate(X509Bundle authority) throws Exception {
    return new CertificateBuilder()
        .subject("CN=wayline")
        .addSanIpAddress("127.0.0.1")
        .addSanDnsName("wayline.test")
        .buildIssuedBy(authority);
  }

  /** Both authorities have one subject, so that clients do present the untrusted certificate. */
  private static X509Bundle createAuthority() {
    return Assertions.assertDoesNotThrow(
        new CertificateBuilder().subject("CN=authority").setIsCertificateAuthority(true)
            ::buildSelfSigned);
  }
}
