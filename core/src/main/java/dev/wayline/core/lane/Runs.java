package dev.wayline.core.lane;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NewRun;
import dev.wayline.core.proto.NewRuns;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.QueuedMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Encodes and decodes runs: consecutive messages that are stored and moved as one byte string. */
public final class Runs {
  /** A run is read whole, so it is closed once it has this size. */
  public static final int MAX_RUN_BYTES = 512 << 10;

  private static final int MAX_COPIED_BYTES = 128;

  private Runs() {}

  /** Groups consecutive messages that have the same delay. */
  public static List<NewRun> encodeMessages(List<NewMessage> messages) {
    List<NewRun> runs = new ArrayList<>(1);
    int start = 0;
    while (start < messages.size()) {
      int end = start;
      int byteCount = 0;
      while (end < messages.size()
          && byteCount < MAX_RUN_BYTES
          && messages.get(end).getDelayMs() == messages.get(start).getDelayMs()) {
        byteCount += CodedOutputStream.computeStringSizeNoTag(messages.get(end).getKey());
        byteCount += CodedOutputStream.computeBytesSizeNoTag(messages.get(end++).getBody());
      }
      runs.add(encodeRun(messages.subList(start, end), byteCount));
      start = end;
    }
    return runs;
  }

  /** Returns a serialized {@link NewRuns}. */
  public static ByteString serializeMessages(List<NewMessage> messages) {
    return NewRuns.newBuilder().addAllRuns(encodeMessages(messages)).build().toByteString();
  }

  /** Returns the key that all messages have, or else the empty string. */
  public static String findCommonKey(List<NewMessage> messages) {
    String key = messages.getFirst().getKey();
    return key.isEmpty() || Iterables.all(messages, message -> message.getKey().equals(key))
        ? key
        : "";
  }

  public static List<NewMessage> decodeMessages(List<NewRun> runs) {
    List<NewMessage> messages = new ArrayList<>();
    for (NewRun run : runs) {
      Reader reader = new Reader(run.getData(), 0);
      for (int index = 0; index < run.getMessageCount(); index++) {
        DecodedMessage message = reader.readMessage();
        messages.add(
            NewMessage.newBuilder()
                .setKey(message.key)
                .setBody(message.body)
                .setDelayMs(run.getDelayMs())
                .build());
      }
    }
    return messages;
  }

  /** Returns the size of a plain message's empty key and of its body's length. */
  static int computePlainHeaderBytes(int bodyBytes) {
    return 1 + CodedOutputStream.computeUInt32SizeNoTag(bodyBytes);
  }

  /** A small payload stays in its row, where a slice would keep the whole run in memory. */
  public static Payload createInline(ByteString slice) {
    return Payloads.createInline(
        slice.size() > MAX_COPIED_BYTES
            ? slice
            : UnsafeByteOperations.unsafeWrap(slice.toByteArray()));
  }

  /** Returns runs of at most {@code maxCount} messages each. */
  public static List<NewRun> splitRun(NewRun run, int maxCount) {
    if (run.getMessageCount() <= maxCount) {
      return List.of(run);
    }
    List<NewRun> runs = new ArrayList<>();
    Reader reader = new Reader(run.getData(), 0);
    for (int remainingCount = run.getMessageCount();
        remainingCount > 0;
        remainingCount -= maxCount) {
      int start = reader.getOffset();
      int count = Math.min(maxCount, remainingCount);
      for (int index = 0; index < count; index++) {
        reader.readMessage();
      }
      NewRun.Builder part =
          run.toBuilder()
              .setMessageCount(count)
              .setData(run.getData().substring(start, reader.getOffset()));
      if (run.hasMove()) {
        part.getMoveBuilder()
            .setOrigin(
                MessageIds.sliceOrigin(run.getMove().getOrigin(), count, remainingCount - count));
      }
      runs.add(part.build());
    }
    return runs;
  }

  private static NewRun encodeRun(List<NewMessage> messages, int byteCount) {
    byte[] data = new byte[byteCount];
    CodedOutputStream output = CodedOutputStream.newInstance(data);
    boolean hasTasks = false;
    try {
      for (NewMessage message : messages) {
        output.writeStringNoTag(message.getKey());
        output.writeBytesNoTag(message.getBody());
        hasTasks |= !message.getKey().isEmpty();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return NewRun.newBuilder()
        .setMessageCount(messages.size())
        .setDelayMs(messages.getFirst().getDelayMs())
        .setHasTasks(hasTasks)
        .setCommonKey(messages.size() > 1 ? findCommonKey(messages) : "")
        .setData(UnsafeByteOperations.unsafeWrap(data))
        .build();
  }

  public record DecodedMessage(String key, int bodyOffset, ByteString body) {
    /** Returns this message of the run whose payload is {@code run}. */
    public TakenMessage toTaken(Payload run, long sequence, long readyWallMillis) {
      Payload payload;
      if (run.hasObject() && body.size() > MAX_COPIED_BYTES / 4) {
        payload = Payloads.createReference(run.getObject(), run.getOffset() + bodyOffset, body);
      } else {
        payload = createInline(body);
      }
      QueuedMessage.Builder message =
          QueuedMessage.newBuilder()
              .setKey(key)
              .setSequence(sequence)
              .setReadyWallMs(readyWallMillis);
      return new TakenMessage(
          Entry.newBuilder().setPayload(payload).setMessage(message).build(), body);
    }
  }

  /** Reads a run's messages in order, without copying their bodies. */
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
        String key = input.readString();
        int bodyBytes = input.readRawVarint32();
        int bodyOffset = getOffset();
        input.skipRawBytes(bodyBytes);
        return new DecodedMessage(key, bodyOffset, data.substring(bodyOffset, getOffset()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
