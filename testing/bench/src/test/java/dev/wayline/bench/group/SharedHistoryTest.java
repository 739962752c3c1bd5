package dev.wayline.bench.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.EnqueueResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.checker.HistoryRecorder;
import dev.wayline.checker.proto.Report;
import dev.wayline.checker.proto.Violation;
import dev.wayline.cluster.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedHistoryTest {
  private static final int GENERATOR_COUNT = 3;

  private static final ByteString BODY = ByteString.copyFromUtf8("message1");
  private static final Delivery DELIVERY =
      Delivery.newBuilder()
          .setMessageId("id")
          .setBody(BODY)
          .setAttempt(1)
          .setValidForMs(60_000)
          .build();

  /** Longer than the delay after which a checker drops what it has checked. */
  private static final int SEVERAL_ROUNDS_MILLIS = 3000;

  @TempDir static Path directory;

  private interface Calls {
    void recordCalls(GeneratorGroup group, RunClock clock, HistoryRecorder recorder);
  }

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

  @Test
  void findsALeaseThatOverlapsOneOfAnEarlierRound() throws Exception {
    Report report =
        runGenerators(
            (group, clock, recorder) -> {
              if (group.isCoordinator()) {
                recordGrant(recorder, "key", 1);
              }
              group.awaitBarrier();
              if (group.getIndex() == 1) {
                clock.sleepMillis(SEVERAL_ROUNDS_MILLIS);
                recordGrant(recorder, "key", 2);
              }
            });
    assertThat(report.getViolationsList())
        .extracting(Violation::getCheck)
        .containsExactly(Violation.Check.OVERLAPPING_LEASES);
  }

  @Test
  void findsALostMessage() throws Exception {
    Report report =
        runGenerators(
            (group, _, recorder) -> {
              if (group.getIndex() == 2) {
                endEnqueue(beginEnqueue(recorder));
              }
            });
    assertThat(report.getViolationsList())
        .extracting(Violation::getCheck)
        .containsExactly(Violation.Check.MESSAGE_LOST);
  }

  @Test
  void waitsForAnEnqueueThatIsAnsweredRoundsAfterItsDelivery() throws Exception {
    Report report =
        runGenerators(
            (group, clock, recorder) -> {
              var enqueue = group.isCoordinator() ? beginEnqueue(recorder) : null;
              group.awaitBarrier();
              if (group.getIndex() == 1) {
                recordConsumption(recorder);
              } else if (enqueue != null) {
                clock.sleepMillis(SEVERAL_ROUNDS_MILLIS);
                endEnqueue(enqueue);
              }
            });
    assertThat(report.getEventCount()).isEqualTo(3);
    assertThat(report.getViolationsList()).isEmpty();
  }

  private static Report grantTokenOneToEach(IntFunction<String> keyOfGenerator) throws Exception {
    return runGenerators(
        (group, _, recorder) -> recordGrant(recorder, keyOfGenerator.apply(group.getIndex()), 1));
  }

  private static Report runGenerators(Calls calls) throws Exception {
    List<HostAndPort> addresses =
        Stream.generate(() -> HostAndPort.fromParts("127.0.0.1", Ports.reservePort()))
            .limit(GENERATOR_COUNT)
            .toList();
    List<Callable<Report>> generators =
        IntStream.range(0, GENERATOR_COUNT)
            .<Callable<Report>>mapToObj(index -> () -> runGenerator(addresses, index, calls))
            .toList();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      return executor.invokeAll(generators).getFirst().get();
    }
  }

  private static Report runGenerator(List<HostAndPort> addresses, int index, Calls calls)
      throws IOException {
    try (GeneratorGroup group = GeneratorGroup.joinGroup(addresses, index)) {
      RunClock clock = RunClock.synchronizeClock(group);
      var history = new SharedHistory(group, clock, 0, new Supervisor(), directory);
      calls.recordCalls(group, clock, history.getRecorder());
      return history.checkHistory(true);
    }
  }

  private static void recordGrant(HistoryRecorder recorder, String key, long token) {
    var grant = AcquireResponse.newBuilder().setToken(token).setValidForMs(600_000);
    recorder
        .begin(Request.newBuilder().setAcquire(AcquireRequest.newBuilder().setKey(key)).build())
        .end(Response.newBuilder().setAcquire(grant).build());
  }

  private static HistoryRecorder.Attempt beginEnqueue(HistoryRecorder recorder) {
    var enqueue = EnqueueRequest.newBuilder().addMessages(NewMessage.newBuilder().setBody(BODY));
    return recorder.begin(Request.newBuilder().setEnqueue(enqueue).build());
  }

  private static void endEnqueue(HistoryRecorder.Attempt attempt) {
    attempt.end(
        Response.newBuilder().setEnqueue(EnqueueResponse.newBuilder().addMessageIds("id")).build());
  }

  private static void recordConsumption(HistoryRecorder recorder) {
    recorder
        .begin(Request.newBuilder().setDequeue(DequeueRequest.getDefaultInstance()).build())
        .end(
            Response.newBuilder()
                .setDequeue(DequeueResponse.newBuilder().addMessages(DELIVERY))
                .build());
    var results = ReceiptsResponse.newBuilder().addResults(ReceiptResult.newBuilder().setOk(true));
    recorder
        .begin(
            Request.newBuilder().setAck(AckRequest.getDefaultInstance()).build(), List.of(DELIVERY))
        .end(Response.newBuilder().setAck(results).build());
  }
}
