package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.backup.BackupException;
import dev.wayline.backup.ReferenceCheck;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code wayline recover} does with roots whose objects were on another endpoint. */
final class LostEndpointTest {
  private static final List<String> KEYS =
      IntStream.range(0, 200).mapToObj(index -> "key" + index).toList();

  @Test
  void intactBucketIsUnchanged() {
    StoppedBucket stopped = stopAfterWrites(new ScriptedCluster(Layout.PACKED), KEYS, 60_000);
    Map<String, ByteString> objects = Map.copyOf(stopped.bucket.objects);

    checkRoots(stopped);

    assertThat(stopped.bucket.objects).isEqualTo(objects);
  }

  @Test
  void rootsWithoutTheirSegmentsAreNamedUntilTheyAreDeleted() {
    ScriptedCluster script = new ScriptedCluster(Layout.PACKED);
    StoppedBucket stopped = stopAfterWrites(script, KEYS, 60_000);
    stopped
        .bucket
        .objects
        .keySet()
        .removeIf(
            name ->
                ObjectNames.getEndpointIndex(name.charAt(0), 2) == 1
                    && !name.equals(ObjectNames.FORMAT));
    Map<String, ByteString> roots =
        Map.copyOf(Maps.filterKeys(stopped.bucket.objects, ObjectNames::isCommitName));

    List<String> rootNames = listUnusableRoots(stopped);
    assertThat(listUnusableRoots(stopped)).isEqualTo(rootNames);
    assertThat(stopped.bucket.objects).containsAllEntriesOf(roots);
    rootNames.forEach(stopped.bucket.objects::remove);
    checkRoots(stopped);

    startServers(script, stopped);
    for (String key : KEYS) {
      Request.Builder acquire = Request.newBuilder();
      acquire.getAcquireBuilder().setKey("new-" + key);
      assertThat(script.sendUnrecorded(acquire).hasAcquire()).as(key).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostValueIsReportedAsDamaged(boolean doListingsLag) {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    StoppedBucket stopped = stopAfterWrites(script, List.of("key"), 1 << 20);
    stopped.bucket.objects.keySet().removeIf(name -> name.contains("/data/key"));
    if (doListingsLag) {
      // The listings catch up when one of them would show a marker.
      AtomicBoolean hasCaughtUp = new AtomicBoolean();
      stopped.bucket.listingFilter =
          name -> !hasCaughtUp.compareAndSet(false, name.contains("marker-"));
    }

    checkRoots(stopped);

    FaultInjector.expectCorruptionReports(script.scheduler);
    startServers(script, stopped);
    Request.Builder read = Request.newBuilder();
    read.getGetStateBuilder().setKey("key");
    assertThat(script.sendUnrecorded(read).getFailure().getCode())
        .isEqualTo(FailureCode.DATA_CORRUPTED);
  }

  private static StoppedBucket stopAfterWrites(
      ScriptedCluster script, List<String> keys, int valueBytes) {
    script.acquireKeys(keys);
    for (String key : keys) {
      var put = PutStateRequest.newBuilder().setKey(key).setToken(1).setRelease(true);
      script
          .clients
          .createCall(put.setData(script.clients.createPayload(valueBytes)))
          .awaitSuccess();
    }
    script.scheduler.runForMillis(10_000);
    return StoppedBucket.stopServers(script);
  }

  private static void checkRoots(StoppedBucket stopped) {
    new ReferenceCheck(stopped.bucket.toFutureStore(), stopped.getFormat()).checkRoots();
  }

  private static List<String> listUnusableRoots(StoppedBucket stopped) {
    BackupException refusal =
        catchThrowableOfType(BackupException.class, () -> checkRoots(stopped));
    assertThat(refusal).hasMessageContaining("Restore a backup");
    return refusal.getMessage().lines().skip(1).toList();
  }

  private static void startServers(ScriptedCluster script, StoppedBucket stopped) {
    script.cluster.replaceBucket(stopped.getFormat(), stopped.bucket.objects);
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
  }
}
