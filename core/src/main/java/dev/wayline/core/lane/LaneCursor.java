package dev.wayline.core.lane;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Run;
import dev.wayline.core.runtime.Root;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes single messages from a {@link Lane}, whose runs it reads and splits on demand. */
public final class LaneCursor {
  private static final int MAX_READ_AHEAD_BYTES = 8 << 20;
  private static final long MEMORY_RETRY_MILLIS = 20;

  // Reads leave part of the reply pool to the replies that they are for.
  private static final double READ_FRACTION = 0.5;
  public static final double READ_AHEAD_FRACTION = 0.25;

  /** A larger inline run keeps its payload while it is consumed, so that a flush can move that. */
  private static final int MAX_TRIMMED_BYTES = 16 << 10;

  public final Lane lane;
  private final Root root;
  private final Lane.Listener listener;
  private final Consumer<LaneCursor> onUnreadable;

  /** The payload of the run that ends with {@code openSequence}. */
  private ByteString openData = ByteString.EMPTY;

  private long openSequence;
  private boolean isReading;
  private boolean wasLastFailureCorruption;
  private int failureCount;

  /** Half of the runs that the last read-ahead covered, so that a busy consumer never waits. */
  private int runsUntilReadAhead;

  /** Creates a cursor that has {@code onUnreadable} remove a first run that cannot be read. */
  public LaneCursor(
      LaneContext partition, Lane lane, Lane.Listener listener, Consumer<LaneCursor> onUnreadable) {
    this.root = partition.root;
    this.lane = lane;
    this.listener = listener;
    this.onUnreadable = onUnreadable;
  }

  public boolean isLoading() {
    return isReading || lane.isLoading();
  }

  /** Returns the number of failed reads of a first run. */
  public int getFailureCount() {
    return failureCount;
  }

  boolean wasLastFailureCorruption() {
    return wasLastFailureCorruption;
  }

  /** Removes up to {@code maxCount} messages of the first row. The caller must store them. */
  public List<TakenMessage> takeMessages(Entry first, int maxCount) {
    if (!first.hasRun()) {
      lane.replaceFirst(first, null);
      return List.of(new TakenMessage(MessageRules.takeMessage(first), null));
    }
    ByteString data = findData(first);
    if (data != null && RunDeletions.hasDeletedMessages(first)) {
      Entry compacted = RunDeletions.compactRun(first, data);
      releaseData();
      lane.replaceFirst(first, compacted);
      return takeMessages(compacted, maxCount);
    }
    return data == null
        ? List.of()
        : splitRun(first, data, Math.min(maxCount, first.getRun().getRemainingCount()));
  }

  /** Returns a run's payload, or starts to read it and returns null. */
  public @Nullable ByteString findData(Entry run) {
    long sequence = MessageRules.getLastSequence(run);
    if (!run.getPayload().hasObject()) {
      return run.getPayload().getData();
    }
    // A move replaces a run with a shorter one that has the same last sequence number.
    if (openSequence == sequence && openData.size() != run.getPayload().getLength()) {
      releaseData();
    }
    if (openSequence != sequence && !isReading) {
      readRun(run.getPayload(), sequence);
    }
    return openSequence == sequence ? openData : null;
  }

  public void releaseData() {
    setOpenData(0, ByteString.EMPTY);
  }

  public void close() {
    releaseData();
    lane.close();
  }

  private void readRun(Payload payload, long sequence) {
    isReading = true;
    boolean hasStarted =
        tryReadPayload(
            payload,
            READ_FRACTION,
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
                      failureCount++;
                      isReading = false;
                      if (isFirst(sequence)) {
                        wasLastFailureCorruption = failure.getCode() == FailureCode.DATA_CORRUPTED;
                        onUnreadable.accept(this);
                      }
                      listener.onReadFailure(failure);
                    }));
    if (!hasStarted) {
      root.getScope()
          .scheduleTask(
              MEMORY_RETRY_MILLIS,
              () -> {
                isReading = false;
                listener.onMessagesReady();
              });
    } else if (isReading || --runsUntilReadAhead <= 0) {
      readAhead();
    }
  }

  private boolean tryReadPayload(
      Payload payload,
      double maxFraction,
      Consumer<ByteString> onData,
      Consumer<Failure> onFailure) {
    MemoryPool.Reservation reservation =
        root.getStorage().stateMemory().getReplyPool().openReservation();
    if (!reservation.tryGrowTo(payload.getLength(), maxFraction)) {
      return false;
    }
    root.readPayload(
        payload,
        onData.andThen(_ -> reservation.releaseAll()),
        onFailure.andThen(_ -> reservation.releaseAll()));
    return true;
  }

  private void readAhead() {
    int byteCount = 0;
    int runCount = 0;
    for (Entry entry : Iterables.skip(lane.listHead(), 1)) {
      byteCount += entry.getPayload().getLength();
      if (byteCount < MAX_READ_AHEAD_BYTES) {
        runCount++;
        tryReadPayload(entry.getPayload(), READ_AHEAD_FRACTION, _ -> {}, _ -> {});
      }
    }
    runsUntilReadAhead = runCount / 2;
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

  /** Makes one delivery of a run's first messages, whose encoded form is {@code data}. */
  private static TakenMessage createBatch(
      Entry run, List<Runs.DecodedMessage> messages, ByteString data) {
    QueuedMessage.Builder batch =
        MessageTraits.newMessage(
            run.getRun().getNextSequence(),
            MessageRules.getReadyWallMillis(run),
            run.getRun().getTraits());
    boolean hasAttributes = false;
    for (Runs.DecodedMessage message : messages) {
      ByteString content = message.content().data();
      batch.addBodyLengths(content.size()).addBodyCrc32C(Digests.computeCrc32c(content));
      hasAttributes |= message.content().attributeBytes() > 0;
    }
    if (hasAttributes) {
      messages.forEach(message -> batch.addAttributeLengths(message.content().attributeBytes()));
    }
    Payload whole = run.getPayload();
    Payload payload =
        whole.hasObject()
            ? Payloads.createReference(
                whole.getObject(), whole.getOffset() + run.getRun().getOffset(), data)
            : Runs.createInline(data);
    return new TakenMessage(Entry.newBuilder().setPayload(payload).setMessage(batch).build(), data);
  }

  private List<TakenMessage> splitRun(Entry entry, ByteString data, int count) {
    Run run = entry.getRun();
    Payload payload = entry.getPayload();
    Runs.Reader reader = new Runs.Reader(data, run.getOffset());
    List<Runs.DecodedMessage> decoded = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      decoded.add(reader.readMessage());
    }
    List<TakenMessage> messages = new ArrayList<>(1);
    if (count > 1 && Iterables.all(decoded, message -> message.key().isEmpty())) {
      messages.add(
          createBatch(entry, decoded, data.substring(run.getOffset(), reader.getOffset())));
    } else {
      for (int index = 0; index < count; index++) {
        messages.add(
            decoded
                .get(index)
                .toTaken(
                    payload,
                    run.getNextSequence() + index,
                    MessageRules.getReadyWallMillis(entry),
                    run.getTraits()));
      }
    }
    if (run.hasOrigin()) {
      messages.replaceAll(message -> MessageRules.addOrigin(message, run));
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
      remainingRun.clearOffset();
      remainder.setPayload(Payloads.createInline(data.substring(reader.getOffset())));
    }
    lane.replaceFirst(entry, remainder.setRun(remainingRun).build());
    return messages;
  }
}
