package dev.wayline.server.security;

import java.util.Locale;

/** What a token may do inside its prefixes. Each level includes the earlier ones. */
public enum Rights {
  READ,
  WRITE,
  ADMIN;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
