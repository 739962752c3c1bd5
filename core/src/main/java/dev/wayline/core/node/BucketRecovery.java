package dev.wayline.core.node;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.clock.ClockChecks;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.migration.stored.OldFormats;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.objectstore.StoreGuard;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.proto.Format;
import dev.wayline.core.rollback.ServerFence;
import dev.wayline.core.rollback.StoredAlarm;
import dev.wayline.core.runtime.NumberFloors;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Puts a bucket that was rolled back or copied in service again. It stores an alarm, fences the
 * present generation's servers, and then gives the bucket a new ID and a higher generation. An
 * interrupted recovery leaves the bucket out of service, and can be repeated.
 */
public final class BucketRecovery {
  /** It keeps the floors below 2^53, which JSON readers represent exactly. */
  public static final int MAX_GENERATION = 8191;

  public static final String SUPERSEDED_MESSAGE =
      "Another `wayline recover` has finished since this one started, so this one has stopped";

  /**
   * That release knows no rollback marker, so only a starting server can find and fence its
   * servers.
   */
  private static final String LEGACY_MESSAGE =
      "The bucket was last served by release 0.1.0. Stop those servers and start one of this"
          + " release, which upgrades the bucket and exits; then repeat this command";

  private static final int MAX_EARLIER_ID_COUNT = 64;

  private final Loop loop;
  private final ObjectStore store;
  private final BucketFormat bucket;
  private final StoredAlarm alarm;
  private final ServerFence fence;
  private final Consumer<String> onRefused;
  private final long newBucketId;
  private int conflictCount;

  /** {@code onRefused} receives the reason why the bucket cannot be recovered. */
  public BucketRecovery(Loop loop, ObjectStore store, Consumer<String> onRefused) {
    this.loop = loop;
    this.store = store;
    this.bucket = new BucketFormat(loop, store, onRefused);
    StoreClient client = new StoreClient(loop, store, new Counters(), StoreGuard.NONE);
    this.alarm = new StoredAlarm(client);
    this.fence = new ServerFence(client, store.getEndpointCount());
    this.onRefused = onRefused;
    this.newBucketId = loop.getRandom().nextLong();
  }

  /** Takes the bucket out of service, and reports its format for {@link #reopenBucket}. */
  public void closeBucket(int minGeneration, Consumer<Format> onClosed) {
    bucket.confirmFormat(format -> raiseAlarm(format, minGeneration, _ -> onClosed.accept(format)));
  }

  /**
   * Keeps the bucket out of service for {@code waitMillis}, and then raises its generation. It
   * refuses if another recovery has replaced {@code closed}, whose servers it would stop.
   */
  public void reopenBucket(
      Format closed, int minGeneration, long waitMillis, Consumer<Format> onRecovered) {
    confirmBucketId(
        closed,
        format ->
            raiseAlarm(
                format,
                minGeneration,
                generation ->
                    loop.schedule(
                        waitMillis, () -> raiseGeneration(format, generation, onRecovered))));
  }

  private void confirmBucketId(Format expected, Consumer<Format> onConfirmed) {
    bucket.confirmFormat(
        format -> {
          if (format.getBucketId() == expected.getBucketId()) {
            onConfirmed.accept(format);
          } else {
            onRefused.accept(SUPERSEDED_MESSAGE);
          }
        });
  }

  /** Runs both steps, for a bucket whose roots need no check between them. */
  public void recoverBucket(int minGeneration, long waitMillis, Consumer<Format> onRecovered) {
    bucket.confirmFormat(format -> reopenBucket(format, minGeneration, waitMillis, onRecovered));
  }

  /** Reports the generation that may serve, once the servers are fenced. */
  private void raiseAlarm(Format format, int minGeneration, IntConsumer onFenced) {
    int nextGeneration =
        Ints.max(
            minGeneration,
            format.getGeneration() + 1,
            NumberFloors.computeMinGeneration(readWallMillis()));
    if (nextGeneration > MAX_GENERATION) {
      onRefused.accept("The bucket has used all of its " + MAX_GENERATION + " generations");
      return;
    }
    alarm.raiseAlarm(
        nextGeneration,
        generation -> {
          if (OldFormats.isFormat1(format)) {
            onRefused.accept(LEGACY_MESSAGE);
          } else {
            fence.fenceServers(
                writeFences -> confirmBucketId(format, _ -> writeFences.run()),
                () -> onFenced.accept(generation));
          }
        });
  }

  private long readWallMillis() {
    return ClockChecks.selectEarlierMillis(loop.getWallMillis(), store.getWallMillis());
  }

  private void raiseGeneration(Format format, int generation, Consumer<Format> onRecovered) {
    // The servers are fenced, so an old bucket needs no other migration. Only level 4 can store
    // the generation by which the groups that had not ended fail.
    Format.Builder recovered =
        OldFormats.migrateFormat(format).toBuilder()
            .setBucketId(newBucketId)
            .setGeneration(generation)
            .setFeatureLevel(Math.max(format.getFeatureLevel(), FeatureLevel.RELEASE_0_5))
            .setRecoveryGeneration(generation)
            .clearEarlierBucketIds()
            .addEarlierBucketIds(format.getBucketId())
            .addAllEarlierBucketIds(
                Iterables.limit(format.getEarlierBucketIdsList(), MAX_EARLIER_ID_COUNT - 1));
    recovered.setNumberOffset(NumberFloors.computeOffset(readWallMillis()));
    bucket.replaceFormat(
        recovered.build(),
        stored -> {
          if (stored.getBucketId() == newBucketId) {
            onRecovered.accept(stored);
          } else if (stored.getBucketId() == format.getBucketId()) {
            // The read is stale, or a starting server has changed the tag.
            Backoff.scheduleRetry(
                loop, ++conflictCount, () -> raiseGeneration(stored, generation, onRecovered));
          } else {
            resolveConflict(format, generation, onRecovered);
          }
        });
  }

  /** Another bucket ID is that of a later recovery, unless its read was stale. */
  private void resolveConflict(Format closed, int generation, Consumer<Format> onRecovered) {
    bucket.confirmFormat(
        stored -> {
          if (stored.getBucketId() == newBucketId) {
            onRecovered.accept(stored);
          } else if (stored.getBucketId() == closed.getBucketId()) {
            raiseGeneration(stored, generation, onRecovered);
          } else {
            onRefused.accept(SUPERSEDED_MESSAGE);
          }
        });
  }
}
