package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.ACQUIRE;
import static dev.wayline.client.FakeServer.createFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.client.FakeServer.OpenCall;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class FailoverTest extends ClientTestBase {
  @BeforeEach
  void scriptStandby() {
    standby.setHandler(ACQUIRE, request -> createGrant(1_000));
  }

  @Test
  void longPollMovesFromKilledServerAndCallsReturnAfterRestart() throws Exception {
    ExchangeClient client = createFailoverClient().getExchangeClient();
    Future<Reply> reply = client.send(createAcquireRequest(60_000));
    String requestId = server.takeCall().request().getAcquire().getRequestId();

    server.killServer();

    assertThat(reply.get().response().hasAcquire()).isTrue();
    assertThat(standby.requests.element().getAcquire().getRequestId()).isEqualTo(requestId);

    server = new FakeServer(server.getPort());
    sendUntilPreferredServerAnswers(client);
  }

  /** The idle timeout alone would keep both for 20 calls. */
  @Test
  void returningClientKeepsOnlyOneConnection() throws Exception {
    server.killServer();
    ExchangeClient client = createFailoverClient().getExchangeClient();
    client.send(createAcquireRequest(0)).get();
    server = new FakeServer(server.getPort());
    server.setHandler(ACQUIRE, request -> createGrant(1_000));
    int overlapCount = 0;

    while (!standby.streams.isEmpty()) {
      Thread.sleep(500);
      client.send(createAcquireRequest(0)).get();
      overlapCount += server.streams.size();
    }

    assertThat(overlapCount).as("calls with two connections").isLessThan(16);
  }

  @Test
  void longPollMovesFromFrozenServerBeforeItsWaitEnds() throws Exception {
    Future<Reply> reply =
        createFailoverClient().getExchangeClient().send(createAcquireRequest(60_000));
    server.takeCall();

    server.answersPings = false;

    assertThat(reply.get().response().hasAcquire()).isTrue();
    assertThat(standby.requests.element().getAcquire().getWaitMs()).isGreaterThan(30_000);
  }

  @Test
  void callLeavesASilentServerWhoseConnectionStaysUsable() throws Exception {
    List<String> failures = new CopyOnWriteArrayList<>();
    AttemptObserver observer =
        new AttemptObserver() {
          @Override
          public void onReceived(Attempt attempt, Response response) {
            failures.add(response.getFailure().getMessage());
          }
        };
    ExchangeClient client =
        createClient(createFailoverOptions().setAttemptObserver(observer)).getExchangeClient();
    // Three open calls give the client a standby connection.
    client.send(createAcquireRequest(60_000), reply -> {});
    OpenCall wait = server.takeCall();
    client.send(createAcquireRequest(60_000), reply -> {});
    client.send(createAcquireRequest(60_000), reply -> {});
    waitUntil(() -> standby.streams.size() == 1);

    server.answersPings = false;
    Reply reply = client.send(createAcquireRequest(0)).get();
    server.answersPings = true;
    wait.sendResponse(createGrant(1_000));

    assertThat(reply.response().hasAcquire()).isTrue();
    assertThat(failures.get(0)).endsWith("no response to a ping");
    sendUntilPreferredServerAnswers(client);
    assertThat(server.streams).containsExactly(wait.stream());
  }

  @Test
  void callStaysOnASilentServerWhileNoOtherAnswers() throws Exception {
    standby.answersHandshakes = false;
    standby.answersPings = false;
    ExchangeClient client = createFailoverClient().getExchangeClient();
    server.answersPings = false;
    Future<Reply> reply = client.send(createAcquireRequest(0));
    OpenCall call = server.takeCall();

    waitUntil(() -> standby.streams.size() == 1);
    call.sendResponse(createGrant(1_000));

    assertThat(reply.get().attemptCount()).isEqualTo(1);
    waitUntil(standby.streams::isEmpty);
  }

  @Test
  void slowHandshakeOfAFailoverIsNotDuplicatedAtOnce() throws Exception {
    FakeServer busy = new FakeServer(0);
    busy.answersHandshakes = false;
    busy.answersPings = false;
    Map<String, FakeServer> targets = new ConcurrentHashMap<>();
    Map<FakeServer, Long> connectedNanos = new ConcurrentHashMap<>();
    ClientOptions.Builder options =
        ClientOptions.newBuilder("a.invalid:1,b.invalid:1,c.invalid:1")
            .setChannelFactory(
                (address, loop) -> {
                  FakeServer next = List.of(server, busy, standby).get(Math.min(targets.size(), 2));
                  FakeServer target = targets.computeIfAbsent(address, key -> next);
                  connectedNanos.putIfAbsent(target, System.nanoTime());
                  return NettyChannelBuilder.forTarget(target.getEndpoint()).usePlaintext().build();
                });
    try {
      Future<Reply> reply = createClient(options).getExchangeClient().send(createAcquireRequest(0));
      server.takeCall();
      server.killServer();

      assertThat(reply.get().response().hasAcquire()).isTrue();
      assertThat(Duration.ofNanos(connectedNanos.get(standby) - connectedNanos.get(busy)))
          .isGreaterThan(Duration.ofMillis(2_500));
    } finally {
      busy.killServer();
    }
  }

  @Test
  void idleConsumersOfAKilledServerDoNotAllReconnectAtOnce() throws Exception {
    List<Long> retriedNanos = new CopyOnWriteArrayList<>();
    standby.setHandler(
        Request.OperationCase.DEQUEUE,
        request -> {
          retriedNanos.add(System.nanoTime());
          return createDelivery("", 1, 1_000);
        });
    var dequeue = DequeueRequest.newBuilder().setQueue("queue").setWaitMs(60_000);
    for (int index = 0; index < 32; index++) {
      createFailoverClient()
          .getExchangeClient()
          .send(Request.newBuilder().setDequeue(dequeue).build(), reply -> {});
      server.takeCall();
    }
    Thread.sleep(1_000);
    long killedNanos = System.nanoTime();

    server.killServer();

    waitUntil(() -> retriedNanos.size() == 32);
    assertThat(Duration.ofNanos(retriedNanos.get(31) - killedNanos))
        .isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  void idleConsumerPingsRarelyAndStillLeavesFrozenServer() throws Exception {
    var dequeue = DequeueRequest.newBuilder().setQueue("queue").setWaitMs(60_000);
    long startNanos = System.nanoTime();
    createFailoverClient()
        .getExchangeClient()
        .send(Request.newBuilder().setDequeue(dequeue).build(), reply -> {});
    server.takeCall();
    int handshakePingCount = server.pingCount.get();
    server.answersPings = false;

    waitUntil(() -> server.pingCount.get() > handshakePingCount);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(3));
    waitUntil(() -> standby.requests.stream().anyMatch(Request::hasDequeue));
  }

  @Test
  void longPollStaysOnServerThatAnswersPings() throws Exception {
    Future<Reply> reply =
        createFailoverClient().getExchangeClient().send(createAcquireRequest(60_000));
    OpenCall call = server.takeCall();

    waitUntil(() -> server.pingCount.get() >= 4);
    call.sendResponse(createGrant(1_000));

    assertThat(reply.get().attemptCount()).isEqualTo(1);
    assertThat(standby.pingCount).hasValue(0);
  }

  @Test
  void busyClientFailsOverWithoutHandshake() throws Exception {
    ExchangeClient client = createFailoverClient().getExchangeClient();
    Future<Reply> reply = client.send(createAcquireRequest(60_000));
    client.send(createAcquireRequest(60_000), other -> {});
    client.send(createAcquireRequest(60_000), other -> {});
    waitUntil(() -> standby.streams.size() == 1);
    assertThat(standby.requests).isEmpty();

    server.killServer();

    assertThat(reply.get().response().hasAcquire()).isTrue();
    assertThat(standby.streams).hasSize(1);
  }

  @Test
  void isolatedServerIsLeftAndUsedAgainAfterRecovery() throws Exception {
    server.setHandler(ACQUIRE, request -> createFailure(FailureCode.UNAVAILABLE));
    ExchangeClient client = createFailoverClient().getExchangeClient();

    for (int index = 0; index < 200; index++) {
      assertThat(client.send(createAcquireRequest(0)).get().response().hasAcquire()).isTrue();
    }

    assertThat(server.requests).hasSizeBetween(3, 50);
    server.requests.clear();
    sendUntilPreferredServerAnswers(client);
  }

  @Test
  void sheddingServerIsLeftUntilItRecovers() throws Exception {
    server.shedFraction = 1;
    ExchangeClient client = createFailoverClient().getExchangeClient();
    assertThat(client.send(createAcquireRequest(0)).get().response().hasAcquire()).isTrue();
    assertThat(server.requests).isEmpty();

    server.shedFraction = 0;
    sendUntilPreferredServerAnswers(client);
  }

  @Test
  void enqueuesThatASheddingServerHasDeferredGoToAnotherAtOnce() throws Exception {
    ExchangeClient client =
        createClient(createFailoverOptions().setCallTimeout(MINUTE.multipliedBy(2)))
            .getExchangeClient();
    Request enqueue =
        Request.newBuilder().setEnqueue(EnqueueRequest.newBuilder().setQueue("queue")).build();
    Response.Builder refusal = createFailure(FailureCode.OVERLOADED);
    refusal.getFailureBuilder().setRetryAfterMs(100_000);
    List<FakeServer.OpenCall> calls = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      client.send(enqueue, reply -> {});
      calls.add(server.takeCall());
    }
    calls.get(0).sendResponse(refusal);
    calls.get(1).sendResponse(refusal);

    new FakeServer.OpenCall(calls.get(2).request(), calls.get(2).stream(), /* shedFraction= */ 1)
        .sendResponse(refusal);

    waitUntil(() -> standby.getRequests(Request.OperationCase.ENQUEUE).size() >= 3);
  }

  @Test
  void sheddingServerIsUsedWhenNoOtherAnswers() throws Exception {
    server.shedFraction = 1;
    standby.killServer();

    sendUntilPreferredServerAnswers(createFailoverClient().getExchangeClient());
  }

  @Test
  void restartedServerIsPreferredToIsolatedOne() throws Exception {
    server.setHandler(ACQUIRE, request -> createFailure(FailureCode.UNAVAILABLE));
    ExchangeClient client = createFailoverClient().getExchangeClient();
    client.send(createAcquireRequest(0)).get();
    standby.killServer();
    standby = new FakeServer(standby.getPort());
    scriptStandby();

    for (int index = 0; index < 200; index++) {
      assertThat(client.send(createAcquireRequest(0)).get().response().hasAcquire()).isTrue();
    }

    assertThat(server.requests).hasSizeBetween(3, 50);
  }

  @Test
  void drainingServerFinishesOpenCallsAndGetsNoNewOnes() throws Exception {
    ExchangeClient client = createFailoverClient().getExchangeClient();
    Future<Reply> finished = client.send(createAcquireRequest(0));
    OpenCall finishedCall = server.takeCall();
    Future<Reply> moved = client.send(createAcquireRequest(60_000));
    OpenCall movedCall = server.takeCall();

    server.announceDraining();
    movedCall.fail(FailureCode.UNAVAILABLE);

    assertThat(moved.get().response().hasAcquire()).isTrue();
    assertThat(client.send(createAcquireRequest(0)).get().attemptCount()).isEqualTo(1);
    finishedCall.sendResponse(createGrant(1_000));
    assertThat(finished.get().attemptCount()).isEqualTo(1);
    assertThat(standby.requests).hasSize(2);
  }

  @Test
  void unreachableClusterIsRefusalThatNamesEndpoint() throws Exception {
    server.killServer();
    WaylineClient client = createClient(createOptions().setCallTimeout(Duration.ofMillis(500)));

    assertThatThrownBy(client.call(createAcquireRequest(0))::getOrThrow)
        .hasMessageStartingWith("UNAVAILABLE: no server is reachable (" + server.getEndpoint());
  }

  @Test
  void serverFrozenBeforeHandshakeReceivesNoCall() throws Exception {
    server.answersHandshakes = false;
    server.answersPings = false;

    Reply reply = createFailoverClient().getExchangeClient().send(createAcquireRequest(0)).get();

    assertThat(reply.attemptCount()).isEqualTo(1);
    assertThat(server.requests).isEmpty();
  }

  @Test
  void thirdHandshakeWaitsWhileTwoAreOpen() throws Exception {
    server.answersHandshakes = false;
    server.answersPings = false;
    List<Long> connectedNanos = new CopyOnWriteArrayList<>();
    ClientOptions.Builder options =
        ClientOptions.newBuilder("a.invalid:1,b.invalid:1,c.invalid:1")
            .setChannelFactory(
                (address, loop) -> {
                  connectedNanos.add(System.nanoTime());
                  FakeServer target = connectedNanos.size() < 3 ? server : standby;
                  return NettyChannelBuilder.forTarget(target.getEndpoint()).usePlaintext().build();
                });

    createClient(options).call(createAcquireRequest(0)).getOrThrow();

    assertThat(Duration.ofNanos(connectedNanos.get(2) - connectedNanos.get(1)))
        .isGreaterThan(Duration.ofSeconds(3));
  }

  /** It uses many clients, because each maintains its connections at a random time. */
  @Test
  void reconnectionToAFrozenServerDoesNotPrecedeAnUntriedEndpoint() throws Exception {
    server.answersPings = false;
    FakeServer frozen = new FakeServer(0);
    frozen.answersHandshakes = false;
    frozen.answersPings = false;
    List<Future<List<String>>> results = new ArrayList<>();
    try {
      for (int index = 0; index < 32; index++) {
        List<String> addresses = new CopyOnWriteArrayList<>();
        List<ManagedChannel> channels = new ArrayList<>();
        WaylineClient client =
            createClient(
                ClientOptions.newBuilder("a.invalid:1,b.invalid:1,c.invalid:1")
                    .setChannelFactory(
                        (address, loop) -> {
                          // A late answer of the first server cancels the second connection.
                          if (channels.size() == 2
                              && channels.get(1).isShutdown()
                              && !channels.get(0).isShutdown()) {
                            channels.remove(1);
                            addresses.remove(1);
                          }
                          FakeServer target =
                              List.of(server, frozen, standby).get(Math.min(addresses.size(), 2));
                          addresses.add(address);
                          channels.add(
                              NettyChannelBuilder.forTarget(target.getEndpoint())
                                  .usePlaintext()
                                  .build());
                          return channels.get(channels.size() - 1);
                        }));
        results.add(
            startThread(
                () -> {
                  client.call(createAcquireRequest(0)).getOrThrow();
                  return List.copyOf(addresses).subList(0, 3);
                }));
      }
      for (Future<List<String>> result : results) {
        assertThat(result.get()).doesNotHaveDuplicates();
      }
    } finally {
      frozen.killServer();
    }
  }

  @Test
  void callWhoseResponseDelaysPingsSucceedsOnLaterAttempt() throws Exception {
    server.answersPings = false;
    server.delayPerBatch = Duration.ofMillis(2_600);
    server.setHandler(ACQUIRE, request -> createGrant(60_000));

    assertThat(createClient().call(createAcquireRequest(0))).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void pingOvertakesBacklogOfUnsentRequests() throws Exception {
    server.delayPerBatch = Duration.ofMillis(30);
    ExchangeClient client = createFailoverClient().getExchangeClient();
    PutStateRequest.Builder write =
        PutStateRequest.newBuilder().setData(ByteString.copyFrom(new byte[1 << 20]));

    for (int index = 0; index < 120; index++) {
      client.send(Request.newBuilder().setPutState(write).build(), reply -> {});
    }
    waitUntil(() -> server.requests.size() + standby.requests.size() >= 120);

    assertThat(standby.requests.size()).isZero();
  }

  private void sendUntilPreferredServerAnswers(ExchangeClient client) throws InterruptedException {
    server.setHandler(ACQUIRE, request -> createGrant(1_000));
    waitUntil(
        () -> {
          assertThat(client.send(createAcquireRequest(0)).join().response().hasAcquire()).isTrue();
          return !server.requests.isEmpty();
        });
  }
}
