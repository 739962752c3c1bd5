package dev.wayline.core.node;

import dev.wayline.core.migration.BucketMigration;
import dev.wayline.core.migration.stored.OldFormats;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Format;
import java.util.function.Consumer;

/** Reads the format for a starting server, and first migrates a bucket that needs it. */
final class BucketOpener {
  private final BucketFormat bucket;
  private final BucketMigration migration;
  private final Consumer<Format> onOpen;

  BucketOpener(Storage storage, BucketFormat bucket, Consumer<Format> onOpen) {
    this.bucket = bucket;
    this.migration = new BucketMigration(storage, this::openBucket);
    this.onOpen = onOpen;
  }

  void openBucket() {
    bucket.readFormat(this::acceptFormat);
  }

  private void acceptFormat(Format format) {
    if (OldFormats.needsMigration(format)) {
      migration.closeBucket(format, migrated -> bucket.replaceFormat(migrated, this::acceptFormat));
    } else {
      onOpen.accept(format);
    }
  }
}
