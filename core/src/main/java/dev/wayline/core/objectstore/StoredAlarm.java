package dev.wayline.core.objectstore;

import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.Alarm;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** The object that takes every generation of a bucket below a minimum out of service. */
public final class StoredAlarm {
  private final StoreClient store;

  /** A version of the object; {@code minGeneration} is 0 if there is none. */
  record Reading(int minGeneration, Precondition precondition) {}

  public StoredAlarm(StoreClient store) {
    this.store = store;
  }

  /** Raises the minimum to at least {@code minGeneration}, and reports the one that is stored. */
  public void raiseAlarm(int minGeneration, IntConsumer onStored) {
    raiseAlarm(minGeneration, onStored, 1);
  }

  private void raiseAlarm(int minGeneration, IntConsumer onStored, int attemptCount) {
    readAlarm(
        reading -> {
          if (reading.minGeneration >= minGeneration) {
            onStored.accept(reading.minGeneration);
            return;
          }
          Alarm alarm = Alarm.newBuilder().setMinGeneration(minGeneration).build();
          store.putObject(
              ObjectNames.ALARM,
              Envelope.encodeObject(Envelope.Kind.ALARM, alarm),
              reading.precondition,
              Priority.CONTROL,
              (result, _) -> {
                if (result instanceof Written) {
                  onStored.accept(minGeneration);
                } else {
                  Backoff.scheduleRetry(
                      store.loop,
                      attemptCount,
                      () -> raiseAlarm(minGeneration, onStored, attemptCount + 1));
                }
                return true;
              });
        });
  }

  StoreRequest<GetResult> readAlarm(Consumer<Reading> onReading) {
    return store.getObject(
        ObjectNames.ALARM,
        Priority.CONTROL,
        (result, _) -> {
          if (result instanceof Failed) {
            return false;
          }
          onReading.accept(
              result instanceof Found found
                  ? new Reading(decodeMinGeneration(found), new IfMatch(found.tag()))
                  : new Reading(0, new IfAbsent()));
          return true;
        });
  }

  private int decodeMinGeneration(Found found) {
    try {
      return Envelope.decodeObject(found.body(), Envelope.Kind.ALARM, Alarm.parser())
          .getMinGeneration();
    } catch (CorruptObjectException e) {
      store.reportCorruption(ObjectNames.ALARM, e.getMessage());
      return 1; // No alarm has a lower one.
    }
  }
}
