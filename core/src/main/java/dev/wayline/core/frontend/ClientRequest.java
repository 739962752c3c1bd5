package dev.wayline.core.frontend;

import static java.util.Objects.requireNonNull;

import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.admission.AdmissionClass;
import dev.wayline.core.clock.ClusterClock;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.CallerScope;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Outcomes;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt of a public request: the identity and the deadline that all its commands share. */
final class ClientRequest implements Cancellable {
  /** The part of a short timeout that is kept for the commit after a wait. */
  private static final int COMMIT_RESERVE_MILLIS = 1000;

  private static final int MIN_LONG_POLL_MILLIS = 1000;

  /** A command with its call, timer, callbacks and reply. */
  private static final long COMMAND_MEMORY_BYTES = 1500;

  /** What a listing of the catalog reserves at first. Every list of key policies fits. */
  private static final int SMALL_LISTING_BYTES = Limits.MAX_KEY_POLICY_COUNT * Limits.MAX_KEY_BYTES;

  private static final Reply DISCONNECTED =
      Outcomes.createFailureReply(
          FailureCode.UNAVAILABLE, "The client's connection has closed; retry");

  private final Storage storage;
  private final Loop loop;
  private final ClusterClock clusterClock;

  private final CommandSender sender;
  private final RequestFingerprints fingerprints;
  private final Consumer<Response> callback;
  private final Request request;
  private final int requestedTimeoutMillis;
  private long arrivalMillis;
  private int waitMillis;
  private int openCommandCount;

  private OptionalInt fingerprint = OptionalInt.empty();
  private CallerScope scope = CallerScope.UNRESTRICTED;
  private @Nullable RequestKey requestKey;
  private MemoryPool.@Nullable Reservation responseMemory;
  private Cancellable openWait = Cancellable.NONE;
  private Cancellable timer = Cancellable.NONE;

  /** Set once the client of a dequeue has cancelled it, or has gone. */
  private @Nullable Reason pollCancelReason;

  private boolean hasRequestId;
  private boolean recordMayBeExpired;
  private boolean isWriteSent;
  private boolean isFinished;

  ClientRequest(
      Storage storage,
      CommandSender sender,
      RequestFingerprints fingerprints,
      Request request,
      Consumer<Response> callback) {
    this.storage = storage;
    this.loop = storage.loop();
    this.clusterClock = storage.clusterClock();

    this.sender = sender;
    this.fingerprints = fingerprints;
    this.callback = callback;
    this.requestedTimeoutMillis =
        request.getTimeoutMs() <= 0 ? Integer.MAX_VALUE : request.getTimeoutMs();
    this.request = request;
    this.arrivalMillis = loop.getMonotonicMillis();
  }

  void setFingerprint(OptionalInt knownFingerprint) {
    fingerprint = knownFingerprint;
  }

  void setScope(CallerScope callerScope) {
    scope = callerScope;
  }

  CallerScope getScope() {
    return scope;
  }

  /** Makes the commands idempotent under {@code requestId}, and returns its hash. */
  int identifyRequest(String scope, String requestId, boolean isFirstAttempt) {
    Digest digest =
        Validation.checkName("request_id", requestId).isEmpty()
            ? new Digest(loop.getRandom().nextLong(), loop.getRandom().nextLong())
            : Digests.hashText(scope.length() + ":" + scope + requestId);
    hasRequestId = !requestId.isEmpty();
    requestKey =
        RequestKey.newBuilder()
            .setFingerprint(fingerprint.orElseGet(() -> fingerprints.computeFingerprint(request)))
            .setHigh(digest.high())
            .setLow((int) digest.low())
            .setTimeMs(
                requestId.isEmpty()
                    ? clusterClock.getTimeMillis(loop)
                    : RequestIds.parseTimeMillis(requestId))
            .setFirstAttempt(isFirstAttempt || requestId.isEmpty())
            // A server of 0.4.0 expects one record for each ID.
            .setOperation(
                storage.featureLevel().isActive(FeatureLevel.RELEASE_0_5)
                    ? request.getOperationCase().getNumber()
                    : 0)
            .build();
    return (int) (digest.low() >>> Integer.SIZE);
  }

  /** Validates {@code queue}, scopes the request ID to it, and returns the ID's hash. */
  int identifyQueueRequest(String queue, String requestId, boolean isFirstAttempt) {
    return identifyRequest("queue/" + Validation.checkQueue(queue), requestId, isFirstAttempt);
  }

  /**
   * Refuses a request that uses {@code field} during a rolling upgrade. The failure is transient,
   * because another server may know the new level already, and may have applied an earlier attempt.
   */
  void requireLevel4(String field) {
    FeatureLevel level = storage.featureLevel();
    if (!level.isActive(FeatureLevel.RELEASE_0_5)) {
      throw new InvalidRequestException(
          FailureCode.UNAVAILABLE,
          "The use of %s needs feature level %d, and the bucket has level %d; upgrade every server, and retry"
              .formatted(field, FeatureLevel.RELEASE_0_5, level.getActiveLevel()));
    }
  }

  void setWait(int requestedMillis) {
    Validation.checkRange("wait_ms", requestedMillis, 0, Limits.MAX_WAIT_MILLIS);
    waitMillis = limitWait(requestedMillis);
  }

  /** Returns the part of {@code requestedMillis} that leaves time for a commit. */
  int limitWait(int requestedMillis) {
    return Math.min(
        requestedMillis,
        Math.max(requestedTimeoutMillis - COMMIT_RESERVE_MILLIS, requestedTimeoutMillis / 2));
  }

  /** Lets the timeout count from when the request had arrived in full, at the latest from now. */
  void setArrivalMillis(long monotonicMillis) {
    long nowMillis = loop.getMonotonicMillis();
    // Records are kept for the deduplication window plus the longest wait and one timeout.
    // For an ID with a time, the root's horizon tells whether a record may have expired.
    recordMayBeExpired =
        nowMillis - arrivalMillis > Limits.MAX_WAIT_MILLIS
            && requestKey != null
            && requestKey.getTimeMs() == 0
            && !requestKey.getFirstAttempt();
    arrivalMillis = Math.min(monotonicMillis, nowMillis);
    if (requestKey != null && !hasRequestId) {
      // No other attempt exists, so the duration of an upload must not make the request late.
      requestKey = requestKey.toBuilder().setTimeMs(clusterClock.getTimeMillis(loop)).build();
    }
  }

  /** Reserves memory until the attempt ends, or else fails the attempt. */
  boolean tryReserveListing(long byteCount) {
    return tryReserve(
        storage.stateMemory().getListingPool(), byteCount, /* maxFraction= */ 0.5, "listings");
  }

  /**
   * Sends {@code listing} to the catalog, and reserves {@code maxBytes} only if its reply is large.
   * A small one may use more of the pool than other listings, so that those cannot starve it.
   */
  void sendCatalogListing(Command.Builder listing, long maxBytes, Consumer<Reply> onReply) {
    Runnable sendLargeListing =
        () -> {
          if (!isFinished && tryReserveListing(maxBytes)) {
            sendCommand(RootId.CATALOG, listing, onReply);
          }
        };
    MemoryPool pool = storage.stateMemory().getListingPool();
    if (!storage.featureLevel().isActive(FeatureLevel.RELEASE_0_6)) {
      sendLargeListing.run();
    } else if (tryReserve(pool, SMALL_LISTING_BYTES, /* maxFraction= */ 0.75, "listings")) {
      sendCommand(
          RootId.CATALOG,
          listing.clone().setMaxListingBytes(SMALL_LISTING_BYTES),
          reply -> {
            if (reply.getFailure().getCode() == FailureCode.TOO_LARGE) {
              sendLargeListing.run();
            } else {
              onReply.accept(reply);
            }
          });
    }
  }

  /** As {@link #tryReserveListing}. A nack that exceeds the pool is admitted alone. */
  boolean tryReserveTaskErrors(long byteCount) {
    MemoryPool pool = storage.stateMemory().getTaskErrorPool();
    return tryReserve(
        pool,
        Math.min(byteCount, pool.getCapacityBytes()),
        /* maxFraction= */ 1,
        "nacks with long errors");
  }

  private boolean tryReserve(MemoryPool pool, long byteCount, double maxFraction, String subject) {
    if (responseMemory == null) {
      responseMemory = pool.openReservation();
    }
    boolean isReserved = responseMemory.tryGrowTo(byteCount, maxFraction);
    if (!isReserved) {
      sendFailure(
          Failures.create(
              FailureCode.OVERLOADED, "Too many " + subject + " are in progress; retry"));
    }
    return isReserved;
  }

  /**
   * Reserves the memory of {@code commandCount} concurrent commands and their replies. It may use
   * more of the pool than listings, and a fan-out of any size fits if it is alone.
   *
   * @return the refusal, which does not end the attempt, or null
   */
  @Nullable Failure reserveFanOut(int commandCount) {
    return reserveFanOut(commandCount, /* commandBytes= */ 0);
  }

  /** As {@link #reserveFanOut(int)}, for large commands. */
  @Nullable Failure reserveFanOut(int commandCount, int commandBytes) {
    // The request's own reservation covers one command.
    if (commandCount <= 1 || isFinished) {
      return null;
    }
    MemoryPool pool = storage.stateMemory().getListingPool();
    if (responseMemory == null) {
      responseMemory = pool.openReservation();
    }
    long byteCount =
        Math.min(commandCount * (COMMAND_MEMORY_BYTES + commandBytes), pool.getCapacityBytes() / 2);
    return responseMemory.tryGrowTo(byteCount, /* maxFraction= */ 0.75)
        ? null
        : Failures.create(
            FailureCode.OVERLOADED,
            "Too many requests to many partitions or queues are in progress; retry");
  }

  Storage getStorage() {
    return storage;
  }

  CommandSender getSender() {
    return sender;
  }

  int getRemainingMillis() {
    return (int) Math.max(1, arrivalMillis + getTimeoutMillis() - loop.getMonotonicMillis());
  }

  boolean isFirstAttempt() {
    return requestKey != null && requestKey.getFirstAttempt();
  }

  long getElapsedMillis() {
    return loop.getMonotonicMillis() - arrivalMillis;
  }

  AdmissionClass createAdmissionClass() {
    return AdmissionClass.ofRequest(request);
  }

  boolean isFirstLongPoll() {
    return isFirstAttempt() && waitMillis >= MIN_LONG_POLL_MILLIS;
  }

  /** Runs {@code onEnd} when the wait ends or is cancelled, unless a command is sent before. */
  void awaitWaitEnd(Runnable onEnd) {
    timer.cancel();
    openWait =
        () -> {
          if (!isFinished) {
            onEnd.run();
          }
        };
    timer =
        loop.schedule(Math.max(0, arrivalMillis + waitMillis - loop.getMonotonicMillis()), onEnd);
  }

  /** Enforces the deadline until the next command is sent; commands enforce it themselves. */
  void startTimer(Cancellable work) {
    timer =
        loop.schedule(
            getRemainingMillis(),
            () -> {
              sendFailure(
                  Failures.create(
                      FailureCode.UNAVAILABLE,
                      "The state was not transferred within " + getTimeoutMillis() + " ms; retry"));
              work.cancel();
            });
  }

  void sendToKey(String key, Command.Builder command, Consumer<Reply> onReply) {
    sendCommand(
        sender.getKeyRoot(key),
        command.setKey(key),
        reply -> {
          if (reply.hasApplyTaskResult()) {
            sendTaskResult(reply.getApplyTaskResult(), reply, onReply);
          } else {
            onReply.accept(reply);
          }
        });
  }

  /**
   * Has a task's partition commit the end of its lease, and then passes {@code keyReply} on. The
   * key hands it over too, but a later purge, deletion or redrive could overtake that.
   */
  void sendTaskResult(Command.ApplyTaskResult taskResult, Reply keyReply, Consumer<Reply> onReply) {
    sendCommand(
        sender.getPartitionRoot(taskResult.getResult().getTask().getPartition()),
        Command.newBuilder().setApplyTaskResult(taskResult),
        reply ->
            onReply.accept(
                reply.hasFailure()
                    ? Reply.newBuilder().setFailure(Outcomes.toUnknown(reply.getFailure())).build()
                    : keyReply));
  }

  /** Sends a command. {@code onReply} also receives failures. */
  void sendCommand(RootId root, Command.Builder command, Consumer<Reply> onReply) {
    sendCommand(root, command, 0, onReply);
  }

  /** Sends a command whose record is distinguished by {@code salt}. */
  void sendCommand(RootId root, Command.Builder command, long salt, Consumer<Reply> onReply) {
    sendPrepared(prepareCommand(root, command, salt).build(), onReply);
  }

  /** Gives {@code command} its root, its times and the key of its record. */
  Command.Builder prepareCommand(RootId root, Command.Builder command, long salt) {
    if (requestKey != null) {
      int valueFingerprint =
          command.hasNewState()
              ? Digests.computeCrc32c(command.getNewState().getValue().getSha256())
              : 0;
      command.setRequest(
          createRecordKey(salt).setFingerprint(requestKey.getFingerprint() ^ valueFingerprint));
    }
    return command.setRoot(root.toRef()).setWaitMs(waitMillis).setTimeoutMs(getTimeoutMillis());
  }

  void sendPrepared(Command command, Consumer<Reply> onReply) {
    if (isFinished) {
      return;
    }
    timer.cancel();
    isWriteSent |= command.hasWriteState();
    if (pollCancelReason == Reason.DISCONNECTION) {
      loop.execute(() -> onReply.accept(DISCONNECTED));
    } else {
      openWait =
          sender.sendCommand(
              command,
              arrivalMillis,
              pollCancelReason != null,
              responseMemory == null ? onReply : holdMemoryUntil(onReply));
    }
  }

  /** The first failure of a fan-out ends the attempt, while its other commands are still open. */
  private Consumer<Reply> holdMemoryUntil(Consumer<Reply> onReply) {
    openCommandCount++;
    return reply -> {
      openCommandCount--;
      releaseUnusedMemory();
      onReply.accept(reply);
    };
  }

  private void releaseUnusedMemory() {
    if (responseMemory != null && isFinished && openCommandCount == 0) {
      responseMemory.releaseAll();
    }
  }

  RequestKey.Builder createRecordKey(long salt) {
    return requireNonNull(requestKey).toBuilder().setHigh(requestKey.getHigh() ^ salt);
  }

  /** Returns a callback that ends the attempt on a failure, and passes other replies on. */
  Consumer<Reply> onSuccess(Consumer<Reply> next) {
    return reply -> {
      if (reply.hasFailure()) {
        sendFailure(reply.getFailure());
      } else {
        next.accept(reply);
      }
    };
  }

  /** Returns a callback that ends the attempt with a failure, or with what {@code setter} sets. */
  Consumer<Reply> respondWith(BiConsumer<Response.Builder, Reply> setter) {
    return onSuccess(
        reply -> {
          Response.Builder response = Response.newBuilder();
          setter.accept(response, reply);
          sendResponse(response);
        });
  }

  void sendResponse(Response.Builder response) {
    if (!isFinished) {
      isFinished = true;
      timer.cancel();
      releaseUnusedMemory();
      callback.accept(response.build());
    }
  }

  void sendFailure(Failure failure) {
    // A refusal would deny an earlier attempt that was applied, and whose record has expired.
    boolean isUnknown =
        recordMayBeExpired
            && switch (failure.getCode()) {
              case FENCED, SUPERSEDED, VERSION_MISMATCH -> true;
              // The key's owner refuses the repeat of a lease's first write with this code.
              case INVALID_ARGUMENT -> isWriteSent;
              default -> false;
            };
    sendResponse(
        Response.newBuilder().setFailure(isUnknown ? Outcomes.toUnknown(failure) : failure));
  }

  @Override
  public void cancel() {
    cancelWithReason(Reason.CLIENT_REQUEST);
  }

  @Override
  public void cancelWithReason(Reason reason) {
    boolean isPoll = request.hasDequeue() && waitMillis > 0;
    if (isPoll && pollCancelReason == null && reason != Reason.SHUTDOWN) {
      pollCancelReason = reason;
    }
    // The timeout counts from the wait's end, so that further commands still have time. Those of a
    // poll keep a wait, without which they could not be cancelled.
    waitMillis = Math.clamp(getElapsedMillis(), isPoll ? 1 : 0, waitMillis);
    openWait.cancelWithReason(isPoll ? reason : Reason.CLIENT_REQUEST);
  }

  boolean isDequeue() {
    return request.hasDequeue();
  }

  private int getTimeoutMillis() {
    return Math.min(requestedTimeoutMillis, waitMillis + Limits.ATTEMPT_TIMEOUT_MILLIS);
  }
}
