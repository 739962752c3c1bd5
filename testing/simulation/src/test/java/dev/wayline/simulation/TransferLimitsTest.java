package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One server with the budgets of a heap of 1 GiB, which has 128 MiB for replies. */
final class TransferLimitsTest {
  private final Simulation simulation = Simulations.createSimulation(1);
  private VirtualLoop loop;
  private Service service;

  @BeforeEach
  void startServer() {
    simulation.scheduler.runForMillis(30_000);
    loop = simulation.cluster.drawProcess().drawLoop();
    service = loop.getProcess().getNode().getService(loop.getIndex());
  }

  @Test
  void simultaneousDequeuesAreBoundedAndLoseNothing() {
    ByteString body = ByteString.copyFrom(new byte[Limits.MAX_MESSAGE_BYTES]);
    assertThat(
            runCalls(
                1,
                request ->
                    request.getEnqueueBuilder().setQueue("q").addMessagesBuilder().setBody(body)))
        .allMatch(Response::hasEnqueue);
    Consumer<Request.Builder> dequeue =
        request ->
            request.getDequeueBuilder().setQueue("q").setVisibilityMs(600_000).setRequestId("d");
    assertThat(runCalls(1, dequeue)).allMatch(Response::hasDequeue);

    // Each retry is answered with its own copy of the message.
    List<Response> retries = runCalls(300, dequeue);

    assertThat(retries).filteredOn(Response::hasDequeue).hasSizeBetween(100, 129);
    assertThat(runCalls(1, dequeue).getFirst().getDequeue().getMessages(0).getBody())
        .isEqualTo(body);
  }

  @Test
  void simultaneousReadsOfAnInlineStateAreBounded() {
    PutStateRequest write = createWrite(Limits.MAX_INLINE_STATE_BYTES);
    assertThat(runCalls(1, request -> request.setPutState(write))).allMatch(Response::hasPutState);
    Consumer<Request.Builder> read = request -> request.getGetStateBuilder().setKey("k");

    // The reads start in several time slices. No reply may free its memory before the last one.
    long resumeMillis = simulation.scheduler.getMillis() + 1000;
    simulation.cluster.setStoreRequestFilter(
        (_, request) ->
            !request.names().getFirst().contains("/key/")
                || simulation.scheduler.getMillis() >= resumeMillis);

    List<Response> responses = runCalls(5000, read);

    assertThat(responses.stream().filter(Response::hasGetState).count()).isBetween(2000L, 2049L);
    assertThat(runCalls(1, read)).allMatch(Response::hasGetState);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100_000})
  void uploadThatEndsBeforeItsSizeIsNotPublished(int receivedBytes) {
    PutStateRequest write = createWrite(receivedBytes).toBuilder().setSize(200_000).build();
    List<Response> responses = new ArrayList<>();
    loop.execute(() -> service.openUpload(write, responses::add).finish());
    simulation.scheduler.runForMillis(5_000);

    assertThat(responses.getFirst().getFailure().getMessage()).startsWith("size is 200000");
    assertThat(runCalls(1, request -> request.getGetStateBuilder().setKey("k")))
        .allMatch(response -> response.getFailure().getCode() == FailureCode.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void uploadIsNotPublishedLongAfterItsLastByte(int size) {
    PutStateRequest write = createWrite(size);
    List<Response> responses = new ArrayList<>();
    loop.execute(
        () ->
            service
                .openUpload(write, responses::add)
                .finish(loop.getMonotonicMillis() - Limits.ATTEMPT_TIMEOUT_MILLIS));
    simulation.scheduler.runForMillis(10_000);

    assertThat(responses.getFirst().getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(
            runCalls(1, request -> request.getGetStateBuilder().setKey("k"))
                .getFirst()
                .getFailure()
                .getCode())
        .isEqualTo(FailureCode.NOT_FOUND);
  }

  private PutStateRequest createWrite(int size) {
    Response grant =
        runCalls(1, request -> request.getAcquireBuilder().setKey("k").setTtlMs(600_000))
            .getFirst();
    return PutStateRequest.newBuilder()
        .setKey("k")
        .setToken(grant.getAcquire().getToken())
        .setData(ByteString.copyFrom(new byte[size]))
        .build();
  }

  private List<Response> runCalls(int callCount, Consumer<Request.Builder> setOperation) {
    Request.Builder request = Request.newBuilder();
    setOperation.accept(request);
    List<Response> responses = new ArrayList<>();
    loop.execute(
        () -> {
          for (int index = 0; index < callCount; index++) {
            service.call(request.build(), responses::add);
          }
        });
    assertThat(simulation.scheduler.runUntil(() -> responses.size() == callCount, 20_000)).isTrue();
    return responses;
  }
}
