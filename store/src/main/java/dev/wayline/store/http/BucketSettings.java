package dev.wayline.store.http;

import java.util.List;

/**
 * What responses to ordinary requests show about a bucket, which needs no further permission.
 *
 * @param isUnsynced whether the server is known to acknowledge a write before it is on disk
 * @param keepsVersions whether an overwritten object stays stored
 * @param warnings about settings that only cost money
 */
public record BucketSettings(boolean isUnsynced, boolean keepsVersions, List<String> warnings) {
  public static final BucketSettings DEFAULT = new BucketSettings(false, false, List.of());
}
