package dev.wayline.server;

import static dev.wayline.server.TestServer.createRandomBytes;
import static dev.wayline.server.TestServer.waitUntil;
import static dev.wayline.server.TestServer.waitUntilStable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.port.TransferMemory;
import io.grpc.CallOptions;
import io.grpc.Metadata;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The transports' use of memory, with the pools of a heap of 1 GiB. */
class MemoryTest {
  private static final Request RENEW =
      Request.newBuilder().setRenew(RenewRequest.getDefaultInstance()).build();
  private static final Request DEQUEUE =
      Request.newBuilder().setDequeue(DequeueRequest.getDefaultInstance()).build();

  @AutoClose private final TestServer server = new TestServer();
  private final List<AutoCloseable> clients = new ArrayList<>();

  MemoryTest() throws IOException {}

  @AfterEach
  void checkThatAllMemoryIsReleased() throws Exception {
    for (AutoCloseable client : clients) {
      client.close();
    }
    waitUntil(() -> server.getReservedBytes() == 0);
  }

  @Test
  void millionsOfEmptyMessagesAreRefusedBeforeTheyAreParsed() throws Exception {
    ByteString messages = ByteString.copyFromUtf8("\u0012\0".repeat(16_000_000));
    Request enqueue =
        Request.newBuilder()
            .setUnknownFields(
                UnknownFieldSet.newBuilder()
                    .mergeLengthDelimitedField(Request.ENQUEUE_FIELD_NUMBER, messages)
                    .build())
            .build();
    long startBytes = server.getAllocatedBytes();
    assertThat(getOutcomes(sendBatch(List.of(enqueue, RENEW)))).containsExactly("TOO_LARGE", "OK");
    assertThat(server.getAllocatedBytes() - startBytes).isLessThan(3L * messages.size());
  }

  @Test
  void batchOfMillionsOfEmptyRequestsEndsItsStream() throws Exception {
    var exchange = sendBatch(Collections.nCopies(2_000_000, Request.getDefaultInstance()));
    assertThat(exchange.awaitFailure().getCode()).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    assertThat(exchange.awaitFailure().getMessage()).contains("Split the batch");
  }

  @Test
  void urgentCallsOvertakeThoseThatDoNotFit() throws Exception {
    MemoryPool pool = server.memory.requests();
    MemoryPool.Reservation otherRequests = pool.openReservation();
    otherRequests.addBytes((long) (pool.getCapacityBytes() * TransferMemory.NORMAL_FRACTION));
    clients.add(otherRequests::releaseAll);
    Request enqueue =
        Request.newBuilder()
            .setEnqueue(
                EnqueueRequest.newBuilder()
                    .addMessages(NewMessage.newBuilder().setBody(createRandomBytes(5 << 20))))
            .build();
    assertThat(getOutcomes(sendBatch(List.of(enqueue, DEQUEUE, RENEW))))
        .containsExactly("OVERLOADED", "OVERLOADED", "OK");
    assertThat(server.callHttp("POST /v1/queues/q/enqueue", "{}").status()).isEqualTo(429);
    for (String action : List.of("complete", "ack", "purge")) {
      assertThat(server.callHttp("POST /v1/queues/q/" + action, "{}").status()).isEqualTo(200);
    }
    assertThat(server.callHttp("GET /metrics", "").getText()).contains("wayline_reserved_bytes");
  }

  @Test
  void floodOfOneQueueLeavesMemoryForOthers() throws Exception {
    Request poll =
        Request.newBuilder()
            .setDequeue(
                DequeueRequest.newBuilder()
                    .setQueue("flooded")
                    .setOwner("x".repeat(50_000))
                    .setWaitMs(60_000))
            .build();
    for (int index = 0; index < 10; index++) {
      List<Request> polls = new ArrayList<>();
      for (int callId = 1; callId <= 150; callId++) {
        polls.add(poll.toBuilder().setCallId(callId).build());
      }
      var _ = sendBatch(polls);
    }
    waitUntil(
        () ->
            server
                .callHttp("GET /metrics", "")
                .getText()
                .matches("(?s).*dequeue[^\n]*overloaded[^\n]* [1-9].*"));
    waitUntilStable(server.node.waitCount::get);

    assertThat(server.memory.requests().hasSpace(0, TransferMemory.LARGE_FRACTION)).isTrue();
    assertThat(server.callHttp("POST /v1/queues/other/dequeue", "{}").status()).isEqualTo(200);
  }

  @Test
  void announcedBodiesAreReservedBeforeTheyArrive() throws Exception {
    List<Integer> statuses = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      RawHttp http = openHttp();
      http.sendHeaders(
          "POST /v1/queues/q/enqueue", "Content-Length: 20000000", "Expect: 100-continue");
      statuses.add(http.readReply().status());
    }
    assertThat(statuses).containsExactly(100, 100, 429, 429);
    assertThat(server.callHttp("POST /v1/queues/q/enqueue", "{}").status()).isEqualTo(200);
  }

  @Test
  void responsesThatDoNotFitBecomeUnknownOutcomes() throws Exception {
    respondWithDelivery(8 << 20);
    List<String> outcomes = getOutcomes(sendBatch(Collections.nCopies(100, DEQUEUE)));
    assertThat(outcomes).hasSize(100).startsWith("OK").containsOnly("OK", "OUTCOME_UNKNOWN");
  }

  @Test
  void largeUrgentResponsesLeaveMemoryForRefusals() throws Exception {
    MemoryPool pool = server.memory.responses();
    MemoryPool.Reservation otherResponses = pool.openReservation();
    otherResponses.addBytes(pool.getCapacityBytes() * 9 / 10);
    clients.add(otherResponses::releaseAll);
    respondWithDelivery(200_000);

    assertThat(getOutcomes(sendBatch(List.of(RENEW)))).containsExactly("OUTCOME_UNKNOWN");
  }

  @Test
  void clientsThatDoNotReadAreBoundedAndLoseTheirMemory() throws Exception {
    respondWithDelivery(8 << 20);
    for (int index = 0; index < 40; index++) {
      var _ = sendBatch(List.of(DEQUEUE));
      openHttp().sendHeaders("POST /v1/queues/q/dequeue");
    }
    MemoryPool pool = server.memory.responses();
    waitUntil(
        () -> {
          assertThat(pool.getUsedBytes()).isLessThanOrEqualTo(pool.getCapacityBytes());
          return server.node.requests.size() == 80;
        });
    // The stall timeout of this server is ten minutes.
    waitUntil(() -> pool.hasSpace(0, 0.4));
    assertThat(getOutcomes(sendBatch(List.of(DEQUEUE)))).containsExactly("OK");
  }

  @Test
  void slowDownloadsBlockNoWritesAndNoOtherReads() throws Exception {
    server.node.states.put("large", createRandomBytes(50 << 20));
    for (int index = 0; index < 200; index++) {
      openHttp().sendHeaders("GET /v1/state?key=large");
    }
    waitUntil(() -> server.node.requests.size() == 200);
    waitUntilStable(server.node.transferredBytes::get);
    RawHttp http = openHttp();
    http.sendRequest("PUT /v1/state?key=k&token=1", createRandomBytes(50 << 20));
    assertThat(http.readReply().status()).isEqualTo(200);
    http.sendHeaders("GET /v1/state?key=k");
    assertThat(http.readReply().body().size()).isEqualTo(50 << 20);
  }

  @Test
  void healthChecksTakeNoMemoryFromOtherCalls() throws Exception {
    try (RawHttp2 client = new RawHttp2(server.port)) {
      Http2Headers headers =
          new DefaultHttp2Headers()
              .method("POST")
              .scheme("http")
              .path("/grpc.health.v1.Health/Check")
              .add("content-type", "application/grpc")
              .add("grpc-encoding", "gzip");
      for (int announcedBytes : new int[] {8 << 20, 1_000, 0}) {
        ByteBuf prefix = Unpooled.buffer().writeByte(1).writeInt(announcedBytes);
        int streamId = client.openStream(headers);
        if (announcedBytes > 0) {
          client.writeFrame(Http2FrameTypes.DATA, 0, streamId, prefix);
        }
      }
      var _ = client.countDataBytes();

      assertThat(server.memory.requests().getUsedBytes()).isZero();
      assertThat(server.getReservedBytes()).isLessThan(10_000);
    }
  }

  @Test
  void inflatedUploadThatOutrunsTheStoreIsRefused() throws Exception {
    server.node.uploadCapacity = new CompletableFuture<>();
    var channel = server.openChannel();
    clients.add(channel::shutdownNow);
    var upload =
        new GrpcCall<>(
            channel,
            WaylineGrpc.getPutStateMethod(),
            new Metadata(),
            CallOptions.DEFAULT.withCompression("gzip"));
    PutStateRequest.Builder part =
        PutStateRequest.newBuilder().setData(ByteString.copyFrom(new byte[1 << 20]));
    upload.stream.sendMessage(part.clone().setKey("k").setToken(1).setSize(1 << 30).build());
    for (long size = 0; size < server.memory.requests().getCapacityBytes(); size += 1 << 20) {
      upload.stream.sendMessage(part.build());
    }

    assertThat(upload.awaitFailure().getCode()).isEqualTo(FailureCode.OVERLOADED);
  }

  private RawHttp openHttp() throws IOException {
    RawHttp http = server.openHttp();
    clients.add(http);
    return http;
  }

  private GrpcCall<RequestBatch, ResponseBatch> sendBatch(List<Request> requests) {
    var channel = server.openChannel();
    clients.add(channel::shutdownNow);
    return new GrpcCall<>(channel, WaylineGrpc.getExchangeMethod())
        .sendLast(RequestBatch.newBuilder().addAllRequests(requests).build());
  }

  private static List<String> getOutcomes(GrpcCall<RequestBatch, ResponseBatch> exchange)
      throws Exception {
    return exchange.readRemainingResponses().stream()
        .flatMap(batch -> batch.getResponsesList().stream())
        .map(response -> response.hasFailure() ? response.getFailure().getCode().name() : "OK")
        .toList();
  }

  private void respondWithDelivery(int bodyBytes) {
    Delivery delivery = Delivery.newBuilder().setBody(createRandomBytes(bodyBytes)).build();
    Response response =
        Response.newBuilder()
            .setDequeue(DequeueResponse.newBuilder().addMessages(delivery))
            .build();
    server.node.responder = _ -> response;
  }
}
