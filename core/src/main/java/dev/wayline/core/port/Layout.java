package dev.wayline.core.port;

import java.util.Locale;

/** How a bucket maps entities to objects. It is fixed when the bucket is initialized. */
public enum Layout {
  /** One root object for each key, and message bodies in item objects. */
  OBJECTS,
  /** Keys hashed into shared root objects, and small message bodies inline. */
  PACKED;

  /** Returns the layout whose {@link #toString} is {@code name}. */
  public static Layout parseName(String name) {
    return valueOf(name.toUpperCase(Locale.ROOT));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
