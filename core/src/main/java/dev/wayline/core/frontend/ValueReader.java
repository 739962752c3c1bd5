package dev.wayline.core.frontend;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.core.proto.Blob;
import dev.wayline.core.proto.Reply;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Streams a value to a sink, reading a few chunks ahead. No byte leaves before it is verified. */
final class ValueReader implements Cancellable {
  private static final int READ_AHEAD_COUNT = 4;

  private final Storage storage;
  private final RootId root;
  private final String key;
  private final DownloadSink sink;
  private final Map<Integer, ByteString> verifiedChunks = new HashMap<>();
  private Reply pointer = Reply.getDefaultInstance();
  private int requestedCount;
  private int sentCount;
  private boolean isSinkBusy;
  private boolean isFinished;

  ValueReader(Storage storage, RootId root, String key, DownloadSink sink) {
    this.storage = storage;
    this.root = root;
    this.key = key;
    this.sink = sink;
  }

  /** Streams the value that a confirmed {@code get_state} reply contains or points to. */
  void start(Reply reply) {
    pointer = reply;
    if (reply.hasFailure()) {
      failRead(reply.getFailure());
    } else if (!reply.hasBlob()) {
      verifiedChunks.put(requestedCount++, reply.getState().getData());
    }
    advanceRead();
  }

  @Override
  public void cancel() {
    isFinished = true;
  }

  private void advanceRead() {
    if (isFinished || isSinkBusy) {
      return;
    }
    int chunkCount = Math.max(1, pointer.getBlob().getChunkCrc32CCount());
    while (requestedCount < Math.min(chunkCount, sentCount + READ_AHEAD_COUNT)) {
      readChunk(requestedCount++);
    }
    ByteString chunk = verifiedChunks.remove(sentCount);
    if (chunk != null) {
      if (sentCount++ == 0) {
        sink.onHeader(pointer.getState().toBuilder().clearData().build());
      }
      isSinkBusy = true;
      sink.onData(
          chunk,
          () -> {
            isSinkBusy = false;
            advanceRead();
          });
    } else if (sentCount == chunkCount) {
      isFinished = true;
      sink.onComplete();
    }
  }

  private void readChunk(int index) {
    Blob blob = pointer.getBlob();
    String name = ObjectNames.getChunkName(root, key, blob, index);
    StoreClient.Decoder<ByteString> decoder =
        body -> {
          ByteString chunk = Envelope.decodeObject(body).payloads();
          if (Digests.computeCrc32c(chunk) != blob.getChunkCrc32C(index)) {
            throw new CorruptObjectException("its checksum differs from the state pointer's");
          }
          return chunk;
        };
    Consumer<ByteString> onChunk =
        chunk -> {
          verifiedChunks.put(index, chunk);
          advanceRead();
        };
    int expectedBytes = (int) Math.min(pointer.getState().getSize(), storage.config().chunkBytes());
    storage.store().getData(name, null, expectedBytes, decoder, onChunk, this::failRead);
  }

  private void failRead(Failure failure) {
    if (!isFinished) {
      isFinished = true;
      sink.onFailure(failure);
    }
  }
}
