package dev.wayline.backup;

import com.google.protobuf.ByteString;
import dev.wayline.core.node.BucketRecovery;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.proto.Format;
import java.util.function.UnaryOperator;

/**
 * The format of a bucket that a recovery has taken out of service. The command can pause until
 * another recovery has put the bucket in service again, and must then repair nothing. So it reads
 * the roots, calls {@link #checkClosed}, and replaces each only if it is still the one that it
 * read.
 */
record ClosedBucket(BlockingStore store, Format format) {
  /** Throws {@link BackupException} if another recovery has finished. */
  void checkClosed() {
    replaceFormat(stored -> stored);
  }

  /** As {@link #checkClosed}, and changes the format in the same CAS. */
  void replaceFormat(UnaryOperator<Format> update) {
    // Only the CAS proves the ID, because a stale read can show an earlier one.
    ByteString body = store.replaceObject(ObjectNames.FORMAT, stored -> updateOwn(stored, update));
    if (decodeFormat(body).getBucketId() != format.getBucketId()) {
      throw new BackupException(BucketRecovery.SUPERSEDED_MESSAGE);
    }
  }

  private ByteString updateOwn(ByteString body, UnaryOperator<Format> update) {
    Format stored = decodeFormat(body);
    return stored.getBucketId() == format.getBucketId()
        ? Envelope.encodeObject(Envelope.Kind.FORMAT, update.apply(stored))
        : body;
  }

  private static Format decodeFormat(ByteString body) {
    return BlockingStore.decodeObject(
        ObjectNames.FORMAT, body, Envelope.Kind.FORMAT, Format.parser());
  }
}
