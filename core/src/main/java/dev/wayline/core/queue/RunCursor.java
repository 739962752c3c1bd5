package dev.wayline.core.queue;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Run;
import dev.wayline.core.runtime.EntryId;
import dev.wayline.core.runtime.Root;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Turns the ready runs into messages, on demand. Only the next few runs are held in memory. */
final class RunCursor {
  private static final int MAX_READ_AHEAD_COUNT = 64;
  private static final int MAX_READ_AHEAD_BYTES = 16 << 20;
  private static final long RETRY_MILLIS = 1000;

  private final Partition partition;
  private final Backlog.Listener listener;
  private final Queue<EntryId> unreadRuns = new ArrayDeque<>();
  private final Queue<OpenRun> openRuns = new ArrayDeque<>();
  private int openBytes;

  private static final class OpenRun {
    final EntryId id;
    final int byteCount;
    @Nullable ByteString data;

    OpenRun(EntryId id, int byteCount) {
      this.id = id;
      this.byteCount = byteCount;
    }
  }

  RunCursor(Partition partition, Backlog.Listener listener) {
    this.partition = partition;
    this.listener = listener;
  }

  void addRun(EntryId runId) {
    unreadRuns.add(runId);
  }

  void clearRuns() {
    unreadRuns.clear();
    openRuns.clear();
    openBytes = 0;
  }

  boolean isLoading() {
    return !openRuns.isEmpty() && openRuns.element().data == null;
  }

  /** Returns the number of ready messages, or any number from {@code limit} up. */
  int countMessages(int limit) {
    int count = 0;
    for (EntryId id : Iterables.concat(Iterables.transform(openRuns, run -> run.id), unreadRuns)) {
      Entry entry = partition.table.getEntry(id);
      count += entry == null ? 0 : entry.getRun().getRemainingCount();
      if (count >= limit) {
        break;
      }
    }
    return count;
  }

  /** Removes up to {@code maxCount} messages from the first run. The caller must store them. */
  List<Entry> readMessages(int maxCount) {
    while (true) {
      readAhead();
      OpenRun run = openRuns.peek();
      if (run == null) {
        return List.of();
      }
      Entry entry = partition.table.getEntry(run.id);
      if (entry != null) {
        return run.data == null ? List.of() : readMessages(run, run.data, entry, maxCount);
      }
      closeRun(run);
    }
  }

  private List<Entry> readMessages(OpenRun open, ByteString data, Entry entry, int maxCount) {
    Run run = entry.getRun();
    Payload payload = entry.getPayload();
    partition.root.getStorage().reader().keepInCache(payload, data);
    int count = Math.min(maxCount, run.getRemainingCount());
    Runs.Reader reader = new Runs.Reader(data, run.getOffset());
    List<Entry> messages = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      Runs.DecodedMessage message = reader.readMessage();
      Payload body =
          payload.hasObject()
              ? Payloads.createReference(
                  payload.getObject(), payload.getOffset() + message.bodyOffset(), message.body())
              : Payloads.createInline(message.body());
      messages.add(
          Partition.getMessageId(run.getNextSequence() + index)
              .newEntry()
              .setPayload(body)
              .setMessage(
                  QueuedMessage.newBuilder()
                      .setKey(message.key())
                      .setEnqueuedWallMs(run.getEnqueuedWallMs()))
              .build());
    }
    if (count == run.getRemainingCount()) {
      partition.table.removeEntry(open.id);
      closeRun(open);
      return messages;
    }
    Entry.Builder remainder = entry.toBuilder();
    Run.Builder remainingRun =
        run.toBuilder()
            .setNextSequence(run.getNextSequence() + count)
            .setRemainingCount(run.getRemainingCount() - count);
    if (payload.hasObject()) {
      remainingRun.setOffset(reader.getOffset());
    } else {
      open.data = data.substring(reader.getOffset());
      remainder.setPayload(Payloads.createInline(open.data));
    }
    partition.table.putEntry(remainder.setRun(remainingRun).build());
    return messages;
  }

  private void readAhead() {
    while (!unreadRuns.isEmpty()
        && openRuns.size() < MAX_READ_AHEAD_COUNT
        && openBytes < MAX_READ_AHEAD_BYTES) {
      Entry entry = partition.table.getEntry(unreadRuns.remove());
      if (entry != null) {
        openRun(entry);
      }
    }
  }

  private void openRun(Entry entry) {
    OpenRun run = new OpenRun(EntryId.of(entry), entry.getPayload().getLength());
    openRuns.add(run);
    openBytes += run.byteCount;
    Root root = partition.root;
    root.readPayload(
        entry.getPayload(),
        data -> {
          run.data = data;
          listener.onMessagesReady();
        },
        failure ->
            root.scheduleTask(
                0,
                () -> {
                  // An unreadable run must not block the runs behind it.
                  closeRun(run);
                  root.scheduleTask(
                      RETRY_MILLIS,
                      () -> {
                        addRun(run.id);
                        listener.onMessagesReady();
                      });
                  listener.onReadFailure(failure);
                }));
  }

  private void closeRun(OpenRun run) {
    if (openRuns.remove(run)) {
      openBytes -= run.byteCount;
    }
  }
}
