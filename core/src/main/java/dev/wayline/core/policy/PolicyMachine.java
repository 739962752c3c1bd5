package dev.wayline.core.policy;

import static java.util.Objects.requireNonNullElse;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyPolicies;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.LinkedHashSet;
import java.util.Set;

/** Runs {@link PolicyRules} in the catalog, and keeps the bucket's retention clock. */
public final class PolicyMachine implements StateMachine {
  private static final RowKey POLICIES_KEY = RowKind.KEY_POLICIES.toKey();
  private static final RowKey CLOCK_KEY = RowKind.RETENTION_CLOCK.toKey();
  private static final long TICK_MILLIS = 1000;

  /** Bounds what a pause, or a jump of the monotonic clock, adds to the retention clock. */
  private static final long MAX_STEP_MILLIS = 2 * TICK_MILLIS;

  /** A flush causes a commit, so saving the clock in every commit could cause the next flush. */
  private static final long MIN_SAVE_INTERVAL_MILLIS = 10_000;

  /** Lets the other servers get a changed policy before its author writes under it. */
  private static final long PROPAGATION_MILLIS = 250;

  /** Outlasts, also on a slow clock, every server's use of the policies from before a change. */
  private static final long INVALIDATION_MILLIS = PolicyRefresher.VALIDITY_MILLIS * 21 / 20;

  private final Root root;
  private final Set<Call> polls = new LinkedHashSet<>();
  private long retentionClockMillis;
  private long rootClockMillis;

  public PolicyMachine(Root root) {
    this.root = root;
    // In a key, 0 stands for an unknown time.
    retentionClockMillis = Math.max(1, getEntry(CLOCK_KEY).getRetentionClockMs());
    rootClockMillis = root.getClockMillis();
    runTick();
  }

  @Override
  public void applyCall(Call call) {
    switch (call.getCommand().getOperationCase()) {
      case LIST_KEY_POLICIES -> confirmPolicies(call);
      case AWAIT_KEY_POLICIES -> awaitChange(call);
      default -> changePolicies(call);
    }
  }

  @Override
  public void prepareCommit() {
    if (advanceClock() - getEntry(CLOCK_KEY).getRetentionClockMs() >= MIN_SAVE_INTERVAL_MILLIS) {
      saveClock();
    }
  }

  private void saveClock() {
    root.getTable()
        .putResident(
            CLOCK_KEY, Entry.newBuilder().setRetentionClockMs(retentionClockMillis).build());
  }

  private void changePolicies(Call call) {
    Outcome outcome = root.getDeduplicator().applyOnce(call, () -> runRules(call.getCommand()));
    if (outcome == null) {
      return;
    }
    if (Outcomes.isRefusal(outcome)) {
      String message =
          outcome.getRefusal() == FailureCode.NOT_FOUND
              ? "The prefix \"" + call.getCommand().getDeleteKeyPolicy() + "\" has no policy"
              : "The bucket has the limit of " + Limits.MAX_KEY_POLICY_COUNT + " key policies";
      root.confirmReply(call, Outcomes.createFailureReply(outcome.getRefusal(), message));
    } else {
      Runnable sendReply = () -> call.sendReply(Reply.getDefaultInstance());
      long delayMillis =
          PolicyRules.mayRaiseHistoryCount(getPolicies(), call.getCommand())
              ? INVALIDATION_MILLIS
              : PROPAGATION_MILLIS;
      root.confirmReply(call, () -> root.getLoop().schedule(delayMillis, sendReply));
    }
  }

  private Outcome runRules(Command command) {
    PolicyRules.Change change = PolicyRules.applyCommand(getPolicies(), command, advanceClock());
    if (!Outcomes.isRefusal(change.outcome())) {
      long version = Math.max(change.policies().getVersion(), root.getNumberFloor() + 1);
      KeyPolicies.Builder policies = change.policies().toBuilder().setVersion(version);
      root.getTable()
          .putResident(POLICIES_KEY, Entry.newBuilder().setKeyPolicies(policies).build());
      polls.forEach(this::confirmPolicies);
      polls.clear();
    }
    return change.outcome();
  }

  private void awaitChange(Call call) {
    if (getPolicies().getVersion() > call.getCommand().getAwaitKeyPolicies()) {
      confirmPolicies(call);
      return;
    }
    root.checkFreshness(call);
    polls.add(call);
    call.awaitWaitEnd(
        () -> {
          polls.remove(call);
          call.sendReply(Reply.getDefaultInstance());
        });
  }

  private void confirmPolicies(Call call) {
    advanceClock();
    saveClock();
    root.confirmReply(
        call,
        Reply.newBuilder()
            .setKeyPolicies(getPolicies())
            .setRetentionClockMs(retentionClockMillis)
            .build());
  }

  private void runTick() {
    advanceClock();
    root.getScope().scheduleTask(TICK_MILLIS, this::runTick);
  }

  /** Follows the root's clock, which omits outages, and returns the retention clock. */
  private long advanceClock() {
    long nowMillis = root.getClockMillis();
    retentionClockMillis += Math.clamp(nowMillis - rootClockMillis, 0, MAX_STEP_MILLIS);
    rootClockMillis = nowMillis;
    return retentionClockMillis;
  }

  private KeyPolicies getPolicies() {
    KeyPolicies stored = getEntry(POLICIES_KEY).getKeyPolicies();

    // Keys may have a version that the catalog lost before the last recovery.
    return stored.toBuilder()
        .setVersion(Math.max(stored.getVersion(), root.getNumberFloor()))
        .build();
  }

  private Entry getEntry(RowKey key) {
    return requireNonNullElse(root.getTable().getResident(key), Entry.getDefaultInstance());
  }
}
