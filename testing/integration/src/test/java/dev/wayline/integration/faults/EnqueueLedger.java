package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.createEnqueue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Records the replies to enqueues that are never retried, and checks that each was true. */
final class EnqueueLedger {
  private final String queue;
  private final AtomicInteger messageCount = new AtomicInteger();
  private final Set<String> acknowledgedBodies = ConcurrentHashMap.newKeySet();
  private final Set<String> unknownBodies = ConcurrentHashMap.newKeySet();

  EnqueueLedger(String queue) {
    this.queue = queue;
  }

  void sendEnqueue(Function<Request, Response> sender) {
    String body = "message-" + messageCount.incrementAndGet();
    Response response = sender.apply(createEnqueue(queue, body));
    if (response.hasEnqueue()) {
      acknowledgedBodies.add(body);
    } else if (response.getFailure().getCode() == FailureCode.OUTCOME_UNKNOWN) {
      unknownBodies.add(body);
    }
  }

  int getAcknowledgedCount() {
    return acknowledgedBodies.size();
  }

  /** Asserts one delivery if acknowledged, at most one if unknown, and none if refused. */
  void assertDeliveries(TestClient client) {
    assertThat(acknowledgedBodies).isNotEmpty();
    assertThat(client.drainQueue(queue))
        .doesNotHaveDuplicates()
        .containsAll(acknowledgedBodies)
        .isSubsetOf(Sets.union(acknowledgedBodies, unknownBodies));
  }
}
