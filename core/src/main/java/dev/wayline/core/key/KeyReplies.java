package dev.wayline.core.key;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.api.v1.KeyDescription;
import dev.wayline.api.v1.State;
import dev.wayline.core.async.Join;
import dev.wayline.core.memory.StateMemory;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.NamePage;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.CallView;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.RootView;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Describes a key to clients. */
public final class KeyReplies {
  private KeyReplies() {}

  static Reply describeRefusal(FailureCode code, CallView call, KeyState key) {
    Command command = call.getCommand();
    String subject = call.describeSubject();
    if ((code == FailureCode.LEASE_HELD && !key.hasLease())
        || (code == FailureCode.VERSION_MISMATCH
            && !KeyRules.hasVersionMismatch(key, command.getWriteState()))) {
      return Outcomes.createFailureReply(
          code,
          "This request_id was refused, and " + subject + " has changed since; use a new one");
    }
    String message =
        switch (code) {
          case LEASE_HELD ->
              "The "
                  + subject
                  + " is held by owner \""
                  + key.getLease().getOwner()
                  + (command.getWaitMs() == 0 ? "\"; set wait_ms to wait for it" : "\"");
          case VERSION_MISMATCH ->
              (KeyRules.exceedsMaxVersion(key, command.getWriteState())
                      ? "max_version is " + command.getWriteState().getMaxVersion()
                      : "expected_version is " + command.getWriteState().getExpectedVersion())
                  + ", but "
                  + subject
                  + " has version "
                  + key.getVersion()
                  + "; read the state again";
          case INVALID_ARGUMENT ->
              command.hasWriteState()
                  ? "The lease on %s has written before, so this write could be a late one; add sequence=%d or expected_version=%d"
                      .formatted(subject, key.getLease().getWriteSequence() + 1, key.getVersion())
                  : "staged_state was not staged for "
                      + subject
                      + " under this token; stage the value again";
          case SUPERSEDED ->
              "A write to "
                  + subject
                  + " with a sequence of at least "
                  + command.getWriteState().getSequence()
                  + " was already accepted";
          default ->
              "The token "
                  + KeyRules.getHolder(command).getToken()
                  + " does not hold "
                  + subject
                  // A receipt can name any key, also one that its sender may not read.
                  + (KeyRules.getHolder(command).hasTask()
                      ? ""
                      : ", whose newest token is " + key.getToken())
                  + "; stop the work, and acquire the key again";
        };
    return Outcomes.createFailureReply(code, message);
  }

  static GetLeaseResponse describeLease(Entry entry, long clockMillis, int waiterCount) {
    KeyState key = entry.getKey();
    return GetLeaseResponse.newBuilder()
        .setHeld(key.hasLease())
        .setOwner(key.getLease().getOwner())
        .setToken(key.getToken())
        .setRemainingMs((int) Math.max(0, entry.getDeadlineMs() - clockMillis))
        .setWaiterCount(waiterCount)
        .setRevoked(key.getLease().getRevoked())
        .setStateVersion(key.getVersion())
        .build();
  }

  static Reply describeKey(KeyState key) {
    KeyDescription.Builder description =
        KeyDescription.newBuilder()
            .setKey(key.getName())
            .setHeld(key.hasLease())
            .setOwner(key.getLease().getOwner())
            .setToken(key.getToken())
            .setVersion(key.hasValue() ? key.getVersion() : 0)
            .setSize(key.getValue().getSize());
    return Reply.newBuilder().setKeyDescription(description).build();
  }

  /** Tells the one-time scan the name in a key's own root. Only its absence needs a commit. */
  static void sendName(RootView root, KeyRow key, CallView call) {
    if (key.exists()) {
      NamePage.Builder page = NamePage.newBuilder().addNames(key.getState().getNameBytes());
      root.getEffects().sendReply(call, Reply.newBuilder().setNamePage(page).build());
    } else {
      root.getEffects().confirmReply(call, Reply.getDefaultInstance());
    }
  }

  public static Reply.Builder reportValidity(KeyRow key, CallView call, long token) {
    boolean isValid =
        KeyRules.isHolder(key.getState(), Holder.newBuilder().setToken(token).build(), false)
            && !key.isTokenBeforeRecovery();
    return Reply.newBuilder()
        .setToken(token)
        .setValidForMs(isValid ? call.getMillisUntil(key.reportValidity()) : 0);
  }

  static void confirmRead(RootView root, KeyRow key, CallView call) {
    if (key.getState().hasValue()) {
      confirmWithState(root, key, call, Reply.newBuilder());
    } else {
      root.getEffects()
          .confirmReply(
              call,
              Outcomes.createFailureReply(
                  FailureCode.NOT_FOUND, "The " + call.describeSubject() + " has no state"));
    }
  }

  /** Adds the key's state to {@code reply}. The value is read while the commit is in flight. */
  public static void confirmWithState(
      RootView root, KeyRow key, CallView call, Reply.Builder reply) {
    confirmWithValue(root, key.getEntry(), call, reply);
  }

  /** As {@link #confirmWithState}, for the {@code entry} of any version. */
  static void confirmWithValue(RootView root, Entry entry, CallView call, Reply.Builder reply) {
    if (entry.getKey().getValue().hasBlob()) {
      reply.setBlob(entry.getKey().getValue().getBlob());
    }
    Runnable finish =
        Join.afterTwoCalls(
            () -> {
              if (reply.hasFailure()) {
                root.getEffects().sendFailure(call, reply.getFailure());
              } else if (call.getCommand().hasGetState() && reply.getState().hasError()) {
                root.getEffects().sendFailure(call, reply.getState().getError());
              } else {
                root.getEffects().sendReply(call, reply.build());
              }
            });
    root.getEffects().confirmReply(call, finish);
    StateMemory memory = root.getStateMemory();
    int stateBytes = Payloads.getSize(entry.getPayload());
    if (stateBytes > 0 && !memory.hasReplySpace()) {
      reply.setFailure(
          Failures.create(
              FailureCode.OVERLOADED, "The state exceeds the server's memory for replies; retry"));
      finish.run();
      return;
    }
    root.getEffects().addReplyBytes(call, memory.getReplyPool(), stateBytes);
    readGrantedState(
        root,
        entry,
        state -> {
          if (state != null) {
            reply.setState(state);
          }
          finish.run();
        },
        failure -> {
          reply.setFailure(failure);
          finish.run();
        });
  }

  /** Reports a key's state for a new holder, or null if it has none. */
  public static void readGrantedState(
      RootView root, Entry entry, Consumer<@Nullable State> onState, Consumer<Failure> onFailure) {
    KeyState key = entry.getKey();
    if (!key.hasValue() || key.getValue().hasBlob()) {
      onState.accept(key.hasValue() ? describeState(key).build() : null);
      return;
    }
    root.getEffects()
        .readKeyState(
            entry.getPayload(),
            data -> onState.accept(describeState(key).setData(data).build()),
            failure -> {
              // Only a holder can replace a damaged value, so that must not prevent a grant.
              if (failure.getCode() == FailureCode.DATA_CORRUPTED) {
                onState.accept(describeState(key).setError(failure).build());
              } else {
                onFailure.accept(failure);
              }
            });
  }

  private static State.Builder describeState(KeyState key) {
    State.Builder state =
        State.newBuilder()
            .setVersion(key.getVersion())
            .setSize(key.getValue().getSize())
            .setSha256(Digests.formatHex(key.getValue().getSha256()));
    return KeyRules.isProgressOfHolder(key) ? state.setIsProgress(true) : state;
  }
}
