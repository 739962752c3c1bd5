package dev.wayline.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** TLS for the listener and for connections to other servers, both with one certificate. */
public final class Tls {
  private final SslContext serverContext;
  private final SslContext peerContext;
  private final @Nullable String peerName;

  /**
   * Loads PEM files.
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
      throws SSLException {
    checkArgument(
        authorityFile != null || !requestsClientCertificate,
        "requestsClientCertificate requires authorityFile");
    this.peerName = peerName;
    this.serverContext =
        SslContextBuilder.forServer(certificateFile, keyFile)
            .trustManager(authorityFile)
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
    this.peerContext =
        SslContextBuilder.forClient()
            .keyManager(certificateFile, keyFile)
            .trustManager(authorityFile)
            .endpointIdentificationAlgorithm("HTTPS")
            .build();
  }

  public SslHandler createServerHandler(Channel channel) {
    return serverContext.newHandler(channel.alloc());
  }

  public SslHandler createPeerHandler(Channel channel, HostAndPort address) {
    return peerContext.newHandler(
        channel.alloc(), peerName != null ? peerName : address.getHost(), address.getPort());
  }

  /** Returns whether the remote side of {@code channel} has presented a trusted certificate. */
  public static boolean hasVerifiedCertificate(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    try {
      return handler != null && handler.engine().getSession().getPeerCertificates().length > 0;
    } catch (SSLPeerUnverifiedException exception) {
      return false;
    }
  }
}
