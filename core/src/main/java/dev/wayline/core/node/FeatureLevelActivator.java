package dev.wayline.core.node;

import dev.wayline.core.async.Backoff;
import dev.wayline.core.cluster.membership.Membership;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.proto.Format;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Activates the feature level on which the member list has agreed, by storing it in {@code format}.
 * A server resets the level of a damaged member list, but never that of the format.
 */
final class FeatureLevelActivator {
  private static final Logger logger = LoggerFactory.getLogger(FeatureLevelActivator.class);

  /**
   * An older server that was dropped for its silence exits at its next read of the member list.
   * Until then, it would report the roots of the new level as corrupted.
   */
  private static final long ACTIVATION_DELAY_MILLIS = Membership.MEMBERS_REFRESH_MILLIS + 5000;

  private final Loop loop;
  private final FeatureLevel featureLevel;
  private final BucketFormat bucket;
  private final Consumer<String> onRefused;
  private boolean isActivating;

  FeatureLevelActivator(Storage storage, ObjectStore store, Consumer<String> onRefused) {
    this.loop = storage.loop();
    this.featureLevel = storage.featureLevel();
    this.bucket = new BucketFormat(loop, store, this::abandonActivation);
    this.onRefused = onRefused;
  }

  /** Activates the level of {@code format}, or refuses the bucket and returns false. */
  boolean tryAdoptLevel(Format format) {
    boolean isSupported = featureLevel.tryActivate(format.getFeatureLevel());
    if (!isSupported) {
      onRefused.accept(featureLevel.describeUnsupported(format.getFeatureLevel()));
    }
    return isSupported;
  }

  void scheduleActivation(long bucketId, int level, boolean haveOlderServersStopped) {
    if (!isActivating && !featureLevel.isActive(level)) {
      isActivating = true;
      loop.schedule(
          haveOlderServersStopped ? 0 : ACTIVATION_DELAY_MILLIS,
          () -> bucket.readFormat(format -> storeLevel(format, bucketId, level, 0)));
    }
  }

  private void storeLevel(Format format, long bucketId, int level, int conflictCount) {
    if (format.getBucketId() != bucketId) {
      abandonActivation("The format has another bucket ID");
    } else if (format.getFeatureLevel() >= level) {
      isActivating = false;
      var _ = tryAdoptLevel(format);
    } else {
      Backoff.scheduleRetry(
          loop,
          conflictCount,
          () ->
              bucket.replaceFormat(
                  format.toBuilder().setFeatureLevel(level).build(),
                  stored -> storeLevel(stored, bucketId, level, conflictCount + 1)));
    }
  }

  /** The next read of the member list starts another activation. */
  private void abandonActivation(String reason) {
    logger.warn("The feature level was not raised: {}", reason);
    isActivating = false;
  }
}
