package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Two servers that cannot reach each other both own a key's root. */
@ParameterizedClass
@EnumSource(Layout.class)
final class ConcurrentOwnersTest {
  private static final String KEY = "key";
  private static final int TTL_MILLIS = 30_000;
  private static final int READ_DELAY_MILLIS = 8_000;

  private final ScriptedCluster script;
  private final String firstAddress;
  private final String secondAddress;

  ConcurrentOwnersTest(Layout layout) {
    script = new ScriptedCluster(layout);
    List<String> addresses = script.cluster.getScenario().getAddresses();
    firstAddress = addresses.getFirst();
    secondAddress = addresses.getLast();
    script.cluster.setEverySideServing(true);
    script.cluster.blockPeerLinks(600_000);
    script.scheduler.runForMillis(15_000);
    script.cluster.restrictClientsTo(firstAddress);
    script
        .clients
        .createCall(AcquireRequest.newBuilder().setKey(KEY).setTtlMs(TTL_MILLIS))
        .awaitSuccess();
  }

  @Test
  void conditionalReadOnTheStaleOwnerReturnsTheAcknowledgedWrite() {
    script.cluster.restrictClientsTo(secondAddress);
    var write = PutStateRequest.newBuilder().setKey(KEY).setToken(1);
    script.clients.createCall(write.setData(script.clients.createPayload(16))).awaitSuccess();

    script.cluster.restrictClientsTo(firstAddress);
    var read = GetStateRequest.newBuilder().setKey(KEY).setAfterVersion(0);
    Response response = script.sendUnrecorded(Request.newBuilder().setGetState(read));

    assertThat(response.getGetState().getVersion()).as("version in %s", response).isEqualTo(1);
  }

  @Test
  void slowLoadDoesNotShortenARenewalThatWasCommittedDuringIt() {
    String rootName = ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), KEY));
    script.cluster.setStoreRequestFilter(
        (caller, request) ->
            !caller.getAddress().equals(secondAddress) || !request.names().contains(rootName));
    script.cluster.restrictClientsTo(secondAddress);
    var acquire = AcquireRequest.newBuilder().setKey(KEY).setWaitMs(60_000);
    List<Response> responses = new ArrayList<>();
    script.startUnrecorded(Request.newBuilder().setAcquire(acquire), responses::add);
    script.scheduler.runForMillis(READ_DELAY_MILLIS);

    script.cluster.restrictClientsTo(firstAddress);
    ClientCall renewal =
        script.clients.createCall(RenewRequest.newBuilder().setKey(KEY).setToken(1));
    int validForMillis = renewal.awaitSuccess().getRenew().getValidForMs();
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.measureMillisUntil(() -> !responses.isEmpty());

    assertThat(responses.getFirst().getAcquire().getToken()).isEqualTo(2);
    assertThat(script.scheduler.getMillis() - renewal.getAttemptMillis())
        .as("time from the renewal to the second grant")
        .isGreaterThanOrEqualTo((long) (validForMillis * (1 - Limits.CLOCK_DRIFT_MARGIN)));
  }
}
