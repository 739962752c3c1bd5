package dev.wayline.core.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.wayline.core.metrics.Counters;
import dev.wayline.core.objectstore.ScriptedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Each call takes one of {@code permitCount} permits. */
class AdmissionQueueTest {
  private static final AdmissionClass ADMISSION_CLASS =
      new AdmissionClass(AdmissionClass.Kind.STARTS_WORK, "flow", 1, 0);

  private final ScriptedStore loop = new ScriptedStore();
  private final AdmissionQueue queue = new AdmissionQueue(loop, new Counters());
  private final List<String> events = new ArrayList<>();
  private int permitCount;

  @Test
  void callsStartInOrderAsTheResourceBecomesAvailable() {
    queue.submitCall(ADMISSION_CLASS, createCall("first"));
    queue.submitCall(ADMISSION_CLASS, createCall("cancelled")).cancel();
    loop.runForMillis(100);
    permitCount = 1;
    queue.submitCall(ADMISSION_CLASS, createCall("second"));
    loop.runForMillis(100);
    assertThat(events).containsExactly("first");

    permitCount = 5;
    loop.runForMillis(100);

    assertThat(events).containsExactly("first", "second");
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void callEitherStartsOrTimesOut() {
    queue.addCall(ADMISSION_CLASS, createCall("late"), 100, () -> events.add("late timeout"));
    queue.addCall(ADMISSION_CLASS, createCall("timely"), 300, () -> events.add("timely timeout"));
    loop.runForMillis(200);
    permitCount = 5;
    queue.startCalls(Integer.MAX_VALUE);
    loop.runForMillis(200);

    assertThat(events).containsExactly("late timeout", "timely");
  }

  @Test
  void callThatThrowsIsNotRefusedLater() {
    BooleanSupplier throwingCall =
        () -> {
          throw new IllegalStateException("the call has a defect");
        };
    queue.addCall(ADMISSION_CLASS, throwingCall, 100, () -> events.add("timeout"));

    assertThatIllegalStateException().isThrownBy(() -> queue.startCalls(1));
    loop.runForMillis(200);

    assertThat(events).isEmpty();
  }

  private BooleanSupplier createCall(String name) {
    return () -> {
      if (permitCount == 0) {
        return false;
      }
      permitCount--;
      events.add(name);
      return true;
    };
  }
}
