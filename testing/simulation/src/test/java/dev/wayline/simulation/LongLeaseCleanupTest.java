package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.core.port.Layout;
import org.junit.jupiter.api.Test;

/** An open bug: the sweep keeps every chunk of a token until its lease ends. */
final class LongLeaseCleanupTest {
  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
  private final int chunkBytes = script.cluster.getScenario().chunkBytes();

  @Test
  void blobWhoseDeletionWasLostIsCollectedUnderItsLease() {
    var acquire = AcquireRequest.newBuilder().setKey("key").setTtlMs(86_400_000);
    script.clients.createCall(acquire).awaitSuccess();
    int sequence = 0;
    for (int size : new int[] {chunkBytes, 100}) {
      var put = PutStateRequest.newBuilder().setKey("key").setToken(1).setSequence(++sequence);
      put.setData(script.clients.createPayload(size));
      script.clients.createCall(put).withStreaming(true).awaitSuccess();
    }
    // The replaced version leaves the key, and its chunk is deleted 30 s later.
    script.scheduler.runForMillis(5_000);
    script.cluster.killAllServers();
    script.cluster.startAllServers();

    long heldCount = countChunksAfterSweeps();
    script.createRelease("key", 1).awaitSuccess();

    assertThat(countChunksAfterSweeps()).isZero();
    KnownIssue.expectFailure(() -> assertThat(heldCount).isZero());
  }

  private long countChunksAfterSweeps() {
    script.scheduler.runForMillis(3L * script.cluster.getScenario().cleanupIntervalMillis());
    return script.cluster.getStore().listObjects("").stream()
        .filter(object -> object.size() >= chunkBytes)
        .count();
  }
}
