package dev.wayline.core.async;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.core.objectstore.ScriptedStore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskScopeTest {
  private final List<String> events = new ArrayList<>();
  private final TaskScope scope =
      new TaskScope(new ScriptedStore(), exception -> events.add(exception.toString()));

  @Test
  void deferredActionsRunInOrderAfterTheOutermostTask() {
    scope.runTask(
        () -> {
          scope.deferAction(() -> scope.deferAction(() -> events.add("added by the first")));
          scope.runTask(() -> scope.deferAction(() -> events.add("second")));
          events.add("end of the task");
        });

    assertThat(events).containsExactly("end of the task", "second", "added by the first");
  }

  @Test
  void deferredActionsOutlastAnExceptionAndTheScope() {
    scope.runTask(
        () -> {
          scope.deferAction(() -> events.add("reply"));
          scope.close();
          throw new IllegalStateException();
        });
    scope.deferAction(() -> events.add("late reply"));

    assertThat(events).containsExactly("java.lang.IllegalStateException", "reply", "late reply");
  }
}
