package dev.wayline.simulation;

import static dev.wayline.simulation.KnownIssue.expectFailure;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A root must answer again after one exception outside its rules. */
@ParameterizedClass
@EnumSource(Layout.class)
final class UncaughtExceptionTest {
  private final ScriptedCluster script;

  UncaughtExceptionTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CommitLoop.onCommitted", "RootWriter.handleWrite"})
  void rootCommitsAgainAfterAnExceptionInTheCallbackOfAWrite(String method) {
    assertThat(enqueueAfterExceptionsIn(method)).anyMatch(Response::hasEnqueue);
  }

  @Test
  void rootCommitsAgainAfterAnExceptionInTheStoreClient() {
    List<Response> responses = enqueueAfterExceptionsIn("StoreRequest.handleResult");

    expectFailure(() -> assertThat(responses).anyMatch(Response::hasEnqueue));
  }

  /** A forwarded call has a deadline timer by then, so each server gets one. */
  @Test
  void callIsAnsweredAfterAnExceptionInTheRouter() {
    for (ServerProcess server : script.cluster.getProcesses()) {
      script.cluster.restrictClientsTo(server.getAddress());
      AtomicBoolean isInjected = injectExceptionIn("Router.submitCall");
      script.startUnrecorded(
          Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey("key")), _ -> {});
      assertThat(script.scheduler.runUntil(isInjected::get, 1_000)).isTrue();
      script.cluster.getProcesses().forEach(TaskFaults::cancelPendingFault);
    }

    Throwable error = catchThrowable(() -> script.scheduler.runForMillis(60_000));

    if (error != null) {
      assertThat(error).hasMessageContaining("missed a deadline");
    }
    expectFailure(() -> assertThat(error).isNull());
  }

  private List<Response> enqueueAfterExceptionsIn(String method) {
    AtomicBoolean isInjected = injectExceptionIn(method);
    // The catalog commits too, so a single exception could miss the queue's root.
    enqueueOnce();
    script.cluster.getProcesses().forEach(TaskFaults::cancelPendingFault);
    assertThat(isInjected).isTrue();
    return Stream.generate(this::enqueueOnce).limit(20).toList();
  }

  private Response enqueueOnce() {
    return script
        .createEnqueue(QUEUE, List.of(script.createMessage("")))
        .withRetries(false)
        .awaitResponse();
  }

  /** Throws at each clock read whose stack has {@code method}. */
  private AtomicBoolean injectExceptionIn(String method) {
    AtomicBoolean isInjected = new AtomicBoolean();
    for (ServerProcess server : script.cluster.getProcesses()) {
      server.continueAfterInjectedExceptions();
      server.setClockReadListener(
          () -> {
            if (listStackMethods().contains(method)) {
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
