package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.core.port.Layout;
import org.junit.jupiter.api.Test;

/** Which unused key roots a server of {@code objects} keeps. */
final class KeyRetentionTest {
  private static final int KEY_COUNT = 1500;
  private static final int OTHER_KEY_COUNT = 100;

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS, 1, _ -> {});

  @Test
  void keysLeaveSoonAfterOneUseAndStayOnceTheyHaveReturned() {
    readLeases("key-", KEY_COUNT);
    readLeases("other-", OTHER_KEY_COUNT);
    assertThat(countCachedRoots()).isLessThan(KEY_COUNT / 2);

    readLeases("key-", KEY_COUNT);
    readLeases("last-", OTHER_KEY_COUNT);
    assertThat(countCachedRoots()).isGreaterThan(KEY_COUNT * 3 / 4);
  }

  private void readLeases(String prefix, int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      script.clients.createCall(GetLeaseRequest.newBuilder().setKey(prefix + index)).start(_ -> {});
    }
    script.scheduler.runForMillis(1000);
  }

  private long countCachedRoots() {
    return script
        .clients
        .createCall(GetClusterStatusRequest.newBuilder())
        .awaitSuccess()
        .getGetClusterStatus()
        .getServers(0)
        .getCachedRootCount();
  }
}
