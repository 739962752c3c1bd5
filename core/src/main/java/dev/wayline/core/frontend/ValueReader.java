package dev.wayline.core.frontend;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.admission.AdmissionClass;
import dev.wayline.core.frontend.ChunkLoader.ChunkPointer;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.TransferGroup;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.CommandSender;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Streams a value from the {@link ChunkCache} to a sink, reading a few chunks ahead while memory
 * and the link to the store are free. No byte leaves before it is verified.
 */
final class ValueReader implements Cancellable, ChunkCache.Subscriber {
  private static final int WINDOW_CHUNK_COUNT = 4;
  private static final long REFETCH_DELAY_MILLIS = 100;

  private final ChunkLoader loader;
  private final BlobPin holder;
  private final RootId root;
  private final String key;
  private final DownloadSink sink;

  /** The chunk that is being sent, and those to read ahead. */
  private final Deque<ChunkPointer> window = new ArrayDeque<>(WINDOW_CHUNK_COUNT);

  private Reply pointer = Reply.getDefaultInstance();
  private TransferGroup transfers = TransferGroup.createForCall();
  private Cancellable memoryWait = Cancellable.NONE;
  private int nextChunkIndex;
  private int chunkOffset;
  private boolean isRecheckingChunk;
  private boolean hasSentHeader;
  private boolean hasSentAllData;
  private boolean isWaitingForMemory;
  private boolean isSinkBusy;
  private boolean isFinished;

  ValueReader(ChunkLoader loader, CommandSender sender, String key, DownloadSink sink) {
    this.loader = loader;
    this.root = sender.getChunkRoot(key);
    this.holder = new BlobPin(loader.storage(), sender, key);
    this.key = key;
    this.sink = sink;
  }

  /** Streams the value that a confirmed {@code get_state} reply contains or points to. */
  void start(Reply reply) {
    pointer = reply;
    if (reply.hasFailure()) {
      failRead(reply.getFailure());
    } else if (!isFinished) {
      if (reply.hasBlob()) {
        holder.pinBlob(reply.getBlob().getNonce());
      }
      if (reply.getBlob().getChunkCrc32CCount() > 1) {
        transfers = TransferGroup.createForStream();
      }
      isRecheckingChunk = tryAddDamagedChunk();
      if (!isRecheckingChunk) {
        fillWindow();
      }
      advanceRead();
    }
  }

  @Override
  public void cancel() {
    isFinished = true;
    holder.cancel();
    memoryWait.cancel();
    window.forEach(chunk -> loader.cache().unsubscribe(chunk.name(), this));
  }

  @Override
  public void onFetched(@Nullable Failure failure) {
    loader.storage().loop().execute(() -> handleFetch(failure));
  }

  private void handleFetch(@Nullable Failure failure) {
    if (failure == null) {
      advanceRead();
    } else if (hasSentHeader && failure.getCode() == FailureCode.OVERLOADED) {
      // The refusal of a new reader that shares the chunk must not end this one.
      loader.storage().loop().schedule(REFETCH_DELAY_MILLIS, this::advanceRead);
    } else {
      failRead(failure);
    }
  }

  private void advanceRead() {
    if (isFinished || isSinkBusy) {
      return;
    }
    if (hasSentAllData) {
      cancel();
      sink.onComplete();
      return;
    }
    ByteString chunk = findCurrentChunk();
    if (chunk == null) {
      awaitCurrentChunk();
    } else if (isRecheckingChunk) {
      isRecheckingChunk = false;
      loader.cache().unsubscribe(window.removeFirst().name(), this);
      fillWindow();
      advanceRead();
    } else {
      sendSlice(chunk);
    }
  }

  private @Nullable ByteString findCurrentChunk() {
    return window.isEmpty()
        ? pointer.getState().getData()
        : loader.cache().getData(window.getFirst().name());
  }

  private void sendSlice(ByteString chunk) {
    if (!hasSentHeader) {
      hasSentHeader = true;
      transfers.markAdmitted();
      sink.onHeader(pointer.getState().toBuilder().clearData().build());
    }
    int sliceBytes = Math.min(chunk.size() - chunkOffset, sink.getMaxDataBytes());
    ByteString slice = chunk.substring(chunkOffset, chunkOffset + sliceBytes);
    chunkOffset += sliceBytes;
    if (chunkOffset == chunk.size() && !isFinished) {
      chunkOffset = 0;
      if (!window.isEmpty()) {
        loader.cache().unsubscribe(window.removeFirst().name(), this);
        fillWindow();
      }
      hasSentAllData = window.isEmpty();
    }
    isSinkBusy = true;
    sink.onData(
        slice,
        () -> {
          isSinkBusy = false;
          advanceRead();
        });
  }

  /**
   * Fetches a chunk that failed an earlier read before anything is sent, because HTTP cannot give
   * the reason of a failure after its headers.
   */
  private boolean tryAddDamagedChunk() {
    int chunkCount =
        loader.cache().hasDamagedChunks() ? pointer.getBlob().getChunkCrc32CCount() : 0;
    for (int index = 0; index < chunkCount; index++) {
      if (loader.cache().wasDamaged(getChunkName(index))) {
        addChunk(index);
        return true;
      }
    }
    return false;
  }

  private void fillWindow() {
    int chunkCount = pointer.getBlob().getChunkCrc32CCount();
    while (window.size() < WINDOW_CHUNK_COUNT && nextChunkIndex < chunkCount) {
      addChunk(nextChunkIndex++);
    }
    readAhead();
  }

  private void addChunk(int index) {
    int maxBytes =
        (int) Math.min(pointer.getState().getSize(), loader.storage().config().chunkBytes());
    String name = getChunkName(index);
    loader.cache().subscribe(name, this);
    window.add(new ChunkPointer(name, maxBytes, pointer.getBlob().getChunkCrc32C(index)));
  }

  private String getChunkName(int index) {
    return ObjectNames.getChunkName(root, key, pointer.getBlob(), index);
  }

  private void awaitCurrentChunk() {
    if (!isWaitingForMemory) {
      isWaitingForMemory = true;
      memoryWait = loader.waiters().submitCall(AdmissionClass.TRANSFER, this::tryLoadCurrentChunk);
    }
  }

  private boolean tryLoadCurrentChunk() {
    if (!window.isEmpty() && !loader.tryLoadChunk(window.getFirst(), transfers, false)) {
      return false;
    }
    isWaitingForMemory = false;
    readAhead();
    return true;
  }

  private void readAhead() {
    for (ChunkPointer chunk : window) {
      if (!loader.waiters().isEmpty() || !loader.tryLoadChunk(chunk, transfers, true)) {
        return;
      }
    }
  }

  private void failRead(Failure failure) {
    if (!isFinished) {
      cancel();
      sink.onFailure(failure);
    }
  }
}
