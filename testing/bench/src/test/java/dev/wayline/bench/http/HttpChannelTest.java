package dev.wayline.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.ResponseBatch;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.bench.load.PollingLoopGroup;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
final class HttpChannelTest {
  private final EventLoopGroup loops = new PollingLoopGroup(1);
  private final List<String> paths = new CopyOnWriteArrayList<>();
  private final Set<InetSocketAddress> sockets = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<ResponseBatch> responses = new LinkedBlockingQueue<>();
  private final HttpServer server;

  HttpChannelTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          paths.add(exchange.getRequestURI().getPath());
          sockets.add(exchange.getRemoteAddress());
          exchange.sendResponseHeaders(200, 2);
          exchange.getResponseBody().write("{}".getBytes(UTF_8));
          exchange.close();
        });
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
    loops.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void refreshOfTheClusterTimeOpensNoSecondSocket() throws Exception {
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    batch.addRequestsBuilder().setCallId(1).getDequeueBuilder().setQueue("tasks");
    batch.addRequestsBuilder().setCallId(2).getGetClusterTimeBuilder();

    startExchange().sendMessage(batch.build());

    assertThat(List.of(responses.take(), responses.take()))
        .noneMatch(response -> response.getResponses(0).hasFailure());
    assertThat(sockets).hasSize(1);
    assertThat(paths).containsExactly("/v1/time", "/v1/queues/tasks/dequeue");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void socketsToALocalServerHaveSeveralSourceAddresses() throws Exception {
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    batch.addRequestsBuilder().setCallId(1).getGetClusterTimeBuilder();

    for (int index = 0; index < 3; index++) {
      startExchange().sendMessage(batch.build());
      assertThat(responses.take().getResponses(0).hasFailure()).isFalse();
    }

    assertThat(sockets.stream().map(InetSocketAddress::getAddress).distinct())
        .hasSizeGreaterThan(1);
  }

  private ClientCall<RequestBatch, ResponseBatch> startExchange() {
    var channel =
        new HttpChannel(
            "127.0.0.1:" + server.getAddress().getPort(),
            loops.next(),
            new SocketSettings(null, null, new Semaphore(10)));
    var exchange = channel.newCall(WaylineGrpc.getExchangeMethod(), CallOptions.DEFAULT);
    exchange.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(ResponseBatch response) {
            responses.add(response);
          }
        },
        new Metadata());
    return exchange;
  }
}
