package dev.wayline.core.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.NewState;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.TaskId;
import org.junit.jupiter.api.Test;

class KeyRulesTest {
  private static final Holder FIRST_HOLDER = Holder.newBuilder().setToken(1).build();
  private static final TaskId TASK = TaskId.newBuilder().setSequence(5).build();

  private Entry entry = Entry.newBuilder().setKey(KeyState.getDefaultInstance()).build();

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
    assertThat(writeState(Command.WriteState.newBuilder().setExpectedVersion(0)))
        .isEqualTo(Outcome.newBuilder().setVersion(3).build());
  }

  @Test
  void receiptOfAnotherTaskIsFenced() {
    acquireLease();
    Command.Complete.Builder complete =
        Command.Complete.newBuilder().setHolder(FIRST_HOLDER.toBuilder().setTask(TASK));
    assertThat(applyCommand(Command.newBuilder().setComplete(complete), 0).getRefusal())
        .isEqualTo(FailureCode.FENCED);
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
    KeyRules.Change change = KeyRules.applyCommand(entry, command.build(), clockMillis, 0);
    entry = change.entry();
    return change.outcome();
  }
}
