package dev.wayline.server;

import static dev.wayline.server.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.server.security.Authenticator;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.server.security.TokenFile;
import io.grpc.Metadata;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An {@code Exchange} stream outlives neither its bearer token nor its connection's drain. */
class OpenStreamCredentialsTest {
  private static final String TOKEN = "first-0123456789abcdef";

  private volatile TokenFile tokens = createTokenFile(TOKEN, "");

  @AutoClose
  private final TestServer server =
      new TestServer(
          new SecurityConfig(
              new Authenticator(() -> tokens, false),
              SecurityConfig.derivePeerKey("secret"),
              null));

  private final GrpcCall<RequestBatch, ResponseBatch> exchange = openExchange();

  OpenStreamCredentialsTest() throws IOException {}

  @Test
  void removedTokenMakesTheClientReconnect() throws Exception {
    assertThat(getLease().hasFailure()).isFalse();
    server.node.requests.clear();

    tokens = createTokenFile("second-0123456789abcdef", "");

    assertThat(getLease().getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(server.node.requests).isEmpty();
    assertThat(exchange.readRemainingResponses()).isEmpty();
    assertThat(openExchange().awaitFailure().getCode()).isEqualTo(FailureCode.UNAUTHENTICATED);
  }

  @Test
  void narrowedPrefixesApplyToTheNextCall() throws Exception {
    assertThat(getLease().hasFailure()).isFalse();

    tokens = createTokenFile(TOKEN, "other/");

    assertThat(getLease().getFailure().getCode()).isEqualTo(FailureCode.PERMISSION_DENIED);
  }

  @Test
  void openCallDoesNotKeepADrainedStreamUsable() throws Exception {
    exchange.stream.sendMessage(GrpcTest.createWaitingBatch(1));
    waitUntil(() -> server.node.waitCount.get() == 1);

    server.server.finishDrain();
    for (NettyLoop loop : server.loops) {
      loop.getEventLoop().submit(() -> {}).get();
    }

    assertThat(getLease().getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
    assertThat(server.node.waitCount).hasValue(1);
  }

  private Response getLease() throws InterruptedException {
    Request.Builder request =
        Request.newBuilder().setCallId(2).setGetLease(GetLeaseRequest.newBuilder().setKey("k"));
    exchange.stream.sendMessage(RequestBatch.newBuilder().addRequests(request).build());
    ResponseBatch batch = exchange.readResponse();
    while (batch.getResponsesCount() == 0) {
      batch = exchange.readResponse();
    }
    return batch.getResponses(0);
  }

  private GrpcCall<RequestBatch, ResponseBatch> openExchange() {
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + TOKEN);
    return new GrpcCall<>(server.openChannel(), WaylineGrpc.getExchangeMethod(), headers);
  }

  private static TokenFile createTokenFile(String token, String prefix) {
    return new TokenFile(
        """
        {"tokens": [{"name": "n", "token": "%s", "rights": "write", "key_prefixes": ["%s"]}]}
        """
            .formatted(token, prefix));
  }
}
