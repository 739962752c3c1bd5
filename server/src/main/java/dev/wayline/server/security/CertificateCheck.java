package dev.wayline.server.security;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.File;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.SSLException;

/**
 * Finds a certificate that no client could use, which the TLS library reports only in a handshake.
 */
final class CertificateCheck {
  private CertificateCheck() {}

  static void checkContext(SslContext context, File certificateFile, File keyFile)
      throws SSLException {
    // The handshake is in memory. It verifies the key's signature, whoever the issuer is.
    SslHandler handler =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    EmbeddedChannel client = new EmbeddedChannel(handler);
    try {
      while (!client.outboundMessages().isEmpty()) {
        transferOutput(client, server);
        transferOutput(server, client);
      }
      var certificate = (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
      Instant expiry = certificate.getNotAfter().toInstant();
      if (expiry.isBefore(Instant.now())) {
        throw new SSLException(certificateFile + " expired at " + expiry);
      }
    } catch (DecoderException exception) {
      throw new SSLException(
          "%s is not the key of %s (%s)"
              .formatted(keyFile, certificateFile, Throwables.getRootCause(exception).getMessage()),
          exception);
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static void transferOutput(EmbeddedChannel sender, EmbeddedChannel receiver) {
    while (sender.readOutbound() instanceof ByteBuf bytes) {
      receiver.writeInbound(bytes);
    }
  }
}
