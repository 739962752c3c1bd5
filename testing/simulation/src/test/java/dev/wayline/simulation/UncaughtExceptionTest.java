package dev.wayline.simulation;

import static dev.wayline.simulation.KnownIssue.expectFailure;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A root must answer again after one exception outside its rules. */
@ParameterizedClass
@EnumSource(Layout.class)
final class UncaughtExceptionTest {
  private final ScriptedCluster script;

  UncaughtExceptionTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @Test
  void rootCommitsAgainAfterAnExceptionInTheCallbackOfAWrite() {
    AtomicBoolean isInjected = injectExceptionIn("Committer.onCommitted");

    List<Response> responses = Stream.generate(this::enqueueOnce).limit(20).toList();

    assertThat(isInjected).isTrue();
    expectFailure(() -> assertThat(responses).anyMatch(Response::hasEnqueue));
  }

  private Response enqueueOnce() {
    return script
        .createEnqueue(QUEUE, List.of(script.createMessage("")))
        .withRetries(false)
        .awaitResponse();
  }

  /** Throws once, at the first clock read whose stack has {@code method}. */
  private AtomicBoolean injectExceptionIn(String method) {
    AtomicBoolean isInjected = new AtomicBoolean();
    for (ServerProcess server : script.cluster.getProcesses()) {
      server.continueAfterInjectedExceptions();
      server.setClockReadListener(
          () -> {
            if (!isInjected.get() && listStackMethods().contains(method)) {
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
