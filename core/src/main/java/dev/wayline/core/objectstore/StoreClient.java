package dev.wayline.core.objectstore;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.StoreRequest.Handler;
import dev.wayline.core.objectstore.StoreRequest.Operation;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.DeleteResult;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.ListResult;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Range;
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.core.port.ObjectStore.Written;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One loop's access to the store. Each method starts a counted, paced {@link StoreRequest}. */
public final class StoreClient {
  /** The longest time for which a read or write of an immutable object is repeated. */
  private static final long DATA_TIMEOUT_MILLIS = 9000;

  private static final Logger logger = LoggerFactory.getLogger(StoreClient.class);
  private static final int MIN_TRANSFER_BYTES_PER_MILLI = 10_000;
  private static final long MAX_QUEUED_WRITE_BYTES = 128 << 20;
  private static final long PACED_BATCH_DELAY_MILLIS = 300;
  private static final int MAX_NOT_FOUND_COUNT = 10;
  private static final int MAX_VERSION_READ_COUNT = 3;
  private static final long VERSION_READ_TIMEOUT_MILLIS = 300;
  private static final int MAX_TIMED_WRITE_BYTES = 1 << 20;

  final Loop loop;
  final Counters counters;
  private final ObjectStore store;
  private final StoreGuard guard;
  private final RequestContext context;
  private final PrefixSchedulers reads;
  private final PrefixSchedulers writes;
  private final TransferWindows windows;
  private final LatencyEstimator readLatency = new LatencyEstimator();
  private final LatencyEstimator writeLatency = new LatencyEstimator();

  /** Verifies the bytes of a read, and returns what the caller needs of them. */
  @FunctionalInterface
  public interface Decoder<T> {
    T decodeBody(ByteString body) throws CorruptObjectException;
  }

  /** Creates the only client of its process. */
  public StoreClient(Loop loop, ObjectStore store, Counters counters, StoreGuard guard) {
    this(loop, store, counters, guard, new TransferWindows());
  }

  StoreClient(
      Loop loop, ObjectStore store, Counters counters, StoreGuard guard, TransferWindows windows) {
    this.windows = windows;
    this.guard = guard;
    this.context = new RequestContext(loop, counters, guard);
    this.loop = loop;
    this.store = store;
    this.counters = counters;
    this.reads = new PrefixSchedulers(loop);
    this.writes = new PrefixSchedulers(loop);
  }

  public Loop getLoop() {
    return loop;
  }

  /** As {@link ObjectStore#getWallMillis}. */
  public long getWallMillis() {
    return store.getWallMillis();
  }

  public StoreGuard getGuard() {
    return guard;
  }

  /** Returns whether so many requests are queued that new work on {@code name} should wait. */
  public boolean isCongested(String name) {
    return reads.selectScheduler(name).isCongested() || writes.selectScheduler(name).isCongested();
  }

  /** Returns whether {@link #isCongested} can be true for any name. */
  public boolean hasCongestion() {
    return reads.hasCongestion() || writes.hasCongestion();
  }

  /** Returns equal values for the names whose requests wait in the same queues. */
  public Object getCongestionDomain(String name) {
    return List.of(reads.selectScheduler(name), writes.selectScheduler(name));
  }

  /**
   * Returns whether the store takes fewer writes than calls need, so that each should carry more.
   */
  public boolean isPacingWrites() {
    return writes.getShared().isPacing();
  }

  /** Returns whether a large write of {@code name} would delay no other. */
  public boolean hasIdleWriteCapacity(String name) {
    return writes.selectScheduler(name).hasCapacityForLargeRequest()
        && getWindow(name, /* isWrite= */ true).hasCapacity();
  }

  /** Returns whether so many bytes wait for the link that no more should be added to a root. */
  public boolean hasWriteBacklog(String name) {
    return getWindow(name, /* isWrite= */ true).isBacklogged();
  }

  /** Returns whether a large read of {@code name} would delay no other. */
  public boolean hasIdleReadCapacity(String name) {
    return reads.selectScheduler(name).hasCapacityForLargeRequest()
        && getWindow(name, /* isWrite= */ false).hasCapacity();
  }

  /** Returns how long a write that serves many calls should wait for more of them. */
  public long getBatchDelayMillis() {
    return writes.getShared().isPacing() ? PACED_BATCH_DELAY_MILLIS : 0;
  }

  /**
   * Reads an {@link Envelope}. The handler sees a damaged one only if it is stored that way, and
   * cannot be repaired.
   */
  public StoreRequest<GetResult> getObject(
      String name, Priority priority, Handler<GetResult> handler) {
    DamagedReads damagedReads = new DamagedReads();
    Handler<GetResult> verifier =
        (result, request) -> {
          if (!(result instanceof Found found) || Envelope.isIntact(found.body())) {
            return handler.acceptResult(result, request);
          }
          return damagedReads.recordDamage(found.body(), counters)
              && handler.acceptResult(ObjectRepair.repairIfDamaged(name, found), request);
        };
    return startRequest(createRead(name, null, 0), priority, verifier);
  }

  /**
   * Reads one byte of an object that this process has written, and runs {@code onFound} if it has
   * {@code tag}. Otherwise {@code onUnknown} runs soon, and only a conditional write can tell a
   * lost version from reads that lag or fail.
   */
  public Cancellable findVersion(String name, String tag, Runnable onFound, Runnable onUnknown) {
    Handler<GetResult> handler =
        (result, request) -> {
          if (result instanceof Found found && found.tag().equals(tag)) {
            onFound.run();
          } else if (request.getResultCount() < MAX_VERSION_READ_COUNT) {
            return false;
          } else {
            onUnknown.run();
          }
          return true;
        };
    var read =
        new StoreRequest<>(
            context, createRead(name, new Range(0, 1), 0), Priority.RENEWAL, handler);
    read.disableCheck();
    read.setTimeout(VERSION_READ_TIMEOUT_MILLIS, onUnknown);
    read.submitAttempt();
    return read;
  }

  /** As {@link #getObject}, but the first attempt starts before every queued read. */
  public void getObjectFirst(String name, Handler<GetResult> handler) {
    reads.selectScheduler(name).moveToFront(getObject(name, Priority.CONTROL, handler));
  }

  /** The handler of a root's write sees no result of a store that has gone back. */
  public StoreRequest<PutResult> putObject(
      String name,
      ByteString body,
      Precondition precondition,
      Priority priority,
      Handler<PutResult> handler) {
    StoreRequest<PutResult> request = createCommit(name, body, precondition, priority, handler);
    request.submitAttempt();
    return request;
  }

  /**
   * Writes the next version of a root.
   *
   * @param baseWriteMillis when this process started to write the version that {@code precondition}
   *     names, or an earlier one; empty if it has only read the root
   */
  public StoreRequest<PutResult> putRoot(
      String name,
      ByteString body,
      Precondition precondition,
      OptionalLong baseWriteMillis,
      Priority priority,
      Handler<PutResult> handler) {
    StoreRequest<PutResult> request = createCommit(name, body, precondition, priority, handler);
    request.setBaseWriteMillis(baseWriteMillis);
    request.submitAttempt();
    return request;
  }

  public void listObjects(String prefix, @Nullable String pageToken, Handler<ListResult> handler) {
    Consumer<Consumer<ListResult>> sender =
        callback -> {
          counters.incrementCounter(Counter.STORE_LISTS);
          store.list(prefix, pageToken, callback);
        };
    startRequest(
        new Operation<>(prefix, reads.selectScheduler(prefix), sender, null, 0, false),
        Priority.NORMAL,
        handler);
  }

  public long getMinCommitIntervalMillis() {
    return store.getMinCommitIntervalMillis();
  }

  public int getEndpointCount() {
    return store.getEndpointCount();
  }

  /** Makes one attempt. */
  void deleteObjects(List<String> names, Consumer<DeleteResult> onResult) {
    Consumer<Consumer<DeleteResult>> sender =
        callback -> {
          counters.incrementCounter(Counter.STORE_DELETES);
          store.delete(names, callback);
        };
    Handler<DeleteResult> handler =
        (result, _) -> {
          onResult.accept(result);
          return true;
        };
    var operation =
        new Operation<>(
            names.getFirst(), writes.selectScheduler(names.getFirst()), sender, null, 0, false);
    // After a rollback, roots reference these objects again. The request must not queue after the
    // check.
    guard.awaitAllEndpoints(
        loop,
        () -> {
          Failed alarm = guard.getAlarm();
          if (alarm != null) {
            onResult.accept(alarm);
          } else {
            startRequest(operation, Priority.CONTROL, handler);
          }
        });
  }

  /** Writes an immutable object. Its name is unique, so the write needs no precondition. */
  public void putData(
      String name,
      ByteString body,
      TransferGroup group,
      Runnable onWritten,
      Consumer<Failure> onFailure) {
    RequestScheduler scheduler = writes.selectScheduler(name);
    if (scheduler.isFull()
        || (!group.isAdmitted() && scheduler.getQueuedBytes() > MAX_QUEUED_WRITE_BYTES)) {
      reportOverload(onFailure);
      return;
    }
    Handler<PutResult> handler =
        (result, _) -> {
          if (result instanceof Written) {
            onWritten.run();
            return true;
          }
          if (result instanceof Failed(_, String reason, Failed.Cause cause)
              && cause == Failed.Cause.PERMANENT) {
            onFailure.accept(
                Failures.create(
                    FailureCode.UNAVAILABLE,
                    "The store refuses the object " + name + ": " + reason));
            return true;
          }
          return false;
        };
    startDataRequest(
            createWrite(name, body, new Unconditional()),
            /* isWrite= */ true,
            group,
            handler,
            onFailure)
        .setTimeout(
            getDataTimeoutMillis(body.size()),
            () -> onFailure.accept(createUnavailable("accept", name)));
  }

  /**
   * Reads an immutable object that is referenced, so "not found" means lag or a stale reference. A
   * read that {@code decoder} rejects is repeated, until the stored object proves to be damaged.
   */
  public <T> Cancellable getData(
      String name,
      @Nullable Range range,
      int expectedBytes,
      Decoder<T> decoder,
      Consumer<T> onData,
      Consumer<Failure> onFailure) {
    return getData(
        name, range, expectedBytes, TransferGroup.createAdmitted(), decoder, onData, onFailure);
  }

  /** Reads an immutable object for work that may still be refused. */
  public <T> Cancellable getData(
      String name,
      @Nullable Range range,
      int expectedBytes,
      TransferGroup group,
      Decoder<T> decoder,
      Consumer<T> onData,
      Consumer<Failure> onFailure) {
    if (reads.selectScheduler(name).isFull()) {
      return reportOverload(onFailure);
    }
    DamagedReads damagedReads = new DamagedReads();
    Runnable reportUnavailable = () -> onFailure.accept(createUnavailable("return", name));
    Handler<GetResult> handler =
        (result, request) -> {
          if (result instanceof Found found) {
            try {
              onData.accept(decoder.decodeBody(found.body()));
            } catch (CorruptObjectException e) {
              if (!damagedReads.recordDamage(found.body(), counters)) {
                return false;
              }
              onFailure.accept(reportCorruption(name, e.getMessage()));
            }
            return true;
          }
          if (result instanceof NotFound) {
            counters.incrementCounter(Counter.STALE_READS);
            if (request.getResultCount() >= MAX_NOT_FOUND_COUNT) {
              reportUnavailable.run();
              return true;
            }
          }
          return false;
        };
    StoreRequest<GetResult> read =
        startDataRequest(
            createRead(name, range, expectedBytes),
            /* isWrite= */ false,
            group,
            handler,
            onFailure);
    read.setTimeout(getDataTimeoutMillis(expectedBytes), reportUnavailable);
    return read;
  }

  /** Counts and logs an unreadable object, and returns the failure for the callers that need it. */
  public Failure reportCorruption(String name, @Nullable String reason) {
    counters.incrementCounter(Counter.CORRUPTED_OBJECTS);
    String message = "The stored object " + name + " cannot be used: " + reason;
    logger.error("{}", message);
    return Failures.create(FailureCode.DATA_CORRUPTED, message);
  }

  private StoreRequest<PutResult> createCommit(
      String name,
      ByteString body,
      Precondition precondition,
      Priority priority,
      Handler<PutResult> handler) {
    var request =
        new StoreRequest<>(context, createWrite(name, body, precondition), priority, handler);
    if (body.size() > TransferWindow.MAX_COMMIT_BYPASS_BYTES) {
      request.setWindow(
          getWindow(name, /* isWrite= */ true), TransferGroup.createAdmitted(), () -> {});
    }
    return request;
  }

  private Operation<PutResult> createWrite(
      String name, ByteString body, Precondition precondition) {
    boolean isCommit = ObjectNames.isCommitName(name);
    Consumer<Consumer<PutResult>> sender =
        callback -> {
          Failed alarm = guard.getAlarm();
          if (isCommit && alarm != null) {
            loop.execute(() -> callback.accept(alarm));
            return;
          }
          if (body.size() > ObjectStore.MAX_OBJECT_BYTES) {
            String reason = "%s has %d bytes, too many to read".formatted(name, body.size());
            loop.execute(() -> callback.accept(new Failed(false, reason, Failed.Cause.PERMANENT)));
            return;
          }
          counters.incrementCounter(Counter.STORE_WRITES);
          counters.addToCounter(Counter.STORE_WRITTEN_BYTES, body.size());
          long startMillis = loop.getMonotonicMillis();
          store.put(
              name,
              body,
              precondition,
              result -> {
                if (!(result instanceof Failed) && body.size() <= MAX_TIMED_WRITE_BYTES) {
                  counters.incrementCounter(Counter.STORE_TIMED_WRITES);
                  counters.addToCounter(
                      Counter.STORE_TIMED_WRITE_MILLIS, loop.getMonotonicMillis() - startMillis);
                }
                callback.accept(result);
              });
        };
    return new Operation<>(
        name, writes.selectScheduler(name), sender, writeLatency, body.size(), isCommit);
  }

  private Operation<GetResult> createRead(String name, @Nullable Range range, int expectedBytes) {
    Consumer<Consumer<GetResult>> sender =
        callback -> {
          counters.incrementCounter(Counter.STORE_READS);
          store.get(
              name,
              range,
              result -> {
                if (result instanceof Found found) {
                  counters.addToCounter(Counter.STORE_READ_BYTES, found.body().size());
                }
                callback.accept(result);
              });
        };
    return new Operation<>(
        name, reads.selectScheduler(name), sender, readLatency, expectedBytes, false);
  }

  private <R> StoreRequest<R> startRequest(
      Operation<R> operation, Priority priority, Handler<R> handler) {
    StoreRequest<R> request = new StoreRequest<>(context, operation, priority, handler);
    request.submitAttempt();
    return request;
  }

  private <R> StoreRequest<R> startDataRequest(
      Operation<R> operation,
      boolean isWrite,
      TransferGroup group,
      Handler<R> handler,
      Consumer<Failure> onFailure) {
    StoreRequest<R> request = new StoreRequest<>(context, operation, Priority.URGENT, handler);
    if (operation.byteCount() > TransferWindow.MAX_BYPASS_BYTES) {
      request.setWindow(
          getWindow(operation.name(), isWrite), group, () -> onFailure.accept(createOverloaded()));
    }
    request.submitAttempt();
    return request;
  }

  private TransferWindow getWindow(String name, boolean isWrite) {
    return windows.getWindow(
        ObjectNames.getEndpointIndex(name.charAt(0), store.getEndpointCount()), isWrite);
  }

  private Cancellable reportOverload(Consumer<Failure> onFailure) {
    return loop.schedule(0, () -> onFailure.accept(createOverloaded()));
  }

  private static Failure createOverloaded() {
    return Failures.create(
        FailureCode.OVERLOADED, "Too many requests are waiting for the store; retry");
  }

  private static long getDataTimeoutMillis(int byteCount) {
    return DATA_TIMEOUT_MILLIS + byteCount / MIN_TRANSFER_BYTES_PER_MILLI;
  }

  private static Failure createUnavailable(String verb, String name) {
    return Failures.create(
        FailureCode.UNAVAILABLE, "The store did not " + verb + " the object " + name + "; retry");
  }
}
