package dev.wayline.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * How a server protects its port.
 *
 * @param peerKey the key that servers prove to each other
 * @param tls null for plain text
 */
public record SecurityConfig(Authenticator authenticator, SecretKey peerKey, @Nullable Tls tls) {
  public static final SecurityConfig DISABLED =
      new SecurityConfig(Authenticator.DISABLED, derivePeerKey(""), null);

  /** Derives {@link #peerKey} from {@code secret}, which is empty on a server that has none. */
  public static SecretKey derivePeerKey(String secret) {
    return new SecretKeySpec(("wayline-peer:" + secret).getBytes(UTF_8), "HmacSHA256");
  }
}
