package dev.wayline.server.security;

import java.util.List;

/** An authenticated caller. {@code name} is the token's label, never its secret. */
public record Principal(
    String name, Rights rights, List<String> keyPrefixes, List<String> queuePrefixes) {
  /** The caller on a server that has no token file. */
  public static final Principal UNRESTRICTED =
      new Principal("unrestricted", Rights.ADMIN, List.of(""), List.of(""));

  public boolean coversKey(String key) {
    return startsWithAny(key, keyPrefixes);
  }

  public boolean coversQueue(String queue) {
    return startsWithAny(queue, queuePrefixes);
  }

  private static boolean startsWithAny(String text, List<String> prefixes) {
    for (String prefix : prefixes) {
      if (text.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }
}
