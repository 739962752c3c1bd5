package dev.wayline.client;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * A TLS session that every server with the same certificate can resume. The TLS libraries cache it
 * under its {@code authority}, so a connection to another endpoint must give that one as its own.
 */
record ResumableSession(String authority, SSLSession session) {
  private static final int DNS_NAME_TYPE = 2;
  private static final int IP_ADDRESS_TYPE = 7;

  /** Returns null without TLS. */
  static @Nullable ResumableSession findSession(String authority, Attributes attributes) {
    SSLSession session = attributes.get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    return session == null ? null : new ResumableSession(authority, session);
  }

  /**
   * Returns whether the session's certificate names {@code host}, which then probably has the same
   * one. This is no verification: a full handshake still verifies the {@code authority}.
   */
  boolean coversHost(String host) {
    try {
      Collection<List<?>> names =
          ((X509Certificate) session.getPeerCertificates()[0]).getSubjectAlternativeNames();
      return names != null && names.stream().anyMatch(name -> matchesHost(name, host));
    } catch (SSLPeerUnverifiedException | CertificateParsingException e) {
      return false;
    }
  }

  private static boolean matchesHost(List<?> typeAndName, String host) {
    String name = String.valueOf(typeAndName.get(1));
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    if (address != null) {
      return typeAndName.get(0).equals(IP_ADDRESS_TYPE)
          && address.equals(NetUtil.createInetAddressFromIpAddressString(name));
    }
    return typeAndName.get(0).equals(DNS_NAME_TYPE)
        && (name.equalsIgnoreCase(host) || name.equalsIgnoreCase(host.replaceFirst("^[^.]+", "*")));
  }
}
