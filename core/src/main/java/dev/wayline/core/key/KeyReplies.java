package dev.wayline.core.key;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.api.v1.State;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Outcomes;

/** Describes a key to clients. */
final class KeyReplies {
  private KeyReplies() {}

  static Reply describeRefusal(FailureCode code, Call call, KeyState key) {
    Command command = call.getCommand();
    String subject = call.describeSubject();
    String message =
        switch (code) {
          case LEASE_HELD ->
              "The "
                  + subject
                  + " is held by owner \""
                  + key.getLease().getOwner()
                  + (command.getWaitMs() == 0 ? "\"; set wait_ms to wait for it" : "\"");
          case VERSION_MISMATCH ->
              "expected_version is "
                  + command.getWriteState().getExpectedVersion()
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
                  + ", whose newest token is "
                  + key.getToken()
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

  static State.Builder describeState(KeyState key) {
    return State.newBuilder()
        .setVersion(key.getVersion())
        .setSize(key.getValue().getSize())
        .setSha256(Digests.formatHex(key.getValue().getSha256()));
  }
}
