package dev.wayline.core.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.ScriptedStore;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.proto.LogPosition;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RootCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replays a tail that is five times the size of the server's read pool. */
final class LogReaderTest {
  private static final int ENTRY_COUNT = 200;
  private static final int ENTRY_BYTES = 50_000;

  private final ScriptedStore store = new ScriptedStore();
  private final Storage storage = store.createStorage(96 << 10, CoreLimits.forHeap(32 << 20));
  private final MemoryPool pool = storage.stateMemory().getLoadLimit().getReadPool();
  private final ServerLogs logs = new ServerLogs(List.of(storage));
  private final Map<String, ByteString> objects = store.keepObjects();
  private final List<Long> replayedSequences = new ArrayList<>();

  @BeforeEach
  void storeTail() {
    for (int index = 0; index < ENTRY_COUNT; index++) {
      ByteString delta = RootCodec.encodeRoot(RootVersion.newBuilder().setSequence(index + 1));
      ByteString otherDelta = ByteString.copyFrom(new byte[ENTRY_BYTES]);
      objects.put(
          ObjectNames.getLogEntryName(0, index),
          StoredEntry.encodeEntry(Map.of(0, delta, 1, otherDelta), index));
    }
  }

  @Test
  void readsBehindAnUnavailableEntryStayWithinThePool() {
    ByteString unavailableBody = objects.get(ObjectNames.getLogEntryName(0, 0));
    Set<ByteString> readBodies = new HashSet<>();
    store.failReads(
        body -> {
          readBodies.add(body);
          return body.equals(unavailableBody) && store.getMonotonicMillis() < 5_000;
        });

    startReplay(0);
    store.runForMillis(4_000);
    assertThat((long) readBodies.size() * ENTRY_BYTES).isLessThan(pool.getCapacityBytes());
    store.runForMillis(30_000);

    assertThat(replayedSequences).containsExactly((long) ENTRY_COUNT);
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void lateReplayReadsTheDroppedEntriesAgain() {
    startReplay(10);
    startReplay(150);
    store.runForMillis(1_000);
    startReplay(0);
    store.runForMillis(30_000);

    assertThat(replayedSequences).hasSize(3).containsOnly((long) ENTRY_COUNT);
  }

  private void startReplay(long index) {
    RootVersion checkpoint =
        RootVersion.newBuilder()
            .setSequence(index)
            .setLogPosition(LogPosition.newBuilder().setIndex(index))
            .build();
    var _ =
        logs.replayLog(
            store,
            0,
            checkpoint,
            result -> replayedSequences.add(((LogReplay.Replayed) result).version().getSequence()),
            () -> {});
  }
}
