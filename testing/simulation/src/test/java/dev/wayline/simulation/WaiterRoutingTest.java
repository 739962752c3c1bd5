package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Servers that join together disagree about some keys' owners, and forward their calls in loops.
 */
final class WaiterRoutingTest {
  private static final int KEY_COUNT = 64;
  private static final int WAITER_COUNT = 3;

  private record Result(long expectedToken, Response response) {}

  @ParameterizedTest
  @EnumSource(Layout.class)
  void waitersStayOpenAndInOrderWhileViewsDisagree(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    List<String> keys = IntStream.range(0, KEY_COUNT).mapToObj(index -> "key" + index).toList();
    script.acquireKeys(keys);
    List<Result> results = new ArrayList<>();
    for (int index = 0; index < WAITER_COUNT; index++) {
      long expectedToken = index + 2L;
      for (String key : keys) {
        script
            .clients
            .createCall(AcquireRequest.newBuilder().setKey(key).setWaitMs(60_000))
            .withRetries(false)
            .start(
                response -> {
                  results.add(new Result(expectedToken, response));
                  if (response.hasAcquire()) {
                    script.createRelease(key, response.getAcquire().getToken()).start(_ -> {});
                  }
                });
      }
      script.scheduler.runForMillis(100);
    }

    for (int index = 0; index < 8; index++) {
      script.cluster.startServer("added" + index + ":7400");
    }
    script.scheduler.runForMillis(20_000);
    assertThat(results).isEmpty();

    keys.forEach(key -> script.createRelease(key, 1).start(_ -> {}));
    script.measureMillisUntil(() -> results.size() == KEY_COUNT * WAITER_COUNT);
    for (Result result : results) {
      assertThat(result.response().getAcquire().getToken()).isEqualTo(result.expectedToken());
    }
  }
}
