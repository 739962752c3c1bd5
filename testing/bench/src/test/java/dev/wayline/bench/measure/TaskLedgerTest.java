package dev.wayline.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every time in these tests is in milliseconds. */
class TaskLedgerTest {
  private static final long TASK_ID = -1;
  private static final int KEY_INDEX = 7;

  private final Measurements measurements =
      new Measurements(new Window(0, 100, List.of()), new IntervalCounters());
  private final TaskLedger ledger = new TaskLedger(new KeyTable(1));

  @Test
  void cycleLatencyCountsFromTheScheduleAndExcludesOnlyWork() {
    sendEnqueue(1000, 1030);
    answerEnqueue(1200, true);
    deliverTask(1250, true);
    endAttempt(3350, 100, 2000, true);

    assertFigures(150, 250, 350);
  }

  @Test
  void timeBehindAnotherHolderIsExcluded() {
    sendEnqueue(1000, 1000);
    answerEnqueue(1100, true);
    applyEvent(new TaskEvent.KeyHeld(5_000_000, KEY_INDEX, 5_000_000));
    deliverTask(5200, true);
    endAttempt(5300, 100, 0, true);

    assertFigures(300, 200, 300);
  }

  @Test
  void separateAcquireExcludesOnlyItsBlockedPart() {
    sendEnqueue(1000, 1000);
    answerEnqueue(1100, true);
    deliverTask(1200, false);
    applyEvent(new TaskEvent.KeyHeld(5_000_000, KEY_INDEX, 5_000_000));
    applyEvent(new TaskEvent.KeyAcquired(5_070_000, 1, 1_200_000));
    endAttempt(5370, 300, 0, true);

    assertFigures(470, 200, 570);
  }

  @Test
  void enqueueThatIsAnsweredLastEndsTheCycle() {
    sendEnqueue(1000, 1000);
    deliverTask(1400, true);
    endAttempt(1500, 100, 0, true);
    answerEnqueue(3000, true);

    assertFigures(200, 400, 2000);
  }

  @Test
  void unfinishedAttemptIsAMiss() {
    sendEnqueue(1000, 1000);
    answerEnqueue(1100, true);
    deliverTask(1200, true);
    endAttempt(1300, 100, 0, false);

    assertFigures(3_600_000, 200, 3_600_000);
  }

  @Test
  void failedEnqueueIsAMissEvenIfItsTaskRuns() {
    sendEnqueue(1000, 1000);
    answerEnqueue(1100, false);
    deliverTask(1400, true);
    endAttempt(1500, 100, 0, true);

    assertFigures(200, 400, 3_600_000);
  }

  private void sendEnqueue(long scheduledMillis, long millis) {
    applyEvent(new TaskEvent.EnqueueSent(millis * 1000, TASK_ID, scheduledMillis * 1000));
  }

  private void answerEnqueue(long millis, boolean hasSucceeded) {
    applyEvent(new TaskEvent.EnqueueAnswered(millis * 1000, TASK_ID, hasSucceeded));
  }

  private void deliverTask(long millis, boolean holdsKey) {
    applyEvent(new TaskEvent.Delivered(millis * 1000, 1, TASK_ID, KEY_INDEX, holdsKey, 0));
  }

  private void endAttempt(long millis, long callMillis, long workMillis, boolean isFinished) {
    applyEvent(
        new TaskEvent.AttemptEnded(
            millis * 1000, 1, callMillis * 1000, workMillis * 1000, isFinished, false, false));
  }

  private void applyEvent(TaskEvent event) {
    ledger.applyEvent(event, measurements);
  }

  private void assertFigures(double waitMillis, double deliveryMillis, double cycleMillis) {
    Snapshot snapshot = measurements.takeSnapshot();
    Map.of(
            Measurements.WAIT,
            waitMillis,
            Measurements.DELIVERY,
            deliveryMillis,
            Measurements.CYCLE_LATENCY,
            cycleMillis)
        .forEach(
            (name, expected) ->
                assertThat(snapshot.getPercentileMillis(name, 0))
                    .as(name)
                    .isCloseTo(expected, withinPercentage(0.2)));
  }
}
