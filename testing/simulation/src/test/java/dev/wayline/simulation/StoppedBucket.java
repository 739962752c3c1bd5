package dev.wayline.simulation;

import com.google.protobuf.ByteString;
import dev.wayline.backup.BucketBackup;
import dev.wayline.backup.BucketRestore;
import dev.wayline.backup.Progress;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.proto.Format;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.SimulatedStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Assertions;

/** A copy of a simulation's bucket, and the stores of its backup and of its restore. */
class StoppedBucket {
  final MemoryStore bucket = new MemoryStore();
  final MemoryStore backup = new MemoryStore();
  final MemoryStore restored = new MemoryStore();
  Instant wallTime = Instant.ofEpochMilli(Cluster.PRESENT_WALL_MILLIS);

  /** Kills the servers, and copies their bucket once no write is in flight. */
  static StoppedBucket stopServers(ScriptedCluster scripted) {
    scripted.cluster.killAllServers();
    scripted.scheduler.runForMillis(5_000);
    StoppedBucket stopped = new StoppedBucket();
    copyObjects(scripted.cluster, stopped.bucket.objects);
    return stopped;
  }

  /** Restarts the servers on a restore of their bucket. */
  static void convertBucket(ScriptedCluster scripted, int shardCount) {
    StoppedBucket stopped = stopServers(scripted);
    stopped.backUp();
    stopped.startServers(scripted, stopped.restore(shardCount));
  }

  static void copyObjects(Cluster cluster, Map<String, ByteString> destination) {
    SimulatedStore store = cluster.getStore();
    for (ObjectSummary object : store.listObjects("")) {
      destination.put(object.name(), ByteString.copyFrom(store.readObject(object.name())));
    }
  }

  Format getFormat() {
    return Assertions.assertDoesNotThrow(
        () ->
            Envelope.decodeObject(
                bucket.objects.get(ObjectNames.FORMAT), Envelope.Kind.FORMAT, Format.parser()));
  }

  void backUp() {
    try {
      new BucketBackup(bucket.toFutureStore(), backup.toFutureStore(), new Progress())
          .runBackup(getFormat(), Duration.ZERO);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  Format restore(int shardCount) {
    return restore(shardCount, 0);
  }

  Format restore(int shardCount, int minGeneration) {
    return new BucketRestore(
            backup.toFutureStore(), restored.toFutureStore(), new Progress(), () -> wallTime)
        .runRestore(shardCount, minGeneration);
  }

  void startServers(ScriptedCluster scripted, Format restoredFormat) {
    scripted.cluster.replaceBucket(restoredFormat, restored.objects);
    scripted.cluster.startAllServers();
    scripted.scheduler.runForMillis(10_000);
  }
}
