package dev.wayline.store.s3;

/**
 * What the adapter must know of a bucket, besides its endpoints.
 *
 * @param prefix empty, or a path that ends with a slash
 * @param hasCustomEndpoint whether the server may be another than Amazon S3
 */
public record S3Bucket(
    String name, String prefix, String region, Encryption encryption, boolean hasCustomEndpoint) {
  boolean isDirectory() {
    return DirectoryBuckets.isDirectoryBucket(name);
  }
}
