package dev.wayline.core.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.async.Priority;
import dev.wayline.core.metrics.Counters;
import dev.wayline.core.objectstore.ScriptedStore;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.RootRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each call takes one millisecond of the loop's time. */
class CallSchedulerTest {
  private static final Request RENEW =
      Request.newBuilder().setRenew(RenewRequest.getDefaultInstance()).build();
  private static final Request ACK =
      Request.newBuilder().setAck(AckRequest.getDefaultInstance()).build();

  private static final Request ACQUIRE =
      Request.newBuilder().setAcquire(AcquireRequest.getDefaultInstance()).build();

  private static final Request COMPLETE_WITH_NEXT =
      Request.newBuilder()
          .setComplete(
              CompleteRequest.newBuilder()
                  .setQueue("queue")
                  .setNext(NextMessages.getDefaultInstance()))
          .build();

  private final ScriptedStore loop = new ScriptedStore();
  private final CallScheduler scheduler = new CallScheduler(loop, new Counters());
  private final List<String> events = new ArrayList<>();
  private final List<Failure> refusals = new ArrayList<>();

  @Test
  void loopThatKeepsUpDelaysNoCall() {
    for (int count = 1; count <= 200; count++) {
      submitRequests("enqueue", createEnqueue("queue"), 1);
      assertThat(events).hasSize(count);
      loop.runForMillis(0);
    }
  }

  @Test
  void renewalsGoFirstAndNewWorkIsNotStarved() {
    submitRequests("enqueue", createEnqueue("queue"), 1000);
    events.clear();
    submitRequests("ack", ACK, 1000);
    submitRequests("renew", RENEW, 1);

    loop.runForMillis(5000);

    assertThat(events).startsWith("renew");
    assertThat(Collections.frequency(events.subList(0, 1000), "ack")).isBetween(600, 850);
  }

  @Test
  void floodOfOneQueueDoesNotDelayAnother() {
    submitRequests("flood", createEnqueue("flooded"), 3000);
    events.clear();
    submitRequests("other", createEnqueue("other"), 1);

    loop.runForMillis(5000);

    assertThat(events.subList(0, 20)).contains("other");
  }

  /** With calls this slow, a slice lasts for one step. */
  @ParameterizedTest
  @CsvSource({"1, 25", "2, 125"})
  void slicesAreShortOnlyWhileOneTenantFloods(int tenantCount, int expectedSliceMillis) {
    for (int index = 0; index < 3000; index++) {
      submitRequests("enqueue", createEnqueue("tenant-" + index % tenantCount), 1);
    }
    loop.runForMillis(100);
    events.clear();
    Runnable pollSockets =
        new Runnable() {
          @Override
          public void run() {
            events.add("poll");
            loop.schedule(1, this);
          }
        };

    pollSockets.run();
    loop.runForMillis(1000);

    assertThat(1000.0 / Collections.frequency(events, "poll"))
        .isBetween(0.7 * expectedSliceMillis, 1.3 * expectedSliceMillis);
  }

  @Test
  void callIsRefusedOnceTooLittleOfItsTimeoutRemains() {
    submitRequests("enqueue", createEnqueue("queue"), 9000);

    loop.runForMillis(7100);

    assertThat(events).hasSize(9000).endsWith("timeout");
    assertThat(Collections.frequency(events, "enqueue")).isBetween(6900, 7100);
  }

  @Test
  void longPollIsNotRefusedDuringItsWait() {
    var poll = DequeueRequest.newBuilder().setWaitMs(20_000);
    submitRequests("poll", Request.newBuilder().setDequeue(poll).build(), 30_000);
    loop.runForMillis(27_100);

    assertThat(events).hasSize(30_000);
    assertThat(Collections.frequency(events, "poll")).isBetween(26_900, 27_100);
  }

  @Test
  void enqueueThatWouldWaitLongIsRefusedAtOnce() {
    submitRequests("enqueue", createEnqueue("flooded"), 5000);
    loop.runForMillis(1500);

    submitRequests("late", createEnqueue("flooded"), 20_000);
    assertThat(refusals).hasSize(20_000);
    assertThat(refusals.getFirst().getRetryAfterMs()).isBetween(1400, 1600);
    assertThat(refusals.get(5000).getRetryAfterMs()).isBetween(5400, 5600);
    assertThat(refusals.getLast().getRetryAfterMs()).isEqualTo(12_000);

    submitRequests("other", createEnqueue("other"), 1);
    loop.runForMillis(2500);
    submitRequests("timely", createEnqueue("flooded"), 1);
    loop.runForMillis(5000);
    assertThat(refusals).hasSize(20_000);
    assertThat(events).contains("other", "timely");
  }

  @Test
  void firstRefusedBatchesReturnSoon() {
    var enqueue = EnqueueRequest.newBuilder().setQueue("queue");
    enqueue.addAllMessages(
        Collections.nCopies(1000, NewMessage.newBuilder().setKey("key").build()));
    Request batch = Request.newBuilder().setEnqueue(enqueue).build();
    submitRequests("acquire", ACQUIRE, 3000);
    submitRequests("ack", ACK, 3000);
    submitRequests("batch", batch, 2);
    loop.runForMillis(1500);

    submitRequests("batch", batch, 50);

    assertThat(refusals.get(3).getRetryAfterMs()).isBetween(2400, 2600);
    assertThat(refusals.getLast().getRetryAfterMs()).isEqualTo(12_000);
  }

  @Test
  void acknowledgementsOvertakeCompletionsThatStartAJob() {
    submitRequests("complete", COMPLETE_WITH_NEXT, 1000);
    events.clear();
    submitRequests("ack", ACK, 1000);
    loop.runForMillis(5000);

    assertThat(Collections.frequency(events.subList(0, 1000), "ack")).isBetween(700, 850);
  }

  @Test
  void lateCompletionsOvertakeNewWorkWithoutStarvingIt() {
    AdmissionClass completion =
        AdmissionClass.ofRequest(COMPLETE_WITH_NEXT).withSeparateAcquisition();
    for (int index = 0; index < 2000; index++) {
      submitCall("complete", Priority.URGENT, completion);
    }
    events.clear();
    submitRequests("acquire", ACQUIRE, 1000);
    loop.runForMillis(5000);

    assertThat(Collections.frequency(events.subList(0, 150), "acquire")).isBetween(30, 45);
    assertThat(Collections.frequency(events.subList(500, 1500), "acquire")).isBetween(30, 50);
  }

  @Test
  void newWorkRegainsItsShareAfterTheLastLateCompletion() {
    var complete = Request.newBuilder().setComplete(CompleteRequest.getDefaultInstance()).build();
    submitRequests("complete", complete, 500);
    events.clear();
    submitRequests("ack", ACK, 3000);
    submitRequests("acquire", ACQUIRE, 1000);
    loop.runForMillis(5000);

    int startIndex = events.lastIndexOf("complete") + 300;
    assertThat(Collections.frequency(events.subList(startIndex, startIndex + 1000), "acquire"))
        .isBetween(230, 270);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 200})
  void tasksAreAcceptedAsFastAsTheyAreCompleted(int batchSize) {
    var enqueue = EnqueueRequest.newBuilder().setQueue("queue");
    enqueue.addAllMessages(
        Collections.nCopies(batchSize, NewMessage.newBuilder().setKey("key").build()));
    submitRequests("complete", COMPLETE_WITH_NEXT, 2000);
    events.clear();
    submitRequests("enqueue", Request.newBuilder().setEnqueue(enqueue).build(), 2000 / batchSize);
    loop.runForMillis(5000);

    List<String> firstEvents = events.subList(0, 1100);
    assertThat(batchSize * Collections.frequency(firstEvents, "enqueue"))
        .isCloseTo(Collections.frequency(firstEvents, "complete"), withinPercentage(20));
  }

  @Test
  void nextDequeueStaysBehindItsCompletion() {
    RootRef shard = RootRef.newBuilder().setKind(RootRef.Kind.SHARD).build();
    Command.Builder complete = Command.newBuilder().setRoot(shard).setTimeoutMs(10_000);
    Command.Builder next =
        complete.clone().setDequeue(Command.Dequeue.newBuilder().setIsNext(true));
    complete.setKey("key").setComplete(Command.Complete.getDefaultInstance());
    next.getQueueBuilder().setName("queue");
    for (int index = 0; index < 500; index++) {
      submitCall("c", Priority.URGENT, AdmissionClass.ofCommand(complete.build()));
      submitCall("n", Priority.URGENT, AdmissionClass.ofCommand(next.build()));
    }

    loop.runForMillis(5000);

    assertThat(String.join("", events)).isEqualTo("cn".repeat(500));
  }

  private static Request createEnqueue(String queue) {
    return Request.newBuilder().setEnqueue(EnqueueRequest.newBuilder().setQueue(queue)).build();
  }

  private void submitRequests(String name, Request request, int count) {
    for (int index = 0; index < count; index++) {
      submitCall(name, Priorities.getPriority(request), AdmissionClass.ofRequest(request));
    }
  }

  private void submitCall(String name, Priority priority, AdmissionClass admissionClass) {
    Runnable start =
        () -> {
          events.add(name);
          loop.spendMillis(1);
        };
    if (scheduler.tryStartCall(priority)) {
      start.run();
    } else {
      scheduler.queueCall(
          admissionClass,
          0,
          start,
          failure -> {
            events.add("timeout");
            refusals.add(failure);
          });
    }
  }
}
