package dev.wayline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.wayline.simulator.model.StoreReply.Failure;
import dev.wayline.simulator.model.StoreReply.Written;
import dev.wayline.simulator.model.StoreRequest.IfAbsent;
import dev.wayline.simulator.model.StoreRequest.ListPage;
import dev.wayline.simulator.model.WriteRule.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FaultInjectionTest extends StoreFixture {
  @Test
  void halfOfTheUnknownWritesApplyAndHalfOfThoseLate() {
    store.setFaults(Faults.NONE.withUnknownWrites(1));
    List<StoreReply> replies = new ArrayList<>();
    for (int i = 0; i < 4000; i++) {
      store.submitRequest(CALLER, createPut("a" + i, "x"), scheduler, replies::add);
    }
    assertThat(store.getCounters().objectCount()).isCloseTo(1000, within(110L));

    scheduler.runAllTasks();

    assertThat(store.getCounters().objectCount()).isCloseTo(2000, within(130L));
    assertThat(store.listObjects("")).anyMatch(object -> object.modifiedMillis() > 29_000);
    assertThat(replies).hasSize(4000).containsOnly(Failure.NO_REPLY);
  }

  @Test
  void halfOfTheSlowWritesApplyBeforeTheDelay() {
    store.setFaults(Faults.NONE.withSlowRequests(1, 1000));
    List<StoreReply> replies = new ArrayList<>();
    for (int i = 0; i < 4000; i++) {
      store.submitRequest(CALLER, createPut("a" + i, "x"), scheduler, replies::add);
    }
    assertThat(store.getCounters().objectCount()).isCloseTo(2000, within(130L));
    assertThat(replies).isEmpty();

    scheduler.runAllTasks();

    assertThat(scheduler.getMicros()).isEqualTo(1_000_000);
    assertThat(replies).hasSize(4000).hasOnlyElementsOfType(Written.class);
  }

  @Test
  void refusedWritesAreNotApplied() {
    StoreRequest put = createPut("a", "x", new IfAbsent());
    store.setFaults(Faults.NONE.withOutage(true));
    assertThat(runRequest(put)).isEqualTo(Failure.UNAVAILABLE);
    store.setFaults(Faults.NONE.withThrottle(1));
    assertThat(runRequest(put)).isEqualTo(Failure.SLOW_DOWN);
    store.setFaults(Faults.NONE.withConflicts(1));
    assertThat(runRequest(put)).isEqualTo(Failure.CONFLICT);
    store.setFaults(Faults.NONE.withUnresponsive(true));
    assertThat(runRequest(put)).isEqualTo(Failure.NO_REPLY);

    assertThat(store.readObject("a")).isNull();
    assertThat(store.getCounters().writes()).isEqualTo(4);
  }

  @Test
  void readsAndListingsFailWhileWritesSucceed() {
    store.setFaults(Faults.NONE.withReadErrors(1).withListingsDisabled(true));
    writeText("a", "one");
    assertThat(readText("a")).isEqualTo("INTERNAL_ERROR");
    assertThat(runRequest(new ListPage("", null, 1))).isEqualTo(Failure.ACCESS_DENIED);

    store.setFaults(Faults.NONE.withReadsNotFound(1));
    assertThat(readText("a")).isEqualTo(NOT_FOUND);
  }

  @Test
  void disconnectionLosesOneCallersRequestsAndPendingReplies() {
    store.setProfile(Profile.S3_STANDARD);
    List<StoreReply> earlier = submitRequest(CALLER, createPut("earlier", "x"));
    store.setCallerConnected(CALLER, false);
    List<StoreReply> later = submitRequest(CALLER, createPut("later", "x"));
    List<StoreReply> other = submitRequest("other", createPut("other", "x"));

    scheduler.runAllTasks();

    assertThat(earlier).containsExactly(Failure.NO_REPLY);
    assertThat(later).containsExactly(Failure.NO_REPLY);
    assertThat(other).singleElement().isInstanceOf(Written.class);
    assertThat(store.listObjects("")).map(ObjectSummary::name).containsExactly("earlier", "other");
  }

  @Test
  void heldRequestLosesToAWriteThatOvertakesIt() {
    WriteRule rule = WriteRule.of(Action.HOLD_REQUEST, "^a$").withCaller("slow");
    store.addWriteRule(rule);
    List<StoreReply> held = submitRequest("slow", createPut("a", "slow", new IfAbsent()));
    writeText("a", "fast");
    assertThat(held).isEmpty();
    assertThat(store.getInterceptedCount(rule)).isEqualTo(1);

    store.removeWriteRule(rule);
    scheduler.runAllTasks();

    assertThat(held).containsExactly(Failure.PRECONDITION_FAILED);
  }

  @Test
  void ruleDropsTheReplyOfOnlyTheChosenWrite() {
    store.addWriteRule(WriteRule.of(Action.DROP_REPLY, "a").withSkipCount(1).withMaxCount(1));
    writeText("a", "one");
    writeText("b", "one");

    assertThat(runRequest(createPut("a", "two"))).isEqualTo(Failure.NO_REPLY);
    assertThat(readText("a")).isEqualTo("two");
    assertThat(runRequest(createPut("a", "three"))).isInstanceOf(Written.class);
  }

  @Test
  void repeatedWriteAppliesAndReportsAFailedPrecondition() {
    store.addWriteRule(WriteRule.of(Action.REPEAT_REQUEST, "a"));
    assertThat(runRequest(createPut("a", "one", new IfAbsent())))
        .isEqualTo(Failure.PRECONDITION_FAILED);
    store.setFaults(Faults.NONE.withRepeatedWrites(1));
    assertThat(runRequest(createPut("b", "two", new IfAbsent())))
        .isEqualTo(Failure.PRECONDITION_FAILED);

    assertThat(List.of(readText("a"), readText("b"))).containsExactly("one", "two");
  }

  @Test
  void damagedReadLeavesTheObjectIntact() {
    writeText("a", "00");
    store.setFaults(Faults.NONE.withDamagedReads(1));
    assertThat(readText("a")).isIn("01", "10");

    store.setFaults(Faults.NONE);
    assertThat(readText("a")).isEqualTo("00");
  }

  @Test
  void onlyPendingWritesAreDropped() {
    store.setProfile(Profile.S3_STANDARD);
    writeText("earlier", "x");
    List<StoreReply> pending = submitRequest(CALLER, createPut("pending", "x"));

    store.dropPendingWrites();
    writeText("later", "x");

    assertThat(pending).containsExactly(Failure.NO_REPLY);
    assertThat(listNames()).containsExactly("earlier", "later");
  }

  @Test
  void seedDeterminesEveryResultAndLatency() {
    List<String> trace = recordTrace(7);

    assertThat(recordTrace(7)).isEqualTo(trace);
    assertThat(recordTrace(8)).isNotEqualTo(trace);
  }

  private List<String> recordTrace(long seed) {
    store = new SimulatedStore(Profile.S3_STANDARD, TagKind.MD5, new SplittableRandom(seed));
    store.setFaults(Faults.TYPICAL.withErrors(0.1).withUnknownWrites(0.1));
    long startMicros = scheduler.getMicros();
    List<String> trace = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      StoreReply reply = runRequest(createPut("a", "version " + i));
      trace.add(reply + " " + readText("a") + " " + (scheduler.getMicros() - startMicros));
    }
    return trace;
  }
}
