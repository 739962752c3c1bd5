package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs in which a fault multiplies a server's work or memory. */
final class KnownOverloadIssuesTest {
  private static final int STATE_BYTES = 4 << 20;
  private static final int CHECKPOINT_BYTES = 65_000;

  /** The roots accept writes until the server sees the outage, and keep them after the timeout. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesThatTimeOutStayWithinTheStateBudget(boolean areWritesLost) {
    var script =
        new ScriptedCluster(
            Layout.OBJECTS,
            1,
            cluster -> cluster.setScenario(cluster.getScenario().withStateBytes(STATE_BYTES)));
    script.cluster.getBucket().disableChecks();
    List<String> keys = createKeys(300);
    script.acquireKeys(keys);
    script.cluster.setStoreRequestFilter((_, request) -> !(areWritesLost && request.isWrite()));

    long maxBytes = 0;
    for (String key : keys) {
      script.startUnrecorded(createWrite(key, CHECKPOINT_BYTES).setTimeoutMs(1_000), _ -> {});
      script.scheduler.runForMillis(100);
      maxBytes = Math.max(maxBytes, script.sumRootBytes());
    }

    double budgetFraction = (double) maxBytes / STATE_BYTES;
    KnownIssue.expectFailureIf(areWritesLost, () -> assertThat(budgetFraction).isLessThan(1.25));
  }

  /** The three survivors can complete 340 cycles/s. The rate also sets the number of clients. */
  @ParameterizedTest
  @ValueSource(ints = {240, 480})
  void overloadedClusterKeepsHalfItsCapacityAfterTheLossOfAServer(int rate) {
    String arguments =
        "--layout packed --servers 4 --cores 1 --shards 32 --slowdown 20 --rate-factor 2"
            + " --lost-servers 1 --loss-second 20 --return-second 600 --rate "
            + rate;
    var model = new JobCycleModel(ModelOptions.parseArguments(arguments.split(" ")));
    model.measureCyclesPerSecond(45);

    double cyclesPerSecond = model.measureCyclesPerSecond(10);

    KnownIssue.expectFailureIf(rate > 240, () -> assertThat(cyclesPerSecond).isGreaterThan(170));
  }

  private static List<String> createKeys(int count) {
    return IntStream.range(0, count).mapToObj(index -> "key" + index).toList();
  }

  private static Request.Builder createWrite(String key, int valueBytes) {
    ByteString value = ByteString.copyFrom(new byte[valueBytes]);
    return Request.newBuilder()
        .setPutState(PutStateRequest.newBuilder().setKey(key).setToken(1).setData(value));
  }
}
