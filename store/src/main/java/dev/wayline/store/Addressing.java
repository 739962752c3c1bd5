package dev.wayline.store;

/**
 * Which host name serves a bucket.
 *
 * @param usesFips selects Amazon S3's FIPS endpoint
 * @param usesDualStack selects Amazon S3's endpoint for IPv4 and IPv6
 * @param usesVirtualHost puts the bucket's name before the host name of a custom endpoint
 */
public record Addressing(boolean usesFips, boolean usesDualStack, boolean usesVirtualHost) {
  public static final Addressing DEFAULT = new Addressing(false, false, false);
}
