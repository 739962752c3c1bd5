package dev.wayline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.wayline.server.connection.ClientConnection;
import dev.wayline.server.gateway.Caller;
import dev.wayline.server.security.Authenticator;
import dev.wayline.server.security.RefusedException;
import dev.wayline.server.security.Tls;
import java.security.MessageDigest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Identifies the callers of one connection, and remembers the last one until the tokens change. */
final class ConnectionCaller {
  /** A longer header is not kept, because the connection's memory does not count it. */
  private static final int MAX_KEPT_BYTES = 256;

  private final Authenticator authenticator;
  private final ClientConnection connection;
  private final boolean hasCertificate;
  private @Nullable Caller lastCaller;
  private @Nullable Object lastVersion;
  private byte[] lastHeader = {};

  ConnectionCaller(Authenticator authenticator, ClientConnection connection) {
    this.authenticator = authenticator;
    this.connection = connection;
    this.hasCertificate = Tls.hasVerifiedCertificate(connection.getChannel());
  }

  @SuppressWarnings("ReferenceEquality")
  Caller authenticateCaller(@Nullable String authorization) throws RefusedException {
    Object version = authenticator.getVersion();
    byte[] header = Objects.requireNonNullElse(authorization, "").getBytes(UTF_8);
    // A proxy shares a connection among clients, so the comparison takes constant time.
    if (lastCaller != null && lastVersion == version && MessageDigest.isEqual(header, lastHeader)) {
      return lastCaller;
    }
    Caller caller =
        new Caller(authenticator.authenticateCaller(authorization, hasCertificate), connection);
    if (header.length <= MAX_KEPT_BYTES) {
      lastCaller = caller;
      lastVersion = version;
      lastHeader = header;
    }
    return caller;
  }
}
