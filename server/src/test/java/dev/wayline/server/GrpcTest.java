package dev.wayline.server;

import static com.google.common.base.Preconditions.checkState;
import static dev.wayline.server.TestServer.createRandomBytes;
import static dev.wayline.server.TestServer.waitUntil;
import static dev.wayline.server.TestServer.waitUntilStable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.UnknownFieldSet;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.MessageCountResponse;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import dev.wayline.api.v1.State;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.api.v1.WaylineProto;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.server.security.SecurityConfig;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrpcTest {
  private static final AcquireRequest WAITING_ACQUIRE =
      AcquireRequest.newBuilder().setKey("k").setWaitMs(60_000).build();
  private static final PutStateRequest PUT_HEADER =
      PutStateRequest.newBuilder().setKey("k").setToken(1).setSize(0).build();
  private static final GetStateRequest GET_STATE = GetStateRequest.newBuilder().setKey("k").build();

  @AutoClose private final TestServer server;
  private final FakeNode node;
  private final ManagedChannel channel;

  GrpcTest() throws IOException {
    server = new TestServer();
    node = server.node;
    channel = server.openChannel();
  }

  static RequestBatch createWaitingBatch(long callId) {
    return RequestBatch.newBuilder()
        .addRequests(Request.newBuilder().setCallId(callId).setAcquire(WAITING_ACQUIRE))
        .build();
  }

  static RequestBatch createReadBatch(int callCount) {
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    for (int callId = 0; callId < callCount; callId++) {
      batch.addRequestsBuilder().setCallId(callId).setGetState(GET_STATE);
    }
    return batch.build();
  }

  @Test
  void redriveWithoutMessageIdsNeedsAll() throws Exception {
    node.responder =
        _ ->
            Response.newBuilder()
                .setRedriveQueue(MessageCountResponse.getDefaultInstance())
                .build();
    var request = RedriveQueueRequest.newBuilder().setQueue("q");

    assertThat(redriveQueue(request)).isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(redriveQueue(request.clone().setAll(true))).isEqualTo(Status.Code.OK);
    assertThat(redriveQueue(request.addMessageIds("0-1"))).isEqualTo(Status.Code.OK);
  }

  private Status.Code redriveQueue(RedriveQueueRequest.Builder request) throws Exception {
    return new GrpcCall<>(channel, WaylineGrpc.getRedriveQueueMethod())
        .sendLast(request.build())
        .awaitStatus();
  }

  @Test
  void failureHasAStatusAndATrailerWhateverItsLength() throws Exception {
    Failure failure = Failures.create(FailureCode.FENCED, "鍵".repeat(10_000));
    node.responder = _ -> Response.newBuilder().setFailure(failure).build();
    var call =
        new GrpcCall<>(channel, WaylineGrpc.getRenewMethod())
            .sendLast(RenewRequest.getDefaultInstance());
    assertThat(call.awaitStatus()).isEqualTo(Status.Code.FAILED_PRECONDITION);
    assertThat(call.awaitFailure().getCode()).isEqualTo(FailureCode.FENCED);
  }

  @Test
  void deadlineBecomesTimeoutUpToTheMaximum() throws Exception {
    for (int seconds : List.of(600, 10)) {
      var _ =
          WaylineGrpc.newBlockingStub(channel)
              .withDeadlineAfter(Duration.ofSeconds(seconds))
              .getLease(GetLeaseRequest.getDefaultInstance());
    }
    assertThat(node.requests.take().getTimeoutMs()).isEqualTo(Limits.ATTEMPT_TIMEOUT_MILLIS);
    assertThat(node.requests.take().getTimeoutMs()).isBetween(1, 9_900);
  }

  @Test
  void cancelledCallsAndClosedConnectionsEndTheirWaits() throws Exception {
    var unaryCall =
        new GrpcCall<>(channel, WaylineGrpc.getAcquireMethod()).sendLast(WAITING_ACQUIRE);
    var exchange = openExchange();
    exchange.stream.sendMessage(createWaitingBatch(7));
    exchange.stream.sendMessage(createWaitingBatch(8));
    waitUntil(() -> node.waitCount.get() == 3);

    exchange.stream.sendMessage(
        RequestBatch.newBuilder().addCancelledCallIds(7).addCancelledCallIds(99).build());
    assertThat(exchange.readResponse().getResponsesList())
        .extracting(Response::getCallId)
        .containsExactly(7L);
    unaryCall.stream.cancel("test", null);
    waitUntil(() -> node.waitCount.get() == 1);
    channel.shutdownNow();
    waitUntil(() -> node.waitCount.get() == 0);
  }

  @Test
  void exchangeAnswersAPing() throws Exception {
    assertThat(openExchange().sendLast(RequestBatch.getDefaultInstance()).readRemainingResponses())
        .containsExactly(ResponseBatch.getDefaultInstance());
  }

  @Test
  void exchangePassesTheFingerprintOnlyOfACanonicalEncoding() throws Exception {
    AckRequest ack = AckRequest.newBuilder().setQueue("q").addReceipts("r").build();
    UnknownFieldSet unknown =
        UnknownFieldSet.newBuilder().mergeLengthDelimitedField(999, ByteString.EMPTY).build();
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    batch.addRequestsBuilder().setAck(ack);
    batch.addRequestsBuilder().setAck(ack.toBuilder().setUnknownFields(unknown));

    openExchange().sendLast(batch.build()).readRemainingResponses();

    assertThat(node.fingerprints)
        .containsExactly(
            OptionalInt.of(Digests.computeCrc32c(ack.toByteString()) + Request.ACK_FIELD_NUMBER),
            OptionalInt.empty());
  }

  @Test
  void exchangeCoalescesResponsesUpToOneMebibyte() throws Exception {
    respondWithState(100_000);
    List<ResponseBatch> batches =
        openExchange().sendLast(createReadBatch(25)).readRemainingResponses();
    assertThat(batches).extracting(ResponseBatch::getResponsesCount).containsExactly(10, 10, 5);
    assertThat(batches)
        .flatMap(ResponseBatch::getResponsesList)
        .extracting(Response::getCallId)
        .isEqualTo(LongStream.range(0, 25).boxed().toList());
  }

  @Test
  void compressedRequestsAreAccepted() throws Exception {
    GetLeaseRequest request = GetLeaseRequest.newBuilder().setKey("k".repeat(100_000)).build();
    var _ = WaylineGrpc.newBlockingStub(channel).withCompression("gzip").getLease(request);
    assertThat(node.requests.take().getGetLease()).isEqualTo(request);
  }

  @Test
  void unknownMethodsAndOversizedMessagesLeaveTheConnectionUsable() throws Exception {
    var exchange = openExchange();
    var unknownMethod = WaylineGrpc.getRenewMethod().toBuilder().setFullMethodName("a/B").build();
    assertThat(new GrpcCall<>(channel, unknownMethod).awaitStatus())
        .isEqualTo(Status.Code.UNIMPLEMENTED);
    var upload =
        new GrpcCall<>(channel, WaylineGrpc.getPutStateMethod())
            .sendLast(
                PUT_HEADER.toBuilder().setData(createRandomBytes(Limits.MAX_FRAME_BYTES)).build());
    assertThat(upload.awaitFailure().getCode()).isEqualTo(FailureCode.TOO_LARGE);
    assertThat(exchange.sendLast(createReadBatch(1)).readRemainingResponses()).hasSize(1);
  }

  @Test
  void exchangeRefusesADuplicateCallIdAndCallsAboveTheLimit() throws Exception {
    RequestBatch.Builder batch = createWaitingBatch(0).toBuilder();
    LongStream.rangeClosed(0, 100_000)
        .forEach(callId -> batch.mergeFrom(createWaitingBatch(callId)));
    var exchange = openExchange().sendLast(batch.build());
    ResponseBatch.Builder refusals = ResponseBatch.newBuilder();
    while (refusals.getResponsesCount() < 2) {
      refusals.mergeFrom(exchange.readResponse());
    }
    assertThat(refusals.getResponsesList())
        .extracting(response -> response.getCallId() + " " + response.getFailure().getCode())
        .containsExactly("0 INVALID_ARGUMENT", "100000 OVERLOADED");
  }

  @Test
  void exceptionInOneCallLeavesTheOthersIntact() throws Exception {
    node.responder =
        request -> {
          checkState(request.getCallId() != 0, "deliberate test exception");
          return Response.getDefaultInstance();
        };
    assertThat(openExchange().sendLast(createReadBatch(2)).readResponse().getResponsesList())
        .extracting(response -> response.getFailure().getOutcome())
        .containsExactly("unknown", "");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 9_000_001})
  void stateRoundTripsThroughAClientWithDefaultLimits(int size) throws Exception {
    ByteString value = createRandomBytes(size);
    assertThat(startUpload(value).readResponse().getVersion()).isEqualTo(1);
    List<State> parts =
        new GrpcCall<>(channel, WaylineGrpc.getGetStateMethod())
            .sendLast(GET_STATE)
            .readRemainingResponses();
    assertThat(parts).allMatch(part -> part.getSerializedSize() < 4 << 20);
    assertThat(parts.getFirst().getSize()).isEqualTo(size);
    assertThat(ByteString.copyFrom(Lists.transform(parts, State::getData)).equals(value)).isTrue();
  }

  @Test
  void uploadWaitsForBufferSpace() throws Exception {
    node.uploadCapacity = new CompletableFuture<>();
    var upload = startUpload(createRandomBytes(20 << 20));
    assertThat(waitUntilStable(node.transferredBytes::get)).isEqualTo(1 << 20);
    node.uploadCapacity.complete(null);
    assertThat(upload.awaitStatus()).isEqualTo(Status.Code.OK);
    assertThat(node.states.get("k").size()).isEqualTo(20 << 20);
  }

  @Test
  void cancelledUploadIsAbortedAndNotPublished() throws Exception {
    var upload = new GrpcCall<>(channel, WaylineGrpc.getPutStateMethod());
    upload.stream.sendMessage(PUT_HEADER);
    waitUntil(() -> !node.requests.isEmpty());
    upload.stream.cancel("test", null);
    waitUntil(() -> node.abortCount.get() == 1);
    assertThat(node.states).isEmpty();
  }

  /** grpc-js cancels a stream by ending it, and resets it only afterwards. */
  @Test
  void uploadWithoutSizeOrSha256IsNotPublished() throws Exception {
    var firstPart =
        PutStateRequest.newBuilder().setKey("k").setToken(1).setData(createRandomBytes(10));
    Failure failure =
        new GrpcCall<>(channel, WaylineGrpc.getPutStateMethod())
            .sendLast(firstPart.build())
            .awaitFailure();
    assertThat(failure.getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
    assertThat(failure.getMessage()).contains("sha256", "size");
    assertThat(node.states).isEmpty();
  }

  @Test
  void uploadReportsAnEarlyFailureOrAnEmptyStream() throws Exception {
    var fenced = new GrpcCall<>(channel, WaylineGrpc.getPutStateMethod());
    fenced.stream.sendMessage(PUT_HEADER.toBuilder().setToken(0).build());
    assertThat(fenced.awaitFailure().getCode()).isEqualTo(FailureCode.FENCED);
    var empty = new GrpcCall<>(channel, WaylineGrpc.getPutStateMethod());
    empty.stream.halfClose();
    assertThat(empty.awaitFailure().getCode()).isEqualTo(FailureCode.INVALID_ARGUMENT);
  }

  @Test
  void stalledTransfersTimeOut() throws Exception {
    try (TestServer strictServer = new TestServer(SecurityConfig.DISABLED, 0, 10, 300)) {
      var upload = new GrpcCall<>(strictServer.openChannel(), WaylineGrpc.getPutStateMethod());
      assertThat(upload.awaitFailure().getMessage()).contains("fewer than 65536 bytes in 300 ms");

      strictServer.node.states.put("k", createRandomBytes(64 << 20));
      var download =
          new GrpcCall<>(strictServer.openChannel(), WaylineGrpc.getGetStateMethod())
              .sendLast(GET_STATE);
      waitUntil(() -> strictServer.node.abortCount.get() > 0);
      assertThat(strictServer.node.transferredBytes).hasValueLessThan(32 << 20);
      assertThat(download.awaitStatus()).isEqualTo(Status.Code.CANCELLED);
    }
  }

  @Test
  void healthFollowsReadiness() throws Exception {
    HealthGrpc.HealthBlockingStub health = HealthGrpc.newBlockingStub(channel);
    waitUntil(
        () ->
            health.check(HealthCheckRequest.getDefaultInstance()).getStatus()
                == ServingStatus.SERVING);
    node.ready = false;
    waitUntil(
        () ->
            health.check(HealthCheckRequest.getDefaultInstance()).getStatus()
                == ServingStatus.NOT_SERVING);
  }

  @Test
  void healthWatchReportsEachChange() throws Exception {
    var watch =
        new GrpcCall<>(channel, HealthGrpc.getWatchMethod())
            .sendLast(HealthCheckRequest.getDefaultInstance());
    assertThat(watch.readResponse().getStatus()).isEqualTo(ServingStatus.SERVING);
    node.ready = false;
    assertThat(watch.readResponse().getStatus()).isEqualTo(ServingStatus.NOT_SERVING);
  }

  @Test
  void reflectionReturnsASymbolsFileAndItsImports() throws Exception {
    var reflection = new GrpcCall<>(channel, ServerReflectionGrpc.getServerReflectionInfoMethod());
    for (String symbol : List.of("wayline.v1.Wayline.Acquire", "wayline.v1.Way")) {
      reflection.stream.sendMessage(
          ServerReflectionRequest.newBuilder().setFileContainingSymbol(symbol).build());
    }
    assertThat(reflection.readResponse().getFileDescriptorResponse().getFileDescriptorProtoList())
        .containsExactly(
            WaylineProto.getDescriptor().toProto().toByteString(),
            DescriptorProtos.getDescriptor().toProto().toByteString());
    assertThat(reflection.readResponse().getErrorResponse().getErrorCode())
        .isEqualTo(Status.Code.NOT_FOUND.value());
  }

  private GrpcCall<RequestBatch, ResponseBatch> openExchange() {
    return new GrpcCall<>(channel, WaylineGrpc.getExchangeMethod());
  }

  private GrpcCall<PutStateRequest, PutStateResponse> startUpload(ByteString value) {
    var upload = new GrpcCall<>(channel, WaylineGrpc.getPutStateMethod());
    for (int offset = 0; offset <= value.size(); offset += 1 << 20) {
      PutStateRequest.Builder message =
          offset == 0 ? PUT_HEADER.toBuilder().setSize(value.size()) : PutStateRequest.newBuilder();
      upload.stream.sendMessage(
          message
              .setData(value.substring(offset, Math.min(value.size(), offset + (1 << 20))))
              .build());
    }
    upload.stream.halfClose();
    return upload;
  }

  private void respondWithState(int size) {
    Response response =
        Response.newBuilder()
            .setGetState(State.newBuilder().setData(createRandomBytes(size)))
            .build();
    node.responder = _ -> response;
  }
}
