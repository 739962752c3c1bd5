package dev.wayline.server;

import static dev.wayline.server.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.transport.NettyTransport;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An iteration of a saturated loop takes long, so connections and pings must not need many. */
class BusyLoopTest {
  @AutoClose private final TestServer server = new TestServer();
  private final CountDownLatch inputSent = new CountDownLatch(1);
  private final CountDownLatch testEnd = new CountDownLatch(1);
  private final List<AutoCloseable> clients = new ArrayList<>();

  BusyLoopTest() throws IOException {}

  @AfterEach
  void resumeLoopsAndCloseClients() throws Exception {
    inputSent.countDown();
    testEnd.countDown();
    for (AutoCloseable client : clients) {
      client.close();
    }
  }

  @Test
  void wholeBacklogIsAcceptedInFewIterations() throws Exception {
    NettyLoop acceptingLoop = server.loops.getFirst();
    blockUntilInputSent(acceptingLoop, () -> blockAfterIterations(acceptingLoop, 3));
    int connectionCount = 100;
    for (int index = 0; index < connectionCount; index++) {
      RawHttp http = server.openHttp();
      clients.add(http);
      http.sendHeaders("POST /v1/leases/acquire?wait_ms=60000");
    }

    inputSent.countDown();

    // The other loop serves every second connection.
    waitUntil(() -> server.node.waitCount.get() >= connectionCount / 2);
  }

  @Test
  void pingIsAnsweredBeforeQueuedTasks() throws Exception {
    EventLoopGroup clientLoop = NettyTransport.createEventLoopGroup(1, "client");
    ManagedChannel channel =
        NettyChannelBuilder.forTarget(server.getAddress())
            .usePlaintext()
            .directExecutor()
            .eventLoopGroup(clientLoop)
            .channelType(NettyTransport.getSocketChannelClass())
            .build();
    clients.add(channel::shutdownNow);
    clients.add(() -> clientLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync());
    var exchange = new GrpcCall<>(channel, WaylineGrpc.getExchangeMethod());
    RequestBatch ping = RequestBatch.getDefaultInstance();
    exchange.stream.sendMessage(ping);
    exchange.readResponse();
    server.node.responder =
        _ -> {
          server.loops.forEach(loop -> loop.execute(() -> blockAfterIterations(loop, 0)));
          return FakeNode.createFailure(FailureCode.FENCED);
        };
    for (NettyLoop loop : server.loops) {
      blockUntilInputSent(loop, () -> {});
    }

    // One read returns the renewal, which queues a task that never ends, and then the ping.
    Request renewal = Request.newBuilder().setRenew(RenewRequest.getDefaultInstance()).build();
    exchange.stream.sendMessage(RequestBatch.newBuilder().addRequests(renewal).build());
    exchange.stream.sendMessage(ping);
    clientLoop.submit(() -> {}).sync();
    inputSent.countDown();

    assertThat(exchange.readResponse().getResponsesCount()).isEqualTo(1);
  }

  private void blockUntilInputSent(NettyLoop loop, Runnable onResumed) throws InterruptedException {
    CountDownLatch blocked = new CountDownLatch(1);
    loop.execute(
        () -> {
          blocked.countDown();
          Uninterruptibles.awaitUninterruptibly(inputSent);
          onResumed.run();
        });
    blocked.await();
  }

  private void blockAfterIterations(NettyLoop loop, int iterationCount) {
    if (iterationCount == 0) {
      Uninterruptibles.awaitUninterruptibly(testEnd);
    } else {
      loop.schedule(0, () -> blockAfterIterations(loop, iterationCount - 1));
    }
  }
}
