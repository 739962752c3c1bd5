package dev.wayline.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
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

/** Each call takes one millisecond of the loop's time. */
class CallSchedulerTest {
  private static final Request RENEW =
      Request.newBuilder().setRenew(RenewRequest.getDefaultInstance()).build();
  private static final Request ACK =
      Request.newBuilder().setAck(AckRequest.getDefaultInstance()).build();

  private final ScriptedStore loop = new ScriptedStore();
  private final CallScheduler scheduler = new CallScheduler(loop, new Counters());
  private final List<String> events = new ArrayList<>();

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
  void nextDequeueStaysBehindItsCompletion() {
    RootRef shard = RootRef.newBuilder().setKind(RootRef.Kind.SHARD).build();
    Command.Builder complete = Command.newBuilder().setRoot(shard).setTimeoutMs(10_000);
    Command.Builder next =
        complete.clone().setDequeue(Command.Dequeue.newBuilder().setIsNext(true));
    complete.setKey("key").setComplete(Command.Complete.getDefaultInstance());
    next.getQueueBuilder().setName("queue");
    for (int index = 0; index < 500; index++) {
      submitCall("c", AdmissionClass.ofCommand(complete.build()));
      submitCall("n", AdmissionClass.ofCommand(next.build()));
    }

    loop.runForMillis(5000);

    assertThat(String.join("", events)).isEqualTo("cn".repeat(500));
  }

  private static Request createEnqueue(String queue) {
    return Request.newBuilder().setEnqueue(EnqueueRequest.newBuilder().setQueue(queue)).build();
  }

  private void submitRequests(String name, Request request, int count) {
    for (int index = 0; index < count; index++) {
      submitCall(name, AdmissionClass.ofRequest(request));
    }
  }

  private void submitCall(String name, AdmissionClass admissionClass) {
    Runnable start =
        () -> {
          events.add(name);
          loop.spendMillis(1);
        };
    if (scheduler.tryStartCall(admissionClass.priority())) {
      start.run();
    } else {
      scheduler.queueCall(admissionClass, 0, start, () -> events.add("timeout"));
    }
  }
}
