package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.DeleteStateRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.ListStateVersionsRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Reads of earlier versions, and waits for a newer one. */
@ParameterizedClass
@EnumSource(Layout.class)
final class StateVersionsTest {
  private static final String KEY = "key";

  private final ScriptedCluster scripted;
  private final ScriptedKeys keys;

  StateVersionsTest(Layout layout) {
    scripted = new ScriptedCluster(layout);
    keys = new ScriptedKeys(scripted);
  }

  @Test
  void historyFollowsThePolicy() {
    keys.writeState(KEY, 100);
    keys.writeState(KEY, 100);
    assertThat(keys.listVersions(KEY)).containsExactly(2L);

    keys.putPolicy("k", 2, 0);
    List.of(100_000, 200, 300).forEach(size -> keys.writeState(KEY, size));
    // A replaced blob would be deleted by now.
    scripted.scheduler.runForMillis(60_000);
    assertThat(keys.listVersions(KEY)).containsExactly(5L, 4L, 3L);
    assertThat(readVersion(3).getGetState().getData().size()).isEqualTo(100_000);
    assertThat(readVersion(2).getFailure().getCode()).isEqualTo(FailureCode.NOT_FOUND);

    keys.putPolicy("k", 1, 0);
    assertThat(keys.listVersions(KEY)).containsExactly(5L, 4L);
  }

  @Test
  void serverThatCannotReadThePoliciesDropsNoVersion() {
    keys.writeState(KEY, 100);
    keys.putPolicy("k", 2, 0);
    restartWithoutCatalog();

    keys.writeState(KEY, 100);

    scripted.cluster.setStoreRequestFilter((_, _) -> true);
    scripted.scheduler.runForMillis(20_000);
    assertThat(keys.listVersions(KEY)).containsExactly(2L, 1L);
  }

  @Test
  void serverThatMissesARaisedCountDropsNoVersion() {
    List<String> names = IntStream.range(0, 12).mapToObj(index -> KEY + index).toList();
    names.forEach(name -> keys.writeState(name, 100));
    scripted.cluster.getNetwork().setPolicyPollDelayMillis(15_000);
    scripted.scheduler.runForMillis(21_000);

    keys.putPolicy("k", 2, 0);
    names.forEach(name -> keys.writeState(name, 100));

    scripted.scheduler.runForMillis(60_000);
    assertThat(names).allSatisfy(name -> assertThat(keys.listVersions(name)).hasSize(2));
  }

  @Test
  void versionThatWasKeptForLackOfValidPoliciesIsDeleted() {
    keys.writeState(KEY, 100_000);
    scripted.scheduler.runForMillis(10_000);
    keys.writeState(KEY, 100);

    scripted.scheduler.runForMillis(60_000);
    assertThat(scripted.cluster.getStore().listObjects(""))
        .noneMatch(object -> object.size() >= 100_000);
  }

  @Test
  void versionThatWasKeptDuringALongOutageOfTheCatalogIsDeleted() {
    replaceLargeValueWithoutCatalog();
    scripted.scheduler.runForMillis(30_000);

    assertThat(countLargeObjectsAfterOutage()).isZero();
  }

  @Test
  void versionThatWasKeptBeforeARestartIsDeleted() {
    replaceLargeValueWithoutCatalog();
    keys.restartServers();

    long objectCount = countLargeObjectsAfterOutage();
    KnownIssue.expectFailure(() -> assertThat(objectCount).isZero());
  }

  private void replaceLargeValueWithoutCatalog() {
    keys.writeState(KEY, 100_000);
    restartWithoutCatalog();
    keys.writeState(KEY, 100);
  }

  private long countLargeObjectsAfterOutage() {
    scripted.cluster.setStoreRequestFilter((_, _) -> true);
    scripted.scheduler.runForMillis(120_000);
    return scripted.cluster.getStore().listObjects("").stream()
        .filter(object -> object.size() >= 100_000)
        .count();
  }

  @Test
  void serverThatCannotReadThePoliciesShowsNoHiddenVersion() {
    keys.putPolicy("k", 2, 0);
    List.of(100, 200).forEach(size -> keys.writeState(KEY, size));
    // Otherwise the trim that follows the last write would free the version, not hide it.
    scripted.scheduler.runForMillis(1_000);
    keys.putPolicy("k", 0, 0);
    restartWithoutCatalog();

    for (var request :
        List.of(
            ListStateVersionsRequest.newBuilder().setKey(KEY),
            GetStateRequest.newBuilder().setKey(KEY).setVersion(1))) {
      Response response = scripted.clients.createCall(request).withRetries(false).awaitResponse();
      assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
      assertThat(response.getFailure().getMessage()).contains("key policies");
    }
  }

  @Test
  void waitEndsWithANewerVersionADeletionOrItsTimeout() {
    List<Response> first = startWait(0);
    List<Response> third = startWait(2);
    keys.writeState(KEY, 100_000);
    assertThat(scripted.measureMillisUntil(() -> !first.isEmpty())).isLessThan(1_000);
    assertThat(first.getFirst().getGetState().getData().size()).isEqualTo(100_000);

    List<Response> second = startWait(1);
    keys.awaitSuccess(DeleteStateRequest.newBuilder().setKey(KEY).setToken(keys.acquireKey(KEY)));
    assertThat(scripted.measureMillisUntil(() -> !second.isEmpty())).isLessThan(1_000);
    assertThat(second.getFirst().getFailure().getCode()).isEqualTo(FailureCode.NOT_FOUND);

    assertThat(scripted.measureMillisUntil(() -> !third.isEmpty())).isGreaterThan(20_000);
    assertThat(third.getFirst().getFailure().getCode()).isEqualTo(FailureCode.NOT_MODIFIED);
  }

  @Test
  void ownerThatCannotCommitDoesNotReportAnUnchangedState() {
    keys.writeState(KEY, 100);
    var read = GetStateRequest.newBuilder().setKey(KEY).setAfterVersion(1);
    scripted.cluster.setStoreRequestFilter(
        (_, request) ->
            !request.isWrite() || !ObjectNames.isCommitName(request.names().getFirst()));

    Response response = scripted.clients.createCall(read).withRetries(false).awaitResponse();

    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
  }

  private void restartWithoutCatalog() {
    scripted.cluster.setStoreRequestFilter(
        (_, request) -> !request.names().getFirst().contains("/catalog/"));
    keys.restartServers();
    keys.awaitSuccess(GetStateRequest.newBuilder().setKey(KEY));
  }

  private Response readVersion(long version) {
    return scripted
        .clients
        .createCall(GetStateRequest.newBuilder().setKey(KEY).setVersion(version))
        .awaitResponse();
  }

  /** Returns a list that gets the wait's response. */
  private List<Response> startWait(long afterVersion) {
    List<Response> responses = new ArrayList<>();
    var read = GetStateRequest.newBuilder().setKey(KEY).setAfterVersion(afterVersion);
    scripted.clients.createCall(read.setWaitMs(30_000)).start(responses::add);
    scripted.scheduler.runForMillis(1_000);
    assertThat(responses).isEmpty();
    return responses;
  }
}
