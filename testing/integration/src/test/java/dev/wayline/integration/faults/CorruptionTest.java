package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAck;
import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createGetLease;
import static dev.wayline.integration.support.Requests.createGetState;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRandomBytes;
import static dev.wayline.integration.support.Requests.createRelease;
import static dev.wayline.integration.support.Requests.createRenew;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.integration.support.Waits;
import dev.wayline.simulator.model.ObjectSummary;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class CorruptionTest extends ClusterFixture {
  private static final String KEY = "key";

  @ParameterizedTest
  @EnumSource
  void corruptedBlobIsReportedAndNeverServed(Layout layout) {
    startCluster(createOptions(layout));
    ByteString value = createRandomBytes(3 * NodeConfig.DEFAULT_CHUNK_BYTES, 1);
    client.runRequest(createPutState(KEY, client.acquireToken(KEY), value));
    int corruptOffset = value.size() / 2;

    String name = corruptStoredCopy(value.substring(corruptOffset, corruptOffset + 32));

    for (int index = 0; index < SERVER_COUNT; index++) {
      ByteString received = downloadUntilFailure(client.getConnections().get(index));
      assertThat(received.size()).isLessThan(corruptOffset);
      assertThat(value.startsWith(received)).isTrue();
      // Over HTTP, only a failure that precedes the first byte has a code.
      assertThat(downloadUntilFailure(client.getConnections().get(index)).size()).isZero();
      client.selectServer(index).assertRefused(createGetState(KEY), FailureCode.DATA_CORRUPTED);
    }
    assertValueIsServedAfterRepair(name, value);
  }

  @ParameterizedTest
  @EnumSource
  void corruptedRootMetadataIsReportedAndNeverServedOrOverwritten(Layout layout) {
    startCluster(createOptions(layout));
    ByteString value = createRandomBytes(200, 1);
    long token = client.acquireToken(KEY);
    client.runRequest(createPutState(KEY, token, value));

    ByteString sha256 = ByteString.fromHex(client.readState(KEY).getSha256());
    String name = corruptStoredCopy(sha256);
    assertThat(ObjectNames.parseRootName(name)).isNotNull();
    byte[] corruptedRoot = cluster.getStore().readObject(name);
    for (int index = 0; index < SERVER_COUNT; index++) {
      for (Request request :
          List.of(
              createGetState(KEY),
              createGetLease(KEY),
              createAcquire(KEY),
              createPutState(KEY, token, "overwritten"))) {
        client.selectServer(index).assertRefused(request, FailureCode.DATA_CORRUPTED);
      }
    }
    assertThat(cluster.getStore().readObject(name)).isEqualTo(corruptedRoot);
    assertValueIsServedAfterRepair(name, value);
  }

  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void corruptedCheckpointCanBeAcquiredAndReplaced(Layout layout, boolean isInline) {
    startCluster(createOptions(layout).setServerCount(1));
    ByteString value = createRandomBytes(isInline ? 200 : 30_000, 1);
    long token = client.acquireToken(KEY);
    client.runRequest(createPutState(KEY, token, value));
    // These commits move a large value from the root to a segment.
    Waits.pollUntil(
        () -> client.runRequest(createRenew(KEY, token)),
        _ ->
            findStoredCopies(value).keySet().stream()
                .allMatch(name -> ObjectNames.isCommitName(name) == isInline));
    client.runRequest(createRelease(KEY, token));
    client.runRequest(createEnqueue("tasks", NewMessage.newBuilder().setKey(KEY)));
    corruptStoredCopy(value);

    client.assertRefused(createGetState(KEY), FailureCode.DATA_CORRUPTED);
    Delivery task = client.receiveMessage("tasks", LONG_TTL_MILLIS);
    client.runRequest(createAck("tasks", task));
    AcquireResponse grant = client.runRequest(createAcquire(KEY)).getAcquire();
    for (State state : List.of(task.getState(), grant.getState())) {
      assertThat(state.getError().getCode()).isEqualTo(FailureCode.DATA_CORRUPTED);
      assertThat(state.hasData()).isFalse();
    }

    client.runRequest(createPutState(KEY, grant.getToken(), "replacement"));
    cluster.restartServer(0);
    assertThat(client.readState(KEY).getData().toStringUtf8()).isEqualTo("replacement");
  }

  /** Returns the offset of {@code bytes} in each object that contains them. */
  private Map<String, Integer> findStoredCopies(ByteString bytes) {
    Map<String, Integer> offsetsByName = new HashMap<>();
    for (ObjectSummary object : cluster.getStore().listObjects("")) {
      if (object.size() >= bytes.size()) {
        offsetsByName.put(
            object.name(),
            Bytes.indexOf(cluster.getStore().readObject(object.name()), bytes.toByteArray()));
      }
    }
    return Maps.filterValues(offsetsByName, offset -> offset >= 0);
  }

  /** Corrupts the one object that contains {@code bytes}, while no server caches it. */
  private String corruptStoredCopy(ByteString bytes) {
    cluster.killServers();
    Map.Entry<String, Integer> copy = Iterables.getOnlyElement(findStoredCopies(bytes).entrySet());
    // One damaged byte of a root would be corrected.
    cluster.getStore().corruptObject(copy.getKey(), copy.getValue());
    cluster.getStore().corruptObject(copy.getKey(), copy.getValue() + 1);
    cluster.startServers();
    return copy.getKey();
  }

  private static ByteString downloadUntilFailure(ServerConnection server) {
    List<ByteString> parts = new ArrayList<>();
    var states = server.createBlockingStub().getState(createGetState(KEY).getGetState());
    assertThatThrownBy(() -> states.forEachRemaining(state -> parts.add(state.getData())))
        .isInstanceOf(StatusRuntimeException.class);
    return ByteString.copyFrom(parts);
  }

  private void assertValueIsServedAfterRepair(String name, ByteString value) {
    cluster.getStore().repairObject(name);
    Response response =
        Waits.pollUntil(() -> client.sendAttempt(createGetState(KEY)), Response::hasGetState);
    assertThat(response.getGetState().getData().equals(value)).isTrue();
  }
}
