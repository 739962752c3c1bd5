package dev.wayline.server.security;

import dev.wayline.core.port.CallerScope;
import java.util.List;

/** An authenticated caller. {@code name} is the token's label, never its secret. */
public record Principal(
    String name, Rights rights, List<String> keyPrefixes, List<String> queuePrefixes) {
  /** The caller on a server that has no token file. */
  public static final Principal UNRESTRICTED =
      new Principal("unrestricted", Rights.ADMIN, List.of(""), List.of(""));

  public boolean coversKey(String key) {
    return getScope().coversKey(key);
  }

  public boolean coversQueue(String queue) {
    return getScope().coversQueue(queue);
  }

  public CallerScope getScope() {
    return new CallerScope(keyPrefixes, queuePrefixes);
  }
}
