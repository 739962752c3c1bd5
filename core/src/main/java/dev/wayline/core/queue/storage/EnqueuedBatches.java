package dev.wayline.core.queue.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NewBatch;
import dev.wayline.core.proto.NewBatches;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Traits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes and decodes batches: consecutive messages that are stored and moved as one byte string.
 * Each message is two varints and two byte strings:
 *
 * <pre>key length + 2048 * attribute length | key | content length | {@link MessageContent}</pre>
 */
public final class EnqueuedBatches {
  /** A batch is read whole, so it is closed once it has this size. */
  public static final int MAX_BATCH_BYTES = 512 << 10;

  private static final int MAX_COPIED_BYTES = 128;
  private static final int KEY_LENGTH_BITS = 11;

  private EnqueuedBatches() {}

  /** Groups consecutive messages that have the same delay and traits. */
  public static List<NewBatch> encodeMessages(List<NewMessage> messages) {
    List<NewBatch> batches = new ArrayList<>(1);
    int[] sizes = new int[messages.size()];
    long totalBytes = 0;
    for (int index = 0; index < sizes.length; index++) {
      sizes[index] = computeEncodedBytes(messages.get(index));
      totalBytes += sizes[index];
    }
    // Equal sizes, because a short last batch of tasks would not be spread over the partitions.
    long maxBytes =
        Math.ceilDiv(totalBytes, Math.max(1, Math.ceilDiv(totalBytes, MAX_BATCH_BYTES)));
    int start = 0;
    while (start < messages.size()) {
      int end = start;
      int byteCount = 0;
      NewMessage first = messages.get(start);
      while (end < messages.size()
          && byteCount < maxBytes
          && messages.get(end).getDelayMs() == first.getDelayMs()
          && MessageTraits.haveSameTraits(messages.get(end), first)) {
        byteCount += sizes[end++];
      }
      batches.add(encodeBatch(messages.subList(start, end), byteCount));
      start = end;
    }
    return batches;
  }

  /** Returns a serialized {@link NewBatches}. */
  public static ByteString serializeMessages(List<NewMessage> messages) {
    return NewBatches.newBuilder().addAllBatches(encodeMessages(messages)).build().toByteString();
  }

  /** Returns the keys of the tasks in {@code batch}. */
  public static List<String> listKeys(NewBatch batch) {
    Reader reader = new Reader(batch.getData(), 0);
    List<String> keys = new ArrayList<>();
    for (int index = 0; index < batch.getMessageCount(); index++) {
      keys.add(reader.readMessage().key());
    }
    keys.removeIf(String::isEmpty);
    return keys;
  }

  /** Returns the key that all messages have, or else the empty string. */
  public static String findCommonKey(List<NewMessage> messages) {
    String key = messages.getFirst().getKey();
    return key.isEmpty() || Iterables.all(messages, message -> message.getKey().equals(key))
        ? key
        : "";
  }

  public static List<NewMessage> decodeMessages(List<NewBatch> batches) {
    List<NewMessage> messages = new ArrayList<>();
    for (NewBatch batch : batches) {
      Reader reader = new Reader(batch.getData(), 0);
      for (int index = 0; index < batch.getMessageCount(); index++) {
        DecodedMessage message = reader.readMessage();
        NewMessage.Builder decoded =
            NewMessage.newBuilder()
                .setKey(message.key)
                .setBody(message.content.getBody())
                .setDelayMs(batch.getDelayMs());
        if (message.content.attributeBytes() > 0) {
          decoded.putAllAttributes(message.content.decodeAttributes());
        }
        MessageTraits.copyTraits(batch.getTraits(), decoded);
        messages.add(decoded.build());
      }
    }
    return messages;
  }

  /** Returns the size of what precedes a message's content. */
  static int computeHeaderBytes(int keyBytes, int attributeBytes, int contentBytes) {
    return CodedOutputStream.computeUInt32SizeNoTag(keyBytes | (attributeBytes << KEY_LENGTH_BITS))
        + keyBytes
        + CodedOutputStream.computeUInt32SizeNoTag(contentBytes);
  }

  /** A small payload stays in its row, where a slice would keep the whole batch in memory. */
  public static Payload createInline(ByteString slice) {
    return Payloads.createInline(
        slice.size() > MAX_COPIED_BYTES
            ? slice
            : UnsafeByteOperations.unsafeWrap(slice.toByteArray()));
  }

  /** Returns batches of at most {@code maxCount} messages each. */
  public static List<NewBatch> splitEnqueuedBatch(NewBatch batch, int maxCount) {
    if (batch.getMessageCount() <= maxCount) {
      return List.of(batch);
    }
    List<NewBatch> batches = new ArrayList<>();
    Reader reader = new Reader(batch.getData(), 0);
    for (int remainingCount = batch.getMessageCount();
        remainingCount > 0;
        remainingCount -= maxCount) {
      int start = reader.getOffset();
      int count = Math.min(maxCount, remainingCount);
      for (int index = 0; index < count; index++) {
        reader.readMessage();
      }
      NewBatch.Builder part =
          batch.toBuilder()
              .setMessageCount(count)
              .setData(batch.getData().substring(start, reader.getOffset()));
      if (batch.hasMove()) {
        part.getMoveBuilder()
            .setOrigin(
                MessageIds.sliceOrigin(batch.getMove().getOrigin(), count, remainingCount - count));
      }
      batches.add(part.build());
    }
    return batches;
  }

  private static int computeEncodedBytes(NewMessage message) {
    int attributeBytes = MessageContent.encodeAttributes(message).size();
    int contentBytes = attributeBytes + message.getBody().size();
    return computeHeaderBytes(Utf8.encodedLength(message.getKey()), attributeBytes, contentBytes)
        + contentBytes;
  }

  private static void writeMessage(NewMessage message, CodedOutputStream output)
      throws IOException {
    if (message.getAttributesCount() == 0) {
      output.writeStringNoTag(message.getKey());
      output.writeBytesNoTag(message.getBody());
      return;
    }
    ByteString key = ByteString.copyFromUtf8(message.getKey());
    ByteString attributes = MessageContent.encodeAttributes(message);
    output.writeUInt32NoTag(key.size() | (attributes.size() << KEY_LENGTH_BITS));
    output.writeRawBytes(key);
    output.writeBytesNoTag(attributes.concat(message.getBody()));
  }

  private static NewBatch encodeBatch(List<NewMessage> messages, int byteCount) {
    byte[] data = new byte[byteCount];
    CodedOutputStream output = CodedOutputStream.newInstance(data);
    boolean hasTasks = false;
    try {
      for (NewMessage message : messages) {
        writeMessage(message, output);
        hasTasks |= !message.getKey().isEmpty();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    NewBatch.Builder batch =
        NewBatch.newBuilder()
            .setMessageCount(messages.size())
            .setDelayMs(messages.getFirst().getDelayMs())
            .setHasTasks(hasTasks)
            .setCommonKey(messages.size() > 1 ? findCommonKey(messages) : "")
            .setData(UnsafeByteOperations.unsafeWrap(data));
    Traits traits = MessageTraits.toTraits(messages.getFirst());
    return (traits.getSerializedSize() == 0 ? batch : batch.setTraits(traits)).build();
  }

  public record DecodedMessage(String key, int contentOffset, MessageContent content) {
    /** Returns this message of the batch whose payload is {@code batch}. */
    public TakenMessage toTaken(Payload batch, long sequence, long readyWallMillis, Traits traits) {
      ByteString data = content.data();
      Payload payload;
      if (batch.hasObject() && data.size() > MAX_COPIED_BYTES / 4) {
        payload =
            Payloads.createReference(batch.getObject(), batch.getOffset() + contentOffset, data);
      } else {
        payload = createInline(data);
      }
      QueuedMessage.Builder message =
          MessageTraits.newMessage(sequence, readyWallMillis, traits).setKey(key);
      if (content.attributeBytes() > 0) {
        message.addAttributeLengths(content.attributeBytes());
      }
      return new TakenMessage(
          Entry.newBuilder().setPayload(payload).setMessage(message).build(), data);
    }
  }

  /** Reads a batch's messages in order, without copying their bodies. */
  public static final class Reader {
    private final ByteString data;
    private final int startOffset;
    private final CodedInputStream input;

    public Reader(ByteString data, int startOffset) {
      this.data = data;
      this.startOffset = startOffset;
      this.input = data.substring(startOffset).newCodedInput();
    }

    public int getOffset() {
      return startOffset + input.getTotalBytesRead();
    }

    public DecodedMessage readMessage() {
      try {
        int lengths = input.readRawVarint32();
        int keyBytes = lengths & ((1 << KEY_LENGTH_BITS) - 1);
        String key = keyBytes == 0 ? "" : new String(input.readRawBytes(keyBytes), UTF_8);
        int contentBytes = input.readRawVarint32();
        int contentOffset = getOffset();
        input.skipRawBytes(contentBytes);
        return new DecodedMessage(
            key,
            contentOffset,
            new MessageContent(
                data.substring(contentOffset, getOffset()), lengths >>> KEY_LENGTH_BITS));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
