package dev.wayline.core.migration.stored;

import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Members.Member;

/** Tells which release before 0.4.0 wrote a bucket's format, or an entry of its member list. */
public final class OldFormats {
  /** The feature level of release 0.3.0, the first that stored the names of keys. */
  private static final int KEY_INDEX_LEVEL = 2;

  private OldFormats() {}

  /** Returns whether servers from before 0.4.0 may still use the bucket. */
  public static boolean needsMigration(Format format) {
    return isFormat1(format) || format.getFeatureLevel() < FeatureLevel.OLDEST;
  }

  /** Returns whether release 0.1.0 wrote {@code format}. */
  public static boolean isFormat1(Format format) {
    return format.getStorageVersion() < Envelope.FORMAT_VERSION;
  }

  public static boolean hasKeyIndex(Format format) {
    return format.getFeatureLevel() >= KEY_INDEX_LEVEL;
  }

  public static boolean writesKeyIndex(Member member) {
    return member.getMaxFeatureLevel() >= KEY_INDEX_LEVEL;
  }

  /** Returns a format that every release before 0.4.0 refuses. */
  public static Format migrateFormat(Format format) {
    return format.toBuilder()
        .setStorageVersion(Envelope.FORMAT_VERSION)
        .setFeatureLevel(Math.max(format.getFeatureLevel(), FeatureLevel.OLDEST))
        .build();
  }
}
