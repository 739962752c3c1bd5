package dev.wayline.core.key;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.NewState;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.StateValue;
import dev.wayline.core.proto.TaskId;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyRulesTest {
  private static final Holder FIRST_HOLDER = Holder.newBuilder().setToken(1).build();
  private static final TaskId TASK = TaskId.newBuilder().setSequence(5).build();

  private Entry entry = Entry.newBuilder().setKey(KeyState.getDefaultInstance()).build();
  private long numberFloor;

  @Test
  void tokensRiseAndOldOnesAreFenced() {
    assertThat(acquireLease()).isEqualTo(Outcome.newBuilder().setToken(1).build());
    assertThat(acquireLease().getRefusal()).isEqualTo(FailureCode.LEASE_HELD);
    entry = KeyRules.endLease(entry);
    assertThat(writeState(Command.WriteState.newBuilder()).getRefusal())
        .isEqualTo(FailureCode.FENCED);
    assertThat(acquireLease()).isEqualTo(Outcome.newBuilder().setToken(2).build());
    assertThat(writeState(Command.WriteState.newBuilder()).getRefusal())
        .isEqualTo(FailureCode.FENCED);
  }

  @Test
  void renewalNeverMovesTheDeadlineEarlier() {
    acquireLease();
    applyCommand(
        Command.newBuilder()
            .setRenew(Command.Renew.newBuilder().setHolder(FIRST_HOLDER).setTtlMs(100)),
        10);
    assertThat(entry.getDeadlineMs()).isEqualTo(1000);
    applyCommand(
        Command.newBuilder().setRenew(Command.Renew.newBuilder().setHolder(FIRST_HOLDER)), 20);
    assertThat(entry.getDeadlineMs()).isEqualTo(1020);
  }

  @Test
  void revocationFencesTheHolderButKeepsTheKey() {
    acquireLease();
    applyCommand(Command.newBuilder().setRevoke(FIRST_HOLDER), 0);
    assertThat(writeState(Command.WriteState.newBuilder()).getRefusal())
        .isEqualTo(FailureCode.FENCED);
    assertThat(acquireLease().getRefusal()).isEqualTo(FailureCode.LEASE_HELD);
  }

  @Test
  void delayedWriteCannotReplaceALaterOne() {
    acquireLease();
    assertThat(writeState(Command.WriteState.newBuilder().setSequence(2)))
        .isEqualTo(Outcome.newBuilder().setVersion(1).build());
    assertThat(writeState(Command.WriteState.newBuilder().setSequence(1)).getRefusal())
        .isEqualTo(FailureCode.SUPERSEDED);
  }

  @Test
  void versionsContinueAfterADelete() {
    acquireLease();
    assertThat(writeState(Command.WriteState.newBuilder().setExpectedVersion(0)))
        .isEqualTo(Outcome.newBuilder().setVersion(1).build());
    assertThat(writeState(Command.WriteState.newBuilder().setExpectedVersion(0)).getRefusal())
        .isEqualTo(FailureCode.VERSION_MISMATCH);
    applyCommand(
        Command.newBuilder()
            .setWriteState(Command.WriteState.newBuilder().setHolder(FIRST_HOLDER).setSequence(1)),
        0);
    assertThat(entry.getKey().hasValue()).isFalse();
    assertThat(writeState(Command.WriteState.newBuilder().setExpectedVersion(0).setSequence(2)))
        .isEqualTo(Outcome.newBuilder().setVersion(3).build());
  }

  @Test
  void lateCreationDoesNotUndoADeletionOfItsLease() {
    acquireLease();
    Command.WriteState.Builder create = Command.WriteState.newBuilder().setExpectedVersion(0);
    assertThat(writeState(create).getVersion()).isEqualTo(1);
    applyCommand(Command.newBuilder().setWriteState(create.clone().setExpectedVersion(1)), 0);

    assertThat(writeState(create).getRefusal()).isEqualTo(FailureCode.INVALID_ARGUMENT);

    entry = KeyRules.endLease(entry);
    create.getHolderBuilder().setToken(acquireLease().getToken());
    Command.Builder nextWrite =
        Command.newBuilder().setWriteState(create).setNewState(NewState.getDefaultInstance());
    assertThat(applyCommand(nextWrite, 0).getVersion()).isEqualTo(3);
  }

  @Test
  void receiptOfAnotherTaskIsFenced() {
    acquireLease();
    Command.Complete.Builder complete =
        Command.Complete.newBuilder().setHolder(FIRST_HOLDER.toBuilder().setTask(TASK));
    assertThat(applyCommand(Command.newBuilder().setComplete(complete), 0).getRefusal())
        .isEqualTo(FailureCode.FENCED);
  }

  @Test
  void timedOutUnorderedWriteCannotLandOverALaterOne() {
    acquireLease();
    // The first write waits in a paused server. Its client gives up, and writes a newer value.
    assertThat(writeState(Command.WriteState.newBuilder().setExpectedVersion(0)).getVersion())
        .isEqualTo(1);
    // The server resumes.
    assertThat(writeState(Command.WriteState.newBuilder()).getRefusal())
        .isEqualTo(FailureCode.INVALID_ARGUMENT);
  }

  @Test
  void unorderedFirstWriteCountsAsSequenceOne() {
    acquireLease();
    assertThat(writeState(Command.WriteState.newBuilder()).getVersion()).isEqualTo(1);
    assertThat(writeState(Command.WriteState.newBuilder().setSequence(1)).getRefusal())
        .isEqualTo(FailureCode.SUPERSEDED);
    assertThat(writeState(Command.WriteState.newBuilder().setSequence(2)).getVersion())
        .isEqualTo(2);
  }

  @Test
  void refusedWriteDoesNotRelease() {
    acquireLease();
    Entry held = entry;
    writeState(Command.WriteState.newBuilder().setRelease(true).setExpectedVersion(4));
    assertThat(entry).isEqualTo(held);
    writeState(Command.WriteState.newBuilder().setRelease(true));
    assertThat(entry.getKey().hasLease()).isFalse();
    assertThat(entry.getDeadlineMs()).isZero();
  }

  @Test
  void completionPublishesTheNamedValueAlthoughALateOneWasStagedAfterIt() {
    acquireLease();
    stageValue("0a");
    // An earlier upload, which the client has given up, arrives now.
    stageValue("0b");
    assertThat(completeWithStagedValue("0c").getRefusal()).isEqualTo(FailureCode.INVALID_ARGUMENT);
    assertThat(completeWithStagedValue("0a").getVersion()).isEqualTo(1);
    assertThat(entry.getKey().getValue().getSha256()).isEqualTo(ByteString.fromHex("0a"));
    assertThat(completeWithStagedValue("0b").getRefusal()).isEqualTo(FailureCode.FENCED);
  }

  @Test
  void blobIsGarbageOnlyOnceItsTokenCannotPublishIt() {
    // The cleaner has a version from before the grant, and then one from during the upload.
    assertThat(KeyRules.isBlobGarbage(entry.getKey(), 1, 7)).isFalse();
    acquireLease();
    assertThat(KeyRules.isBlobGarbage(entry.getKey(), 1, 7)).isFalse();
    Command.Builder write =
        Command.newBuilder()
            .setWriteState(
                Command.WriteState.newBuilder().setHolder(FIRST_HOLDER).setRelease(true));
    write.getNewStateBuilder().getValueBuilder().getBlobBuilder().setToken(1).setNonce(8);
    applyCommand(write, 0);
    assertThat(KeyRules.isBlobGarbage(entry.getKey(), 1, 7)).isTrue();
    assertThat(KeyRules.isBlobGarbage(entry.getKey(), 1, 8)).isFalse();
  }

  @Test
  void tokensAndVersionsContinueAboveTheFloorOfARecovery() {
    numberFloor = 1_000;
    assertThat(acquireLease().getToken()).isEqualTo(1_001);
    Command.WriteState.Builder delete =
        Command.WriteState.newBuilder().setHolder(Holder.newBuilder().setToken(1_001));
    assertThat(applyCommand(Command.newBuilder().setWriteState(delete), 0).getVersion())
        .isEqualTo(1_001);
  }

  @Test
  void leaseFromBeforeARecoveryCanOnlyBeEnded() {
    acquireLease();
    numberFloor = 1_000;
    assertThat(writeState(Command.WriteState.newBuilder()).getRefusal())
        .isEqualTo(FailureCode.FENCED);
    assertThat(acquireLease().getRefusal()).isEqualTo(FailureCode.LEASE_HELD);
    applyCommand(
        Command.newBuilder().setRelease(Command.Release.newBuilder().setHolder(FIRST_HOLDER)), 0);
    assertThat(acquireLease().getToken()).isEqualTo(1_001);
  }

  @Test
  void successorWhoseTokenOrVersionDoesNotRiseIsRejected() {
    KeyState key = KeyState.newBuilder().setToken(5).setVersion(7).build();
    for (KeyState.Builder next :
        List.of(
            key.toBuilder().setToken(4),
            key.toBuilder().setLease(Lease.getDefaultInstance()),
            key.toBuilder().setVersion(6),
            key.toBuilder().setValue(StateValue.newBuilder().setSize(1)))) {
      assertThatIllegalStateException()
          .isThrownBy(() -> KeyRules.checkSuccessor(key, next.build()));
    }
  }

  @Test
  void lateCreationWithMaxVersionDoesNotMatchALaterDeletion() {
    acquireLease();
    Command.WriteState.Builder create =
        Command.WriteState.newBuilder().setExpectedVersion(0).setMaxVersion(0);
    assertThat(writeState(create).getVersion()).isEqualTo(1);
    applyCommand(
        Command.newBuilder()
            .setWriteState(
                Command.WriteState.newBuilder().setHolder(FIRST_HOLDER).setExpectedVersion(1)),
        0);
    assertThat(writeState(create).getRefusal()).isEqualTo(FailureCode.VERSION_MISMATCH);
    assertThat(writeState(create.setMaxVersion(2)).getVersion()).isEqualTo(3);
  }

  private void stageValue(String sha256) {
    Command.Builder stage = Command.newBuilder().setStageState(FIRST_HOLDER);
    stage.getNewStateBuilder().getValueBuilder().setSha256(ByteString.fromHex(sha256));
    applyCommand(stage, 0);
  }

  private Outcome completeWithStagedValue(String sha256) {
    return applyCommand(
        Command.newBuilder()
            .setComplete(
                Command.Complete.newBuilder().setHolder(FIRST_HOLDER).setStagedSha256(sha256)),
        0);
  }

  private Outcome acquireLease() {
    return applyCommand(
        Command.newBuilder().setAcquire(Command.Acquire.newBuilder().setTtlMs(1000)), 0);
  }

  private Outcome writeState(Command.WriteState.Builder write) {
    return applyCommand(
        Command.newBuilder()
            .setWriteState(write.setHolder(FIRST_HOLDER))
            .setNewState(NewState.getDefaultInstance()),
        0);
  }

  private Outcome applyCommand(Command.Builder command, long clockMillis) {
    KeyRules.Change change =
        KeyRules.applyCommand(entry, command.build(), clockMillis, numberFloor, numberFloor);
    entry = change.entry();
    return change.outcome();
  }
}
