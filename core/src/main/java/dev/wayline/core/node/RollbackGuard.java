package dev.wayline.core.node;

import dev.wayline.core.objectstore.RollbackDetector;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.StoredAlarm;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.proto.Format;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's response to its {@link RollbackDetector}. A starting server exits. A running one stays
 * up to tell its clients and its monitoring, and exits once the bucket has been recovered.
 */
final class RollbackGuard {
  private static final Logger logger = LoggerFactory.getLogger(RollbackGuard.class);
  private static final long POLL_MILLIS = 2000;

  private final Storage storage;
  private final ObjectStore store;
  private final Runnable stopServing;
  private final Consumer<String> onRefused;
  private boolean isOpen;

  RollbackGuard(
      Storage storage, ObjectStore store, Runnable stopServing, Consumer<String> onRefused) {
    this.storage = storage;
    this.store = store;
    this.stopServing = stopServing;
    this.onRefused = onRefused;
  }

  /** Runs {@code onOpen} once the bucket of {@code format} is watched and has no alarm. */
  void watchBucket(Format format, Runnable onOpen) {
    getDetector()
        .start(
            storage,
            store,
            format.getGeneration(),
            // The bucket may have been emptied or replaced before it had the witnesses.
            () ->
                new BucketFormat(storage.loop(), store, onRefused)
                    .readFormat(current -> openIfUnchanged(format, current, onOpen)),
            () -> handleAlarm(format));
  }

  private void openIfUnchanged(Format format, Format current, Runnable onOpen) {
    if (current.getBucketId() != format.getBucketId()) {
      onRefused.accept("The bucket was replaced while this server started; start it again");
    } else if (!getDetector().isAlarmed()) {
      isOpen = true;
      onOpen.run();
    }
  }

  private void handleAlarm(Format format) {
    if (isOpen) {
      logger.error(RollbackDetector.ALARM_MESSAGE);
      stopServing.run();
      awaitRecovery(format);
    } else {
      storeAlarm(format, () -> onRefused.accept(RollbackDetector.ALARM_MESSAGE));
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
    new StoredAlarm(storage.store()).raiseAlarm(format.getGeneration() + 1, _ -> onStored.run());
  }

  private RollbackDetector getDetector() {
    return storage.store().getRollbackDetector();
  }
}
