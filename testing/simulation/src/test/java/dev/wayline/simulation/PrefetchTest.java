package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.RevokeRequest;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys are acquired ahead of the workers that drain a backlog, without harm to anybody else. */
@ParameterizedClass
@EnumSource(Layout.class)
final class PrefetchTest {
  private static final int VISIBILITY_MILLIS = 30_000;
  private static final int COMPLETED_COUNT = 5;

  /** The key of the task after the one in flight. */
  private static final String NEXT_KEY = "key" + (COMPLETED_COUNT + 1);

  private final ScriptedCluster script;
  private Delivery task;

  PrefetchTest(Layout layout) {
    script = new ScriptedCluster(layout);
    script.configureQueue(QueueSettings.newBuilder().setMaxAttempts(1));
    script.enqueueMessages(IntStream.range(0, 8).mapToObj(index -> "key" + index).toList());
    task = script.dequeueMessages(newDequeue(QUEUE)).getFirst();
    for (int count = 0; count < COMPLETED_COUNT; count++) {
      task = ackWithNext(VISIBILITY_MILLIS).getFirst();
      // A `next` that arrives during a prefetch would take the task after the prefetched one.
      script.scheduler.runForMillis(200);
    }
  }

  @Test
  void prefetchedLeaseHasItsWholeVisibilityAndItsConsumersName() {
    script.scheduler.runForMillis(1_000);
    long startMillis = script.scheduler.getMillis();

    Delivery next = ackWithNext(VISIBILITY_MILLIS).getFirst();

    long elapsedMillis = script.scheduler.getMillis() - startMillis;
    assertThat(script.cluster.sumCounter(Counter.PREFETCHED_LEASES)).isPositive();
    assertThat(next.getToken()).isEqualTo(1);
    // The server rounds valid_for_ms down by 1 ms.
    assertThat((long) next.getValidForMs())
        .isBetween(VISIBILITY_MILLIS - 1L, VISIBILITY_MILLIS + elapsedMillis);
    assertThat(getLease(next.getKey()).getOwner()).isEqualTo("worker");
  }

  @Test
  void prefetchedTaskFollowsAHigherPriority() {
    var high = script.createMessage("other").toBuilder().setPriority("high").build();
    script.createEnqueue(QUEUE, List.of(high)).awaitSuccess();

    String nextKey = ackWithNext(VISIBILITY_MILLIS).getFirst().getKey();

    assertThat(nextKey).isEqualTo("other");
  }

  @Test
  void prefetchedTaskFollowsAHigherPriorityOfItsOwnKey() {
    var high = script.createMessage(NEXT_KEY).toBuilder().setPriority("high").build();
    script.createEnqueue(QUEUE, List.of(high)).awaitSuccess();

    List<Delivery> deliveries =
        Stream.generate(() -> script.dequeueMessages(newDequeue(QUEUE)).getFirst())
            .limit(2)
            .toList();

    // The other key's task goes first if the acquisition overtakes the end of the prefetched lease.
    assertThat(deliveries).extracting(Delivery::getBody).contains(high.getBody());
  }

  @Test
  void prefetchedTaskIsOvertakenOnly16Times() {
    var high =
        IntStream.range(0, 40)
            .mapToObj(
                index ->
                    script.createMessage("high" + index).toBuilder().setPriority("high").build())
            .toList();
    script.createEnqueue(QUEUE, high).awaitSuccess();

    List<String> keys =
        Stream.generate(() -> script.dequeueMessages(newDequeue(QUEUE)).getFirst().getKey())
            .limit(20)
            .toList();

    assertThat(keys.indexOf(NEXT_KEY)).isEqualTo(16);
  }

  @Test
  void consumerWithAnotherVisibilityGetsANewLease() {
    Delivery next = ackWithNext(5_000).getFirst();

    assertThat(next.getToken()).isEqualTo(2);
    assertThat(getLease(next.getKey()).getRemainingMs()).isLessThanOrEqualTo(5_000);
  }

  @Test
  void prefetchedKeyYieldsToAWaiterAndUsesNoAttempt() {
    var acquire = AcquireRequest.newBuilder().setKey(NEXT_KEY).setWaitMs(1_300);

    long token = script.clients.createCall(acquire).awaitSuccess().getAcquire().getToken();

    assertThat(token).isEqualTo(2);
    assertThat(script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(10)))
        .extracting(Delivery::getKey)
        .containsExactly("key7");
    script.createRelease(NEXT_KEY, token).awaitSuccess();
    Delivery delayed = script.dequeueMessages(newDequeue(QUEUE)).getFirst();
    assertThat(delayed.getKey()).isEqualTo(NEXT_KEY);
    assertThat(delayed.getAttempt()).isEqualTo(1);
  }

  @Test
  void revokedPrefetchedLeaseIsNotDelivered() {
    script
        .clients
        .createCall(RevokeRequest.newBuilder().setKey(NEXT_KEY).setToken(1))
        .awaitResponse();

    Delivery next =
        script.dequeueMessages(newDequeue(QUEUE).setVisibilityMs(VISIBILITY_MILLIS)).getFirst();

    assertThat(next.getKey()).isEqualTo(NEXT_KEY);
    assertThat(next.getToken()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unusedKeyIsReleased(boolean isPurged) {
    if (isPurged) {
      script.clients.createCall(PurgeQueueRequest.newBuilder().setQueue(QUEUE)).awaitSuccess();
    } else {
      script.scheduler.runForMillis(2_100);
    }

    GetLeaseResponse lease = getLease(NEXT_KEY);
    assertThat(lease.getToken()).isEqualTo(1);
    assertThat(lease.getHeld()).isFalse();
  }

  @Test
  void slowAcquisitionDoesNotHoldBackTheCompletion() {
    script.scheduler.runForMillis(3_000);
    List<String> slowRoots =
        Stream.of(NEXT_KEY, "key7")
            .map(key -> ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), key)))
            .toList();
    script.cluster.setStoreRequestFilter(
        (_, request) -> Collections.disjoint(slowRoots, request.names()));
    long startMillis = script.scheduler.getMillis();

    assertThat(ackWithNext(VISIBILITY_MILLIS)).isEmpty();

    assertThat(script.scheduler.getMillis() - startMillis).isLessThan(700);
    script.cluster.setStoreRequestFilter((_, _) -> true);
    List<ByteString> bodies = script.startConsumer();
    script.measureMillisUntil(() -> bodies.size() == 2);
  }

  @Test
  void leaseWhoseGrantArrivedAfterItsExpiryIsNotClaimed() {
    String slowRoot = ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), "late"));
    script.enqueueMessage("late");
    // Later prefetches use this visibility, which ends before a repeated write does.
    task = ackWithNext(100).getFirst();
    script.scheduler.runForMillis(100);
    AtomicBoolean isDelayed = new AtomicBoolean();
    script.cluster.setStoreRequestFilter(
        (_, request) ->
            !request.isWrite() || !request.names().contains(slowRoot) || isDelayed.getAndSet(true));
    long prefetchCount = script.cluster.sumCounter(Counter.PREFETCHED_LEASES);
    var ack = AckRequest.newBuilder().setQueue(QUEUE).addReceipts(task.getReceipt());
    ack.getNextBuilder().setVisibilityMs(100);
    script.clients.createCall(ack).withDeliveries(List.of(task)).start(_ -> {});
    script.measureMillisUntil(
        () -> script.cluster.sumCounter(Counter.PREFETCHED_LEASES) > prefetchCount);

    // Several consumers, since one that must first look the queue up would miss the grant.
    List<Delivery> deliveries = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      script
          .clients
          .createCall(newDequeue(QUEUE).setVisibilityMs(100))
          .start(response -> deliveries.addAll(response.getDequeue().getMessagesList()));
    }
    script.measureMillisUntil(() -> !deliveries.isEmpty());

    Delivery late = deliveries.getFirst();
    assertThat(late.getKey()).isEqualTo("late");
    assertThat(late.getToken()).isEqualTo(2);
  }

  private List<Delivery> ackWithNext(int visibilityMillis) {
    var ack = AckRequest.newBuilder().setQueue(QUEUE).addReceipts(task.getReceipt());
    ack.getNextBuilder().setVisibilityMs(visibilityMillis).setOwner("worker");
    Response response = script.clients.createCall(ack).withDeliveries(List.of(task)).awaitSuccess();
    return response.getAck().getNext().getMessagesList();
  }

  private GetLeaseResponse getLease(String key) {
    return script
        .clients
        .createCall(GetLeaseRequest.newBuilder().setKey(key))
        .awaitSuccess()
        .getGetLease();
  }
}
