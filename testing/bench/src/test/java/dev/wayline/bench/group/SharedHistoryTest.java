package dev.wayline.bench.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.checker.proto.Report;
import dev.wayline.checker.proto.Violation;
import dev.wayline.cluster.Ports;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedHistoryTest {
  private static final int GENERATOR_COUNT = 3;

  @Test
  void findsAViolationThatSpansGenerators() throws Exception {
    assertThat(grantTokenOneToEach(_ -> "shared-key").getViolationsList())
        .extracting(Violation::getCheck)
        .contains(Violation.Check.TOKEN_REUSED);
  }

  @Test
  void acceptsACorrectHistory() throws Exception {
    Report report = grantTokenOneToEach(index -> "key-" + index);
    assertThat(report.getEventCount()).isGreaterThanOrEqualTo(GENERATOR_COUNT);
    assertThat(report.getViolationCount()).isZero();
  }

  private static Report grantTokenOneToEach(IntFunction<String> keyOfGenerator) throws Exception {
    List<HostAndPort> addresses =
        Stream.generate(() -> HostAndPort.fromParts("127.0.0.1", Ports.reservePort()))
            .limit(GENERATOR_COUNT)
            .toList();
    List<Callable<Report>> generators =
        IntStream.range(0, GENERATOR_COUNT)
            .<Callable<Report>>mapToObj(
                index -> () -> runGenerator(addresses, index, keyOfGenerator.apply(index)))
            .toList();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      return executor.invokeAll(generators).getFirst().get();
    }
  }

  private static Report runGenerator(List<HostAndPort> addresses, int index, String key)
      throws IOException {
    try (GeneratorGroup group = GeneratorGroup.joinGroup(addresses, index)) {
      var history = new SharedHistory(group, RunClock.synchronizeClock(group), 0, new Supervisor());
      var grant = AcquireResponse.newBuilder().setToken(1).setValidForMs(60_000);
      history
          .getRecorder()
          .begin(Request.newBuilder().setAcquire(AcquireRequest.newBuilder().setKey(key)).build())
          .end(Response.newBuilder().setAcquire(grant).build());
      return history.finishChecks(true);
    }
  }
}
