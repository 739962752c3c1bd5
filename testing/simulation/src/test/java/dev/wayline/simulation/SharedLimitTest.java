package dev.wayline.simulation;

import static dev.wayline.simulation.LimitedQueues.computeMaxBurst;
import static dev.wayline.simulation.LimitedQueues.computeMaxConcurrency;
import static dev.wayline.simulation.LimitedQueues.newConcurrency;
import static dev.wayline.simulation.LimitedQueues.newRate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DeleteLimitRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Limit;
import dev.wayline.api.v1.PutLimitRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Profile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Layout.class)
final class SharedLimitTest {
  private static final int ENDLESS_MILLIS = 800_000;

  private final Layout layout;
  private final ScriptedCluster script;
  private final LimitedQueues queues;

  SharedLimitTest(Layout layout) {
    this.layout = layout;
    script = new ScriptedCluster(layout);
    queues = new LimitedQueues(script.simulation);
  }

  @Test
  void queuesShareASingleUnitWhateverTheirPartitionCounts() {
    queues.putLimit(newConcurrency("slots", 1));
    queues.fillQueue("wide", 8, 400, "slots");
    queues.fillQueue("narrow", 1, 400, "slots");
    queues.fillQueue("unattended", 4, 20, "slots");
    queues.startWorkers("wide", 3, 1, () -> 200);
    queues.startWorkers("narrow", 3, 1, () -> 200);
    script.scheduler.runForMillis(60_000);

    assertThat(computeMaxConcurrency(queues.listDeliveries(0, "wide", "narrow"))).isEqualTo(1);
    assertThat(List.of(queues.countMessages("wide"), queues.countMessages("narrow")))
        .allSatisfy(count -> assertThat(count).isGreaterThan(30));
  }

  @Test
  void queuesShareTheWholeRate() {
    queues.putLimit(newRate("tokens", 20, 0));
    queues.fillQueue("wide", 8, 1000, "tokens");
    queues.fillQueue("narrow", 1, 1000, "tokens");
    queues.startWorkers("wide", 30, 1, () -> 10);
    queues.startWorkers("narrow", 10, 1, () -> 10);
    script.scheduler.runForMillis(60_000);

    assertThat(computeMaxBurst(queues.listDeliveries(0, "wide", "narrow"), 20)).isLessThan(20);
    assertThat(List.of(queues.countMessages("wide"), queues.countMessages("narrow")))
        .allSatisfy(count -> assertThat(count).isGreaterThan(400));
    assertThat(queues.listDeliveries(0, "wide", "narrow")).hasSizeGreaterThan(1150);
  }

  @Test
  void queueThatNeedsTwoBusyLimitsGetsItsTurns() {
    queues.putLimit(newConcurrency("first", 1));
    queues.putLimit(newConcurrency("second", 1));
    queues.fillQueue("a", 1, 400, "first");
    queues.fillQueue("b", 1, 400, "second");
    queues.fillQueue("ab", 2, 400, "first", "second");
    queues.fillQueue("ba", 2, 400, "second", "first");
    List<String> names = List.of("a", "b", "ab", "ba");
    names.forEach(name -> queues.startWorkers(name, 2, 1, () -> 300));
    script.scheduler.runForMillis(60_000);

    assertThat(computeMaxConcurrency(queues.listDeliveries(0, "a", "ab", "ba"))).isEqualTo(1);
    assertThat(computeMaxConcurrency(queues.listDeliveries(0, "b", "ab", "ba"))).isEqualTo(1);
    assertThat(names).allSatisfy(name -> assertThat(queues.countMessages(name)).isGreaterThan(15));
  }

  @Test
  void queueThatWaitsForItsRateLeavesTheConcurrencyToOthers() {
    queues.putLimit(newConcurrency("slots", 1));
    queues.putLimit(newRate("tokens", 0.05, 0));
    queues.fillQueue("slow", 1, 20, "slots", "tokens");
    queues.fillQueue("fast", 1, 400, "slots");
    queues.startWorkers("slow", 2, 1, () -> 200);
    queues.startWorkers("fast", 2, 1, () -> 200);
    script.scheduler.runForMillis(60_000);

    assertThat(queues.countMessages("slow")).isBetween(3L, 4L);
    assertThat(queues.countMessages("fast")).isGreaterThan(120);
  }

  @Test
  void queuesTakeTurnsWithWhatLongDeliveriesLeave() {
    queues.putLimit(newConcurrency("slots", 6));
    queues.fillQueue("long", 1, 5, "slots");
    queues.startWorkers("long", 5, 1, () -> ENDLESS_MILLIS);
    for (String name : List.of("a", "b")) {
      queues.fillQueue(name, 1, 400, "slots");
      queues.startWorkers(name, 4, 1, () -> 200);
    }
    long startMillis = script.scheduler.getMillis() + 5000;
    script.scheduler.runForMillis(35_000);

    assertThat(queues.listDeliveries(startMillis, "a")).hasSizeGreaterThan(20);
    assertThat(queues.listDeliveries(startMillis, "b")).hasSizeGreaterThan(20);
  }

  @Test
  void retiredPartitionsDrainUnderABusyLimit() {
    queues.putLimit(newConcurrency("slots", 1));
    queues.fillQueue("busy", 1, 1000, "slots");
    queues.fillQueue("shrunk", 4, 20, "slots");
    queues.configureQueue("shrunk", 1, "slots");
    queues.startWorkers("busy", 2, 1, () -> 200);
    queues.startWorkers("shrunk", 2, 1, () -> 200);
    script.scheduler.runForMillis(60_000);

    assertThat(queues.countMessages("shrunk")).isEqualTo(20);
  }

  @Test
  void deliveriesStillCountAfterARestoreInTheOtherLayout() {
    queues.putLimit(newConcurrency("slots", 3));
    queues.fillQueue("old", 4, 20, "slots");
    queues.fillQueue("new", 1, 20, "slots");
    queues.setVisibilityMillis(100_000);
    queues.startWorkers("old", 3, 1, () -> ENDLESS_MILLIS);
    script.scheduler.runForMillis(10_000);
    List<Limit> limits = queues.listLimits();
    assertThat(limits).extracting(Limit::getInFlightCount).containsExactly(3);

    StoppedBucket.convertBucket(script, layout == Layout.PACKED ? 0 : 3);
    queues.startWorkers("new", 3, 1, () -> 100);
    script.scheduler.runForMillis(20_000);
    assertThat(queues.listLimits()).isEqualTo(limits);
    assertThat(queues.countMessages("new")).isZero();
    script.scheduler.runForMillis(120_000);
    assertThat(queues.countMessages("new")).isEqualTo(20);
  }

  @Test
  void raisingOrRemovingALimitReleasesMessages() {
    queues.putLimit(newConcurrency("slots", 1));
    queues.fillQueue("queue", 2, 10, "slots");
    queues.startWorkers("queue", 10, 1, () -> ENDLESS_MILLIS);
    script.scheduler.runForMillis(10_000);
    assertThat(dequeueWithoutWait("queue").getHasWithheldMessages()).isTrue();
    assertThat(queues.countMessages("queue")).isEqualTo(1);

    queues.putLimit(newConcurrency("slots", 4));
    script.scheduler.runForMillis(10_000);
    assertThat(queues.countMessages("queue")).isEqualTo(4);

    Response response = queues.configureQueue("queue", 2);
    assertThat(response.getUpdateQueueSettings().getSettings().hasLimits()).isFalse();
    script.scheduler.runForMillis(10_000);
    assertThat(queues.countMessages("queue")).isEqualTo(10);
    assertThat(queues.listLimits()).extracting(Limit::getInFlightCount).containsExactly(4);
    script.scheduler.runForMillis(ENDLESS_MILLIS);
    assertThat(queues.listLimits()).extracting(Limit::getInFlightCount).containsExactly(0);
  }

  @Test
  void dequeueWithoutAWaitGetsAnUnusedUnit() {
    queues.putLimit(newConcurrency("slots", 1));
    queues.fillQueue("queue", 4, 1, "slots");
    script.scheduler.runForMillis(10_000);

    assertThat(dequeueWithoutWait("queue").getMessagesList()).hasSize(1);
  }

  @Test
  void limitIsDeletedOnlyOnceNoQueueNamesIt() {
    assertRefused(queues.configureQueue("a", 1, "slots"), FailureCode.NOT_FOUND, "\"slots\"");
    assertRefused(deleteLimit("slots"), FailureCode.NOT_FOUND, "\"slots\"");
    queues.putLimit(newConcurrency("slots", 1));
    queues.configureQueue("a", 1, "slots");
    queues.configureQueue("b", 1, "slots");
    queues.configureQueue("b", 1, "slots");
    var omitsLimits =
        ConfigureQueueRequest.newBuilder().setQueue("a").setRequestId(queues.createRequestId());
    queues.awaitCall(Request.newBuilder().setConfigureQueue(omitsLimits));
    assertThat(queues.listLimits().getFirst().getQueuesList()).containsExactly("a", "b");
    assertRefused(deleteLimit("slots"), FailureCode.INVALID_ARGUMENT, "in use");

    queues.configureQueue("a", 1);
    var delete =
        DeleteQueueRequest.newBuilder().setQueue("b").setRequestId(queues.createRequestId());
    queues.awaitCall(Request.newBuilder().setDeleteQueue(delete));
    assertThat(deleteLimit("slots").hasDeleteLimit()).isTrue();
    assertThat(queues.listLimits()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"INSTANT", "S3_STANDARD"})
  void limitChangesItsKindOnlyOnceNoQueueNamesIt(Profile profile) {
    script.cluster.getStore().setProfile(profile);
    queues.putLimit(newRate("slots", 100, 100));
    queues.fillQueue("old", 1, 5, "slots");
    queues.startWorkers("old", 5, 1, () -> ENDLESS_MILLIS);
    script.scheduler.runForMillis(10_000);
    Response response = queues.awaitCall(queues.createPut(newConcurrency("slots", 5)));
    assertRefused(response, FailureCode.INVALID_ARGUMENT, "in use");

    queues.configureQueue("old", 1);
    queues.putLimit(newConcurrency("slots", 5));
    queues.configureQueue("old", 1, "slots");
    script.scheduler.runForMillis(5_000);

    assertThat(queues.listLimits()).extracting(Limit::getInFlightCount).containsExactly(5);
  }

  @Test
  void refusesInvalidAndExcessiveLimits() {
    for (PutLimitRequest.Builder limit :
        List.of(
            newConcurrency("", 1),
            newConcurrency("zero", 0),
            newConcurrency("large", -1),
            newConcurrency("burst", 1).setBurst(1),
            newConcurrency("both", 1).setRatePerSecond(1),
            newRate("negative", -1, 1),
            newRate("undefined", Double.NaN, 1))) {
      assertRefused(queues.awaitCall(queues.createPut(limit)), FailureCode.INVALID_ARGUMENT, " ");
    }
    for (int index = 0; index < Limits.MAX_LIMIT_COUNT; index++) {
      queues.putLimit(newConcurrency(String.valueOf(index), 1));
    }
    assertRefused(
        queues.awaitCall(queues.createPut(newConcurrency("excess", 1))),
        FailureCode.TOO_LARGE,
        "256");
    for (int index = 0; index < Limits.MAX_QUEUES_PER_LIMIT; index++) {
      queues.configureQueue("queue" + index, 1, "0");
    }
    assertRefused(queues.configureQueue("excess", 1, "0"), FailureCode.TOO_LARGE, "128");
    assertRefused(queues.configureQueue("a", 1, "1", "1"), FailureCode.INVALID_ARGUMENT, "twice");
    assertRefused(
        queues.configureQueue("a", 1, "1", "2", "3", "4", "5"), FailureCode.TOO_LARGE, "limits");
  }

  @Test
  void limitsWaitForFeatureLevel4() {
    ScriptedCluster old = new ScriptedCluster(layout, Cluster::useRelease04);
    var configure = ConfigureQueueRequest.newBuilder().setQueue("a").setRequestId("configure");
    configure.getSettingsBuilder().getLimitsBuilder().addNames("slots");

    for (Request.Builder request :
        List.of(
            queues.createPut(newConcurrency("slots", 1)),
            Request.newBuilder().setConfigureQueue(configure))) {
      assertRefused(old.sendUnrecorded(request), FailureCode.UNAVAILABLE, "feature level 4");
    }
  }

  private DequeueResponse dequeueWithoutWait(String queue) {
    var dequeue =
        DequeueRequest.newBuilder().setQueue(queue).setRequestId(queues.createRequestId());
    return queues.awaitCall(Request.newBuilder().setDequeue(dequeue)).getDequeue();
  }

  private Response deleteLimit(String name) {
    var delete =
        DeleteLimitRequest.newBuilder().setLimit(name).setRequestId(queues.createRequestId());
    return queues.awaitCall(Request.newBuilder().setDeleteLimit(delete));
  }

  private static void assertRefused(Response response, FailureCode code, String text) {
    assertThat(response.getFailure().getCode()).as("%s", response).isEqualTo(code);
    assertThat(response.getFailure().getMessage()).contains(text);
  }
}
