package dev.wayline.simulation;

import static dev.wayline.simulation.LimitedQueues.computeMaxConcurrency;
import static dev.wayline.simulation.LimitedQueues.newConcurrency;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Limit;
import dev.wayline.api.v1.Request;
import dev.wayline.core.port.Layout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A delivery counts for the limits under which it started, whatever its queue names later. */
@ParameterizedClass
@EnumSource(Layout.class)
final class DroppedLimitTest {
  private static final int WORK_MILLIS = 60_000;

  private final ScriptedCluster script;
  private final LimitedQueues queues;

  DroppedLimitTest(Layout layout) {
    script = new ScriptedCluster(layout);
    queues = new LimitedQueues(script.simulation);
    queues.putLimit(newConcurrency("slots", 2));
    queues.configureQueue("old", 1, "slots");
    // A deletion ends the deliveries of plain messages.
    var enqueue = EnqueueRequest.newBuilder().setQueue("old");
    enqueue.addMessages(script.createMessage("a")).addMessages(script.createMessage("b"));
    queues.awaitCall(Request.newBuilder().setEnqueue(enqueue));
    queues.startWorkers("old", 2, 1, () -> WORK_MILLIS);
    script.measureMillisUntil(() -> queues.countMessages("old") == 2);
    queues.fillQueue("new", 1, 4, "slots");
  }

  @ParameterizedTest
  @CsvSource({"delete, false", "delete, true", "remove, false", "remove, true", "replace, false"})
  void deliveriesKeepTheirUnitsUntilTheyEnd(String change, boolean restartsServers) {
    queues.putLimit(newConcurrency("other", 5));
    var delete = DeleteQueueRequest.newBuilder().setQueue("old");
    var response =
        switch (change) {
          case "delete" -> queues.awaitCall(Request.newBuilder().setDeleteQueue(delete));
          case "remove" -> queues.configureQueue("old", 1);
          default -> queues.configureQueue("old", 1, "other");
        };
    assertThat(response.hasFailure()).isFalse();
    queues.startWorkers("new", 2, 1, () -> 1000);
    script.scheduler.runForMillis(10_000);
    if (restartsServers) {
      script.cluster.killAllServers();
      script.cluster.startAllServers();
    }
    script.scheduler.runForMillis(25_000);
    assertThat(queues.countMessages("new")).isZero();
    assertThat(queues.listLimits())
        .filteredOn(limit -> limit.getLimit().equals("slots"))
        .extracting(Limit::getInFlightCount)
        .containsExactly(2);

    script.scheduler.runForMillis(WORK_MILLIS);

    assertThat(queues.countMessages("new")).isEqualTo(4);
    assertThat(computeMaxConcurrency(queues.listDeliveries(0, "old", "new"))).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "false, none", "false, add", "false, restart",
    "true, add", "true, restart", "true, remove"
  })
  void unitsAreFreeOnceTheDeliveriesOfTheLimitHaveEnded(boolean isReplaced, String laterChange) {
    queues.putLimit(newConcurrency("other", 5));
    queues.putLimit(newConcurrency("third", 5));
    queues.fillQueue("old", 1, 2, "slots");
    queues.configureQueue("old", 1, isReplaced ? new String[] {"other"} : new String[0]);
    queues.startWorkers("old", 2, 1, () -> 10 * WORK_MILLIS);
    script.measureMillisUntil(() -> queues.countMessages("old") == 4);
    switch (laterChange) {
      case "add" -> queues.configureQueue("old", 1, "other", "third");
      case "remove" -> queues.configureQueue("old", 1);
      case "restart" -> {
        script.cluster.killAllServers();
        script.cluster.startAllServers();
      }
      default -> {}
    }
    queues.startWorkers("new", 2, 1, () -> 1000);

    script.scheduler.runForMillis(WORK_MILLIS + 15_000);

    // A report has one count for all dropped limits.
    KnownIssue.expectFailureIf(
        laterChange.equals("remove"), () -> assertThat(queues.countMessages("new")).isEqualTo(4));
  }

  @Test
  void laterDeliveriesOfTheQueueKeepNoUnit() {
    queues.fillQueue("old", 1, 10, "slots");
    queues.startWorkers("old", 10, 1, () -> 10 * WORK_MILLIS);
    queues.configureQueue("old", 1);
    queues.startWorkers("new", 2, 1, () -> 1000);

    script.scheduler.runForMillis(WORK_MILLIS + 15_000);

    assertThat(queues.countMessages("old")).isEqualTo(12);
    assertThat(queues.countMessages("new")).isEqualTo(4);
  }
}
