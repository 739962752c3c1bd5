package dev.wayline.core.frontend;

import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.ClusterClock;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RequestKey;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Outcomes;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt of a public request: the identity and the deadline that all its commands share. */
final class Attempt implements Cancellable {
  /** The part of a short timeout that is kept for the commit after a wait. */
  private static final int COMMIT_RESERVE_MILLIS = 1000;

  private final Loop loop;
  private final ClusterClock clusterClock;
  private final CommandSender sender;
  private final Consumer<Response> callback;
  private final int requestedTimeoutMillis;
  private long arrivalMillis;
  private int waitMillis;
  private @Nullable RequestKey requestKey;
  private Cancellable openWait = Cancellable.NONE;
  private Cancellable timer = Cancellable.NONE;
  private boolean recordMayBeExpired;
  private boolean isFinished;

  Attempt(
      Storage storage,
      CommandSender sender,
      int requestedTimeoutMillis,
      Consumer<Response> callback) {
    this.loop = storage.loop();
    this.clusterClock = storage.clusterClock();
    this.sender = sender;
    this.callback = callback;
    this.requestedTimeoutMillis =
        requestedTimeoutMillis <= 0 ? Integer.MAX_VALUE : requestedTimeoutMillis;
    this.arrivalMillis = loop.getMonotonicMillis();
  }

  /** Makes the commands idempotent under {@code requestId}, and returns its hash. */
  long identifyRequest(String scope, String requestId, boolean isFirstAttempt) {
    Digest digest =
        Validation.checkName("request_id", requestId).isEmpty()
            ? new Digest(loop.getRandom().nextLong(), loop.getRandom().nextLong())
            : Digests.hashText(scope.length() + ":" + scope + requestId);
    requestKey =
        RequestKey.newBuilder()
            .setHigh(digest.high())
            .setLow((int) digest.low())
            .setTimeMs(
                requestId.isEmpty()
                    ? clusterClock.getTimeMillis(loop)
                    : RequestIds.parseTimeMillis(requestId))
            .setFirstAttempt(isFirstAttempt || requestId.isEmpty())
            .build();
    return digest.low() >>> Integer.SIZE;
  }

  void setWait(int requestedMillis) {
    Validation.checkRange("wait_ms", requestedMillis, 0, Limits.MAX_WAIT_MILLIS);
    waitMillis =
        Math.min(
            requestedMillis,
            Math.max(requestedTimeoutMillis - COMMIT_RESERVE_MILLIS, requestedTimeoutMillis / 2));
  }

  /** Lets the timeout count from when the request had arrived in full, at the latest from now. */
  void setArrivalMillis(long monotonicMillis) {
    long nowMillis = loop.getMonotonicMillis();
    // Records are kept for the deduplication window plus the longest wait and one timeout.
    recordMayBeExpired =
        nowMillis - arrivalMillis > Limits.MAX_WAIT_MILLIS
            && requestKey != null
            && !requestKey.getFirstAttempt();
    arrivalMillis = Math.min(monotonicMillis, nowMillis);
  }

  int getRemainingMillis() {
    return (int) Math.max(1, arrivalMillis + getTimeoutMillis() - loop.getMonotonicMillis());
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
    sendCommand(sender.getKeyRoot(key), command.setKey(key), onReply);
  }

  /** Sends a command for one of several tasks. Each needs its own record, even in a shared root. */
  void sendToTask(Receipt task, Command.Builder command, Consumer<Reply> onReply) {
    long salt = Digests.hashText(task.getToken() + "/" + task.getKey()).high();
    sendCommand(sender.getKeyRoot(task.getKey()), command.setKey(task.getKey()), salt, onReply);
  }

  /** Sends a command. {@code onReply} also receives failures. */
  void sendCommand(RootId root, Command.Builder command, Consumer<Reply> onReply) {
    sendCommand(root, command, 0, onReply);
  }

  private void sendCommand(
      RootId root, Command.Builder command, long salt, Consumer<Reply> onReply) {
    if (isFinished) {
      return;
    }
    timer.cancel();
    if (requestKey != null) {
      command.setRequest(
          requestKey.toBuilder()
              .setHigh(requestKey.getHigh() ^ salt)
              .setFingerprint(computeFingerprint(command)));
    }
    command.setRoot(root.toRef()).setWaitMs(waitMillis).setTimeoutMs(getTimeoutMillis());
    openWait = sender.sendCommand(command.build(), arrivalMillis, onReply);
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
      callback.accept(response.build());
    }
  }

  void sendFailure(Failure failure) {
    // A refusal would deny an earlier attempt that was applied, and whose record has expired.
    boolean isUnknown =
        recordMayBeExpired
            && switch (failure.getCode()) {
              case FENCED, SUPERSEDED, VERSION_MISMATCH -> true;
              default -> false;
            };
    sendResponse(
        Response.newBuilder().setFailure(isUnknown ? Outcomes.toUnknown(failure) : failure));
  }

  @Override
  public void cancel() {
    waitMillis = 0;
    openWait.cancel();
  }

  private int getTimeoutMillis() {
    return Math.min(requestedTimeoutMillis, waitMillis + Limits.ATTEMPT_TIMEOUT_MILLIS);
  }

  /** Covers the operation and the new value's digest: what every attempt has in common. */
  private static int computeFingerprint(Command.Builder command) {
    Command.Builder operation = command.clone().clearQueue().clearNewState().clearWaiterId();
    if (operation.hasWriteState()) {
      // A caller that reads the version before each attempt, as the CLI does, sees its own write.
      operation.getWriteStateBuilder().clearExpectedVersion();
    }
    return Digests.computeCrc32c(
        operation.build().toByteString(), command.getNewState().getValue().getSha256());
  }
}
