package dev.wayline.bench.group;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.CodedOutputStream;
import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.EventBatch;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * One generator's unchecked events, in a temporary file that is written and then read in rounds.
 */
final class HistoryFile implements Closeable {
  /** More than the event loops, whose thread IDs are consecutive, so that they seldom share one. */
  private static final int BUFFER_COUNT = 32;

  private final List<EventBuffer> buffers =
      Stream.generate(EventBuffer::new).limit(BUFFER_COUNT).toList();
  private final FileChannel file;
  private final DataOutputStream output;
  private final DataInputStream input;

  /**
   * The events of one round.
   *
   * @param batches each is an encoded {@link EventBatch}
   */
  record Round(long watermarkMicros, List<byte[]> batches) {}

  private static final class EventBuffer {
    private byte[] bytes = new byte[0];
    private int byteCount;

    synchronized void appendEvent(Event event) throws IOException {
      int size = CodedOutputStream.computeMessageSize(EventBatch.EVENTS_FIELD_NUMBER, event);
      if (byteCount + size > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * (byteCount + size));
      }
      CodedOutputStream.newInstance(bytes, byteCount, size)
          .writeMessage(EventBatch.EVENTS_FIELD_NUMBER, event);
      byteCount += size;
    }

    synchronized byte[] takeBytes() {
      byte[] taken = Arrays.copyOf(bytes, byteCount);
      byteCount = 0;
      return taken;
    }
  }

  HistoryFile(Path directory) throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile(directory, "history-", ""), READ, WRITE, DELETE_ON_CLOSE);
    output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
    input = new DataInputStream(Channels.newInputStream(file));
  }

  /** Thread-safe, and never waits for the disk. */
  void addEvent(Event event) {
    try {
      buffers.get((int) (Thread.currentThread().threadId() % BUFFER_COUNT)).appendEvent(event);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the events that were added since the previous round. */
  void writeRound(long watermarkMicros) throws IOException {
    output.writeLong(watermarkMicros);
    for (EventBuffer buffer : buffers) {
      byte[] batch = buffer.takeBytes();
      output.writeInt(batch.length);
      output.write(batch);
    }
  }

  /** Ends the writing. */
  void rewindFile() throws IOException {
    output.flush();
    file.position(0);
  }

  /** After the last round, returns empty ones with the highest watermark. */
  Round readRound() throws IOException {
    if (file.position() == file.size()) {
      return new Round(Long.MAX_VALUE, List.of());
    }
    Round round = new Round(input.readLong(), new ArrayList<>());
    for (int index = 0; index < BUFFER_COUNT; index++) {
      byte[] batch = new byte[input.readInt()];
      input.readFully(batch);
      round.batches.add(batch);
    }
    return round;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
