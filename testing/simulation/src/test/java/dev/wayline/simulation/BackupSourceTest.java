package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.port.Layout;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Backups of a bucket whose listings and reads are not current. */
final class BackupSourceTest {
  @Test
  void backupHasEveryKeyWithoutAListing() {
    ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
    ScriptedKeys keys = new ScriptedKeys(scripted);
    IntStream.range(0, 20).forEach(index -> keys.writeState("plain" + index, 100));
    scripted.enqueueMessages(IntStream.range(0, 20).mapToObj(index -> "task" + index).toList());
    // The partition's name log takes the later keys' names, and has them until its period ends.
    for (int index = 0; index < 20; index++) {
      assertThat(scripted.dequeueMessages(newDequeue(QUEUE))).hasSize(1);
    }
    StoppedBucket stopped = StoppedBucket.stopServers(scripted);
    stopped.bucket.listingFilter = _ -> false;

    assertRestoresAll(stopped, "/key/", 40);
  }

  @Test
  void backupHasClosedPartitionsWithoutAListing() {
    ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
    scripted.configureQueue(QueueSettings.newBuilder().setPartitions(1));
    scripted.configureQueue(QueueSettings.newBuilder().setPartitions(4));
    scripted.clients.createCall(DeleteQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    scripted.scheduler.runForMillis(30_000);
    StoppedBucket stopped = StoppedBucket.stopServers(scripted);
    stopped.bucket.listingFilter = _ -> false;

    assertRestoresAll(stopped, "/queue/", 4);
  }

  @Test
  void backupOfABucketWithoutAnIndexWaitsForItsListings() {
    ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS, Cluster::usePreviousRelease);
    new ScriptedKeys(scripted).writeState("key", 100);
    StoppedBucket stopped = StoppedBucket.stopServers(scripted);
    // Each listing lags until it has once omitted a name.
    AtomicBoolean isCurrent = new AtomicBoolean();
    stopped.bucket.listingFilter = name -> !name.contains("/key/") || isCurrent.getAndSet(true);

    assertRestoresAll(stopped, "/key/", 1);
  }

  private static void assertRestoresAll(StoppedBucket stopped, String directory, int rootCount) {
    var roots =
        Map.copyOf(Maps.filterKeys(stopped.bucket.objects, name -> name.contains(directory)));
    assertThat(roots).hasSize(rootCount);

    stopped.backUp();
    stopped.restore(0);

    assertThat(stopped.restored.objects.keySet()).containsAll(roots.keySet());
  }
}
