package dev.wayline.simulator.model;

import java.util.Locale;

/** How the store derives a version's tag. */
public enum TagKind {
  /** The hexadecimal MD5 of the body, so equal bodies have equal tags. */
  MD5,
  /** A random value. */
  OPAQUE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
