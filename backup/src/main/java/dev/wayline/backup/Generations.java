package dev.wayline.backup;

import com.google.protobuf.ByteString;
import dev.wayline.core.node.BucketRecovery;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.proto.Alarm;
import dev.wayline.core.proto.Format;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The stored lower bounds of a restore's generation: a bucket's alarm, and the counter with which a
 * backup gives each of its restores a higher one than the last.
 */
final class Generations {
  private static final String COUNTER_NAME = "next-generation";

  private Generations() {}

  /** Returns the lowest generation that the alarm allows, or 0 if it is absent or damaged. */
  static int confirmAlarm(BlockingStore bucket) {
    return decodeMinimum(
        ObjectNames.ALARM, bucket.confirmUnlessDamaged(ObjectNames.ALARM, encodeMinimum(0)));
  }

  /** Returns whether servers refuse the bucket, as they also do if its alarm is damaged. */
  static boolean hasAlarm(BlockingStore bucket, Format format) {
    try {
      ByteString alarm = bucket.confirmObject(ObjectNames.ALARM, encodeMinimum(0));
      return decodeMinimum(ObjectNames.ALARM, alarm) > format.getGeneration();
    } catch (BackupException e) {
      if (e.isDamage()) {
        return true;
      }
      throw e;
    }
  }

  /** Returns the next restore's lowest generation, which proves that the counter is writable. */
  static int confirmCounter(BlockingStore backup) {
    return decodeMinimum(COUNTER_NAME, backup.confirmObject(COUNTER_NAME, encodeMinimum(0)));
  }

  /** Returns a lower bound of what {@link #confirmCounter} would, or nothing if it is damaged. */
  static OptionalInt readCounter(BlockingStore backup) {
    try {
      Found found = backup.findObject(COUNTER_NAME);
      return OptionalInt.of(decodeMinimum(COUNTER_NAME, found == null ? null : found.body()));
    } catch (BackupException e) {
      if (e.isDamage()) {
        return OptionalInt.empty();
      }
      throw e;
    }
  }

  /** Returns a generation of at least {@code minGeneration}, above every earlier call's. */
  static int allocateGeneration(BlockingStore backup, int minGeneration) {
    ByteString counter =
        backup.updateObject(
            COUNTER_NAME,
            stored ->
                encodeMinimum(
                    checkRange(Math.max(minGeneration, decodeMinimum(COUNTER_NAME, stored))) + 1));
    return decodeMinimum(COUNTER_NAME, counter) - 1;
  }

  static int checkRange(int generation) {
    if (generation > BucketRecovery.MAX_GENERATION) {
      throw new BackupException(
          "The bucket has used all of its generations. If a restore with too high a --min-generation was never used, delete the backup's object "
              + COUNTER_NAME);
    }
    return generation;
  }

  private static ByteString encodeMinimum(int minGeneration) {
    return Envelope.encodeObject(
        Envelope.Kind.ALARM, Alarm.newBuilder().setMinGeneration(minGeneration).build());
  }

  private static int decodeMinimum(String name, @Nullable ByteString body) {
    return body == null
        ? 0
        : BlockingStore.decodeObject(name, body, Envelope.Kind.ALARM, Alarm.parser())
            .getMinGeneration();
  }
}
