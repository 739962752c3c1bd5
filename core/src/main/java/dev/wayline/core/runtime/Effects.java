package dev.wayline.core.runtime;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.TaskScope;
import dev.wayline.core.objectstore.PayloadReader;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.table.Compactor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the rules of one root ask the runtime to do.
 *
 * <p>A reply or a message is appended to the scope's buffer, and is sent once the rule has
 * returned, so no other code runs in the middle of a transition. One that needs a commit is
 * appended to that commit's waiters. Timers and reads are invisible outside the server, and start
 * at once. Callbacks run as tasks of the root, and are dropped when it closes.
 */
public final class Effects {
  private final Host root;
  private final TaskScope scope;
  private final CommandSender sender;
  private final RelayLinks relayLinks;

  /** The root, whose methods of the same names describe these. */
  interface Host {
    RootId getId();

    Storage getStorage();

    Compactor getCompactor();

    void confirmReply(Call call, Reply reply);

    void confirmReply(Call call, Runnable finishCall);

    void sendStaleReply(Call call, Reply reply);

    void reopenCall(Call call);

    void checkFreshness(Call call);

    void requestCommit();

    void afterCommit(Runnable action);

    void expectRelease(String key);

    void readPayload(Payload payload, Consumer<ByteString> onData, Consumer<Failure> onFailure);

    void readKeyState(Payload payload, Consumer<ByteString> onData, Consumer<Failure> onFailure);
  }

  Effects(Host root, TaskScope scope, CommandSender sender, RelayLinks relayLinks) {
    this.root = root;
    this.scope = scope;
    this.sender = sender;
    this.relayLinks = relayLinks;
  }

  /** Sends a reply that needs no commit. The call stops being live at once. */
  public void sendReply(CallView call, Reply reply) {
    toCall(call).markAnswered();
    scope.deferAction(() -> toCall(call).sendReply(reply));
  }

  /** As {@link #sendReply}, after a delay, and even if the root closes meanwhile. */
  public void sendReplyLater(CallView call, Reply reply, long delayMillis) {
    root.getStorage().loop().schedule(delayMillis, () -> toCall(call).sendReply(reply));
  }

  /** See {@link Call#sendFailure(Failure)}. */
  public void sendFailure(CallView call, Failure failure) {
    toCall(call).markAnswered();
    scope.deferAction(() -> toCall(call).sendFailure(failure));
  }

  /** See {@link Call#sendFailure(FailureCode, String)}. */
  public void sendFailure(CallView call, FailureCode code, String predicate) {
    sendFailure(call, toCall(call).createFailure(code, predicate));
  }

  /** Returns a callback that ends {@code call} with the failure of a load. */
  public Consumer<Failure> createFailureHandler(CallView call) {
    return failure -> sendFailure(call, failure);
  }

  /** See {@link Root#confirmReply(Call, Reply)}. */
  public void confirmReply(CallView call, Reply reply) {
    root.confirmReply(toCall(call), reply);
  }

  /** See {@link Root#confirmReply(Call, Runnable)}. */
  public void confirmReply(CallView call, Runnable finishCall) {
    root.confirmReply(toCall(call), finishCall);
  }

  /** See {@link Root#sendStaleReply}. */
  public void sendStaleReply(CallView call, Reply reply) {
    scope.deferAction(() -> root.sendStaleReply(toCall(call), reply));
  }

  /** See {@link Root#reopenCall}. */
  public void reopenCall(CallView call) {
    root.reopenCall(toCall(call));
  }

  /** See {@link Call#holdReply}. */
  public Runnable holdReply(CallView call) {
    return toCall(call).holdReply();
  }

  /** See {@link Call#addReplyBytes}. */
  public void addReplyBytes(CallView call, MemoryPool pool, long byteCount) {
    toCall(call).addReplyBytes(pool, byteCount);
  }

  /** See {@link Root#checkFreshness}. */
  public void checkFreshness(CallView call) {
    root.checkFreshness(toCall(call));
  }

  /**
   * Runs {@code listener} when the call's {@code wait_ms} has passed or its caller ends the wait.
   */
  public void awaitWaitEnd(CallView call, Runnable listener) {
    toCall(call).awaitWaitEnd(() -> scope.runTask(listener));
  }

  public void clearWaitListener(CallView call) {
    toCall(call).clearWaitListener();
  }

  public void cancelWait(CallView call) {
    scope.deferAction(toCall(call)::cancelWait);
  }

  /** Sends {@code command} to the owner of {@code destination}. */
  public void sendCommand(RootId destination, Command.Builder command, Consumer<Reply> callback) {
    scope.deferAction(() -> sender.sendCommand(destination, command, guardCallback(callback)));
  }

  /**
   * As {@link #sendCommand}. If {@code cause} has a {@code next} that has not started, that must be
   * for {@code destination}, and travels in the command. The reply to {@code cause} waits for it.
   */
  public void sendCommandWithNext(
      @Nullable CallView cause,
      RootId destination,
      Command.Builder command,
      Consumer<Reply> callback) {
    if (cause != null && cause.isLive() && toCall(cause).hasUnstartedNext()) {
      scope.deferAction(() -> toCall(cause).sendNextWith(command, sender, guardCallback(callback)));
    } else {
      sendCommand(destination, command, callback);
    }
  }

  /** As {@link #sendCommand}, for a command that waits. Closing the root ends its wait. */
  public Cancellable startPoll(
      RootId destination, Command.Builder command, Consumer<Reply> callback) {
    return scope.startPoll(
        onReply -> {
          Cancellable[] wait = {Cancellable.NONE};
          scope.deferAction(() -> wait[0] = sender.sendCommand(destination, command, onReply));
          return () -> scope.deferAction(() -> wait[0].cancel());
        },
        callback);
  }

  /** See {@link RelayLinks#awaitTurn}. */
  public void awaitRelayTurn(RootId destination, Runnable startRelay) {
    relayLinks.awaitTurn(destination, () -> scope.runTask(startRelay));
  }

  /** See {@link RelayLinks#sendRelay}. */
  public void sendRelay(
      RootId destination, Command.Relay relay, long byteCount, Consumer<Reply> callback) {
    scope.deferAction(
        () -> relayLinks.sendRelay(destination, relay, byteCount, guardCallback(callback)));
  }

  /** Has another entity of this root apply a message, before the next commit is built. */
  public void sendLocalMessage(Runnable applyMessage) {
    scope.deferAction(() -> scope.runTask(applyMessage));
  }

  /** See {@link Root#requestCommit}. */
  public void requestCommit() {
    root.requestCommit();
  }

  /** See {@link Root#afterCommit}. */
  public void afterCommit(Runnable action) {
    root.afterCommit(action);
  }

  /** See {@link Root#expectRelease}. */
  public void expectRelease(String key) {
    root.expectRelease(key);
  }

  /** See {@link Compactor#tryShrinkRoot}. A root that keys share has nothing to shrink. */
  public boolean tryShrinkRoot(long recordCutoffMillis) {
    return !root.getId().isSingleKey() || root.getCompactor().tryShrinkRoot(recordCutoffMillis);
  }

  public void startFlush() {
    root.getCompactor().startFlush();
  }

  /** See {@link Root#readPayload}. The callbacks run even if the root has been closed. */
  public void readPayload(
      Payload payload, Consumer<ByteString> onData, Consumer<Failure> onFailure) {
    root.readPayload(payload, onData, onFailure);
  }

  /** See {@link Root#readKeyState}. */
  public void readKeyState(
      Payload payload, Consumer<ByteString> onData, Consumer<Failure> onFailure) {
    root.readKeyState(payload, onData, onFailure);
  }

  /** Reads as much of the payload's object as {@code extent} says. */
  public void readPayload(
      Payload payload,
      PayloadReader.Extent extent,
      Consumer<ByteString> onData,
      Consumer<Failure> onFailure) {
    root.getStorage()
        .reader()
        .readPayload(
            root.getId(), payload, extent, guardCallback(onData), guardCallback(onFailure));
  }

  /** Runs {@code task} now, as a task of the root. */
  public void runTask(Runnable task) {
    scope.runTask(task);
  }

  public boolean isClosed() {
    return scope.isClosed();
  }

  /** Makes {@code callback} a task of the root. */
  public <T> Consumer<T> guardCallback(Consumer<T> callback) {
    return scope.guardCallback(callback);
  }

  /** Runs {@code task} after the loop's queued tasks. */
  public void executeTask(Runnable task) {
    scope.executeTask(task);
  }

  /** See {@link TaskScope#executeCleanup}. */
  public void executeCleanup(Runnable cleanup) {
    scope.executeCleanup(cleanup);
  }

  public Cancellable scheduleTask(long delayMillis, Runnable task) {
    return scope.scheduleTask(delayMillis, task);
  }

  /** See {@link Backoff#scheduleRetry}. */
  public void scheduleRetry(int failureCount, Runnable task) {
    Backoff.scheduleRetry(root.getStorage().loop(), failureCount, () -> scope.runTask(task));
  }

  /** See {@link TaskScope#addCloseListener}. */
  public Cancellable addCloseListener(Runnable listener) {
    return scope.addCloseListener(listener);
  }

  private static Call toCall(CallView call) {
    return (Call) call;
  }
}
