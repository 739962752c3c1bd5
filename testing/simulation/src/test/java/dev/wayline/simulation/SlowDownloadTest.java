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
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A download gets the whole version with which it began, however long that has been replaced. */
final class SlowDownloadTest {
  private static final int CHUNK_COUNT = 7;
  private static final int MILLIS_PER_CHUNK = 25_000;

  @ParameterizedTest
  @EnumSource
  void replacedBlobStaysUntilItsDownloadEnds(Layout layout) {
    ScriptedCluster scripted = new ScriptedCluster(layout);
    SlowSink sink = replaceDuringDownload(scripted, "key", CHUNK_COUNT);
    int chunkBytes = scripted.cluster.getScenario().chunkBytes();

    scripted.scheduler.runForMillis((CHUNK_COUNT + 3) * MILLIS_PER_CHUNK);
    assertThat(sink.outcomes).containsExactly("complete");
    assertThat(sink.byteCount).isEqualTo(CHUNK_COUNT * chunkBytes);
    assertThat(scripted.cluster.getStore().listObjects(""))
        .noneMatch(object -> object.size() >= chunkBytes);
  }

  /** Known issue: pins go to the key's new owner, while the former one deletes the chunks. */
  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void replacedBlobStaysWhenItsKeyMovesToAJoiningServer(Layout layout, boolean doServersJoin) {
    ScriptedCluster scripted = new ScriptedCluster(layout, SlowDownloadTest::useSmallChunks);
    Cluster cluster = scripted.cluster;
    cluster.getProcesses().stream().skip(1).forEach(ServerProcess::kill);
    cluster.restrictClientsTo(cluster.getProcesses().getFirst().getAddress());
    scripted.scheduler.runForMillis(20_000);
    // Two thirds of the keys move, long before the read-ahead reaches their last chunks.
    int chunkCount = 2 * CHUNK_COUNT;
    List<SlowSink> sinks =
        IntStream.range(0, 16)
            .mapToObj(index -> replaceDuringDownload(scripted, "key" + index, chunkCount))
            .toList();

    if (doServersJoin) {
      cluster.startAllServers();
    }
    scripted.scheduler.runForMillis((chunkCount + 3L) * MILLIS_PER_CHUNK);

    assertThat(sinks).allMatch(sink -> sink.outcomes.size() == 1);
    KnownIssue.expectFailureIf(
        doServersJoin,
        () -> assertThat(sinks).flatMap(sink -> sink.outcomes).containsOnly("complete"));
  }

  private static void useSmallChunks(Cluster cluster) {
    Scenario scenario = cluster.getScenario();
    cluster.setScenario(
        new Scenario(
            scenario.layout(),
            scenario.serverCount(),
            scenario.shardCount(),
            scenario.storeProfile(),
            scenario.tagKind(),
            scenario.hasMd5Tags(),
            scenario.hasSeedAddresses(),
            scenario.cacheBytes(),
            scenario.cleanupIntervalMillis(),
            scenario.rootFlushBytes(),
            /* chunkBytes= */ 128 << 10,
            scenario.limits()));
  }

  private static SlowSink replaceDuringDownload(
      ScriptedCluster scripted, String key, int chunkCount) {
    ScriptedKeys keys = new ScriptedKeys(scripted);
    int chunkBytes = scripted.cluster.getScenario().chunkBytes();
    var put = PutStateRequest.newBuilder().setKey(key).setToken(keys.acquireKey(key));
    put.setRelease(true).setData(scripted.clients.createPayload(chunkCount * chunkBytes));
    scripted.clients.createCall(put).withStreaming(true).awaitSuccess();
    VirtualLoop loop = scripted.cluster.drawProcess().drawLoop();
    Service service = loop.getProcess().getNode().getService(loop.getIndex());
    SlowSink sink = new SlowSink(loop, chunkBytes);
    loop.execute(
        () -> service.openDownload(GetStateRequest.newBuilder().setKey(key).build(), sink));
    scripted.scheduler.runForMillis(500);

    keys.writeState(key, 100);
    return sink;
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
