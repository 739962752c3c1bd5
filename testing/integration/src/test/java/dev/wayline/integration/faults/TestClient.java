package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAck;
import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createDequeue;
import static dev.wayline.integration.support.Requests.createGetClusterStatus;
import static dev.wayline.integration.support.Requests.createGetLease;
import static dev.wayline.integration.support.Requests.createGetQueue;
import static dev.wayline.integration.support.Requests.createGetState;
import static dev.wayline.integration.support.Requests.setRequestIdIfAbsent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.api.v1.State;
import dev.wayline.integration.support.Waits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends each attempt to the next of its servers. Several threads may share it. */
final class TestClient implements AutoCloseable {
  private final List<ServerConnection> connections;
  private final AtomicInteger attemptCount = new AtomicInteger();

  private TestClient(List<ServerConnection> connections) {
    this.connections = connections;
  }

  static TestClient connectTo(List<String> endpoints) {
    return new TestClient(endpoints.stream().map(ServerConnection::new).toList());
  }

  static boolean isRetryable(Response response) {
    return Failures.isRetryable(response.getFailure().getCode());
  }

  /** Returns the code of the failure of the call, or of the one receipt that it acknowledges. */
  static FailureCode getFailureCode(Response response) {
    return (response.hasAck() ? response.getAck().getResults(0).getError() : response.getFailure())
        .getCode();
  }

  List<ServerConnection> getConnections() {
    return connections;
  }

  /** Returns a view of this client that uses one server. */
  TestClient selectServer(int index) {
    return new TestClient(List.of(connections.get(index)));
  }

  Response sendAttempt(Request request) {
    return connections
        .get(attemptCount.getAndIncrement() % connections.size())
        .sendAttempt(setRequestIdIfAbsent(request));
  }

  /** Retries {@code request} until its result is final. */
  Response settleRequest(Request request) {
    Request attempt = setRequestIdIfAbsent(request);
    return Waits.pollUntil(() -> sendAttempt(attempt), response -> !isRetryable(response));
  }

  /** Retries {@code request} until its result is final, and asserts that it succeeded. */
  Response runRequest(Request request) {
    Response response = settleRequest(request);
    assertThat(getFailureCode(response))
        .as(response::toString)
        .isEqualTo(FailureCode.FAILURE_CODE_UNSPECIFIED);
    return response;
  }

  void assertRefused(Request request, FailureCode expectedCode) {
    assertThat(getFailureCode(settleRequest(request)))
        .as("%s", request.getOperationCase())
        .isEqualTo(expectedCode);
  }

  long acquireToken(String key) {
    return runRequest(createAcquire(key)).getAcquire().getToken();
  }

  /** Returns the newest token of {@code key}. */
  long readToken(String key) {
    return runRequest(createGetLease(key)).getGetLease().getToken();
  }

  State readState(String key) {
    return runRequest(createGetState(key)).getGetState();
  }

  Delivery receiveMessage(String queue, int visibilityMillis) {
    return Waits.pollUntil(
            () -> runRequest(createDequeue(queue, 1, visibilityMillis, 1000)).getDequeue(),
            response -> response.getMessagesCount() > 0)
        .getMessages(0);
  }

  /** Receives and acknowledges every ready message, and returns their bodies. */
  List<String> drainQueue(String queue) {
    List<String> bodies = new ArrayList<>();
    Waits.pollUntil(
        () -> {
          Response response = runRequest(createDequeue(queue, 1000, LONG_TTL_MILLIS, 100));
          for (Delivery delivery : response.getDequeue().getMessagesList()) {
            bodies.add(delivery.getBody().toStringUtf8());
            runRequest(createAck(queue, delivery));
          }
          return runRequest(createGetQueue(queue)).getGetQueue();
        },
        status -> status.getReadyCount() == 0);
    return bodies;
  }

  void waitForOwningServers(int expectedCount) {
    Waits.pollUntil(
        () -> runRequest(createGetClusterStatus()).getGetClusterStatus().getServersList(),
        servers -> servers.stream().filter(ServerStatus::getOwning).count() == expectedCount);
  }

  @Override
  public void close() {
    connections.forEach(ServerConnection::close);
  }
}
