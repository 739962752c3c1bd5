package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AttemptRecord;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ListGroupsRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.QueueSettingsUpdate;
import dev.wayline.client.ClientOptions;
import dev.wayline.client.Completion;
import dev.wayline.client.MessageGroup;
import dev.wayline.client.ReceivedMessage;
import dev.wayline.client.StateSource;
import dev.wayline.client.WaylineClient;
import dev.wayline.client.WorkQueue;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.Scope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The CLI and the Java client list, explain, pause, redrive, cancel and trace runs. */
class RunOperationsTest extends CliFixture {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  @Test
  void cliExplainsAStuckRunAndLetsItGoOn() throws Exception {
    shell.runScript(
        """
        wayline queue configure parse --max-attempts 2
        wayline group create sales/monday
        wayline queue enqueue parse north --key regions/north --group sales/monday
        wayline queue enqueue parse later --key regions/south --delay 1d
        wayline group close sales/monday
        ! wayline work parse --owner host-7:42 --max-messages 2 --retry-delay 0 -- sh -c 'exit 3'
        """);

    assertThat(shell.runScript("wayline group list sales/ --state open,closed --newer-than 1d"))
        .containsPattern("sales/monday +closed +\\w+ +0 +0 +1 ");
    assertThat(shell.runScript("wayline group list sales/ --older-than 1d"))
        .doesNotContain("monday");
    assertThat(shell.runScript("wayline group describe sales/monday"))
        .contains("created: 2", "closed: 2")
        .containsPattern("parse +0 +0 +1 ")
        .containsPattern("parse +0-\\d+ +dead +regions/north +2 +host-7:42 +\\w+ +exit status 3");
    assertThat(shell.runScript("wayline queue messages parse --key regions/south"))
        .contains("delayed")
        .doesNotContain("north");
    assertThat(
            shell
                .runScript("wayline queue messages parse --group sales/monday --attempts")
                .lines()
                .skip(1))
        .hasSize(2)
        .allMatch(line -> line.matches(".* host-7:42 +2\\S+Z +\\w+ +exit status 3"));

    shell.runScript(
        """
        wayline queue enqueue parse first --key regions/north --delay 1d
        wayline queue enqueue parse second --key regions/north --delay 2d
        wayline queue messages parse --key regions/north --max-messages 2 --json |
          jq -e '[.messages[].state] == ["dead", "delayed"]'
        """);

    shell.runScript(
        """
        wayline queue pause parse --reason INC-42
        wayline group redrive sales/monday --json | jq -e '.pending_count == "1"'
        wayline queue list parse | grep INC-42
        wayline queue get parse --json | jq -e '.pause_reason == "INC-42"'
        wayline queue resume parse
        wayline work parse --max-messages 1 -- true
        """);
    shell.assertFailure("wayline queue pause prase --reason typo", 83, "does not exist");
    shell.assertFailure("wayline group describe sales/tuesday", 83, "does not exist");
  }

  @Test
  void workStopsTheCommandOfACancelledGroup() throws Exception {
    shell.runScript(
        """
        wayline group create aborted
        wayline queue enqueue aborted body --key aborted --group aborted
        wayline work aborted --max-messages 1 --visibility 9s --grace-period 1m -- sh -c '
          trap "touch terminated; exit 0" TERM
          wayline group cancel aborted
          sleep 600 & wait' 2>errors
        test -e terminated
        grep 'its group was cancelled' errors
        wayline group get aborted --json | jq -e '.removed_count == "1" and .done_count == "0"'
        """);
  }

  @Test
  void javaClientExplainsPausesRedrivesAndCancels() throws Exception {
    try (WaylineClient client =
        new WaylineClient(ClientOptions.newBuilder(cluster.getEndpoints()).build())) {
      WorkQueue queue = client.getQueue("java");
      MessageGroup group = client.getGroup("java/run");
      queue.updateSettings(QueueSettingsUpdate.newBuilder().setMaxAttempts(1).build()).getOrThrow();
      group.create(List.of()).getOrThrow();
      queue
          .enqueue(
              List.of(NewMessage.newBuilder().setKey("java").setGroup(group.getName()).build()))
          .getOrThrow();
      receiveTask(queue).nack(Duration.ZERO, "invalid row").getOrThrow();

      assertThat(
              client
                  .listGroups(ListGroupsRequest.newBuilder().setPrefix("java/").build())
                  .getOrThrow()
                  .getGroupsCount())
          .isEqualTo(1);
      assertThat(group.describe().getOrThrow().getAwaitedMessages(0).getAttempts(0))
          .returns("invalid row", AttemptRecord::getError)
          .returns(
              shell.runScript("uname -n").strip() + ":" + ProcessHandle.current().pid(),
              AttemptRecord::getOwner);
      queue.pause("INC-42").getOrThrow();
      group.redrive().getOrThrow();
      assertThat(queue.dequeue(1, MINUTE, Duration.ofSeconds(1)).getOrThrow()).isEmpty();
      queue.resume().getOrThrow();

      try (ReceivedMessage task =
          queue.dequeue(1, Duration.ofSeconds(9), MINUTE).getOrThrow().getFirst()) {
        CountDownLatch cancellation = new CountDownLatch(1);
        task.addCancelListener(cancellation::countDown);
        group.cancel().getOrThrow();

        assertThat(cancellation.await(2, TimeUnit.MINUTES)).isTrue();
        assertThatThrownBy(task::checkValid).hasMessageContaining("cancelled");
        assertThat(
                task.getCheckpoint()
                    .putState(StateSource.of(ByteString.EMPTY))
                    .isRefusedWith(FailureCode.GROUP_CLOSED))
            .isTrue();
        task.complete(new Completion()).getOrThrow();
      }
    }
  }

  @Test
  void traceContinuesFromTheEnqueueThroughFollowUps() throws Exception {
    ClientOptions options =
        ClientOptions.newBuilder(cluster.getEndpoints())
            .setTraceInjector(
                attributes ->
                    W3CTraceContextPropagator.getInstance()
                        .inject(Context.current(), attributes, Map::put))
            .build();
    Completion completion = new Completion().addTask("traced", "traced", ByteString.EMPTY);
    try (WaylineClient client = new WaylineClient(options)) {
      WorkQueue queue = client.getQueue("traced");
      try (Scope _ = enterSpan("a", "1")) {
        queue.enqueueTask("traced", ByteString.EMPTY).getOrThrow();
      }
      List<String> parents = new ArrayList<>();
      for (String traceDigit : List.of("a", "b", "a")) {
        try (ReceivedMessage task = receiveTask(queue);
            Scope _ = enterSpan(traceDigit, "2")) {
          parents.add(task.getDelivery().getAttributesOrThrow("traceparent"));
          task.complete(completion).getOrThrow();
        }
      }

      assertThat(parents)
          .isEqualTo(
              Stream.of("1", "2", "2")
                  .map(digit -> "00-" + "a".repeat(32) + "-" + digit.repeat(16) + "-01")
                  .toList());
      for (String traceDigit : List.of("a", "b")) {
        try (Scope _ = enterSpan(traceDigit, "3")) {
          queue.enqueue(List.of(NewMessage.getDefaultInstance()), "repeated").getOrThrow();
        }
      }
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // Each caller closes the scope.
  private static Scope enterSpan(String traceDigit, String spanDigit) {
    return Span.wrap(
            SpanContext.create(
                traceDigit.repeat(32),
                spanDigit.repeat(16),
                TraceFlags.getSampled(),
                TraceState.getDefault()))
        .makeCurrent();
  }

  private static ReceivedMessage receiveTask(WorkQueue queue) throws InterruptedException {
    return queue.dequeue(1, MINUTE, MINUTE).getOrThrow().getFirst();
  }
}
