package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.store.backup.ReferenceCheck;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReferenceCheckTest {
  @Test
  void objectWhoseRequestsFailOnlyMakesTheOptionalCheckIncomplete() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.acquireKeys(List.of("key"));
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    assertThat(new ReferenceCheck(stopped.bucket.toFutureStore()).tryCheckRoots()).isTrue();

    String rootName = ObjectNames.getRootName(RootId.forKey(stopped.getFormat(), "key"));
    stopped.bucket.writeFilter = name -> !name.equals(rootName);

    assertThat(new ReferenceCheck(stopped.bucket.toFutureStore()).tryCheckRoots()).isFalse();
  }
}
