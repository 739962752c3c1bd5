package dev.wayline.core.queue.storage;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.proto.EnqueuedBatch;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.RootView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes single messages from a {@link Subqueue}, whose batches it reads and splits on demand. */
public final class SubqueueCursor {
  private static final int MAX_READ_AHEAD_BYTES = 8 << 20;
  private static final long MEMORY_RETRY_MILLIS = 20;

  // Reads leave part of the reply pool to the replies that they are for.
  private static final double READ_FRACTION = 0.5;
  public static final double READ_AHEAD_FRACTION = 0.25;

  /**
   * A larger inline batch keeps its payload while it is consumed, so that a flush can move that.
   */
  private static final int MAX_TRIMMED_BYTES = 16 << 10;

  public final Subqueue subqueue;
  private final RootView root;
  private final Effects effects;
  private final Subqueue.Listener listener;
  private final Consumer<SubqueueCursor> onUnreadable;

  /** The payload of the batch that ends with {@code openSequence}. */
  private ByteString openData = ByteString.EMPTY;

  private long openSequence;
  private boolean isReading;
  private boolean wasLastFailureCorruption;
  private int failureCount;

  /** Half of the batches that the last read-ahead covered, so that a busy consumer never waits. */
  private int batchesUntilReadAhead;

  /** Creates a cursor that has {@code onUnreadable} remove a first batch that cannot be read. */
  public SubqueueCursor(
      SubqueueContext partition,
      Subqueue subqueue,
      Subqueue.Listener listener,
      Consumer<SubqueueCursor> onUnreadable) {
    this.root = partition.root;
    this.effects = root.getEffects();
    this.subqueue = subqueue;
    this.listener = listener;
    this.onUnreadable = onUnreadable;
  }

  public boolean isLoading() {
    return isReading || subqueue.isLoading();
  }

  /** Returns the number of failed reads of a first batch. */
  public int getFailureCount() {
    return failureCount;
  }

  boolean wasLastFailureCorruption() {
    return wasLastFailureCorruption;
  }

  /** Removes up to {@code maxCount} messages of the first row. The caller must store them. */
  public List<TakenMessage> takeMessages(Entry first, int maxCount) {
    if (!first.hasEnqueuedBatch()) {
      subqueue.replaceFirst(first, null);
      return List.of(new TakenMessage(MessageRules.takeMessage(first), null));
    }
    ByteString data = findData(first);
    if (data != null && BatchDeletions.hasDeletedMessages(first)) {
      Entry compacted = BatchDeletions.compactBatch(first, data);
      releaseData();
      subqueue.replaceFirst(first, compacted);
      return takeMessages(compacted, maxCount);
    }
    return data == null
        ? List.of()
        : splitEnqueuedBatch(
            first, data, Math.min(maxCount, first.getEnqueuedBatch().getRemainingCount()));
  }

  /** Returns a batch's payload, or starts to read it and returns null. */
  public @Nullable ByteString findData(Entry enqueuedBatch) {
    long sequence = MessageRules.getLastSequence(enqueuedBatch);
    if (!enqueuedBatch.getPayload().hasObject()) {
      return enqueuedBatch.getPayload().getData();
    }
    // A move replaces a batch with a shorter one that has the same last sequence number.
    if (openSequence == sequence && openData.size() != enqueuedBatch.getPayload().getLength()) {
      releaseData();
    }
    if (openSequence != sequence && !isReading) {
      readBatch(enqueuedBatch.getPayload(), sequence);
    }
    return openSequence == sequence ? openData : null;
  }

  public void releaseData() {
    setOpenData(0, ByteString.EMPTY);
  }

  public void close() {
    releaseData();
    subqueue.close();
  }

  private void readBatch(Payload payload, long sequence) {
    isReading = true;
    boolean hasStarted =
        tryReadPayload(
            payload,
            READ_FRACTION,
            effects.guardCallback(
                data -> {
                  isReading = false;
                  if (isFirst(sequence)) {
                    setOpenData(sequence, data);
                  }
                  listener.onMessagesReady();
                }),
            effects.guardCallback(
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
      effects.scheduleTask(
          MEMORY_RETRY_MILLIS,
          () -> {
            isReading = false;
            listener.onMessagesReady();
          });
    } else if (isReading || --batchesUntilReadAhead <= 0) {
      readAhead();
    }
  }

  private boolean tryReadPayload(
      Payload payload,
      double maxFraction,
      Consumer<ByteString> onData,
      Consumer<Failure> onFailure) {
    MemoryPool.Reservation reservation = root.getStateMemory().getReplyPool().openReservation();
    if (!reservation.tryGrowTo(payload.getLength(), maxFraction)) {
      return false;
    }
    effects.readPayload(
        payload,
        onData.andThen(_ -> reservation.releaseAll()),
        onFailure.andThen(_ -> reservation.releaseAll()));
    return true;
  }

  private void readAhead() {
    int byteCount = 0;
    int batchCount = 0;
    for (Entry entry : Iterables.skip(subqueue.listHead(), 1)) {
      byteCount += entry.getPayload().getLength();
      if (byteCount < MAX_READ_AHEAD_BYTES) {
        batchCount++;
        tryReadPayload(entry.getPayload(), READ_AHEAD_FRACTION, _ -> {}, _ -> {});
      }
    }
    batchesUntilReadAhead = batchCount / 2;
  }

  private boolean isFirst(long sequence) {
    Entry first = subqueue.peekEntry();
    return first != null && MessageRules.getLastSequence(first) == sequence;
  }

  private void setOpenData(long sequence, ByteString data) {
    root.getMemory().addBytes(data.size() - openData.size());
    openSequence = sequence;
    openData = data;
  }

  /** Makes one delivery of a batch's first messages, whose encoded form is {@code data}. */
  private static TakenMessage createBatch(
      Entry enqueuedBatch, List<EnqueuedBatches.DecodedMessage> messages, ByteString data) {
    QueuedMessage.Builder batch =
        MessageTraits.newMessage(
            enqueuedBatch.getEnqueuedBatch().getNextSequence(),
            MessageRules.getReadyWallMillis(enqueuedBatch),
            enqueuedBatch.getEnqueuedBatch().getTraits());
    boolean hasAttributes = false;
    for (EnqueuedBatches.DecodedMessage message : messages) {
      ByteString content = message.content().data();
      batch.addBodyLengths(content.size()).addBodyCrc32C(Digests.computeCrc32c(content));
      hasAttributes |= message.content().attributeBytes() > 0;
    }
    if (hasAttributes) {
      messages.forEach(message -> batch.addAttributeLengths(message.content().attributeBytes()));
    }
    Payload whole = enqueuedBatch.getPayload();
    Payload payload =
        whole.hasObject()
            ? Payloads.createReference(
                whole.getObject(),
                whole.getOffset() + enqueuedBatch.getEnqueuedBatch().getOffset(),
                data)
            : EnqueuedBatches.createInline(data);
    return new TakenMessage(Entry.newBuilder().setPayload(payload).setMessage(batch).build(), data);
  }

  private List<TakenMessage> splitEnqueuedBatch(Entry entry, ByteString data, int count) {
    EnqueuedBatch enqueuedBatch = entry.getEnqueuedBatch();
    Payload payload = entry.getPayload();
    EnqueuedBatches.Reader reader = new EnqueuedBatches.Reader(data, enqueuedBatch.getOffset());
    List<EnqueuedBatches.DecodedMessage> decoded = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      decoded.add(reader.readMessage());
    }
    List<TakenMessage> messages = new ArrayList<>(1);
    if (count > 1 && Iterables.all(decoded, message -> message.key().isEmpty())) {
      messages.add(
          createBatch(
              entry, decoded, data.substring(enqueuedBatch.getOffset(), reader.getOffset())));
    } else {
      for (int index = 0; index < count; index++) {
        messages.add(
            decoded
                .get(index)
                .toTaken(
                    payload,
                    enqueuedBatch.getNextSequence() + index,
                    MessageRules.getReadyWallMillis(entry),
                    enqueuedBatch.getTraits()));
      }
    }
    if (enqueuedBatch.hasOrigin()) {
      messages.replaceAll(message -> MessageRules.addOrigin(message, enqueuedBatch));
    }

    if (count == enqueuedBatch.getRemainingCount()) {
      releaseData();
      subqueue.replaceFirst(entry, null);
      return messages;
    }
    Entry.Builder remainder = entry.toBuilder();
    EnqueuedBatch.Builder remainingBatch =
        enqueuedBatch.toBuilder()
            .setNextSequence(enqueuedBatch.getNextSequence() + count)
            .setRemainingCount(enqueuedBatch.getRemainingCount() - count);
    if (payload.hasObject() || data.size() > MAX_TRIMMED_BYTES) {
      remainingBatch.setOffset(reader.getOffset());
    } else {
      remainingBatch.clearOffset();
      remainder.setPayload(Payloads.createInline(data.substring(reader.getOffset())));
    }
    subqueue.replaceFirst(entry, remainder.setEnqueuedBatch(remainingBatch).build());
    return messages;
  }
}
