package dev.wayline.core.rollback;

import dev.wayline.core.async.Pipeline;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.Members;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Records every server process that has started, in a form that stale reads cannot hide. An entry
 * is created only after its predecessor, so creating one proves that the log has no later one. The
 * log is sharded, so that servers that start together seldom conflict.
 */
public final class ProcessLog {
  private static final int SHARD_COUNT = 16;

  private final StoreClient store;

  public ProcessLog(StoreClient store) {
    this.store = store;
  }

  public void appendProcess(long processId, Runnable onAppended) {
    Members.Builder entry = Members.newBuilder();
    entry.addMembersBuilder().setProcessId(processId);
    appendEntry(Math.floorMod(processId, SHARD_COUNT), 0, 1, entry.build(), onAppended);
  }

  /** Passes the name and body of every entry from before this call to {@code onEntry}. */
  void readEntries(BiConsumer<String, Found> onEntry, Runnable onDone) {
    Pipeline.runSteps(
        IntStream.range(0, SHARD_COUNT).boxed().toList(),
        SHARD_COUNT,
        (shard, onShardRead) -> readShard(shard, 0, /* exists= */ false, onEntry, onShardRead),
        onDone);
  }

  /** The entries below {@code index} exist. An exponential search skips those that reads show. */
  private void appendEntry(int shard, long index, long step, Members entry, Runnable onAppended) {
    String name = ObjectNames.getProcessLogName(shard, index + step - 1);
    store.getObject(
        name,
        Priority.CONTROL,
        (result, _) -> {
          if (result instanceof Found) {
            appendEntry(shard, index + step, 2 * step, entry, onAppended);
          } else if (step > 1) {
            appendEntry(shard, index, 1, entry, onAppended);
          } else {
            createEntry(
                name, entry, onAppended, () -> appendEntry(shard, index + 1, 1, entry, onAppended));
          }
          return true;
        });
  }

  private void readShard(
      int shard, long index, boolean exists, BiConsumer<String, Found> onEntry, Runnable onDone) {
    String name = ObjectNames.getProcessLogName(shard, index);
    store.getObject(
        name,
        Priority.CONTROL,
        (result, _) -> {
          if (result instanceof Found found) {
            onEntry.accept(name, found);
            readShard(shard, index + 1, /* exists= */ false, onEntry, onDone);
          } else if (result instanceof NotFound && !exists) {
            createEntry(
                name,
                Members.getDefaultInstance(),
                onDone,
                () -> readShard(shard, index, /* exists= */ true, onEntry, onDone));
          } else {
            return false;
          }
          return true;
        });
  }

  private void createEntry(String name, Members entry, Runnable onCreated, Runnable onExists) {
    store.putObject(
        name,
        Envelope.encodeObject(Envelope.Kind.MEMBERS, entry),
        new IfAbsent(),
        Priority.CONTROL,
        (result, _) -> {
          if (result instanceof Failed) {
            return false;
          }
          (result instanceof Written ? onCreated : onExists).run();
          return true;
        });
  }
}
