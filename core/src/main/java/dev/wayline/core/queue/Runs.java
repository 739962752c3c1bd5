package dev.wayline.core.queue;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.proto.NewRun;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Encodes and decodes runs: consecutive messages that are stored and moved as one byte string. */
public final class Runs {
  /** A run is read whole, so it is closed once it has this size. */
  static final int MAX_RUN_BYTES = 512 << 10;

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

  /** Returns runs of at most {@code maxCount} messages each. */
  static List<NewRun> splitRun(NewRun run, int maxCount) {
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
      runs.add(
          run.toBuilder()
              .setMessageCount(count)
              .setData(run.getData().substring(start, reader.getOffset()))
              .build());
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
        .setData(UnsafeByteOperations.unsafeWrap(data))
        .build();
  }

  record DecodedMessage(String key, int bodyOffset, ByteString body) {}

  /** Reads a run's messages in order, without copying their bodies. */
  static final class Reader {
    private final ByteString data;
    private final int startOffset;
    private final CodedInputStream input;

    Reader(ByteString data, int startOffset) {
      this.data = data;
      this.startOffset = startOffset;
      this.input = data.substring(startOffset).newCodedInput();
    }

    int getOffset() {
      return startOffset + input.getTotalBytesRead();
    }

    DecodedMessage readMessage() {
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
