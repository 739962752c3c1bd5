package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.ENQUEUE;
import static dev.wayline.client.FakeServer.createFailure;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Response;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class TracingTest extends ClientTestBase {
  private static final List<NewMessage> BATCH = List.of(NewMessage.getDefaultInstance());

  private final AtomicInteger spanCount = new AtomicInteger();

  @Test
  void repeatOfAnUnknownEnqueueHasTheFirstContext() throws Exception {
    WorkQueue queue = createTracedQueue();
    String requestId = enqueueWithUnknownOutcome(queue);
    server.setHandler(
        ENQUEUE, request -> Response.newBuilder().setEnqueue(EnqueueResponse.getDefaultInstance()));

    queue.enqueue(BATCH, requestId).getOrThrow();

    assertThat(server.getRequests(ENQUEUE))
        .extracting(request -> request.getEnqueue().getMessages(0).getAttributesMap())
        .containsExactly(Map.of("traceparent", "span-1"), Map.of("traceparent", "span-1"));
  }

  @Test
  void conflictIsUnknownOnlyIfTheFirstContextIs() throws Exception {
    WorkQueue queue = createTracedQueue();
    String requestId = enqueueWithUnknownOutcome(queue);
    server.setHandler(ENQUEUE, request -> createFailure(FailureCode.REQUEST_ID_CONFLICT));

    assertThat(createTracedQueue().enqueue(BATCH, requestId)).isInstanceOf(Outcome.Unknown.class);
    assertThat(queue.enqueue(BATCH, requestId)).isInstanceOf(Outcome.Refused.class);
    assertThat(queue.enqueue(BATCH, "chosen")).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void contextIsOmittedIfItWouldExceedALimitOfTheRequest() {
    FollowUp large = FollowUp.newBuilder().setBody(ByteString.copyFrom(new byte[838])).build();
    FollowUp.Builder wide = FollowUp.newBuilder();
    List.of("a", "b", "c", "d", "e").forEach(name -> wide.putAttributes(name, ""));
    TracePropagator tracing = new TracePropagator(this::injectSpan);

    for (FollowUp followUp : List.of(large, wide.build())) {
      List<FollowUp> followUps = Collections.nCopies(Limits.MAX_BATCH_COUNT, followUp);
      assertThat(tracing.addToFollowUps(followUps, Delivery.getDefaultInstance()).get(0))
          .isEqualTo(followUp);
    }
  }

  private void injectSpan(Map<String, String> context) {
    context.put("traceparent", "span-" + spanCount.incrementAndGet());
  }

  private WorkQueue createTracedQueue() {
    return createClient(createOptions().setTraceInjector(this::injectSpan)).getQueue("queue");
  }

  private String enqueueWithUnknownOutcome(WorkQueue queue) throws InterruptedException {
    Response.Builder failure = createFailure(FailureCode.OUTCOME_UNKNOWN);
    failure.getFailureBuilder().setRetryAfterMs(3_600_000);
    server.setHandler(ENQUEUE, request -> failure);
    return ((Outcome.Unknown<List<String>>) queue.enqueue(BATCH)).requestId();
  }
}
