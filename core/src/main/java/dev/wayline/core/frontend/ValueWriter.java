package dev.wayline.core.frontend;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.TransferGroup;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.port.Service;
import dev.wayline.core.port.TransferMemory;
import dev.wayline.core.proto.Blob;
import dev.wayline.core.proto.NewState;
import dev.wayline.core.proto.StateValue;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Turns a stream of bytes into a {@link NewState} that a commit can publish. A small value stays in
 * memory; a larger one is written as chunks, a few at a time.
 *
 * <p>A stream reserves one chunk of memory as its bytes arrive, or is refused. It can then always
 * finish, and reserves more chunks only while memory is plentiful. It writes several chunks at a
 * time only while the link to the store has idle capacity.
 */
final class ValueWriter implements Service.Upload {
  private static final int MAX_CHUNK_COUNT = 5;
  private static final double EXTRA_CHUNK_FRACTION = 0.35;

  private final Storage storage;
  private final RootId root;
  private final String key;
  private final Consumer<NewState> onStaged;
  private final Consumer<Failure> onFailure;
  private final MessageDigest sha256 = Digests.createSha256();
  private final Blob.Builder blob;
  private final MemoryPool.Reservation reservation;
  private final Queue<Runnable> readyListeners = new ArrayDeque<>(0);
  private TransferGroup transfers = TransferGroup.createForStream();
  private ByteString buffered = ByteString.EMPTY;
  private final long maxInlineBytes;
  private long byteCount;
  private int inFlightCount;
  private int reservedChunkCount = 1;
  private long inputEndMillis;
  private LongConsumer inputEndListener = _ -> {};
  private boolean isInputComplete;
  private boolean isFinished;

  ValueWriter(
      Storage storage,
      MemoryPool memory,
      RootId root,
      String key,
      long token,
      long writeSequence,
      Consumer<NewState> onStaged,
      Consumer<Failure> onFailure) {
    this.storage = storage;
    this.reservation = memory.openReservation();
    this.root = root;
    this.key = key;
    this.onStaged = onStaged;
    this.onFailure = onFailure;
    this.maxInlineBytes =
        Math.min(storage.config().chunkBytes() - 1, Limits.MAX_INLINE_STATE_BYTES);
    this.blob = Blob.newBuilder().setToken(token).setNonce(storage.loop().getRandom().nextLong());
    blob.setWriteSequence(writeSequence);
  }

  @Override
  public void write(ByteString data, Runnable onReady) {
    long neededBytes = Math.min(byteCount + data.size(), storage.config().chunkBytes());
    // A checkpoint that fits in its root gets through beside any number of large uploads.
    double maxFraction =
        neededBytes <= maxInlineBytes
            ? TransferMemory.NORMAL_FRACTION
            : TransferMemory.UPLOAD_FRACTION;
    if (!isFinished && !reservation.tryGrowTo(neededBytes, maxFraction)) {
      failWrite(
          Failures.create(
              FailureCode.OVERLOADED,
              "Other requests are using all of this server's upload memory; retry later"));
    }
    appendData(data, onReady);
  }

  /** Appends a whole value, for which its request has already reserved memory. */
  void writeWhole(ByteString data) {
    reservedChunkCount = MAX_CHUNK_COUNT;
    appendData(data, () -> {});
  }

  /** {@code listener} learns when the input ended, just before the value is passed on. */
  void setInputEndListener(LongConsumer listener) {
    inputEndListener = listener;
  }

  private void appendData(ByteString data, Runnable onReady) {
    byteCount += data.size();
    if (byteCount > Limits.MAX_STATE_BYTES) {
      failWrite(
          Failures.create(
              FailureCode.TOO_LARGE,
              "The state of key \""
                  + key
                  + "\" exceeds the limit of "
                  + Limits.MAX_STATE_BYTES
                  + " bytes"));
    }
    if (isFinished) {
      onReady.run();
      return;
    }
    Digests.updateDigest(sha256, data);
    buffered = buffered.concat(data);
    readyListeners.add(onReady);
    advanceWrite();
  }

  @Override
  public void finish(long arrivalMillis) {
    inputEndMillis = Math.min(arrivalMillis, storage.loop().getMonotonicMillis());
    isInputComplete = true;
    advanceWrite();
  }

  @Override
  public void abort() {
    failWrite(
        Failures.create(
            FailureCode.UNAVAILABLE, "The upload for key \"" + key + "\" was abandoned"));
  }

  /** Returns whether the bytes so far fit in the root. */
  boolean isInline() {
    return byteCount <= maxInlineBytes;
  }

  private void advanceWrite() {
    if (isFinished) {
      return;
    }
    int chunkBytes = storage.config().chunkBytes();

    int minChunkBytes = isInputComplete && !isInline() ? 1 : chunkBytes;
    while (buffered.size() >= minChunkBytes && tryReserveChunk()) {
      writeChunk(Math.min(chunkBytes, buffered.size()));
    }
    if (isInputComplete
        && storage.loop().getMonotonicMillis() - inputEndMillis >= Limits.ATTEMPT_TIMEOUT_MILLIS) {
      failWrite(
          Failures.create(
              FailureCode.UNAVAILABLE,
              "The state was not stored within %d ms of its last byte; retry"
                  .formatted(Limits.ATTEMPT_TIMEOUT_MILLIS)));
    } else if (isInputComplete && inFlightCount == 0) {
      isFinished = true;
      releaseIfIdle();
      StateValue.Builder value =
          StateValue.newBuilder()
              .setSize(byteCount)
              .setSha256(UnsafeByteOperations.unsafeWrap(sha256.digest()));
      inputEndListener.accept(inputEndMillis);
      onStaged.accept(
          NewState.newBuilder()
              .setValue(isInline() ? value : value.setBlob(blob))
              .setData(Payloads.compactSlice(buffered))
              .build());
    }
    while (buffered.size() < chunkBytes
        && !readyListeners.isEmpty()
        && (isFinished || tryReserveChunk())) {
      readyListeners.remove().run();
    }
  }

  /** Returns whether there is memory and bandwidth for one chunk besides those in flight. */
  private boolean tryReserveChunk() {
    if (inFlightCount > 0 && !storage.store().hasIdleWriteCapacity(getNextChunkName())) {
      return false;
    }
    if (inFlightCount == reservedChunkCount
        && reservedChunkCount < MAX_CHUNK_COUNT
        && reservation.tryGrowTo(
            (reservedChunkCount + 1L) * storage.config().chunkBytes(), EXTRA_CHUNK_FRACTION)) {
      reservedChunkCount++;
    }
    return inFlightCount < reservedChunkCount;
  }

  private String getNextChunkName() {
    return ObjectNames.getChunkName(root, key, blob.build(), blob.getChunkCrc32CCount());
  }

  private void writeChunk(int size) {
    if (size == byteCount && isInputComplete) {
      transfers = TransferGroup.createForCall();
    }
    ByteString chunk = buffered.substring(0, size);
    buffered = buffered.substring(size);
    String name = getNextChunkName();
    blob.addChunkCrc32C(Digests.computeCrc32c(chunk));
    inFlightCount++;
    Runnable onWritten =
        () -> {
          finishChunk();
          advanceWrite();
        };
    storage
        .store()
        .putData(
            name,
            Envelope.encodeObject(Envelope.Kind.CHUNK, List.of(chunk)),
            transfers,
            onWritten,
            failure -> {
              finishChunk();
              failWrite(failure);
            });
  }

  private void finishChunk() {
    inFlightCount--;
    releaseIfIdle();
  }

  /** The chunks of a failed upload use memory until their store requests have ended. */
  private void releaseIfIdle() {
    if (isFinished && inFlightCount == 0) {
      reservation.releaseAll();
    }
  }

  private void failWrite(Failure failure) {
    if (isFinished) {
      return;
    }
    isFinished = true;
    buffered = ByteString.EMPTY;
    releaseIfIdle();
    storage.deleter().deleteBlob(root, key, blob.build());
    onFailure.accept(failure);
    while (!readyListeners.isEmpty()) {
      readyListeners.remove().run();
    }
  }
}
