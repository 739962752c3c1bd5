package dev.wayline.core.rollback;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.objectstore.StoreRequest;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.Alarm;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** The object that takes every generation of a bucket below a minimum out of service. */
public final class StoredAlarm {
  /** Reported for a damaged object, which may have had any minimum. */
  private static final int UNKNOWN_GENERATION = Integer.MAX_VALUE;

  /** The object has about 14 bytes, so even damage in transit is sometimes the same three times. */
  private static final int MAX_DAMAGED_READ_COUNT = 4;

  private final StoreClient store;

  /** A version of the object; {@code minGeneration} is 0 if there is none. */
  private record Reading(int minGeneration, Precondition precondition) {
    int getKnownMinGeneration() {
      return minGeneration == UNKNOWN_GENERATION ? 0 : minGeneration;
    }
  }

  public StoredAlarm(StoreClient store) {
    this.store = store;
  }

  /** Reports a lower bound of the minimum, because the read may be stale. */
  public StoreRequest<GetResult> readAlarm(IntConsumer onRead) {
    return readVersion(reading -> onRead.accept(reading.getKnownMinGeneration()));
  }

  /** Raises the minimum to at least {@code minGeneration}, and reports the one that is stored. */
  public void raiseAlarm(int minGeneration, IntConsumer onStored) {
    raiseAlarm(minGeneration, onStored, 1);
  }

  private void raiseAlarm(int minGeneration, IntConsumer onStored, int attemptCount) {
    Runnable retry =
        () ->
            Backoff.scheduleRetry(
                store.getLoop(),
                attemptCount,
                () -> raiseAlarm(minGeneration, onStored, attemptCount + 1));
    readVersion(
        reading ->
            writeVersion(
                Math.max(minGeneration, reading.getKnownMinGeneration()),
                reading.precondition,
                onStored,
                retry));
  }

  /** Reports the newest minimum, which a CAS of the same content proves. */
  public void confirmAlarm(IntConsumer onConfirmed) {
    confirmAlarm(onConfirmed, 1);
  }

  private void confirmAlarm(IntConsumer onConfirmed, int attemptCount) {
    Runnable retry =
        () ->
            Backoff.scheduleRetry(
                store.getLoop(), attemptCount, () -> confirmAlarm(onConfirmed, attemptCount + 1));
    // Another starting server may just have created the object. Its MD5 tag needs no fresh read.
    Runnable tryPredictedTag =
        () ->
            writeVersion(0, new IfMatch(Digests.computeMd5Hex(encodeAlarm(0))), onConfirmed, retry);
    readVersion(
        reading -> {
          if (reading.minGeneration == UNKNOWN_GENERATION) {
            onConfirmed.accept(UNKNOWN_GENERATION);
          } else {
            writeVersion(
                reading.minGeneration,
                reading.precondition,
                onConfirmed,
                reading.precondition instanceof IfAbsent ? tryPredictedTag : retry);
          }
        });
  }

  private void writeVersion(
      int minGeneration, Precondition precondition, IntConsumer onWritten, Runnable onFailure) {
    store.putObject(
        ObjectNames.ALARM,
        encodeAlarm(minGeneration),
        precondition,
        Priority.CONTROL,
        (result, _) -> {
          if (result instanceof Written) {
            onWritten.accept(minGeneration);
          } else {
            onFailure.run();
          }
          return true;
        });
  }

  private StoreRequest<GetResult> readVersion(Consumer<Reading> onReading) {
    AtomicInteger damagedReadCount = new AtomicInteger();
    return store.getObject(
        ObjectNames.ALARM,
        Priority.CONTROL,
        (result, _) -> {
          if (result instanceof Found found) {
            try {
              Alarm alarm =
                  Envelope.decodeObject(found.body(), Envelope.Kind.ALARM, Alarm.parser());
              onReading.accept(new Reading(alarm.getMinGeneration(), new IfMatch(found.tag())));
            } catch (CorruptObjectException e) {
              if (damagedReadCount.incrementAndGet() < MAX_DAMAGED_READ_COUNT) {
                return false;
              }
              store.reportCorruption(ObjectNames.ALARM, e.getMessage());
              onReading.accept(new Reading(UNKNOWN_GENERATION, new IfMatch(found.tag())));
            }
          } else if (result instanceof NotFound) {
            onReading.accept(new Reading(0, new IfAbsent()));
          }
          return !(result instanceof Failed);
        });
  }

  private static ByteString encodeAlarm(int minGeneration) {
    return Envelope.encodeObject(
        Envelope.Kind.ALARM, Alarm.newBuilder().setMinGeneration(minGeneration).build());
  }
}
