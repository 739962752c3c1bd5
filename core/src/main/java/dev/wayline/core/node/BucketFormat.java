package dev.wayline.core.node;

import dev.wayline.core.async.Backoff;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.ObjectRepair;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.Format;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The object that identifies a bucket and fixes its layout. Only {@code wayline init} creates it: a
 * server that did would take a mistyped prefix or an emptied bucket for a new one, and grant held
 * keys again. Every method retries for as long as the store is unreachable.
 */
public final class BucketFormat {
  private static final Logger logger = LoggerFactory.getLogger(BucketFormat.class);

  /** A 404 may be stale. */
  private static final long NOT_FOUND_TIMEOUT_MILLIS = 30_000;

  private static final long REREAD_MILLIS = 200;
  private static final int MAX_DAMAGED_READ_COUNT = 10;
  private static final int ATTEMPTS_PER_WARNING = 10;

  private final Loop loop;
  private final ObjectStore store;
  private final Consumer<String> onRefused;
  private String tag = "";
  private int failureCount;
  private int conflictCount;
  private int notFoundCount;
  private int damagedReadCount;

  /** {@code onRefused} receives the reason why the bucket cannot be used, in place of a format. */
  public BucketFormat(Loop loop, ObjectStore store, Consumer<String> onRefused) {
    this.loop = loop;
    this.store = store;
    this.onRefused = onRefused;
  }

  public static Format buildFormat(long bucketId, Layout layout, int shardCount) {
    return Format.newBuilder()
        .setBucketId(bucketId)
        .setLayout(layout.toString())
        .setShardCount(layout == Layout.PACKED ? shardCount : 0)
        .setStorageVersion(Envelope.FORMAT_VERSION)
        .setFeatureLevel(FeatureLevel.LATEST)
        .setHasCompleteKeyIndex(true)
        .build();
  }

  /** Creates the object unless it exists, and reports the format that is stored. */
  public void createFormat(Layout layout, int shardCount, Consumer<Format> onFormat) {
    writeFormat(
        buildFormat(loop.getRandom().nextLong(), layout, shardCount),
        new IfAbsent(),
        onFormat,
        () -> readFormat(onFormat));
  }

  public void readFormat(Consumer<Format> onFormat) {
    Runnable retry = () -> readFormat(onFormat);
    store.get(
        ObjectNames.FORMAT,
        null,
        result -> {
          switch (result) {
            case Found found ->
                decodeFormat(
                    ObjectRepair.repairIfDamaged(ObjectNames.FORMAT, found), onFormat, retry);
            case NotFound _ -> retryNotFound(retry);
            case Failed failed -> retryFailure(failed, retry);
          }
        });
  }

  /**
   * Replaces the format that was last read, and reports the format that is stored. After a stale
   * read, that can be the earlier one again.
   */
  void replaceFormat(Format format, Consumer<Format> onFormat) {
    writeFormat(format, new IfMatch(tag), onFormat, () -> readFormat(onFormat));
  }

  /**
   * Reports the newest format, which a CAS of the same content proves. A tag that is a hash of the
   * content stays the same, so servers that start together do not conflict.
   */
  void confirmFormat(Consumer<Format> onFormat) {
    Runnable retry =
        () -> Backoff.scheduleRetry(loop, ++conflictCount, () -> confirmFormat(onFormat));
    readFormat(format -> writeFormat(format, new IfMatch(tag), onFormat, retry));
  }

  private void writeFormat(
      Format format, Precondition precondition, Consumer<Format> onFormat, Runnable onRejected) {
    store.put(
        ObjectNames.FORMAT,
        Envelope.encodeObject(Envelope.Kind.FORMAT, format),
        precondition,
        result -> {
          switch (result) {
            case Written _ -> onFormat.accept(format);
            case PreconditionFailed _ -> onRejected.run();
            case Failed failed ->
                retryFailure(failed, () -> writeFormat(format, precondition, onFormat, onRejected));
          }
        });
  }

  private void decodeFormat(Found found, Consumer<Format> onFormat, Runnable retry) {
    try {
      if (Envelope.decodeObject(found.body()).kind() == Envelope.Kind.BACKUP) {
        throw new CorruptObjectException(
            "it belongs to a backup or an unfinished restore; run `wayline restore`");
      }
      Format format = Envelope.decodeObject(found.body(), Envelope.Kind.FORMAT, Format.parser());
      tag = found.tag();
      notFoundCount = 0;
      damagedReadCount = 0;
      onFormat.accept(format);
    } catch (CorruptObjectException e) {
      if (++damagedReadCount < MAX_DAMAGED_READ_COUNT) {
        loop.schedule(REREAD_MILLIS, retry);
      } else {
        onRefused.accept("The bucket's format object cannot be used: " + e.getMessage());
      }
    }
  }

  private void retryNotFound(Runnable retry) {
    if (++notFoundCount * REREAD_MILLIS > NOT_FOUND_TIMEOUT_MILLIS) {
      onRefused.accept(
          "The prefix has no format object. Check --store and --store-endpoint; if the bucket is new, run `wayline init` first");
      return;
    }
    if (notFoundCount == ATTEMPTS_PER_WARNING) {
      logger.warn("Waiting for the format object, which `wayline init` creates");
    }
    loop.schedule(REREAD_MILLIS, retry);
  }

  private void retryFailure(Failed failed, Runnable retry) {
    if (failureCount++ % ATTEMPTS_PER_WARNING == 0) {
      logger.warn("Waiting for the store: {}", failed.reason());
    }
    Backoff.scheduleRetry(loop, failureCount, retry);
  }
}
