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
import dev.wayline.core.root.Outcomes;
import org.junit.jupiter.api.Test;

class KeyRulesTest {
  private static final Holder FIRST_HOLDER = Holder.newBuilder().setToken(1).build();
  private static final TaskId TASK = TaskId.newBuilder().setSequence(5).build();

  private Entry entry = Entry.newBuilder().setKey(KeyState.getDefaultInstance()).build();

  @Test
  void tokensRiseAndOldOnesAreFenced() {
    assertThat(acquire()).isEqualTo(Outcomes.accept(1));
    assertThat(acquire().getRefusal()).isEqualTo(FailureCode.LEASE_HELD);
    entry = KeyRules.endLease(entry);
    assertThat(write(Command.WriteState.newBuilder()).getRefusal()).isEqualTo(FailureCode.FENCED);
    assertThat(acquire()).isEqualTo(Outcomes.accept(2));
    assertThat(write(Command.WriteState.newBuilder()).getRefusal()).isEqualTo(FailureCode.FENCED);
  }

  @Test
  void renewalNeverMovesTheDeadlineEarlier() {
    acquire();
    apply(
        Command.newBuilder()
            .setRenew(Command.Renew.newBuilder().setHolder(FIRST_HOLDER).setTtlMs(100)),
        10);
    assertThat(entry.getDeadlineMs()).isEqualTo(1000);
    apply(Command.newBuilder().setRenew(Command.Renew.newBuilder().setHolder(FIRST_HOLDER)), 20);
    assertThat(entry.getDeadlineMs()).isEqualTo(1020);
  }

  @Test
  void revocationFencesTheHolderButKeepsTheKey() {
    acquire();
    apply(Command.newBuilder().setRevoke(FIRST_HOLDER), 0);
    assertThat(write(Command.WriteState.newBuilder()).getRefusal()).isEqualTo(FailureCode.FENCED);
    assertThat(acquire().getRefusal()).isEqualTo(FailureCode.LEASE_HELD);
  }

  @Test
  void delayedWriteCannotReplaceALaterOne() {
    acquire();
    assertThat(write(Command.WriteState.newBuilder().setSequence(2))).isEqualTo(Outcomes.accept(1));
    assertThat(write(Command.WriteState.newBuilder().setSequence(1)).getRefusal())
        .isEqualTo(FailureCode.SUPERSEDED);
  }

  @Test
  void versionsContinueAfterADelete() {
    acquire();
    assertThat(write(Command.WriteState.newBuilder().setExpectedVersion(0)))
        .isEqualTo(Outcomes.accept(1));
    assertThat(write(Command.WriteState.newBuilder().setExpectedVersion(0)).getRefusal())
        .isEqualTo(FailureCode.VERSION_MISMATCH);
    apply(
        Command.newBuilder().setWriteState(Command.WriteState.newBuilder().setHolder(FIRST_HOLDER)),
        0);
    assertThat(entry.getKey().hasValue()).isFalse();
    assertThat(write(Command.WriteState.newBuilder().setExpectedVersion(0)))
        .isEqualTo(Outcomes.accept(3));
  }

  @Test
  void receiptOfAnotherTaskIsFenced() {
    acquire();
    Command.Complete.Builder complete =
        Command.Complete.newBuilder().setHolder(FIRST_HOLDER.toBuilder().setTask(TASK));
    assertThat(apply(Command.newBuilder().setComplete(complete), 0).getRefusal())
        .isEqualTo(FailureCode.FENCED);
  }

  @Test
  void onlyAnUnclaimedEarlierReservationIsSuperseded() {
    KeyState key = KeyRules.grant(entry, reserve(10, 3, 0).getLease(), 0).getKey();
    assertThat(KeyRules.isSuperseded(key, reserve(10, 4, 0))).isTrue();
    assertThat(KeyRules.isSuperseded(key, reserve(11, 1, 0))).isTrue();
    assertThat(KeyRules.isSuperseded(key, reserve(9, 99, 0))).isFalse();
    assertThat(KeyRules.isSuperseded(key, reserve(11, 1, key.getToken()))).isFalse();
  }

  private static Command.AcquireTask reserve(long term, long number, long deliveredToken) {
    Lease.Builder lease =
        Lease.newBuilder()
            .setTask(TASK)
            .setReservation(Reservation.newBuilder().setTerm(term).setNumber(number));
    return Command.AcquireTask.newBuilder()
        .setLease(lease)
        .setDeliveredToken(deliveredToken)
        .build();
  }

  private Outcome acquire() {
    return apply(Command.newBuilder().setAcquire(Command.Acquire.newBuilder().setTtlMs(1000)), 0);
  }

  private Outcome write(Command.WriteState.Builder write) {
    return apply(
        Command.newBuilder()
            .setWriteState(write.setHolder(FIRST_HOLDER))
            .setNewState(NewState.getDefaultInstance()),
        0);
  }

  private Outcome apply(Command.Builder command, long clockMillis) {
    KeyRules.Change change = KeyRules.apply(entry, command.build(), clockMillis);
    entry = change.entry();
    return change.outcome();
  }
}
