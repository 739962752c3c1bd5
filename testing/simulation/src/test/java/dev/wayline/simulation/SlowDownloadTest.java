package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.State;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Service;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A download gets the whole version with which it began, however long that has been replaced. */
final class SlowDownloadTest {
  private static final int CHUNK_COUNT = 7;
  private static final int MILLIS_PER_CHUNK = 25_000;

  @ParameterizedTest
  @EnumSource
  void replacedBlobStaysUntilItsDownloadEnds(Layout layout) {
    ScriptedCluster scripted = new ScriptedCluster(layout);
    ScriptedKeys keys = new ScriptedKeys(scripted);
    int chunkBytes = scripted.cluster.getScenario().chunkBytes();
    var put = PutStateRequest.newBuilder().setKey("key").setToken(keys.acquireKey("key"));
    put.setRelease(true).setData(scripted.clients.createPayload(CHUNK_COUNT * chunkBytes));
    scripted.clients.createCall(put).withStreaming(true).awaitSuccess();
    VirtualLoop loop = scripted.cluster.drawProcess().drawLoop();
    Service service = loop.getProcess().getNode().getService(loop.getIndex());
    SlowSink sink = new SlowSink(loop, chunkBytes);
    loop.execute(
        () -> service.openDownload(GetStateRequest.newBuilder().setKey("key").build(), sink));
    scripted.scheduler.runForMillis(500);

    keys.writeState("key", 100);

    scripted.scheduler.runForMillis((CHUNK_COUNT + 3) * MILLIS_PER_CHUNK);
    assertThat(sink.outcomes).containsExactly("complete");
    assertThat(sink.byteCount).isEqualTo(CHUNK_COUNT * chunkBytes);
    assertThat(scripted.cluster.getStore().listObjects(""))
        .noneMatch(object -> object.size() >= chunkBytes);
  }

  private static final class SlowSink implements Service.DownloadSink {
    final List<String> outcomes = new ArrayList<>();
    private final VirtualLoop loop;
    private final int chunkBytes;
    int byteCount;

    SlowSink(VirtualLoop loop, int chunkBytes) {
      this.loop = loop;
      this.chunkBytes = chunkBytes;
    }

    @Override
    public void onHeader(State header) {}

    @Override
    public void onData(ByteString data, Runnable onReady) {
      byteCount += data.size();
      loop.schedule((long) MILLIS_PER_CHUNK * data.size() / chunkBytes, onReady);
    }

    @Override
    public void onComplete() {
      outcomes.add("complete");
    }

    @Override
    public void onFailure(Failure failure) {
      outcomes.add(failure.getMessage());
    }
  }
}
