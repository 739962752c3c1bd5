package dev.wayline.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import dev.wayline.api.CredentialFiles;
import dev.wayline.api.ReloadingValue;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TLS for the listener and for connections to other servers, both with one certificate. */
public final class Tls {
  private static final Logger LOGGER = LoggerFactory.getLogger(Tls.class);

  private final Supplier<Contexts> contexts;
  private final @Nullable String peerName;

  private record Contexts(ServerContexts server, SslContext peer) {}

  /** Only {@code tls13} has the shared key of {@link SessionTickets}. */
  private record ServerContexts(SslContext tls13, SslContext anyVersion) {}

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
    try {
      if (authorityFile != null) {
        serverBuilder.trustManager(new ByteArrayInputStream(authority));
        peerBuilder.trustManager(new ByteArrayInputStream(authority));
      }
    } catch (IllegalArgumentException exception) {
      throw new IOException(authorityFile + " has no valid certificate", exception);
    }
    SslContext server =
        serverBuilder
            .clientAuth(requestsClientCertificate ? ClientAuth.OPTIONAL : ClientAuth.NONE)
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
    return new Contexts(new ServerContexts(tls13, server), peer);
  }

  private static byte[] readPem(File file) throws IOException {
    return CredentialFiles.readPem(file.toPath()).readAllBytes();
  }

  public SslHandler createServerHandler(Channel channel, ByteBuf firstRecord) {
    ServerContexts server = contexts.get().server;
    SslContext context = SessionTickets.offersTls13(firstRecord) ? server.tls13 : server.anyVersion;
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
    if (handler == null) {
      return false;
    }
    try {
      Certificate[] chain = handler.engine().getSession().getPeerCertificates();
      if (chain.length > 0 && chain[0] instanceof X509Certificate certificate) {
        // A resumed session has the certificate of an earlier handshake.
        certificate.checkValidity();
        return true;
      }
      return false;
    } catch (SSLPeerUnverifiedException | CertificateException exception) {
      return false;
    }
  }
}
