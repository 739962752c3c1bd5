package dev.wayline.store.s3;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of S3 Express One Zone's buckets, which have the form {@code BASE--ZONE--x-s3}. */
public final class DirectoryBuckets {
  private static final String SUFFIX = "--x-s3";
  private static final Pattern NAME = Pattern.compile(".+--([a-z0-9]+(?:-[a-z0-9]+)+)" + SUFFIX);

  private DirectoryBuckets() {}

  /** Amazon reserves the suffix. */
  public static boolean isDirectoryBucket(String bucket) {
    return bucket.endsWith(SUFFIX);
  }

  /** Returns the ID of the bucket's zone, or throws {@link IllegalArgumentException}. */
  public static String parseZone(String bucket) {
    Matcher matcher = NAME.matcher(bucket);
    checkArgument(
        matcher.matches() && Addressing.isDnsLabel(bucket),
        "a directory bucket's name must have the form BASE--ZONE--x-s3, as in data--use1-az4--x-s3, got '%s'",
        bucket);
    return matcher.group(1);
  }
}
