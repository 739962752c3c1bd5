package dev.wayline.core.key;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyState;
import dev.wayline.core.proto.Lease;
import dev.wayline.core.proto.NewState;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reservation;
import dev.wayline.core.proto.TaskId;
import dev.wayline.core.runtime.Outcomes;
import org.junit.jupiter.api.Test;

class KeyRulesTest {
  private static final Holder FIRST_HOLDER = Holder.newBuilder().setToken(1).build();
  private static final TaskId TASK = TaskId.newBuilder().setSequence(5).build();

  private Entry entry = Entry.newBuilder().setKey(KeyState.getDefaultInstance()).build();

  @Test
  void tokensRiseAndOldOnesAreFenced() {
    assertThat(acquireLease()).isEqualTo(Outcomes.createAcceptance(1));
    assertThat(acquireLease().getRefusal()).isEqualTo(FailureCode.LEASE_HELD);
    entry = KeyRules.endLease(entry);
    assertThat(writeState(Command.WriteState.newBuilder()).getRefusal())
        .isEqualTo(FailureCode.FENCED);
    assertThat(acquireLease()).isEqualTo(Outcomes.createAcceptance(2));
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
        .isEqualTo(Outcomes.createAcceptance(1));
    assertThat(writeState(Command.WriteState.newBuilder().setSequence(1)).getRefusal())
        .isEqualTo(FailureCode.SUPERSEDED);
  }

  @Test
  void versionsContinueAfterADelete() {
    acquireLease();
    assertThat(writeState(Command.WriteState.newBuilder().setExpectedVersion(0)))
        .isEqualTo(Outcomes.createAcceptance(1));
    assertThat(writeState(Command.WriteState.newBuilder().setExpectedVersion(0)).getRefusal())
        .isEqualTo(FailureCode.VERSION_MISMATCH);
    applyCommand(
        Command.newBuilder()
            .setWriteState(Command.WriteState.newBuilder().setHolder(FIRST_HOLDER).setSequence(1)),
        0);
    assertThat(entry.getKey().hasValue()).isFalse();
    assertThat(writeState(Command.WriteState.newBuilder().setExpectedVersion(0)))
        .isEqualTo(Outcomes.createAcceptance(3));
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
  void onlyAnUnclaimedEarlierReservationIsSuperseded() {
    KeyState key = KeyRules.grantLease(entry, reserveKey(10, 3, 0).getLease(), 0).getKey();
    assertThat(KeyRules.isSuperseded(key, reserveKey(10, 4, 0))).isTrue();
    assertThat(KeyRules.isSuperseded(key, reserveKey(11, 1, 0))).isTrue();
    assertThat(KeyRules.isSuperseded(key, reserveKey(9, 99, 0))).isFalse();
    assertThat(KeyRules.isSuperseded(key, reserveKey(11, 1, key.getToken()))).isFalse();
  }

  private static Command.AcquireTask reserveKey(long term, long number, long deliveredToken) {
    Lease.Builder lease =
        Lease.newBuilder()
            .setTask(TASK)
            .setReservation(Reservation.newBuilder().setTerm(term).setNumber(number));
    return Command.AcquireTask.newBuilder()
        .setLease(lease)
        .setDeliveredToken(deliveredToken)
        .build();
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
    KeyRules.Change change = KeyRules.applyCommand(entry, command.build(), clockMillis);
    entry = change.entry();
    return change.outcome();
  }
}
