package dev.wayline.integration;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.client.Attempt;
import dev.wayline.client.AttemptObserver;
import dev.wayline.client.Call;
import dev.wayline.client.ClientOptions;
import dev.wayline.client.ExchangeClient;
import dev.wayline.client.Reply;
import java.util.Collections;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A transient refusal is final only if no proxy can have repeated the request. */
class ProxyDetectionTest extends CliFixture {
  /** Servers refuse an ID with this time as {@code UNAVAILABLE}. */
  private static final long FUTURE_TIME_MILLIS = 1L << 50;

  private final String serverEndpoint = cluster.getEndpoints().getFirst();

  @Test
  void refusalThroughATcpLoadBalancerIsNotApplied() throws Exception {
    try (var balancer = LoadBalancer.start(Collections.nCopies(3, serverEndpoint), directory)) {
      assertThat(sendRefusedAttempt(balancer.endpoint())).isEqualTo(FailureCode.UNAVAILABLE);
    }
  }

  @Test
  void refusalThroughAGrpcProxyIsUnknown() throws Exception {
    try (var proxy = LoadBalancer.startGrpcProxy(serverEndpoint, directory)) {
      assertThat(sendRefusedAttempt(proxy.endpoint())).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    }
  }

  /** Returns the result of a call that is cancelled after a server has refused its attempt. */
  private static FailureCode sendRefusedAttempt(String endpoint) throws Exception {
    var call = new CompletableFuture<Call>();
    var refusal = new CompletableFuture<Response>();
    var reply = new CompletableFuture<Reply>();
    AttemptObserver observer =
        new AttemptObserver() {
          @Override
          public void onReceived(Attempt attempt, Response response) {
            refusal.complete(response);
            call.join().cancel();
          }
        };
    var acquire =
        AcquireRequest.newBuilder()
            .setKey("key")
            .setRequestId(RequestIds.generateId(FUTURE_TIME_MILLIS, new Random()))
            .setFirstAttempt(true);
    try (var client =
        new ExchangeClient(
            ClientOptions.newBuilder(endpoint).setAttemptObserver(observer).build())) {
      call.complete(client.send(Request.newBuilder().setAcquire(acquire).build(), reply::complete));
      assertThat(refusal.get(1, MINUTES).getFailure().getCode()).isEqualTo(FailureCode.UNAVAILABLE);
      return reply.get(1, MINUTES).response().getFailure().getCode();
    }
  }
}
