package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.KeyDescription;
import dev.wayline.api.v1.ListKeysResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.backup.KeyIndexReset;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

final class KeyIndexResetTest {
  /** In the second loss, the surviving index roots have completed a scan. */
  @Test
  void keysAreListedAfterEachLossOfIndexRoots() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    List<String> keys = new ArrayList<>();

    for (int lostParity = 0; lostParity < 2; lostParity++) {
      List<String> newKeys =
          IntStream.range(keys.size(), keys.size() + 100).mapToObj(index -> "key" + index).toList();
      script.acquireKeys(newKeys);
      keys.addAll(newKeys);
      StoppedBucket stopped = StoppedBucket.stopServers(script);
      for (int index = lostParity; index < 8; index += 2) {
        stopped.bucket.objects.remove(ObjectNames.getRootName(RootId.forIndex(index)));
      }
      KeyIndexReset.resetIndex(
          stopped.bucket.toFutureStore(), stopped.getFormat(), Assertions::fail);
      script.cluster.replaceBucket(stopped.getFormat(), stopped.bucket.objects);
      script.cluster.startAllServers();
      script.scheduler.runForMillis(10_000);
      boolean wasIncomplete = listKeys(script).getIncomplete();
      script.scheduler.runForMillis(120_000);

      ListKeysResponse listing = listKeys(script);
      assertThat(listing.getKeysList())
          .extracting(KeyDescription::getKey)
          .containsExactlyInAnyOrderElementsOf(keys);
      assertThat(listing.getIncomplete()).isFalse();
      assertThat(wasIncomplete).isTrue();
    }
  }

  @Test
  void indexRootWhoseWritesFailIsReportedAndSkipped() {
    StoppedBucket stopped = StoppedBucket.stopServers(new ScriptedCluster(Layout.OBJECTS));
    String failingName = ObjectNames.getRootName(RootId.forIndex(3));
    stopped.bucket.writeFilter = name -> !name.equals(failingName);
    List<String> skippedNames = new ArrayList<>();

    KeyIndexReset.resetIndex(
        stopped.bucket.toFutureStore(), stopped.getFormat(), skippedNames::add);

    assertThat(skippedNames).containsExactly(failingName);
    assertThat(stopped.getFormat().getHasCompleteKeyIndex()).isFalse();
  }

  private static ListKeysResponse listKeys(ScriptedCluster script) {
    Request.Builder list = Request.newBuilder();
    list.getListKeysBuilder().setPageSize(1_000);
    return script.sendUnrecorded(list).getListKeys();
  }
}
