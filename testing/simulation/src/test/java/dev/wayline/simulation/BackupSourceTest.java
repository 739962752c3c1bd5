package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static dev.wayline.simulation.UnrecordedCalls.sendUnrecorded;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Format;
import dev.wayline.core.rollback.ServerFence;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void backupOfABucketThatHasLostItsIndexWaitsForItsListings() {
    ScriptedCluster scripted = new OldBucket("keys-level1", Layout.OBJECTS).openBucket();
    StoppedBucket damaged = StoppedBucket.stopServers(scripted);
    damaged.bucket.objects.keySet().removeIf(name -> name.contains("/index/"));
    StoppedBucket stopped = new OperatorScript(scripted).recoverBucket(damaged);
    // Each listing lags until it has once omitted a name.
    AtomicBoolean isCurrent = new AtomicBoolean();
    stopped.bucket.listingFilter = name -> !name.contains("/key/") || isCurrent.getAndSet(true);

    assertRestoresAll(stopped, "/key/", 121);
  }

  @Test
  void backupWaitsForTheScanForOldKeys() {
    OldBucket old = new OldBucket("keys-level1", Layout.OBJECTS);
    String name = ObjectNames.getRootName(RootId.forKey(old.getFormat(), "held/0000"));
    ScriptedCluster scripted = old.openBucket();
    StoppedBucket scanning = StoppedBucket.stopServers(scripted);
    scripted.cluster.startAllServers();
    scripted.scheduler.runForMillis(200_000);
    StoppedBucket scanned = StoppedBucket.stopServers(scripted);
    scanned.bucket.listingFilter = listed -> !listed.equals(name);

    assertThatThrownBy(old::backUp).hasMessageContaining("Run a server");
    assertThatThrownBy(scanning::backUp).hasMessageContaining("Run a server");
    scanned.backUp();
    scanned.restore(0);

    assertThat(scanned.restored.objects).containsKey(name);
  }

  @Test
  void backupHasAnOldKeyThatEveryListingOmits() {
    OldBucket old = new OldBucket("keys-level1", Layout.OBJECTS);
    String name = ObjectNames.getRootName(RootId.forKey(old.getFormat(), "held/0000"));
    // The scan learns nothing of a key that its listing omits, as if the key were absent.
    ByteString root = old.bucket.objects.remove(name);
    ScriptedCluster scripted = old.openBucket();
    scripted.scheduler.runForMillis(200_000);
    StoppedBucket stopped = StoppedBucket.stopServers(scripted);
    stopped.bucket.objects.put(name, root);
    stopped.bucket.listingFilter = listed -> !listed.equals(name);

    stopped.backUp();
    stopped.restore(0);

    KnownIssue.expectFailure(() -> assertThat(stopped.restored.objects).containsKey(name));
  }

  /** The server's reads of the member list are stale, so it leaves the backup's marker there. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupRefusesAServerThatWritesOnlyKeys(boolean isMember) {
    ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
    long token = new ScriptedKeys(scripted).acquireKey("key");
    StoppedBucket stopped = new StoppedBucket();
    StoppedBucket.copyObjects(scripted.cluster, stopped.bucket.objects);
    if (isMember) {
      stopped.bucket.listingFilter = _ -> false;
    } else {
      stopped.bucket.objects.remove(ObjectNames.MEMBERS);
    }
    Map<String, ByteString> writes = releaseKey(scripted, token);
    stopped.backup.writeFilter =
        name -> {
          if (name.contains("/backup/")) {
            synchronized (stopped.bucket) {
              stopped.bucket.objects.putAll(writes);
            }
          }
          return true;
        };

    assertThatThrownBy(stopped::backUp).hasMessageContaining("A server is running");
  }

  @Test
  void resumedBackupHasTheWritesSinceItsInterruption() {
    ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
    long token = new ScriptedKeys(scripted).acquireKey("key");
    StoppedBucket stopped = new StoppedBucket();
    StoppedBucket.copyObjects(scripted.cluster, stopped.bucket.objects);
    stopped.backup.writeFilter =
        name -> !name.equals(ObjectNames.FORMAT) || stopped.backup.objects.size() <= 1;
    assertThatThrownBy(stopped::backUp).hasMessageContaining("interrupted");
    stopped.backup.writeFilter = _ -> true;
    stopped.backup.staleObjects.putAll(stopped.backup.objects);
    stopped.bucket.objects.putAll(releaseKey(scripted, token));

    stopped.backUp();
    stopped.startServers(scripted, stopped.restore(0));

    Response lease =
        scripted.clients.createCall(GetLeaseRequest.newBuilder().setKey("key")).awaitSuccess();
    assertThat(lease.getGetLease().getHeld()).isFalse();
  }

  /** With another list of endpoints, some prefixes are on a store that the first attempt lacked. */
  @Test
  void backupThatIsResumedOnOtherEndpointsIsComplete() {
    ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
    ScriptedKeys keys = new ScriptedKeys(scripted);
    IntStream.range(0, 20).forEach(index -> keys.writeState("key" + index, 100_000));
    StoppedBucket stopped = StoppedBucket.stopServers(scripted);
    stopped.backup.writeFilter =
        name -> !name.equals(ObjectNames.FORMAT) || stopped.backup.objects.size() <= 1;
    assertThatThrownBy(stopped::backUp).hasMessageContaining("interrupted");
    stopped.backup.writeFilter = _ -> true;
    int keptIndex = ObjectNames.getEndpointIndex(ObjectNames.FORMAT.charAt(0), 2);
    stopped
        .backup
        .objects
        .keySet()
        .removeIf(name -> ObjectNames.getEndpointIndex(name.charAt(0), 2) != keptIndex);
    stopped.backup.staleObjects.putAll(stopped.backup.objects);

    stopped.backUp();

    assertThat(stopped.backup.objects.keySet())
        .containsAll(
            Maps.filterKeys(stopped.bucket.objects, name -> name.contains("/data/key")).keySet());
  }

  @ParameterizedTest
  @CsvSource({"OBJECTS, 0", "PACKED, 0"})
  void damagedInlineValueIsRestoredAsDamaged(Layout layout, int shardCount) {
    ScriptedCluster scripted = new ScriptedCluster(layout);
    new ScriptedKeys(scripted).writeState("key", 100);
    StoppedBucket stopped = StoppedBucket.stopServers(scripted);
    String name = ObjectNames.getRootName(RootId.forKey(stopped.getFormat(), "key"));
    byte[] body = requireNonNull(stopped.bucket.objects.get(name)).toByteArray();
    int offset = Bytes.indexOf(body, ".".repeat(50).getBytes(UTF_8));
    // One damaged byte would be corrected.
    body[offset] ^= 1;
    body[offset + 1] ^= 1;
    stopped.bucket.objects.put(name, ByteString.copyFrom(body));
    FaultInjector.expectCorruptionReports(scripted.scheduler);

    stopped.backUp();
    stopped.startServers(scripted, stopped.restore(shardCount));

    assertThat(stopped.bucket.objects).containsEntry(name, ByteString.copyFrom(body));
    var acquire = AcquireRequest.newBuilder().setKey("key");
    State state = sendUnrecorded(scripted, acquire).getAcquire().getState();
    assertThat(state.getVersion()).isOne();
    assertThat(state.getError().getCode()).isEqualTo(FailureCode.DATA_CORRUPTED);
  }

  @Test
  void backupCorrectsOneDamagedByteOfARoot() {
    ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
    new ScriptedKeys(scripted).writeState("key", 100);
    StoppedBucket stopped = StoppedBucket.stopServers(scripted);
    String name = ObjectNames.getRootName(RootId.forKey(stopped.getFormat(), "key"));
    ByteString original = requireNonNull(stopped.bucket.objects.get(name));
    byte[] body = original.toByteArray();
    body[16] ^= 1;
    stopped.bucket.objects.put(name, ByteString.copyFrom(body));

    assertRestoresAll(stopped, "/key/", 1);

    assertThat(stopped.bucket.objects).containsEntry(name, original);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedSegmentFailsABackupOnlyUntilItsValueIsReplaced(boolean isReplaced) {
    ScriptedCluster scripted = new ScriptedCluster(Layout.PACKED);
    ScriptedKeys keys = new ScriptedKeys(scripted);
    List<String> names =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "key" + index)
            .filter(key -> RootId.forKey(scripted.cluster.getFormat(), key).index() == 0)
            .limit(100)
            .toList();
    String damagedKey = names.get(7);
    scripted.acquireKeys(names);
    for (String name : names) {
      var put = PutStateRequest.newBuilder().setKey(name).setToken(1).setRelease(true);
      var _ = sendUnrecorded(scripted, put.setData(createValue(name)));
    }
    scripted.scheduler.runForMillis(10_000);
    if (isReplaced) {
      var put =
          PutStateRequest.newBuilder().setKey(damagedKey).setToken(keys.acquireKey(damagedKey));
      assertThat(sendUnrecorded(scripted, put.setData(createValue("new"))).hasFailure()).isFalse();
      scripted.scheduler.runForMillis(5_000);
    }
    StoppedBucket stopped = StoppedBucket.stopServers(scripted);
    Map<String, ByteString> intact = Map.copyOf(stopped.bucket.objects);
    stopped.bucket.objects.replaceAll(
        (name, body) -> {
          byte[] bytes = body.toByteArray();
          int offset = Bytes.indexOf(bytes, createValue(damagedKey).toByteArray());
          if (offset >= 0 && name.contains("/data/")) {
            bytes[offset] ^= 1;
          }
          return ByteString.copyFrom(bytes);
        });
    assertThat(stopped.bucket.objects.equals(intact)).isFalse();
    if (!isReplaced) {
      assertThatThrownBy(stopped::backUp).hasMessageContaining("cannot be used");
      return;
    }

    stopped.backUp();
    stopped.startServers(scripted, stopped.restore(stopped.getFormat().getShardCount()));

    for (String name : names) {
      Response read = sendUnrecorded(scripted, GetStateRequest.newBuilder().setKey(name));
      assertThat(read.getGetState().getData())
          .isEqualTo(createValue(name.equals(damagedKey) ? "new" : name));
    }
  }

  private static ByteString createValue(String key) {
    return ByteString.copyFromUtf8(("<" + key + ">").repeat(500));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void restoredLeaseKeepsItsRemainingTime(int shardCount) {
    ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
    var acquire = AcquireRequest.newBuilder().setKey("key").setTtlMs(100_000);
    scripted.clients.createCall(acquire).awaitSuccess();
    scripted.scheduler.runForMillis(50_000);

    StoppedBucket.convertBucket(scripted, shardCount);

    // The restored servers have run for 10 s, in which the root may have been loaded.
    Response lease =
        scripted.clients.createCall(GetLeaseRequest.newBuilder().setKey("key")).awaitSuccess();
    assertThat(lease.getGetLease().getRemainingMs()).isBetween(38_000, 53_000);
  }

  @ParameterizedTest
  @CsvSource({"OBJECTS, 0", "OBJECTS, 2", "PACKED, 0"})
  void restoredLeaseAgesOnlyWhileServersRun(Layout layout, int shardCount) {
    ScriptedCluster scripted = new ScriptedCluster(layout);
    for (String key : List.of("first", "second")) {
      var acquire = AcquireRequest.newBuilder().setKey(key).setTtlMs(100_000);
      scripted.clients.createCall(acquire).awaitSuccess();
    }
    StoppedBucket stopped = StoppedBucket.stopServers(scripted);
    stopped.backUp();
    Format format = stopped.restore(shardCount);
    scripted.scheduler.runForMillis(200_000);

    // Servers run for 10 + 30 s, without a call for either key.
    stopped.startServers(scripted, format);
    scripted.scheduler.runForMillis(30_000);
    assertThat(getRemainingMillis(scripted, "first")).isBetween(59_000, 65_000);

    scripted.cluster.killAllServers();
    scripted.scheduler.runForMillis(200_000);
    scripted.cluster.startAllServers();
    scripted.scheduler.runForMillis(20_000);
    assertThat(getRemainingMillis(scripted, "second")).isBetween(38_000, 48_000);
  }

  private static int getRemainingMillis(ScriptedCluster scripted, String key) {
    var request = GetLeaseRequest.newBuilder().setKey(key);
    return scripted.clients.createCall(request).awaitSuccess().getGetLease().getRemainingMs();
  }

  /** Kills the servers afterwards, and returns the key's root and the rollback markers. */
  private static Map<String, ByteString> releaseKey(ScriptedCluster scripted, long token) {
    scripted.createRelease("key", token).awaitSuccess();
    scripted.scheduler.runForMillis(ServerFence.EFFECT_MILLIS);
    return Maps.filterKeys(
        StoppedBucket.stopServers(scripted).bucket.objects,
        name -> name.contains("/key/") || name.contains("/witness/"));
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
