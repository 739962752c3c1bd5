package dev.wayline.core.node;

import dev.wayline.core.async.Join;
import dev.wayline.core.migration.stored.OldFormats;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.LocalState;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.proto.Format;
import dev.wayline.core.rollback.LocalEvidence;
import dev.wayline.core.rollback.ProcessLog;
import dev.wayline.core.rollback.RollbackDetector;
import dev.wayline.core.rollback.StoredAlarm;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's response to its {@link RollbackDetector}. A starting server exits. A running one stays
 * up to tell its clients and its monitoring, and exits once the bucket has been recovered.
 */
final class RollbackGuard {
  private static final Logger logger = LoggerFactory.getLogger(RollbackGuard.class);
  private static final long POLL_MILLIS = 2000;
  private static final String REPLACED_MESSAGE =
      "The bucket was replaced while this server started; start it again";

  private final Storage storage;
  private final ObjectStore store;
  private final RollbackDetector detector;
  private final Runnable stopServing;
  private final Consumer<String> onRefused;
  private final StoredAlarm alarm;
  private final LocalEvidence evidence;
  private boolean hasLostRecord;
  private @Nullable Format openFormat;
  private long detectionEndMillis;

  RollbackGuard(
      Storage storage,
      ObjectStore store,
      RollbackDetector detector,
      LocalState localState,
      Runnable stopServing,
      Consumer<String> onRefused) {
    this.storage = storage;
    this.store = store;
    this.detector = detector;
    this.stopServing = stopServing;
    this.onRefused = onRefused;
    this.evidence = new LocalEvidence(storage, localState, store.getEndpointCount());
    this.alarm = new StoredAlarm(storage.store());
  }

  /**
   * Passes the newest format to {@code onOpen}, once the bucket is watched and has no alarm. {@code
   * firstRead} may be stale, or its bucket may have been replaced before it had the rollback
   * markers.
   */
  void watchBucket(Format firstRead, Consumer<Format> onOpen) {
    Consumer<Format> onFormat =
        format -> {
          if (OldFormats.needsMigration(format)) {
            onRefused.accept(REPLACED_MESSAGE);
          } else if (format.getBucketId() == firstRead.getBucketId()) {
            verifyBucket(format, onOpen);
          } else {
            // The recovery that wrote this format may have fenced the new rollback markers.
            detector.checkRollbackMarkers(storage.loop(), () -> verifyBucket(format, onOpen));
          }
        };
    detector.start(storage, store, this::handleAlarm);
    // Only servers that ran before a rollback can detect it, and the bucket may not list them.
    detectionEndMillis = storage.loop().getMonotonicMillis() + RollbackDetector.DETECTION_MILLIS;
    Runnable confirmFormat =
        () -> new BucketFormat(storage.loop(), store, onRefused).confirmFormat(onFormat);
    Runnable onStep = Join.afterTwoCalls(confirmFormat);
    detector.checkRollbackMarkers(storage.loop(), onStep);
    // A recovery whose alarm this server does not see below finds this entry.
    new ProcessLog(storage.store())
        .appendProcess(storage.processClocks().getLocalProcessId(), onStep);
  }

  private void verifyBucket(Format format, Consumer<Format> onOpen) {
    evidence.verifyRecords(
        format, () -> handleLostRecord(format), () -> confirmAlarm(format, onOpen));
  }

  private void handleLostRecord(Format format) {
    if (hasLostRecord) {
      return;
    }
    hasLostRecord = true;
    logger.warn("The store lacks a write that a file in --state-directory records");
    if (openFormat != null) {
      detector.recordRollback();
      return;
    }
    // The store may also have lost recoveries, whose generations had higher tokens.
    int maxGeneration = Math.max(format.getGeneration(), evidence.getMaxGeneration());
    new BucketFormat(storage.loop(), store, onRefused)
        .confirmFormat(
            newest -> {
              if (newest.getBucketId() == format.getBucketId()) {
                alarm.raiseAlarm(
                    Math.min(maxGeneration + 1, BucketRecovery.MAX_GENERATION),
                    _ -> onRefused.accept(RollbackDetector.ALARM_MESSAGE));
              } else {
                onRefused.accept(REPLACED_MESSAGE);
              }
            });
  }

  private void confirmAlarm(Format format, Consumer<Format> onOpen) {
    long delayMillis = detectionEndMillis - storage.loop().getMonotonicMillis();
    if (delayMillis > 0) {
      storage.loop().schedule(delayMillis, () -> confirmAlarm(format, onOpen));
      return;
    }
    alarm.confirmAlarm(
        minGeneration -> {
          if (hasLostRecord) {
            return;
          }
          if (format.getGeneration() < minGeneration) {
            onRefused.accept(RollbackDetector.ALARM_MESSAGE);
          } else if (!detector.isAlarmed()) {
            openFormat = format;
            detector.setGeneration(format.getGeneration());
            detector.startPolling(storage.loop());
            detector.watchSequences(sequences -> evidence.saveRecord(format, sequences));
            onOpen.accept(format);
          }
        });
  }

  private void handleAlarm() {
    if (openFormat == null) {
      onRefused.accept(REPLACED_MESSAGE);
    } else {
      logger.error(RollbackDetector.ALARM_MESSAGE);
      stopServing.run();
      awaitRecovery(openFormat);
    }
  }

  /** Stores the alarm each time, because the store may go back again. */
  private void awaitRecovery(Format format) {
    Runnable repeat = () -> storage.loop().schedule(POLL_MILLIS, () -> awaitRecovery(format));
    Consumer<Format> onFormat =
        current -> {
          if (current.getGeneration() > format.getGeneration()) {
            onRefused.accept("The bucket has been recovered; start this server again");
          } else {
            repeat.run();
          }
        };
    storeAlarm(
        format,
        () -> new BucketFormat(storage.loop(), store, _ -> repeat.run()).readFormat(onFormat));
  }

  private void storeAlarm(Format format, Runnable onStored) {
    // A write at every poll would keep changing the tag that the recovery needs for its own CAS.
    alarm.readAlarm(
        minGeneration -> {
          if (minGeneration > format.getGeneration()) {
            onStored.run();
          } else {
            alarm.raiseAlarm(format.getGeneration() + 1, _ -> onStored.run());
          }
        });
  }
}
