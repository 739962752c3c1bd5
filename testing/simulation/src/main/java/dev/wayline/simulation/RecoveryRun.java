package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.base.VerifyException;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.node.BucketRecovery;
import dev.wayline.core.port.Node;
import dev.wayline.core.proto.Format;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.SimulatedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A run in which an operator restores an old disk and runs {@code wayline recover}, while reads
 * lag. Afterwards no token may repeat, and no earlier lease or receipt may have an effect.
 */
final class RecoveryRun {
  private static final long TOKEN_FLOOR = 1L << 40;
  private static final String QUEUE = "queue";
  private static final String HELD_KEY = "held";
  private static final int MAX_ATTEMPT_COUNT = 60;

  private final VirtualScheduler scheduler;
  private final Cluster cluster;
  private final SimulatedStore store;
  private int keyCount;
  private long restoredToken;
  private String lostReceipt = "";

  RecoveryRun(Simulation simulation) {
    this.scheduler = simulation.scheduler;
    this.cluster = simulation.cluster;
    this.store = cluster.getStore();
  }

  void runScenario() {
    RandomSource random = scheduler.getRandom();
    restoreOldDisk();
    boolean hasRunningServers = random.drawBoolean(0.3);
    if (hasRunningServers) {
      restartServers();
    }
    recoverBucket(
        random.nextBoolean()
            ? RollbackRun.HEALTHY.withFixedReadLag(random.nextInt(5_000, 15_000))
            : RollbackRun.HEALTHY
                .withUnboundedReadLag(0.8)
                .withRepeatedWrites(random.drawOptionalFraction(0.3))
                .withErrors(random.drawOptionalFraction(0.1)));
    verifyNewTokens();
    restartServers();
    verifyLostReceiptIsFenced();
    verifyRestoredLeaseIsFenced();
  }

  /**
   * Stops the servers, and undoes a delivery and a change of holder, which none of them notices.
   */
  void restoreOldDisk() {
    store.setFaults(RollbackRun.HEALTHY);
    restoredToken = awaitResult(createAcquire(HELD_KEY)).getAcquire().getToken();
    Request.Builder enqueue = Request.newBuilder();
    enqueue.getEnqueueBuilder().setQueue(QUEUE).addMessagesBuilder();
    awaitResult(enqueue);
    long backupMicros = scheduler.getMicros();
    lostReceipt = dequeueReceipt();
    awaitResult(
        Request.newBuilder()
            .setRelease(ReleaseRequest.newBuilder().setKey(HELD_KEY).setToken(restoredToken)));
    awaitResult(createAcquire(HELD_KEY));
    cluster.killAllServers();
    scheduler.runForMillis(5_000);
    RollbackRun.restoreBucket(scheduler, cluster, backupMicros);
    cluster.clearStateDirectories();
    scheduler.runForMillis(20_000);
  }

  void restartServers() {
    store.setFaults(RollbackRun.HEALTHY);
    cluster.killAllServers();
    cluster.startAllServers();
    scheduler.runForMillis(15_000);
  }

  /** Runs the command. Meanwhile the load keeps any running server from seeing an interruption. */
  void recoverBucket(Faults faults) {
    store.setFaults(faults);
    Node.LoopResources operator = cluster.createOperatorResources();
    List<Format> recovered = new ArrayList<>();
    BucketRecovery recovery =
        new BucketRecovery(
            operator.loop(),
            operator.store(),
            reason -> {
              throw new VerifyException("The recovery was refused: " + reason);
            });
    operator.loop().execute(() -> recovery.recoverBucket(1, 0, recovered::add));
    long deadlineMillis = scheduler.getMillis() + 300_000;
    while (recovered.isEmpty()) {
      verify(scheduler.getMillis() < deadlineMillis, "No progress: the recovery does not end");
      acquireNewKey(0);
    }
  }

  /** Starts the stopped servers at once, while reads still return the earlier format. */
  void verifyNewTokens() {
    cluster.startAllServers();
    long endMillis = scheduler.getMillis() + 20_000;
    while (scheduler.getMillis() < endMillis) {
      acquireNewKey(TOKEN_FLOOR);
    }
  }

  void verifyLostReceiptIsFenced() {
    String receipt = dequeueReceipt();
    verify(
        nackReceipt(lostReceipt).getError().getCode() == FailureCode.FENCED,
        "A receipt from before the recovery was not fenced");
    verify(nackReceipt(receipt).getOk(), "A receipt from after the recovery was refused");
  }

  /** A renewal would tell a suspended holder that nobody else has held its key. */
  void verifyRestoredLeaseIsFenced() {
    var renew = RenewRequest.newBuilder().setKey(HELD_KEY).setToken(restoredToken);
    verify(
        awaitResult(Request.newBuilder().setRenew(renew)).getFailure().getCode()
            == FailureCode.FENCED,
        "A lease from before the recovery was not fenced");
  }

  private void acquireNewKey(long tokenFloor) {
    sendRequest(
        scheduler,
        cluster,
        createAcquire("k" + keyCount++),
        response ->
            verify(
                response.hasFailure() || response.getAcquire().getToken() > tokenFloor,
                "Token %s was granted after a recovery",
                response.getAcquire().getToken()));
    scheduler.runForMillis(100);
  }

  private static Request.Builder createAcquire(String key) {
    return Request.newBuilder()
        .setAcquire(AcquireRequest.newBuilder().setKey(key).setTtlMs(Limits.MAX_TTL_MILLIS));
  }

  private String dequeueReceipt() {
    var dequeue = DequeueRequest.newBuilder().setQueue(QUEUE).setWaitMs(20_000);
    return awaitResult(Request.newBuilder().setDequeue(dequeue))
        .getDequeue()
        .getMessages(0)
        .getReceipt();
  }

  private ReceiptResult nackReceipt(String receipt) {
    var nack = NackRequest.newBuilder().setQueue(QUEUE).addReceipts(receipt);
    return awaitResult(Request.newBuilder().setNack(nack)).getNack().getResults(0);
  }

  Response awaitResult(Request.Builder request) {
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      List<Response> responses = new ArrayList<>();
      sendRequest(scheduler, cluster, request, responses::add);
      scheduler.runUntil(() -> !responses.isEmpty(), 60_000);
      if (!Failures.isRetryable(responses.getFirst().getFailure().getCode())) {
        return responses.getFirst();
      }
      scheduler.runForMillis(500);
    }
    throw new VerifyException("No progress: " + request);
  }

  /** Bypasses the history checker, because the rollback itself breaks the promises. */
  static void sendRequest(
      VirtualScheduler scheduler,
      Cluster cluster,
      Request.Builder request,
      Consumer<Response> onResponse) {
    new ClientConnection(
            scheduler,
            cluster,
            request.build(),
            false,
            false,
            (response, _) -> onResponse.accept(response))
        .sendRequest("client", Network.Traffic.OTHER);
  }
}
