package dev.wayline.store.s3;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.store.http.HttpObjectStore;
import dev.wayline.store.http.HttpRequest.Header;
import java.util.Base64;
import java.util.List;

/**
 * The checksums with which one endpoint detects a damaged upload. All loops share an instance.
 *
 * <p>MD5 is over ten times slower than CRC32C, but Ceph and SeaweedFS verify nothing else. See
 * journal/decisions/upload-checksums.md.
 */
final class UploadChecksums {
  private volatile boolean needsMd5;

  UploadChecksums(boolean needsMd5) {
    this.needsMd5 = needsMd5;
  }

  static Header createCrc32cHeader(ByteString body) {
    return createHeader("x-amz-checksum-crc32c", Ints.toByteArray(Digests.computeCrc32c(body)));
  }

  void addHeaders(ByteString body, List<Header> headers) {
    headers.add(createCrc32cHeader(body));
    if (needsMd5) {
      headers.add(HttpObjectStore.createMd5Header(body));
    }
  }

  boolean needsMd5() {
    return needsMd5;
  }

  /** The endpoint must have proved that it verifies CRC32C. */
  void omitMd5() {
    needsMd5 = false;
  }

  private static Header createHeader(String name, byte[] value) {
    return new Header(name, Base64.getEncoder().encodeToString(value));
  }
}
