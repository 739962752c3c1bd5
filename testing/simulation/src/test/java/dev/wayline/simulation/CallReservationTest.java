package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Small calls that need much memory for their replies, their fan-out or the rows that they add. */
final class CallReservationTest {
  private final ScriptedCluster script =
      new ScriptedCluster(
          Layout.OBJECTS,
          1,
          cluster -> cluster.setScenario(cluster.getScenario().withStateBytes(64 << 20)));

  CallReservationTest() {
    script.cluster.getBucket().disableChecks();
  }

  @ParameterizedTest
  @EnumSource(names = {"LIST_QUEUES", "LIST_SCHEDULES", "LIST_LIMITS", "LIST_KEY_POLICIES"})
  void concurrentCatalogListingsAreBounded(Request.OperationCase operation) {
    Request.Builder list = Request.newBuilder();
    var field = Request.getDescriptor().findFieldByNumber(operation.getNumber());
    list.setField(field, list.getField(field));

    assertExcessRefused(Collections.nCopies(200, list), FailureCode.OVERLOADED);
  }

  @ParameterizedTest
  @EnumSource(names = {"LIST_SCHEDULES", "LIST_LIMITS", "LIST_KEY_POLICIES"})
  void concurrentListingsOfASmallCatalogSucceed(Request.OperationCase operation) {
    Request.Builder list = Request.newBuilder();
    var field = Request.getDescriptor().findFieldByNumber(operation.getNumber());
    list.setField(field, list.getField(field));
    List<Response> responses = new ArrayList<>();

    IntStream.range(0, 80).forEach(_ -> script.startUnrecorded(list, responses::add));
    script.measureMillisUntil(() -> responses.size() == 80);

    assertThat(responses).noneMatch(Response::hasFailure);
  }

  @Test
  void concurrentListingsOfALargeCatalogAreBounded() {
    IntStream.range(0, 80).forEach(index -> putLargeSchedule("schedule" + index, "0 0 29 2 *"));
    Request.Builder list = Request.newBuilder();
    list.getListSchedulesBuilder();

    assertThat(script.sendUnrecorded(list).getListSchedules().getSchedulesCount()).isEqualTo(80);
    assertExcessRefused(Collections.nCopies(8, list), FailureCode.OVERLOADED);
  }

  @Test
  void concurrentCountsOfManyPartitionsAreBounded() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(Limits.MAX_PARTITION_COUNT));
    Request.Builder get = Request.newBuilder();
    get.getGetQueueBuilder().setQueue(QUEUE);

    assertExcessRefused(Collections.nCopies(80, get), FailureCode.OVERLOADED);
  }

  /** The catalog has recorded each request, so none may be reported as not applied. */
  @Test
  void concurrentPurgesOfManyPartitionsAreBounded() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(Limits.MAX_PARTITION_COUNT));
    List<Request.Builder> purges = new ArrayList<>();
    for (int index = 0; index < 80; index++) {
      purges.add(Request.newBuilder());
      purges.getLast().getPurgeQueueBuilder().setQueue(QUEUE).setRequestId("purge" + index);
    }

    assertExcessRefused(purges, FailureCode.OUTCOME_UNKNOWN);
  }

  @Test
  void concurrentLookupsOfManyFollowUpQueuesAreBounded() {
    List<Request.Builder> creations = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      creations.add(Request.newBuilder());
      var create = creations.getLast().getCreateGroupBuilder().setGroup("group" + index);
      IntStream.range(0, 1000)
          .forEach(number -> create.addFollowUpsBuilder().setQueue("queue" + number));
    }

    assertExcessRefused(creations, FailureCode.OVERLOADED);
  }

  @Test
  void concurrentBackfillsAreBounded() {
    putLargeSchedule("0 2 * * *");
    assertExcessRefused(
        IntStream.range(0, 8)
            .mapToObj(index -> createBackfill("backfill" + index, "2019-12-31"))
            .toList(),
        FailureCode.OVERLOADED);
  }

  @Test
  void repeatOfARefusedBackfillCreatesNoQueue() {
    Request.Builder backfill = createBackfill("backfill", "2019-01-01");
    script.sendUnrecorded(backfill);
    putLargeSchedule("0 0 29 2 *");

    assertThat(script.sendUnrecorded(backfill).getFailure().getCode())
        .isEqualTo(FailureCode.NOT_FOUND);
    Request.Builder list = Request.newBuilder();
    list.getListQueuesBuilder();
    assertThat(script.sendUnrecorded(list).getListQueues().getQueuesList()).isEmpty();
  }

  @Test
  void backfillTakesEveryMinuteOfOneDate() {
    putLargeSchedule("* * * * *");

    Response response = script.sendUnrecorded(createBackfill("backfill", "2019-01-01"));
    script.scheduler.runForMillis(10_000);

    assertThat(response.getBackfillSchedule().getTaskCount()).isEqualTo(1440);
    Request.Builder get = Request.newBuilder();
    get.getGetQueueBuilder().setQueue(QUEUE);
    assertThat(script.sendUnrecorded(get).getGetQueue().getReadyCount()).isBetween(1440L, 1441L);
  }

  @Test
  void loneListingOfAKeyFitsWithManySmallPartitions() {
    script.configureQueue(QueueSettings.newBuilder().setPartitions(64));
    IntStream.range(0, 128).forEach(index -> script.enqueueMessage("key" + index));
    Request.Builder list = Request.newBuilder();
    list.getListMessagesBuilder().setQueue(QUEUE).setKey("key7");

    List<ListedMessage> messages = new ArrayList<>();
    do {
      Response response = script.sendUnrecorded(list);
      assertThat(response.hasFailure()).as("%s", response).isFalse();
      messages.addAll(response.getListMessages().getMessagesList());
      list.getListMessagesBuilder().setPageToken(response.getListMessages().getNextPageToken());
    } while (!list.getListMessages().getPageToken().isEmpty());

    assertThat(messages).extracting(ListedMessage::getKey).containsExactly("key7");
  }

  /** Sends all of {@code requests} at once, and then each refused one alone. */
  private void assertExcessRefused(List<Request.Builder> requests, FailureCode expectedCode) {
    List<Request.Builder> refusedRequests = new ArrayList<>();
    List<Response> responses = new ArrayList<>();
    for (Request.Builder request : requests) {
      script.startUnrecorded(
          request,
          response -> {
            responses.add(response);
            if (response.hasFailure()) {
              refusedRequests.add(request);
            }
          });
    }
    script.measureMillisUntil(() -> responses.size() == requests.size());

    assertThat(refusedRequests.size()).isBetween(1, requests.size() - 1);
    assertThat(responses)
        .filteredOn(Response::hasFailure)
        .extracting(response -> response.getFailure().getCode())
        .containsOnly(expectedCode);
    for (Request.Builder request : refusedRequests) {
      script.scheduler.runForMillis(1000);
      assertThat(script.sendUnrecorded(request).hasFailure()).isFalse();
    }
  }

  private void putLargeSchedule(String cron) {
    putLargeSchedule("schedule", cron);
  }

  private void putLargeSchedule(String name, String cron) {
    Request.Builder put = Request.newBuilder();
    put.getPutScheduleBuilder()
        .setSchedule(name)
        .setCron(cron)
        .setTimeZone("UTC")
        .setQueue(QUEUE)
        .setBody(ByteString.copyFrom(new byte[Limits.MAX_SCHEDULE_BYTES]));
    assertThat(script.sendUnrecorded(put).hasPutSchedule()).isTrue();
  }

  private static Request.Builder createBackfill(String requestId, String lastDate) {
    Request.Builder backfill = Request.newBuilder();
    backfill
        .getBackfillScheduleBuilder()
        .setSchedule("schedule")
        .setFirstDate("2019-01-01")
        .setLastDate(lastDate)
        .setRequestId(requestId);
    return backfill;
  }
}
