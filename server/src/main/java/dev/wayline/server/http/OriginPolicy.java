package dev.wayline.server.http;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.server.security.RefusedException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;

/**
 * Refuses requests that a browser sends for a page of another origin. Bodies need no content type,
 * so no CORS preflight would stop them.
 *
 * @param requiresLocalHost whether Host must be a name that DNS cannot rebind. A rebound name makes
 *     a foreign page same-origin, which matters where loopback is the only protection.
 */
record OriginPolicy(boolean requiresLocalHost) {
  private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");

  void checkRequest(HttpHeaders headers) throws RefusedException {
    String host = headers.get(HttpHeaderNames.HOST, "localhost");
    if (requiresLocalHost && !isLocalHost(host)) {
      throw new RefusedException(
          FailureCode.PERMISSION_DENIED,
          "Host '"
              + RefusedException.abbreviateText(host)
              + "' is refused by a server without authentication. Use localhost or an IP address.");
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    String site = headers.get(FETCH_SITE, "none");
    boolean originMatches =
        origin == null
            || origin.equalsIgnoreCase("http://" + host)
            || origin.equalsIgnoreCase("https://" + host);
    if (!originMatches || !(site.equals("none") || site.equals("same-origin"))) {
      throw new RefusedException(
          FailureCode.PERMISSION_DENIED, "Requests from a web page of another origin are refused.");
    }
  }

  private static boolean isLocalHost(String hostHeader) {
    try {
      String host = HostAndPort.fromString(hostHeader).getHost();
      return host.equalsIgnoreCase("localhost") || InetAddresses.isInetAddress(host);
    } catch (IllegalArgumentException exception) {
      return false;
    }
  }
}
