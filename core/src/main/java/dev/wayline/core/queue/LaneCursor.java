package dev.wayline.core.queue;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.Run;
import dev.wayline.core.runtime.Root;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes single messages from a {@link Lane}, whose runs it reads and splits on demand. */
final class LaneCursor {
  private static final int MAX_READ_AHEAD_BYTES = 8 << 20;

  /** A larger inline run keeps its payload while it is consumed, so that a flush can move that. */
  private static final int MAX_TRIMMED_BYTES = 16 << 10;

  final Lane lane;
  private final Root root;
  private final Lane.Listener listener;
  private final Consumer<LaneCursor> onUnreadable;

  /** The payload of the run that ends with {@code openSequence}. */
  private ByteString openData = ByteString.EMPTY;

  private long openSequence;
  private boolean isReading;

  /** Creates a cursor that has {@code onUnreadable} remove a first run that cannot be read. */
  LaneCursor(
      Partition partition, Lane lane, Lane.Listener listener, Consumer<LaneCursor> onUnreadable) {
    this.root = partition.root;
    this.lane = lane;
    this.listener = listener;
    this.onUnreadable = onUnreadable;
  }

  boolean isLoading() {
    return isReading || lane.isLoading();
  }

  /** Removes up to {@code maxCount} messages of the first row. The caller must store them. */
  List<TakenMessage> takeMessages(Entry first, int maxCount) {
    if (!first.hasRun()) {
      lane.replaceFirst(first, null);
      return List.of(new TakenMessage(MessageRules.takeMessage(first), null));
    }
    ByteString data = findData(first);
    return data == null
        ? List.of()
        : splitRun(first, data, Math.min(maxCount, first.getRun().getRemainingCount()));
  }

  /** Returns a run's payload, or starts to read it and returns null. */
  @Nullable ByteString findData(Entry run) {
    long sequence = MessageRules.getLastSequence(run);
    if (!run.getPayload().hasObject()) {
      return run.getPayload().getData();
    }
    if (openSequence != sequence && !isReading) {
      readRun(run.getPayload(), sequence);
    }
    return openSequence == sequence ? openData : null;
  }

  void releaseData() {
    setOpenData(0, ByteString.EMPTY);
  }

  void close() {
    releaseData();
    lane.close();
  }

  private void readRun(Payload payload, long sequence) {
    isReading = true;
    root.readPayload(
        payload,
        root.getScope()
            .guardCallback(
                data -> {
                  isReading = false;
                  if (isFirst(sequence)) {
                    setOpenData(sequence, data);
                  }
                  listener.onMessagesReady();
                }),
        root.getScope()
            .guardCallback(
                failure -> {
                  isReading = false;
                  if (isFirst(sequence)) {
                    onUnreadable.accept(this);
                  }
                  listener.onReadFailure(failure);
                }));
    if (isReading) {
      readAhead();
    }
  }

  private void readAhead() {
    int byteCount = 0;
    for (Entry entry : lane.listHead()) {
      byteCount += entry.getPayload().getLength();
      if (byteCount < MAX_READ_AHEAD_BYTES) {
        root.readPayload(entry.getPayload(), _ -> {}, _ -> {});
      }
    }
  }

  private boolean isFirst(long sequence) {
    Entry first = lane.peekEntry();
    return first != null && MessageRules.getLastSequence(first) == sequence;
  }

  private void setOpenData(long sequence, ByteString data) {
    root.getMemory().addBytes(data.size() - openData.size());
    openSequence = sequence;
    openData = data;
  }

  private List<TakenMessage> splitRun(Entry entry, ByteString data, int count) {
    Run run = entry.getRun();
    Payload payload = entry.getPayload();
    Runs.Reader reader = new Runs.Reader(data, run.getOffset());
    List<TakenMessage> messages = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      messages.add(
          reader
              .readMessage()
              .toTaken(
                  payload, run.getNextSequence() + index, MessageRules.getReadyWallMillis(entry)));
    }
    if (count == run.getRemainingCount()) {
      releaseData();
      lane.replaceFirst(entry, null);
      return messages;
    }
    Entry.Builder remainder = entry.toBuilder();
    Run.Builder remainingRun =
        run.toBuilder()
            .setNextSequence(run.getNextSequence() + count)
            .setRemainingCount(run.getRemainingCount() - count);
    if (payload.hasObject() || data.size() > MAX_TRIMMED_BYTES) {
      remainingRun.setOffset(reader.getOffset());
    } else {
      remainder.setPayload(Payloads.createInline(data.substring(reader.getOffset())));
    }
    lane.replaceFirst(entry, remainder.setRun(remainingRun).build());
    return messages;
  }
}
