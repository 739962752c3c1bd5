package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.cluster.LocalCluster;
import dev.wayline.core.port.Layout;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Uses a raw stream, because a client library's retries would hide a failed call. */
class GracefulShutdownTest {
  private static final int SERVER_COUNT = 3;
  private static final int WORKER_COUNT = 20;
  private static final int TIMEOUT_SECONDS = 120;

  @ParameterizedTest
  @EnumSource
  void sigtermFailsNoCallOnAnyServer(Layout layout) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.newBuilder().setServerCount(SERVER_COUNT).setLayout(layout).start();
        LeaseLoad stopped = new LeaseLoad(cluster.getEndpoint(0));
        LeaseLoad survivor = new LeaseLoad(cluster.getEndpoint(1))) {
      stopped.awaitResponses();
      survivor.awaitResponses();
      cluster.stopServer(0);
      stopped.end.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      survivor.awaitResponses();
      survivor.stopping = true;
      survivor.end.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      for (LeaseLoad load : List.of(stopped, survivor)) {
        assertThat(load.failures).isEmpty();
        assertThat(load.openCallCount).isZero();
      }
    }
  }

  /** Workers that acquire and release a key each, on one stream, until its server drains. */
  private static final class LeaseLoad implements StreamObserver<ResponseBatch>, AutoCloseable {
    final CompletableFuture<Void> end = new CompletableFuture<>();
    final List<Failure> failures = new CopyOnWriteArrayList<>();
    volatile boolean stopping;
    int openCallCount = WORKER_COUNT;

    private final Semaphore responses = new Semaphore(0);
    private final String endpoint;
    private final ManagedChannel channel;
    private final StreamObserver<RequestBatch> requests;

    LeaseLoad(String endpoint) {
      this.endpoint = endpoint;
      this.channel = Grpc.newChannelBuilder(endpoint, InsecureChannelCredentials.create()).build();
      this.requests = WaylineGrpc.newStub(channel).exchange(this);
      startWorkers();
    }

    void awaitResponses() throws InterruptedException {
      responses.drainPermits();
      assertThat(responses.tryAcquire(20 * WORKER_COUNT, TIMEOUT_SECONDS, TimeUnit.SECONDS))
          .as("progress on %s, with failures %s", endpoint, failures)
          .isTrue();
    }

    private synchronized void startWorkers() {
      RequestBatch.Builder batch = RequestBatch.newBuilder();
      for (int worker = 0; worker < WORKER_COUNT; worker++) {
        batch.addRequests(createNextRequest(Response.newBuilder().setCallId(worker).build()));
      }
      requests.onNext(batch.build());
    }

    private Request createNextRequest(Response previous) {
      String key = endpoint + "/" + previous.getCallId();
      Request.Builder request = Request.newBuilder().setCallId(previous.getCallId());
      if (previous.hasAcquire()) {
        request.getReleaseBuilder().setKey(key).setToken(previous.getAcquire().getToken());
      } else {
        request.getAcquireBuilder().setKey(key);
      }
      return request.build();
    }

    @Override
    public synchronized void onNext(ResponseBatch batch) {
      for (Response response : batch.getResponsesList()) {
        responses.release();
        if (response.hasFailure()) {
          failures.add(response.getFailure());
        }
        if (!batch.getDraining() && !stopping && !response.hasFailure()) {
          requests.onNext(
              RequestBatch.newBuilder().addRequests(createNextRequest(response)).build());
        } else if (--openCallCount == 0) {
          requests.onCompleted();
        }
      }
    }

    @Override
    public void onError(Throwable cause) {
      end.completeExceptionally(cause);
    }

    @Override
    public void onCompleted() {
      end.complete(null);
    }

    @Override
    public void close() {
      channel.shutdownNow();
    }
  }
}
