package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.CallerScope;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A caller's prefixes apply to the names in a stored schedule or group. */
@ParameterizedClass
@EnumSource(Layout.class)
final class CallerScopeTest {
  private static final CallerScope OWN = new CallerScope(List.of("own/"), List.of("own-"));
  private static final CallerScope ALL = CallerScope.UNRESTRICTED;
  private static final String PUT_SCHEDULE =
      "put_schedule {schedule: 'own-s' cron: '0 3 1 1 *' time_zone: 'UTC' queue: '%s' key: '%s'}";
  private static final String GET_GROUP = "get_group {group: 'own-g'}";

  private final ScriptedCluster script;
  private int callCount;

  CallerScopeTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @ParameterizedTest
  @CsvSource({"own-q, foreign/k", "foreign-q, own/k"})
  void scheduleWithAForeignQueueOrKeyCannotBeChanged(String queue, String key) {
    List<String> changes =
        List.of(
            PUT_SCHEDULE.formatted("own-q", "own/k"),
            "backfill_schedule {schedule: 'own-s' first_date: '2019-01-01' last_date: '2019-01-01'}",
            "delete_schedule {schedule: 'own-s'}");
    assertAccepted(ALL, PUT_SCHEDULE.formatted(queue, key));
    Response schedules = sendCall(ALL, "list_schedules {}");

    changes.forEach(this::assertDenied);

    assertThat(sendCall(ALL, "list_schedules {}")).isEqualTo(schedules);
    assertThat(sendCall(ALL, "list_queues {}").getListQueues().getQueuesList()).isEmpty();
    assertAccepted(ALL, changes.getFirst());
    changes.forEach(change -> assertAccepted(OWN, change));
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancel_group", "redrive_group"})
  void groupWithAForeignMessageCannotBeCancelledOrRedriven(String operation) {
    String change = operation + " {group: 'own-g'}";
    assertAccepted(OWN, "create_group {group: 'own-g'}");
    assertAccepted(OWN, "enqueue {queue: 'own-q' messages {group: 'own-g' key: 'own/k'}}");
    assertAccepted(ALL, "enqueue {queue: 'foreign-q' messages {group: 'own-g'}}");

    assertDenied(change);

    assertAccepted(OWN, "close_group {group: 'own-g'}");
    String receipt =
        sendCall(ALL, "dequeue {queue: 'foreign-q'}").getDequeue().getMessages(0).getReceipt();
    assertAccepted(ALL, "ack {queue: 'foreign-q' receipts: '%s'}".formatted(receipt));
    assertAccepted(OWN, change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "follow_ups {queue: 'foreign-q'}",
        "follow_ups {queue: 'own-q'} follow_ups {queue: 'own-q' key: 'foreign/k'}",
        "follow_ups {queue: 'own-q' group: 'foreign-g'}",
        "failure_follow_ups {queue: 'foreign-q'}",
        "cancel_follow_ups {queue: 'own-q' key: 'foreign/k'}"
      })
  void groupWithAForeignFollowUpCannotBeClosedOrCancelled(String followUps) {
    assertAccepted(ALL, "create_group {group: 'foreign-g'}");
    assertAccepted(ALL, "create_group {group: 'own-g' %s}".formatted(followUps));
    assertAccepted(OWN, "create_group {group: 'own-foreign-g'}");
    assertAccepted(
        OWN,
        "create_group {group: 'own-other' %s}"
            .formatted(followUps.replace("foreign/", "own/").replace("foreign-", "own-foreign-")));

    assertDenied("close_group {group: 'own-g'}");
    assertDenied("cancel_group {group: 'own-g'}");

    assertThat(sendCall(OWN, GET_GROUP).getGetGroup().getState()).isEqualTo("open");
    assertAccepted(OWN, "close_group {group: 'own-other'}");
  }

  /** Of a follow-up's attributes, only {@code wayline.reason} is masked. */
  @ParameterizedTest
  @ValueSource(strings = {"own-g", "foreign-g"})
  void cancelFollowUpHidesAForeignGroup(String group) {
    assertAccepted(
        ALL, "create_group {group: '%s' cancel_follow_ups {queue: 'own-q'}}".formatted(group));
    assertAccepted(ALL, "cancel_group {group: '%s'}".formatted(group));

    Response response = sendCall(OWN, "dequeue {queue: 'own-q' wait_ms: 10000}");

    String name = response.getDequeue().getMessages(0).getAttributesOrDefault("wayline.group", "");
    KnownIssue.expectFailureIf(
        group.startsWith("foreign"), () -> assertThat(name).doesNotContain("foreign"));
  }

  @Test
  void retryOfAnAppliedChangeIsNotDenied() {
    String redrive = "redrive_group {group: 'own-g' request_id: 'once'}";
    assertAccepted(OWN, "create_group {group: 'own-g'}");
    assertAccepted(OWN, redrive);

    assertAccepted(ALL, "enqueue {queue: 'foreign-q' messages {group: 'own-g'}}");

    assertAccepted(OWN, redrive);
  }

  @Test
  void refusalOfAUniqueIdHidesAForeignGroup() {
    String enqueue = "enqueue {queue: 'own-q' messages {group: '%s' unique_id: 'a'}}";
    assertAccepted(ALL, "create_group {group: 'foreign-g'}");
    assertAccepted(OWN, "create_group {group: 'own-g'}");
    assertAccepted(ALL, enqueue.formatted("foreign-g"));

    assertThat(sendCall(ALL, enqueue.formatted("own-g")).getFailure().getMessage())
        .contains("foreign-g");
    assertThat(sendCall(OWN, enqueue.formatted("own-g")).getFailure().getMessage())
        .contains("unique_id")
        .doesNotContain("foreign-g");
  }

  private void assertAccepted(CallerScope scope, String request) {
    Response response = sendCall(scope, request);
    assertThat(response.hasFailure()).as("%s: %s", request, response).isFalse();
  }

  private void assertDenied(String request) {
    assertThat(sendCall(OWN, request).getFailure().getCode())
        .as(request)
        .isEqualTo(FailureCode.PERMISSION_DENIED);
  }

  /** Uses the servers in turn, so that most calls are forwarded. */
  private Response sendCall(CallerScope scope, String text) {
    Request.Builder request = Request.newBuilder();
    try {
      TextFormat.merge(text, request);
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(text, e);
    }
    List<ServerProcess> processes = script.cluster.getProcesses();
    ServerProcess process = processes.get(callCount++ % processes.size());
    VirtualLoop loop = process.drawLoop();
    Service service = process.getNode().getService(loop.getIndex());
    List<Response> responses = new ArrayList<>();
    loop.execute(
        () ->
            service.call(
                request.build(), OptionalInt.empty(), scope, Long.MAX_VALUE, responses::add));
    script.measureMillisUntil(() -> !responses.isEmpty());
    return responses.getFirst();
  }
}
