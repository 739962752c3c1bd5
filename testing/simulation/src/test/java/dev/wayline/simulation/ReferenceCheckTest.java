package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.backup.ReferenceCheck;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Format;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ReferenceCheckTest {
  @Test
  void outageEndsTheCheck() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.acquireKeys(IntStream.range(0, 40).mapToObj(index -> "key" + index).toList());
    MemoryStore bucket = StoppedBucket.stopServers(script).bucket;
    bucket.writeFilter = name -> name.contains("marker-");

    assertThat(
            new ReferenceCheck(bucket.toFutureStore(), Format.getDefaultInstance()).tryCheckRoots())
        .isFalse();
    assertThatThrownBy(
            new ReferenceCheck(bucket.toFutureStore(), Format.getDefaultInstance())::checkRoots)
        .hasMessageContaining("fail: interrupted");
  }

  @Test
  void objectWhoseRequestsFailIsSkippedAndReported() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.acquireKeys(List.of("key"));
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    assertThat(
            new ReferenceCheck(stopped.bucket.toFutureStore(), stopped.getFormat()).tryCheckRoots())
        .isTrue();

    String rootName = ObjectNames.getRootName(RootId.forKey(stopped.getFormat(), "key"));
    stopped.bucket.writeFilter = name -> !name.equals(rootName);

    ReferenceCheck check = new ReferenceCheck(stopped.bucket.toFutureStore(), stopped.getFormat());
    check.checkRoots();

    assertThat(check.listSkippedNames()).containsExactly(rootName);
    assertThat(check.tryCheckRoots()).isTrue();
  }
}
