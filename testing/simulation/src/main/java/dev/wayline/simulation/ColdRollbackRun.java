package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.FeatureLevel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A run in which the store goes back twice to one snapshot while no server runs, and the servers
 * lose their state directories. No token, message ID or receipt may repeat, and no lost receipt may
 * have an effect.
 */
final class ColdRollbackRun {
  static final long YEAR_MILLIS = 365 * 86_400_000L;

  private static final String QUEUE = "queue";

  private final VirtualScheduler scheduler;
  private final RandomSource random;
  private final Cluster cluster;
  private final RecoveryRun operator;
  private final Map<String, Long> lastTokensByKey = new HashMap<>();
  private final Set<String> messageIds = new HashSet<>();
  private final Set<String> receipts = new HashSet<>();
  private boolean hasValidClocks = true;
  private int requestCount;

  ColdRollbackRun(Simulation simulation) {
    this.scheduler = simulation.scheduler;
    this.random = scheduler.getRandom();
    this.cluster = simulation.cluster;
    this.operator = new RecoveryRun(simulation);
  }

  void runScenario() {
    long offsetMillis = random.drawElement(List.of(0L, 0L, -YEAR_MILLIS, 20 * YEAR_MILLIS));
    boolean usesClocks = random.drawBoolean(0.7);
    runScenario(usesClocks, usesClocks ? offsetMillis : 0);
  }

  /**
   * @param hasValidClocks false makes numbers repeat, as in a partition that outruns the clock
   * @param wallOffsetMillis the error of all servers' wall clocks between the first two rollbacks
   */
  void runScenario(boolean hasValidClocks, long wallOffsetMillis) {
    this.hasValidClocks = hasValidClocks;
    cluster.killAllServers();
    if (hasValidClocks) {
      cluster.usePresentTime();
    }
    cluster.getBucket().disableChecks();
    operator.restartServers();
    int taskCount = random.nextInt(1, 4);
    int plainCount = random.nextInt(1, 20);
    if (random.nextBoolean()) {
      runLeaseCycles();
    }
    // These are delivered in each history, with the same IDs and attempts.
    int storedCount = random.nextInt(3);
    enqueueMessages(0, storedCount);
    long snapshotMicros = scheduler.getMicros();
    List<String> lostReceipts = new ArrayList<>();
    for (int rollbackCount = 0; ; rollbackCount++) {
      runLeaseCycles();
      enqueueMessages(taskCount, plainCount);
      List<String> current = receiveMessages(storedCount + taskCount + plainCount);
      for (String receipt : lostReceipts) {
        verify(
            ackReceipts(List.of(receipt)).getFirst().getError().getCode() == FailureCode.FENCED,
            "A receipt from before a rollback was not fenced");
      }
      verify(
          ackReceipts(current).stream().allMatch(ReceiptResult::getOk),
          "A current receipt was refused");
      if (rollbackCount == 2) {
        // Release 0.4.0 has no state directory.
        if (cluster.getMaxFeatureLevel(cluster.getScenario().getAddresses().getFirst())
            >= FeatureLevel.RELEASE_0_5) {
          verifyDetection(snapshotMicros);
        }
        return;
      }
      lostReceipts.addAll(current);
      cluster.killAllServers();
      cluster.clearStateDirectories();
      rollBack(snapshotMicros);
      for (String address : cluster.getScenario().getAddresses()) {
        cluster.setWallOffsetMillis(address, rollbackCount == 0 ? wallOffsetMillis : 0);
      }
      operator.restartServers();
    }
  }

  private void rollBack(long snapshotMicros) {
    cluster.killAllServers();
    scheduler.runForMillis(5_000);
    RollbackRun.restoreBucket(scheduler, cluster, snapshotMicros);
  }

  /** With their state directories, the servers refuse the third rollback. */
  private void verifyDetection(long snapshotMicros) {
    rollBack(snapshotMicros);
    cluster.startAllServers();
    verify(
        !scheduler.runUntil(
            () -> cluster.getProcesses().stream().anyMatch(server -> server.getNode().isReady()),
            20_000),
        "A server became ready on a store that lacks its predecessor's rollback marker");
  }

  private void runLeaseCycles() {
    for (int count = random.nextInt(3, 10); count > 0; count--) {
      String key = "lease-" + count % 3;
      var acquire = AcquireRequest.newBuilder().setKey(key).setRequestId(createRequestId());
      long token = awaitSuccess(request -> request.setAcquire(acquire)).getAcquire().getToken();
      recordToken(key, token);
      awaitSuccess(
          request ->
              request
                  .getReleaseBuilder()
                  .setKey(key)
                  .setToken(token)
                  .setRequestId(createRequestId()));
    }
  }

  private void enqueueMessages(int taskCount, int plainCount) {
    for (int index = 0; index < taskCount; index++) {
      enqueueBatch(NewMessage.newBuilder().setKey("task-" + index).build(), 1);
    }
    if (plainCount > 0) {
      enqueueBatch(NewMessage.getDefaultInstance(), plainCount);
    }
  }

  private void enqueueBatch(NewMessage message, int count) {
    Response response =
        awaitSuccess(
            request ->
                request
                    .getEnqueueBuilder()
                    .setQueue(QUEUE)
                    .addAllMessages(Collections.nCopies(count, message))
                    .setRequestId(createRequestId()));
    for (String id : response.getEnqueue().getMessageIdsList()) {
      verify(messageIds.add(id) || !hasValidClocks, "Message ID %s repeats after a rollback", id);
    }
  }

  private List<String> receiveMessages(int count) {
    List<String> received = new ArrayList<>();
    while (received.size() < count) {
      var dequeue = DequeueRequest.newBuilder().setQueue(QUEUE).setMaxMessages(count);
      dequeue
          .setVisibilityMs(Limits.MAX_TTL_MILLIS)
          .setWaitMs(20_000)
          .setRequestId(createRequestId());
      Response response = awaitSuccess(request -> request.setDequeue(dequeue));
      verify(response.getDequeue().getMessagesCount() > 0, "No progress: a message is missing");
      for (Delivery delivery : response.getDequeue().getMessagesList()) {
        verify(receipts.add(delivery.getReceipt()), "A receipt repeats after a rollback");
        received.add(delivery.getReceipt());
        if (!delivery.getKey().isEmpty()) {
          recordToken(delivery.getKey(), delivery.getToken());
        }
      }
    }
    return received;
  }

  private List<ReceiptResult> ackReceipts(List<String> texts) {
    return awaitSuccess(
            request ->
                request
                    .getAckBuilder()
                    .setQueue(QUEUE)
                    .addAllReceipts(texts)
                    .setRequestId(createRequestId()))
        .getAck()
        .getResultsList();
  }

  private void recordToken(String key, long token) {
    Long previous = lastTokensByKey.put(key, token);
    verify(
        previous == null || token > previous || !hasValidClocks,
        "Token %s of %s follows token %s",
        token,
        key,
        previous);
  }

  private String createRequestId() {
    return "request-" + requestCount++;
  }

  private Response awaitSuccess(Consumer<Request.Builder> buildRequest) {
    Request.Builder request = Request.newBuilder();
    buildRequest.accept(request);
    Response response = operator.awaitResult(request);
    verify(!response.hasFailure(), "%s failed: %s", request, response);
    return response;
  }
}
