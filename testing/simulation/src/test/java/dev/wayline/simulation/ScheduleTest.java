package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.BackfillScheduleRequest;
import dev.wayline.api.v1.BackfillScheduleResponse;
import dev.wayline.api.v1.DeleteScheduleRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListMessagesResponse;
import dev.wayline.api.v1.ListSchedulesRequest;
import dev.wayline.api.v1.PutScheduleRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.Schedule;
import dev.wayline.core.group.GroupIds;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Format;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The history checker does not know the tasks of schedules, so the calls here are unrecorded. */
@ParameterizedClass
@EnumSource(Layout.class)
final class ScheduleTest {
  private static final long MINUTE_MILLIS = 60_000;

  private final Layout layout;
  private final ScriptedCluster script;
  private int requestCount;

  ScheduleTest(Layout layout) {
    this.layout = layout;
    script = new ScriptedCluster(layout, 3, _ -> {});
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void enqueuesEachOccurrenceOnceUnderFaults(int seed) {
    RandomSource random = new RandomSource(seed);
    script.cluster.setEverySideServing(true);
    long firstMillis = putSchedule("minutes", "* * * * *").getPutSchedule().getNextTimeMs();

    for (int round = 0; round < 20; round++) {
      // Each fault begins around the commit of an occurrence, or its relay.
      script.scheduler.runForMillis(
          MINUTE_MILLIS - readClusterTime() % MINUTE_MILLIS + random.nextInt(-100, 300));
      ServerProcess process = script.cluster.getProcesses().get(random.nextInt(3));
      switch (round % 4) {
        case 0 -> process.kill();
        case 1 -> process.pauseForMillis(8000);
        case 2 -> script.cluster.blockPeerLinks(70_000);
        default -> script.cluster.killAllServers();
      }
      script.scheduler.runForMillis(round == 7 ? 40 * MINUTE_MILLIS : 10_000);
      script.cluster.startAllServers();
      script.scheduler.runForMillis(10_000);
      // A repeated deployment changes nothing.
      assertThat(putSchedule("minutes", "* * * * *").hasPutSchedule()).isTrue();
    }

    assertEachOccurrenceOnce(firstMillis);
  }

  @Test
  void newExpressionKeepsTheOccurrencesThatAreDue() {
    long firstMillis = putSchedule("minutes", "* * * * *").getPutSchedule().getNextTimeMs();
    script.cluster.killAllServers();
    script.scheduler.runForMillis(300 * MINUTE_MILLIS);
    script.cluster.startAllServers();

    assertThat(putSchedule("minutes", "0 0 1 1 *").hasPutSchedule()).isTrue();
    script.scheduler.runForMillis(3 * MINUTE_MILLIS);

    List<Instant> occurrences = listOccurrences();
    assertThat(occurrences)
        .hasSizeBetween(300, 302)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, occurrences.size())
                .mapToObj(index -> Instant.ofEpochMilli(firstMillis + index * MINUTE_MILLIS))
                .toList());
  }

  @Test
  void keyDefaultsToTheName() {
    Request.Builder put = Request.newBuilder();
    put.getPutScheduleBuilder()
        .setSchedule("daily")
        .setCron("0 0 * * *")
        .setTimeZone("UTC")
        .setQueue(QUEUE);

    sendRequest(put);

    assertThat(listSchedules()).extracting(Schedule::getKey).containsExactly("daily");
  }

  @Test
  void refusesAStarredStepBesideAnotherDayField() {
    for (String cron : List.of("0 9 1-7 * */7", " 0 9  */2 * MON", "0 9 */2 * */3")) {
      assertThat(putSchedule("days", cron).getFailure().getMessage()).contains("ambiguous");
    }
    for (String cron : List.of("0 9 */2 * *", "0 9 */1 * MON", "0 9 1-31/2 * MON")) {
      assertThat(putSchedule("days", cron).hasPutSchedule()).as(cron).isTrue();
    }
  }

  @Test
  void continuesAfterABackupInTheOtherLayout() {
    long firstMillis = putSchedule("minutes", "* * * * *").getPutSchedule().getNextTimeMs();
    script.scheduler.runForMillis(3 * MINUTE_MILLIS);
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    stopped.backUp();
    Format format = stopped.restore(layout == Layout.PACKED ? 0 : 3);
    script.cluster.replaceBucket(format, stopped.restored.objects);
    script.cluster.startAllServers();
    script.scheduler.runForMillis(2 * MINUTE_MILLIS);

    assertEachOccurrenceOnce(firstMillis);
  }

  @Test
  void backfillsPastOccurrencesOncePerRequest() {
    putSchedule("nightly", "0 2 * * *");
    Request.Builder backfill = newBackfill("nightly", "2019-01-01", "2019-01-02");

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(sendRequest(backfill).getBackfillSchedule().getTaskCount()).isEqualTo(2);
    }
    assertThat(
            sendRequest(newBackfill("nightly", "2999-01-01", "2999-12-31")).getBackfillSchedule())
        .extracting(BackfillScheduleResponse::getTaskCount)
        .isEqualTo(0);
    assertRefused(newBackfill("nightly", "1990-01-01", "2019-01-01"), FailureCode.TOO_LARGE);
    assertRefused(newBackfill("nightly", "2019-01-02", "2019-01-01"), FailureCode.INVALID_ARGUMENT);
    assertRefused(newBackfill("nightly", "2019-02-30", "2019-03-01"), FailureCode.INVALID_ARGUMENT);
    assertRefused(newBackfill("missing", "2019-01-01", "2019-01-01"), FailureCode.NOT_FOUND);
    script.scheduler.runForMillis(5000);
    assertThat(listOccurrences())
        .containsExactlyInAnyOrder(
            Instant.parse("2019-01-01T02:00:00Z"), Instant.parse("2019-01-02T02:00:00Z"));
  }

  /** Shard 0 relays the follow-ups of its groups, with numbers like the catalog's. */
  @ParameterizedTest
  @ValueSource(strings = {"first", "second", "third"})
  void tasksAndTheFollowUpsOfTheFirstShardAllArrive(String queue) {
    putSchedule("nightly", "0 2 * * *", queue);
    int groupCount = 4;
    Format format = script.cluster.getFormat();
    List<String> groups =
        LongStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "group" + index)
            .filter(name -> GroupIds.getGroupRoot(format, name).index() == 0)
            .limit(groupCount)
            .toList();
    for (String group : groups) {
      Request.Builder create = Request.newBuilder();
      create
          .getCreateGroupBuilder()
          .setGroup(group)
          .setRequestId("create")
          .addFollowUpsBuilder()
          .setQueue(queue);
      Request.Builder close = Request.newBuilder();
      close.getCloseGroupBuilder().setGroup(group).setRequestId("close");
      for (var request :
          List.of(newBackfill("nightly", "2019-01-01", "2019-01-01"), create, close)) {
        assertThat(sendRequest(request).hasFailure()).isFalse();
      }
    }
    script.scheduler.runForMillis(5000);

    Request.Builder getQueue = Request.newBuilder();
    getQueue.getGetQueueBuilder().setQueue(queue);
    assertThat(sendRequest(getQueue).getGetQueue().getReadyCount()).isEqualTo(2L * groupCount);
  }

  @Test
  void servesTheMaximumOfSchedulesAndRefusesMore() {
    for (int index = 0; index < Limits.MAX_SCHEDULE_COUNT; index++) {
      assertThat(putSchedule("schedule" + index, "30 * * * *").hasPutSchedule()).isTrue();
    }
    assertThat(putSchedule("excess", "0 * * * *").getFailure().getCode())
        .isEqualTo(FailureCode.TOO_LARGE);
    assertThat(listOccurrences()).isEmpty();

    script.scheduler.runForMillis(
        listSchedules().getFirst().getNextTimeMs() - readClusterTime() + 15_000);
    assertThat(listOccurrences()).hasSize(Limits.MAX_SCHEDULE_COUNT);
  }

  private void assertEachOccurrenceOnce(long firstMillis) {
    script.scheduler.runForMillis(2 * MINUTE_MILLIS + 30_000 - readClusterTime() % MINUTE_MILLIS);
    long endMillis = readClusterTime();
    DeleteScheduleRequest.Builder delete =
        DeleteScheduleRequest.newBuilder().setSchedule("minutes").setRequestId("delete");
    assertThat(sendRequest(Request.newBuilder().setDeleteSchedule(delete)).hasFailure()).isFalse();
    script.scheduler.runForMillis(2 * MINUTE_MILLIS);

    assertThat(listSchedules()).isEmpty();
    assertThat(listOccurrences())
        .hasSizeGreaterThan(5)
        .containsExactlyInAnyOrderElementsOf(
            LongStream.iterate(firstMillis, time -> time < endMillis, time -> time + MINUTE_MILLIS)
                .mapToObj(Instant::ofEpochMilli)
                .toList());
  }

  private void assertRefused(Request.Builder request, FailureCode code) {
    assertThat(sendRequest(request).getFailure().getCode()).isEqualTo(code);
  }

  private Response putSchedule(String name, String cron) {
    return putSchedule(name, cron, QUEUE);
  }

  private Response putSchedule(String name, String cron, String queue) {
    return sendRequest(
        Request.newBuilder()
            .setPutSchedule(
                PutScheduleRequest.newBuilder()
                    .setSchedule(name)
                    .setCron(cron)
                    .setTimeZone("UTC")
                    .setQueue(queue)
                    .setKey(name)
                    .setBody(ByteString.copyFromUtf8("body"))
                    .setRequestId("request" + ++requestCount)));
  }

  private Request.Builder newBackfill(String name, String firstDate, String lastDate) {
    return Request.newBuilder()
        .setBackfillSchedule(
            BackfillScheduleRequest.newBuilder()
                .setSchedule(name)
                .setFirstDate(firstDate)
                .setLastDate(lastDate)
                .setRequestId("request" + ++requestCount));
  }

  private List<Schedule> listSchedules() {
    return sendRequest(
            Request.newBuilder().setListSchedules(ListSchedulesRequest.getDefaultInstance()))
        .getListSchedules()
        .getSchedulesList();
  }

  private List<Instant> listOccurrences() {
    List<Instant> times = new ArrayList<>();
    ListMessagesRequest.Builder list =
        ListMessagesRequest.newBuilder().setQueue(QUEUE).setState("ready");
    do {
      ListMessagesResponse page =
          sendRequest(Request.newBuilder().setListMessages(list)).getListMessages();
      page.getMessagesList()
          .forEach(
              task -> times.add(Instant.parse(task.getAttributesOrThrow("wayline.occurrence"))));
      list.setPageToken(page.getNextPageToken());
    } while (!list.getPageToken().isEmpty());
    return times;
  }

  private long readClusterTime() {
    Request.Builder request = Request.newBuilder();
    request.getGetClusterTimeBuilder();
    return sendRequest(request).getGetClusterTime().getTimeMs();
  }

  private Response sendRequest(Request.Builder request) {
    for (int attempt = 0; ; attempt++) {
      Response response = script.sendUnrecorded(request);
      if (!Failures.isRetryable(response.getFailure().getCode())) {
        return response;
      }
      assertThat(attempt).as("%s", response).isLessThan(100);
      script.scheduler.runForMillis(1000);
    }
  }
}
