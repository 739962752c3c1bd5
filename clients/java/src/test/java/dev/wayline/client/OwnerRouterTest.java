package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.ACQUIRE;
import static dev.wayline.api.v1.Request.OperationCase.GET_LEASE;
import static dev.wayline.client.FakeServer.createFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.GetLeaseResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The preferred server reports the standby as the owner. */
final class OwnerRouterTest extends ClientTestBase {
  private ExchangeClient client;

  @BeforeEach
  void makeClientBusy() throws InterruptedException {
    server.setOwner(standby);
    for (FakeServer fake : List.of(server, standby)) {
      GetLeaseResponse lease = GetLeaseResponse.newBuilder().setToken(fake.getPort()).build();
      fake.setHandler(GET_LEASE, request -> Response.newBuilder().setGetLease(lease));
    }
    client = createFailoverClient().getExchangeClient();
    assertThat(isServedBy(server)).isTrue();
    for (int index = 0; index < 3; index++) {
      client.send(createAcquireRequest(60_000), reply -> {});
    }
    waitUntil(() -> isServedBy(standby));
  }

  @Test
  void callsFollowThePreferredServersTable() throws Exception {
    server.setOwner(server);

    waitUntil(() -> isServedBy(server));
  }

  @Test
  void callsAvoidDeadOwnerDespiteStaleTable() throws Exception {
    standby.killServer();
    assertThat(isServedBy(server)).isTrue();

    assertThat(getLease().attemptCount()).isEqualTo(1);
  }

  @Test
  void callsAvoidSlowLinkToOwnerUntilItRecovers() throws Exception {
    standby.delayPerBatch = Duration.ofMillis(250);
    waitUntil(() -> isServedBy(server));

    standby.delayPerBatch = Duration.ZERO;
    waitUntil(() -> isServedBy(standby));
  }

  @Test
  void retryIsNotRouted() throws Exception {
    standby.setHandler(ACQUIRE, request -> createFailure(FailureCode.UNAVAILABLE));
    server.setHandler(ACQUIRE, request -> createGrant(1_000));

    Reply reply = client.send(createAcquireRequest(0)).get();

    assertThat(reply.response().hasAcquire()).isTrue();
    assertThat(reply.attemptCount()).isEqualTo(2);
  }

  private Reply getLease() {
    return client
        .send(Request.newBuilder().setGetLease(GetLeaseRequest.newBuilder().setKey("key")).build())
        .join();
  }

  private boolean isServedBy(FakeServer expected) {
    return getLease().response().getGetLease().getToken() == expected.getPort();
  }
}
