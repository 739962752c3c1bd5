package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.WriteRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A root must answer again after one exception outside its rules, if need be on another server. */
@ParameterizedClass
@EnumSource(Layout.class)
final class UncaughtExceptionTest {
  private final ScriptedCluster script;

  UncaughtExceptionTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @Test
  void rootCommitsAgainAfterAnExceptionInItsCommitLoop() {
    assertThat(enqueueAfterExceptionsIn("CommitLoop.onCommitted")).anyMatch(Response::hasEnqueue);
    assertThat(script.cluster.getProcesses()).allMatch(ServerProcess::isAlive);
  }

  @ParameterizedTest
  @ValueSource(strings = {"RootWriter.handleWrite", "StoreRequest.handleResult"})
  void rootCommitsAgainAfterAnExceptionInTheCallbackOfAWrite(String method) {
    assertThat(enqueueAfterExceptionsIn(method)).anyMatch(Response::hasEnqueue);
  }

  /** A forwarded call has a deadline timer by then, so each server gets one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void callIsAnsweredAfterAnExceptionInTheRouter(int serverIndex) {
    script.cluster.restrictClientsTo(script.cluster.getScenario().getAddresses().get(serverIndex));
    AtomicBoolean isInjected = injectExceptionIn(script, "Router.submitCall");
    AtomicBoolean isAnswered = new AtomicBoolean();
    script.startUnrecorded(
        Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey("key")),
        _ -> isAnswered.set(true));
    assertThat(script.scheduler.runUntil(isInjected::get, 1_000)).isTrue();
    script.cluster.getProcesses().forEach(TaskFaults::cancelPendingFault);

    // The simulation fails if any call of a running server misses its deadline.
    script.scheduler.runForMillis(60_000);

    assertThat(isAnswered).isTrue();
  }

  /** A repeated write closes the partition's root while the task's key is being acquired. */
  @Test
  void serverSurvivesAnExceptionWhileAClosedRootAbandonsALease() {
    var objects = new ScriptedCluster(Layout.OBJECTS);
    objects.enqueueMessage("key");
    objects.scheduler.runForMillis(5_000);
    WriteRule heldGrant = WriteRule.of(WriteRule.Action.HOLD_REPLY, "/key/");
    objects.cluster.getStore().addWriteRule(heldGrant);
    objects.startUnrecorded(Request.newBuilder().setDequeue(newDequeue(QUEUE)), _ -> {});
    objects.measureMillisUntil(() -> objects.cluster.getStore().getInterceptedCount(heldGrant) > 0);
    objects
        .cluster
        .getStore()
        .addWriteRule(WriteRule.of(WriteRule.Action.REPEAT_REQUEST, "/queue/").withMaxCount(1));
    objects.enqueueMessage("");
    AtomicBoolean isInjected = injectExceptionIn(objects, "KeyClient.abandonKey");

    objects.cluster.getStore().removeWriteRule(heldGrant);
    objects.measureMillisUntil(isInjected::get);

    assertThat(objects.cluster.getProcesses()).allMatch(ServerProcess::isAlive);
  }

  /** A load builds its root outside any scope. In the control, the root's rules throw. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serversSurviveAnExceptionThatRepeats(boolean isInLoad) {
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    AtomicBoolean isInjected =
        injectExceptionIn(script, isInLoad ? "RootClock.<init>" : "KeyMachine.applyCall");
    script.scheduler.runForMillis(10_000);

    script.startUnrecorded(
        Request.newBuilder().setAcquire(AcquireRequest.newBuilder().setKey("key")), _ -> {});
    script.scheduler.runForMillis(10_000);

    assertThat(isInjected).isTrue();
    KnownIssue.expectFailureIf(
        isInLoad, () -> assertThat(script.cluster.getProcesses()).allMatch(ServerProcess::isAlive));
  }

  /** The call continues in a callback once the catalog has answered. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serversSurviveAnExceptionInACallbackOfTheFrontend(boolean doesThrow) {
    script.enqueueMessage("");
    AtomicBoolean isInjected =
        injectExceptionIf(
            script,
            methods ->
                doesThrow
                    && methods.contains("QueueAdministration.countMessages")
                    && !methods.contains("TaskScope.runGuarded"));

    // Of several servers, some get the catalog's reply from a peer.
    for (String address : script.cluster.getScenario().getAddresses()) {
      script.cluster.restrictClientsTo(address);
      script.startUnrecorded(
          Request.newBuilder().setGetQueue(GetQueueRequest.newBuilder().setQueue(QUEUE)), _ -> {});
      script.scheduler.runForMillis(2_000);
    }

    assertThat(isInjected.get()).isEqualTo(doesThrow);
    KnownIssue.expectFailureIf(
        doesThrow,
        () -> assertThat(script.cluster.getProcesses()).allMatch(ServerProcess::isAlive));
  }

  /** Each exception fails every open call of the shard, and the cause may be sent again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renewalsSucceedBesideACallThatAlwaysThrows(boolean doesThrow) {
    var packed = new ScriptedCluster(Simulations.createSimulation(Layout.PACKED, 1, 1, _ -> {}));
    packed.acquireKeys(List.of("held"));
    AtomicBoolean isInjected =
        injectExceptionIf(
            packed,
            methods ->
                doesThrow
                    && methods.contains("Root.applyCall")
                    && methods.stream().anyMatch(method -> method.startsWith("WaiterQueue.")));
    var acquire = AcquireRequest.newBuilder().setKey("held").setWaitMs(1_000);
    var renew = RenewRequest.newBuilder().setKey("held").setToken(1);

    List<Response> renewals = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      packed.startUnrecorded(Request.newBuilder().setRenew(renew), renewals::add);
      packed.scheduler.runForMillis(5);
      packed.startUnrecorded(Request.newBuilder().setAcquire(acquire), _ -> {});
      packed.scheduler.runForMillis(3_000);
    }

    assertThat(isInjected.get()).isEqualTo(doesThrow);
    assertThat(packed.cluster.getProcesses()).allMatch(ServerProcess::isAlive);
    KnownIssue.expectFailureIf(
        doesThrow, () -> assertThat(renewals).hasSize(10).allMatch(Response::hasRenew));
  }

  private List<Response> enqueueAfterExceptionsIn(String method) {
    AtomicBoolean isInjected = injectExceptionIn(script, method);
    // The catalog commits too, so a single exception could miss the queue's root.
    enqueueOnce();
    script.cluster.getProcesses().forEach(TaskFaults::cancelPendingFault);
    assertThat(isInjected).isTrue();
    List<ServerProcess> processes = script.cluster.getProcesses();
    if (processes.stream().noneMatch(ServerProcess::isAlive)) {
      script.cluster.startAllServers();
      script.scheduler.runForMillis(5_000);
    }
    return Stream.generate(this::enqueueOnce).limit(20).toList();
  }

  private Response enqueueOnce() {
    return script
        .createEnqueue(QUEUE, List.of(script.createMessage("")))
        .withRetries(false)
        .awaitResponse();
  }

  /** Throws at each clock read whose stack has {@code method}. */
  private static AtomicBoolean injectExceptionIn(ScriptedCluster script, String method) {
    return injectExceptionIf(script, methods -> methods.contains(method));
  }

  private static AtomicBoolean injectExceptionIf(
      ScriptedCluster script, Predicate<Set<String>> stackCondition) {
    AtomicBoolean isInjected = new AtomicBoolean();
    for (ServerProcess server : script.cluster.getProcesses()) {
      server.exitAfterInjectedExceptions();
      server.setClockReadListener(
          () -> {
            if (stackCondition.test(listStackMethods())) {
              isInjected.set(true);
              throw new TaskFaults.InjectedException();
            }
          });
    }
    return isInjected;
  }

  private static Set<String> listStackMethods() {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(
            frames ->
                frames
                    .map(
                        frame ->
                            frame.getDeclaringClass().getSimpleName() + "." + frame.getMethodName())
                    .collect(Collectors.toSet()));
  }
}
