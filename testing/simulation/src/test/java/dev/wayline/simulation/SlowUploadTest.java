package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.DeleteStateRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetClusterTimeRequest;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Service;
import dev.wayline.core.table.RequestRecords;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A streamed retry starts inside the deduplication window, and ends after its record expired. */
final class SlowUploadTest {
  @Test
  void refusalOfAGeneratedIdIsDefinite() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    String requestId =
        RequestIds.generateId(Cluster.WALL_ORIGIN_MILLIS, script.scheduler.getRandom());
    var put = PutStateRequest.newBuilder().setKey("k").setToken(1).setRequestId(requestId).build();
    VirtualLoop loop = script.cluster.drawProcess().drawLoop();
    Service service = loop.getProcess().getNode().getService(loop.getIndex());
    List<Response> responses = new ArrayList<>();

    loop.execute(() -> loop.schedule(100_000, service.openUpload(put, responses::add)::finish));
    script.scheduler.runForMillis(110_000);

    assertThat(responses.getFirst().getFailure().getCode()).isEqualTo(FailureCode.FENCED);
  }

  @ParameterizedTest
  @CsvSource({"false, 5", "true, 0", "true, 5"})
  void onlyAttemptCreatesTheState(boolean hasId, long maxVersion) {
    assertThat(
            createStateSlowly(hasId, maxVersion, /* deletesFirst= */ false)
                .getPutState()
                .getVersion())
        .isEqualTo(1);
  }

  @Test
  void onlyAttemptCreatesTheStateAfterADeletionOfItsLease() {
    Response response =
        createStateSlowly(/* hasId= */ true, /* maxVersion= */ 1, /* deletesFirst= */ true);

    assertThat(response.getPutState().getVersion()).isEqualTo(2);
  }

  /** The first attempt is applied, or is refused because a state exists. */
  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void lateRetryOfACreationFromBeforeTheDeletionIsUnknown(Layout layout, boolean isRefused) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.acquireKeys(List.of("k"));
    var put = PutStateRequest.newBuilder().setKey("k").setToken(1);
    if (isRefused) {
      assertThat(script.sendUnrecorded(Request.newBuilder().setPutState(put)).hasFailure())
          .isFalse();
    }
    // The time in the ID is later than the deletion.
    put.setExpectedVersion(0).setMaxVersion(9).setRequestId(generateId(script, 30_000));
    Request.Builder create = Request.newBuilder().setPutState(put);
    assertThat(script.sendUnrecorded(create).hasFailure()).isEqualTo(isRefused);
    var delete = DeleteStateRequest.newBuilder().setKey("k").setToken(1).setExpectedVersion(1);
    assertThat(script.sendUnrecorded(Request.newBuilder().setDeleteState(delete)).hasFailure())
        .isFalse();

    assertLateRetryIsUnknown(script, create);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateRetryOfAWriteAfterTheDeletionIsUnknown(boolean isDeletion) {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.acquireKeys(List.of("k"));
    var delete = DeleteStateRequest.newBuilder().setKey("k").setToken(1);
    assertThat(script.sendUnrecorded(Request.newBuilder().setDeleteState(delete)).hasFailure())
        .isFalse();
    String requestId = generateId(script, 30_000);
    Request.Builder write = Request.newBuilder();
    if (isDeletion) {
      write.setDeleteState(delete.setExpectedVersion(0).setMaxVersion(9).setRequestId(requestId));
    } else {
      var put = write.getPutStateBuilder().setKey("k").setToken(1);
      put.setExpectedVersion(0).setMaxVersion(9).setRequestId(requestId);
    }
    assertThat(script.sendUnrecorded(write).hasFailure()).isFalse();

    assertLateRetryIsUnknown(script, write);
  }

  private static void assertLateRetryIsUnknown(ScriptedCluster script, Request.Builder request) {
    Request.Builder read =
        Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey("k"));
    script.scheduler.runForMillis(RequestRecords.RETENTION_MILLIS + 5_000);
    // Its commit removes the expired records.
    long version = script.sendUnrecorded(read).getGetLease().getStateVersion();

    assertThat(script.sendUnrecorded(request).getFailure().getCode())
        .isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    assertThat(script.sendUnrecorded(read).getGetLease().getStateVersion()).isEqualTo(version);
  }

  private static String generateId(ScriptedCluster script, long leadMillis) {
    Response time = script.clients.createCall(GetClusterTimeRequest.newBuilder()).awaitSuccess();
    return RequestIds.generateId(
        time.getGetClusterTime().getTimeMs() + leadMillis, script.scheduler.getRandom());
  }

  private static Response createStateSlowly(boolean hasId, long maxVersion, boolean deletesFirst) {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.acquireKeys(List.of("k"));
    if (deletesFirst) {
      script
          .clients
          .createCall(DeleteStateRequest.newBuilder().setKey("k").setToken(1))
          .awaitSuccess();
    }
    String requestId = generateId(script, 0);
    PutStateRequest put =
        PutStateRequest.newBuilder()
            .setKey("k")
            .setToken(1)
            .setExpectedVersion(0)
            .setMaxVersion(maxVersion)
            .setRequestId(hasId ? requestId : "")
            .build();
    VirtualLoop loop = script.cluster.drawProcess().drawLoop();
    Service service = loop.getProcess().getNode().getService(loop.getIndex());
    List<Response> responses = new ArrayList<>();
    List<Service.Upload> uploads = new ArrayList<>();
    var renew = RenewRequest.newBuilder().setKey("k").setToken(1);

    loop.execute(() -> uploads.add(service.openUpload(put, responses::add)));
    // The second round drops the first renewal's record, which is later than the upload's start.
    for (long delayMillis : List.of(1_000L, RequestRecords.RETENTION_MILLIS + 5_000)) {
      script.scheduler.runForMillis(delayMillis);
      script.clients.createCall(renew).withIdKind(ClientCall.IdKind.NONE).awaitSuccess();
      script.clients.createCall(GetLeaseRequest.newBuilder().setKey("k")).awaitSuccess();
    }
    loop.execute(uploads.getFirst()::finish);
    script.scheduler.runForMillis(10_000);
    return responses.getFirst();
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 0"})
  void isNeitherAppliedAgainNorDenied(boolean isRelease, long sequence) {
    RandomSource random = new RandomSource(1);
    Simulation simulation = new Simulation(random, Scenario.draw(random), null);
    Clients clients = simulation.clients;
    var acquire = AcquireRequest.newBuilder().setKey("k").setTtlMs(Limits.MAX_TTL_MILLIS);
    long token = clients.createCall(acquire).awaitSuccess().getAcquire().getToken();
    PutStateRequest put =
        PutStateRequest.newBuilder()
            .setKey("k")
            .setToken(token)
            .setSequence(sequence)
            .setRelease(isRelease)
            .setRequestId("write")
            .build();
    var read = GetStateRequest.newBuilder().setKey("k");
    VirtualLoop loop = simulation.cluster.drawProcess().drawLoop();
    Service service = loop.getProcess().getNode().getService(loop.getIndex());
    List<Response> responses = new ArrayList<>();
    List<Service.Upload> retries = new ArrayList<>();
    simulation.scheduler.runForMillis(10_000);

    clients.getRecorder().begin(Request.newBuilder().setPutState(put).build()).endUnknown();
    loop.execute(() -> service.openUpload(put, responses::add).finish());
    loop.execute(() -> retries.add(service.openUpload(put, responses::add)));
    simulation.scheduler.runForMillis(FaultInjector.BEYOND_WINDOW_MILLIS);
    clients.createCall(read).awaitSuccess(); // Its commit removes the expired record.
    loop.execute(retries.getFirst()::finish);
    simulation.scheduler.runForMillis(10_000);

    assertThat(responses.get(0).getPutState().getVersion()).isEqualTo(1);
    assertThat(responses.get(1).getFailure().getCode()).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    assertThat(clients.createCall(read).awaitSuccess().getGetState().getVersion()).isEqualTo(1);
  }
}
