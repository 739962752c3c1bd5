package dev.wayline.simulator.log;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.wayline.simulator.log.LogWriter.Change;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.Persistence;
import dev.wayline.simulator.model.StoreReply;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a store's objects in a log with group commit: the changes that arrive during one fsync
 * share the next. Bodies are read from the log, so memory holds only names and positions.
 */
public final class ObjectLog implements Persistence, Closeable {
  public static final long DEFAULT_SEGMENT_BYTES = 64 << 20;

  private final SegmentDirectory directory;
  private final LogWriter writer;
  private final Thread writerThread;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  // Guarded by this.
  private List<Change> queuedChanges = new ArrayList<>();
  private List<Runnable> queuedCallbacks = new ArrayList<>();
  private List<Runnable> batchCallbacks = new ArrayList<>();
  private long queuedSequence;
  private long batchSequence;
  private long durableSequence;
  private boolean isClosed;

  /** Locks {@code dataDirectory}. Call {@link #recoverObjects} next. */
  public ObjectLog(Path dataDirectory, long segmentBytes) throws IOException {
    directory = new SegmentDirectory(dataDirectory);
    writer = new LogWriter(directory, segmentBytes);
    writerThread = Thread.ofPlatform().daemon().name("log-writer").unstarted(this::runWriter);
  }

  /** Passes each object, with a reference to its body, to {@code receiver}. Starts the writer. */
  public synchronized void recoverObjects(BiConsumer<ObjectSummary, Body> receiver)
      throws IOException {
    for (LogEntry entry : LogRecovery.recoverEntries(directory)) {
      queuedSequence = Math.max(queuedSequence, entry.sequence);
      if (!entry.isTombstone()) {
        entry.retain();
        receiver.accept(entry.object, entry);
      }
    }
    batchSequence = queuedSequence;
    durableSequence = queuedSequence;
    writerThread.start();
  }

  @Override
  public synchronized Body recordPut(ObjectSummary object, Body body, @Nullable Body replaced) {
    body.retain();
    LogEntry entry = new LogEntry(++queuedSequence, object, body);
    entry.retain();
    enqueueChange(new Change(entry, (LogEntry) replaced));
    return entry;
  }

  @Override
  public synchronized void recordDelete(Body deleted) {
    LogEntry replaced = (LogEntry) deleted;
    var tombstone = new ObjectSummary(replaced.object.name(), LogEntry.TOMBSTONE_SIZE, "", 0);
    enqueueChange(new Change(new LogEntry(++queuedSequence, tombstone, null), replaced));
  }

  /**
   * Runs {@code callback}, on this thread or the writer's, once every change that {@code reply} can
   * reveal is durable. A read or a 412 that revealed a change lost to a crash would be false.
   */
  public void runWhenDurable(StoreReply reply, Runnable callback) {
    synchronized (this) {
      long sequence =
          reply instanceof StoreReply.Found found && found.body() instanceof LogEntry entry
              ? entry.sequence
              : queuedSequence;
      if (sequence > durableSequence) {
        (sequence > batchSequence ? queuedCallbacks : batchCallbacks).add(callback);
        return;
      }
    }
    callback.run();
  }

  /** Completes when the log is closed, or exceptionally when a write or an fsync has failed. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Stops after the current batch. Queued changes, which nobody was told of, are dropped. */
  @Override
  public void close() throws IOException {
    synchronized (this) {
      isClosed = true;
      notifyAll();
    }
    Uninterruptibles.joinUninterruptibly(writerThread);
    directory.close();
  }

  private synchronized void enqueueChange(Change change) {
    queuedChanges.add(change);
    if (queuedChanges.size() == 1) {
      notifyAll();
    }
  }

  private void runWriter() {
    try {
      for (List<Change> batch; (batch = takeBatch(writer.hasCompactionWork())) != null; ) {
        writer.writeBatch(batch);
        finishBatch().forEach(Runnable::run);
        writer.reclaimSegments();
      }
      termination.complete(null);
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      // A failed fsync may have dropped its pages, so a retry that succeeds would prove nothing.
      termination.completeExceptionally(e);
    }
  }

  private synchronized @Nullable List<Change> takeBatch(boolean mayBeEmpty)
      throws InterruptedException {
    while (queuedChanges.isEmpty() && !mayBeEmpty && !isClosed) {
      wait();
    }
    if (isClosed) {
      return null;
    }
    List<Change> batch = queuedChanges;
    queuedChanges = new ArrayList<>();
    batchCallbacks = queuedCallbacks;
    queuedCallbacks = new ArrayList<>();
    batchSequence = queuedSequence;
    return batch;
  }

  private synchronized List<Runnable> finishBatch() {
    durableSequence = batchSequence;
    return batchCallbacks;
  }
}
