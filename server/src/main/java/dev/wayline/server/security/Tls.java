package dev.wayline.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Range;
import com.google.common.net.HostAndPort;
import dev.wayline.api.CredentialFiles;
import dev.wayline.api.ReloadingValue;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.AttributeKey;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TLS for the listener and for connections to other servers, both with one certificate. */
public final class Tls {
  private static final Logger LOGGER = LoggerFactory.getLogger(Tls.class);

  /** As for Netty, a file can have other blocks too, which the JDK's parser would refuse. */
  private static final Pattern PEM_CERTIFICATE =
      Pattern.compile("BEGIN [^-]*CERTIFICATE[^-]*-+([^-]+)-+END");

  private static final AttributeKey<X509TrustManager> TRUST_MANAGER =
      AttributeKey.valueOf(Tls.class, "trustManager");

  private final Supplier<Contexts> contexts;
  private final @Nullable String peerName;

  private record Contexts(ServerContexts server, SslContext peer) {}

  /** Only {@code tls13} has the shared key of {@link SessionTickets}. */
  private record ServerContexts(
      SslContext tls13, SslContext anyVersion, @Nullable X509TrustManager trustManager) {}

  /**
   * Loads PEM files. Changes to them apply to later connections.
   *
   * @param authorityFile the issuers of peers' and clients' certificates; when null, peers are
   *     verified with the JDK's trust store
   * @param peerName the name in peers' certificates; when null, the host of each peer's address
   */
  public Tls(
      File certificateFile,
      File keyFile,
      @Nullable File authorityFile,
      boolean requestsClientCertificate,
      @Nullable String peerName)
      throws IOException {
    checkArgument(
        authorityFile != null || !requestsClientCertificate,
        "requestsClientCertificate requires authorityFile");
    this.peerName = peerName;
    List<Path> files =
        Stream.concat(Stream.of(certificateFile, keyFile), Stream.ofNullable(authorityFile))
            .map(File::toPath)
            .toList();
    this.contexts =
        new ReloadingValue<>(
            files,
            () -> loadContexts(certificateFile, keyFile, authorityFile, requestsClientCertificate),
            failure -> LOGGER.error("Keeping the previous TLS files: {}", failure.getMessage()));
  }

  private Tls(Contexts fixedContexts) {
    this.contexts = () -> fixedContexts;
    this.peerName = null;
  }

  /**
   * Returns TLS with this certificate for servers in this process that call each other on loopback.
   * They verify no certificate, because it need not name that address.
   */
  public Tls createLoopbackCopy() throws IOException {
    SslContext peer =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
    return new Tls(new Contexts(contexts.get().server, peer));
  }

  private static Contexts loadContexts(
      File certificateFile,
      File keyFile,
      @Nullable File authorityFile,
      boolean requestsClientCertificate)
      throws IOException {
    // Each file is read once, so that the ticket key belongs to the same version as the contexts.
    byte[] certificate = readPem(certificateFile);
    byte[] key = readPem(keyFile);
    byte[] authority = authorityFile == null ? new byte[0] : readPem(authorityFile);
    SslContextBuilder serverBuilder;
    SslContextBuilder peerBuilder = SslContextBuilder.forClient();
    try {
      serverBuilder =
          SslContextBuilder.forServer(
              new ByteArrayInputStream(certificate), new ByteArrayInputStream(key));
      peerBuilder.keyManager(new ByteArrayInputStream(certificate), new ByteArrayInputStream(key));
    } catch (IllegalArgumentException exception) {
      throw new IOException(
          exception.getCause() instanceof CertificateException
              ? certificateFile + " has no valid certificate"
              : keyFile + " has no valid private key",
          exception);
    }
    X509TrustManager trustManager = null;
    try {
      if (authorityFile != null) {
        serverBuilder.trustManager(new ByteArrayInputStream(authority));
        // Without one, no connection pays for the exception that reports a missing certificate.
        trustManager = requestsClientCertificate ? createTrustManager(authority) : null;
        peerBuilder.trustManager(new ByteArrayInputStream(authority));
      }
    } catch (IllegalArgumentException | GeneralSecurityException exception) {
      throw new IOException(authorityFile + " has no valid certificate", exception);
    }
    SslContext server =
        serverBuilder
            .clientAuth(requestsClientCertificate ? ClientAuth.OPTIONAL : ClientAuth.NONE)
            // By default, Netty compresses the same certificate again in every full handshake.
            .option(
                OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                OpenSslCertificateCompressionConfig.newBuilder().build())
            // HTTP/2 carries only gRPC, whose clients offer nothing else. curl and browsers offer
            // both.
            .applicationProtocolConfig(
                new ApplicationProtocolConfig(
                    ApplicationProtocolConfig.Protocol.ALPN,
                    ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                    ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                    ApplicationProtocolNames.HTTP_1_1,
                    ApplicationProtocolNames.HTTP_2))
            .build();
    CertificateCheck.checkContext(server, certificateFile, keyFile);
    SslContext tls13 = serverBuilder.protocols(SslProtocols.TLS_v1_3).build();
    byte[] clientAuthentication = {(byte) (requestsClientCertificate ? 1 : 0)};
    SessionTickets.deriveKey(tls13, key, List.of(certificate, authority, clientAuthentication));
    SslContext peer = peerBuilder.endpointIdentificationAlgorithm("HTTPS").build();
    return new Contexts(new ServerContexts(tls13, server, trustManager), peer);
  }

  private static X509TrustManager createTrustManager(byte[] authority)
      throws GeneralSecurityException, IOException {
    KeyStore issuers = KeyStore.getInstance(KeyStore.getDefaultType());
    issuers.load(null, null);
    Matcher blocks = PEM_CERTIFICATE.matcher(new String(authority, ISO_8859_1));
    while (blocks.find()) {
      var encoded = new ByteArrayInputStream(Base64.getMimeDecoder().decode(blocks.group(1)));
      issuers.setCertificateEntry(
          Integer.toString(issuers.size()),
          CertificateFactory.getInstance("X.509").generateCertificate(encoded));
    }
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(issuers);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  private static byte[] readPem(File file) throws IOException {
    return CredentialFiles.readPem(file.toPath()).readAllBytes();
  }

  public SslHandler createServerHandler(Channel channel, ByteBuf firstRecord) {
    ServerContexts server = contexts.get().server;
    SslContext context = SessionTickets.offersTls13(firstRecord) ? server.tls13 : server.anyVersion;
    channel.attr(TRUST_MANAGER).set(server.trustManager);
    return context.newHandler(channel.alloc());
  }

  public SslHandler createPeerHandler(Channel channel, HostAndPort address) {
    return contexts
        .get()
        .peer
        .newHandler(
            channel.alloc(), peerName != null ? peerName : address.getHost(), address.getPort());
  }

  /** Returns whether the remote side of {@code channel} has presented a trusted certificate. */
  public static boolean hasVerifiedCertificate(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    X509TrustManager trustManager = channel.attr(TRUST_MANAGER).get();
    if (handler == null || trustManager == null) {
      return false;
    }
    try {
      Certificate[] presented = handler.engine().getSession().getPeerCertificates();
      X509Certificate[] chain = Arrays.copyOf(presented, presented.length, X509Certificate[].class);
      // A resumed session has the chain of an earlier handshake.
      if (chain.length == 0 || !isCurrent(chain[0])) {
        return false;
      }
      // A chain can have an expired certificate that is not on its path to the authority.
      if (!Arrays.stream(chain).allMatch(Tls::isCurrent)) {
        trustManager.checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
      }
      return true;
    } catch (SSLPeerUnverifiedException | CertificateException exception) {
      return false;
    }
  }

  private static boolean isCurrent(X509Certificate certificate) {
    return Range.closed(
            certificate.getNotBefore().toInstant(), certificate.getNotAfter().toInstant())
        .contains(Instant.now());
  }
}
