package dev.wayline.server;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.JsonFormat;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.core.port.Cancellable;
import dev.wayline.server.security.SecurityConfig;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Prints the CPU time that each transport costs the event loops, for 1 KiB in each direction. */
final class TransportBenchmark {
  private static final ByteString PAYLOAD = TestServer.createRandomBytes(1024);
  private static final AcquireRequest ACQUIRE =
      AcquireRequest.newBuilder().setKey("k".repeat(1024)).build();
  private static final int RUN_COUNT = 3;

  /** Sends some calls, and waits for their responses. */
  private interface RoundTrip {
    void run() throws Exception;
  }

  private record Scenario(String name, int callCount, RoundTrip roundTrip) {}

  private TransportBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    try (TestServer server = new TestServer();
        TestPeer peer = new TestPeer(SecurityConfig.DISABLED);
        RawHttp http = server.openHttp()) {
      List<Scenario> scenarios = createScenarios(server, peer, http);
      // Run 0 is the warm-up.
      for (int run = 0; run <= RUN_COUNT; run++) {
        for (Scenario scenario : scenarios) {
          System.out.printf("run %d  %-16s %s%n", run, scenario.name(), measureScenario(scenario));
        }
      }
    }
  }

  private static List<Scenario> createScenarios(TestServer server, TestPeer peer, RawHttp http)
      throws IOException {
    Response response =
        Response.newBuilder()
            .setAcquire(AcquireResponse.newBuilder().setState(State.newBuilder().setData(PAYLOAD)))
            .build();
    server.node.responder =
        _ -> {
          server.node.requests.clear();
          return response;
        };
    ManagedChannel channel = server.openChannel();
    var exchange = new GrpcCall<>(channel, WaylineGrpc.getExchangeMethod());
    List<Scenario> scenarios = new ArrayList<>();
    for (int size : List.of(1, 8, 64)) {
      RequestBatch batch =
          RequestBatch.newBuilder()
              .addAllRequests(
                  Collections.nCopies(size, Request.newBuilder().setAcquire(ACQUIRE).build()))
              .build();
      RoundTrip sendBatch =
          () -> {
            exchange.stream.sendMessage(batch);
            checkState(exchange.readResponse().getResponsesCount() == size);
          };
      scenarios.add(new Scenario("Exchange x" + size, size, sendBatch));
      scenarios.add(
          new Scenario(
              "peer x" + size,
              size,
              () ->
                  checkState(
                      peer.startCalls(server.getAddress(), PAYLOAD, size)
                          .getLast()
                          .awaitResult()
                          .equals(PAYLOAD))));
    }
    scenarios.add(
        new Scenario(
            "unary gRPC",
            1,
            () -> checkState(WaylineGrpc.newBlockingStub(channel).acquire(ACQUIRE).hasState())));
    String json = JsonFormat.printer().print(ACQUIRE);
    RoundTrip sendJson =
        () -> {
          http.sendText(
              "POST /v1/leases/acquire HTTP/1.1\r\nContent-Length: "
                  + json.length()
                  + "\r\n\r\n"
                  + json);
          checkState(http.readReply().status() == 200);
        };
    scenarios.add(new Scenario("HTTP/JSON", 1, sendJson));
    scenarios.add(createTimerScenario(server.loops.getFirst()));
    return scenarios;
  }

  /** A call cancels a random one of 50,000 pending timers, and schedules another. */
  private static Scenario createTimerScenario(NettyLoop loop) {
    Cancellable[] timers = new Cancellable[50_000];
    Arrays.fill(timers, Cancellable.NONE);
    Runnable replaceTimers =
        () -> {
          for (int count = 0; count < timers.length; count++) {
            int index = loop.getRandom().nextInt(timers.length);
            timers[index].cancel();
            timers[index] = loop.schedule(loop.getRandom().nextInt(100, 1000), () -> {});
          }
        };
    return new Scenario(
        "timer", timers.length, () -> loop.getEventLoop().submit(replaceTimers).get());
  }

  private static String measureScenario(Scenario scenario) throws Exception {
    long startNanos = getLoopCpuNanos();
    long callCount = 0;
    for (Stopwatch stopwatch = Stopwatch.createStarted(); stopwatch.elapsed().toSeconds() < 2; ) {
      scenario.roundTrip().run();
      callCount += scenario.callCount();
    }
    return "%6.2f us/call".formatted((getLoopCpuNanos() - startNanos) / 1e3 / callCount);
  }

  private static long getLoopCpuNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("server"))
        .mapToLong(thread -> threads.getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
