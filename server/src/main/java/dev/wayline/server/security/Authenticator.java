package dev.wayline.server.security;

import dev.wayline.api.v1.FailureCode;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the caller of a request. A missing client certificate is refused here and not in the
 * TLS handshake, so that health checks work without one.
 *
 * @param tokens null when requests need no bearer token
 */
public record Authenticator(@Nullable Supplier<TokenFile> tokens, boolean requiresCertificate) {
  public static final Authenticator DISABLED = new Authenticator(null, false);

  private static final String SCHEME = "Bearer ";

  public boolean isEnabled() {
    return tokens != null || requiresCertificate;
  }

  /** Returns an object whose identity changes whenever the tokens do. */
  public Object getVersion() {
    return tokens == null ? this : tokens.get();
  }

  /** Returns the caller that the {@code authorization} header identifies. */
  public Principal authenticateCaller(@Nullable String authorization, boolean hasCertificate)
      throws RefusedException {
    if (requiresCertificate && !hasCertificate) {
      throw new RefusedException(
          FailureCode.UNAUTHENTICATED, "This server requires a TLS client certificate.");
    }
    if (tokens == null) {
      return Principal.UNRESTRICTED;
    }
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new RefusedException(
          FailureCode.UNAUTHENTICATED,
          "This server requires the header 'Authorization: Bearer TOKEN'.");
    }
    Principal principal =
        tokens.get().findPrincipal(authorization.substring(SCHEME.length()).strip());
    if (principal == null) {
      throw new RefusedException(
          FailureCode.UNAUTHENTICATED, "The bearer token is not in this server's token file.");
    }
    return principal;
  }
}
