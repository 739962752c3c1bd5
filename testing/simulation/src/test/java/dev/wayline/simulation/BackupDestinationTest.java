package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.RootVersion;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Destinations that have, or have had, objects which the command did not write. */
final class BackupDestinationTest {
  private static final ByteString FOREIGN_ROOT =
      Envelope.encodeObject(
          Envelope.Kind.ROOT, RootVersion.newBuilder().setSequence(1).setCommitId(7).build());

  private final StoppedBucket stopped = createBucket();

  private static StoppedBucket createBucket() {
    ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
    new ScriptedKeys(scripted).writeState("key", 100_000);
    return StoppedBucket.stopServers(scripted);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void restoreRefusesAnUnlistedRootInPlaceOfItsOwn(int shardCount) {
    stopped.backUp();
    String name =
        shardCount == 0 ? getRootName("key") : ObjectNames.getRootName(RootId.forShard(0));
    stopped.restored.objects.put(name, FOREIGN_ROOT);
    stopped.restored.listingFilter = listed -> !listed.equals(name);

    assertThatThrownBy(() -> stopped.restore(shardCount))
        .hasMessageContainingAll("not empty", name);
    assertThat(stopped.restored.objects).containsEntry(name, FOREIGN_ROOT);
  }

  @Test
  void restoreRefusesAnyRootAlthoughListingsLag() {
    stopped.backUp();
    stopped.restored.objects.put(getRootName("other"), FOREIGN_ROOT);
    AtomicInteger listedCount = new AtomicInteger();
    stopped.restored.listingFilter = _ -> listedCount.incrementAndGet() > 3;

    assertThatThrownBy(() -> stopped.restore(0)).hasMessageContaining("not empty");
    assertThatThrownBy(() -> stopped.restore(0)).hasMessageContaining("not empty");
  }

  @Test
  void backupRefusesAnyRoot() {
    stopped.backup.objects.put(getRootName("other"), FOREIGN_ROOT);

    assertThatThrownBy(stopped::backUp).hasMessageContaining("not empty");
  }

  @Test
  void backupIgnoresStalePartsOfADeletedBackup() {
    stopped.backUp();
    int objectCount = stopped.backup.objects.size();
    stopped.backup.staleObjects.putAll(stopped.backup.objects);
    stopped.backup.objects.clear();
    stopped.backup.resetReadCounts();

    stopped.backUp();

    assertThat(stopped.backup.objects).hasSize(objectCount);
  }

  @Test
  void restoreIgnoresStaleMarkersOfADeletedRestore() {
    stopped.backUp();
    Map<String, ByteString> versions = new HashMap<>();
    stopped.restored.writeFilter =
        _ -> {
          versions.putAll(stopped.restored.objects);
          return true;
        };
    stopped.restore(0);
    int objectCount = stopped.restored.objects.size();
    stopped.restored.staleObjects.putAll(versions);
    stopped.restored.objects.clear();
    stopped.restored.resetReadCounts();

    stopped.restore(0);

    assertThat(stopped.restored.objects).hasSize(objectCount);
  }

  @Test
  void restoreFailsIfAnotherBucketReplacesItsClaim() {
    stopped.backUp();
    stopped.restored.writeFilter =
        name -> {
          if (name.equals(getRootName("key"))) {
            stopped.restored.objects.put(
                ObjectNames.FORMAT, stopped.bucket.objects.get(ObjectNames.FORMAT));
          }
          return true;
        };

    assertThatThrownBy(() -> stopped.restore(0)).hasMessageContaining("changed the destination");
  }

  private String getRootName(String key) {
    return ObjectNames.getRootName(RootId.forKey(stopped.getFormat(), key));
  }
}
