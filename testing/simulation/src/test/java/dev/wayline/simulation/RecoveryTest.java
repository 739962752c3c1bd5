package dev.wayline.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.queue.partition.Receipts;
import dev.wayline.core.runtime.NumberFloors;
import dev.wayline.simulator.model.Faults;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of {@link RecoveryRun} throw if a token repeats or an earlier holder is accepted. */
final class RecoveryTest {
  private static final String QUEUE = "retries";

  private final Simulation simulation =
      Simulations.createSimulation(Layout.OBJECTS, 1, Cluster::usePresentTime);
  private final RecoveryRun run = new RecoveryRun(simulation);

  @BeforeEach
  void restoreOldDisk() {
    run.restoreOldDisk();
  }

  @ParameterizedTest
  @ValueSource(ints = {15_000, 60_000})
  void startingServerRepeatsNoTokenWhileReadsLag(int lagMillis) {
    run.recoverBucket(RollbackRun.HEALTHY.withFixedReadLag(lagMillis));
    run.verifyNewTokens();
  }

  @Test
  void operatorsClockThatIsAheadDoesNotRaiseTheFloor() {
    simulation.cluster.setWallOffsetMillis(Cluster.OPERATOR_ADDRESS, ColdRollbackRun.YEAR_MILLIS);

    long token = acquireAfterRecovery(run);

    long wallMillis = Cluster.PRESENT_WALL_MILLIS + simulation.scheduler.getMillis();
    long generationStart =
        NumberFloors.getGenerationStart(NumberFloors.computeMinGeneration(wallMillis));
    assertThat(token - generationStart)
        .isBetween(1L, NumberFloors.computeOffset(wallMillis) + 1_000);
  }

  @Test
  void secondRecoveryOfOneSnapshotIssuesHigherTokens() {
    assertThat(recoverSnapshotTwice(simulation, run)).isPositive();
  }

  @Test
  void secondRecoveryOfASnapshotOfRelease03IssuesHigherTokens() {
    Simulation old =
        Simulations.createSimulation(
            Layout.OBJECTS,
            1,
            cluster -> {
              cluster.usePresentTime();
              cluster.useRelease04();
            });
    old.scheduler.runForMillis(15_000);
    old.cluster.killAllServers();
    old.scheduler.runForMillis(5_000);
    OldBucket.downgradeBucket(old.cluster, 2);
    old.cluster.useLatestRelease();

    long tokenDifference = recoverSnapshotTwice(old, new RecoveryRun(old));

    assertThat(tokenDifference).isPositive();
  }

  /** Returns by how much a key's token after the second recovery exceeds that after the first. */
  private static long recoverSnapshotTwice(Simulation simulation, RecoveryRun run) {
    long snapshotMicros = simulation.scheduler.getMicros();
    long firstToken = acquireAfterRecovery(run);
    simulation.cluster.killAllServers();
    simulation.scheduler.runForMillis(5_000);
    RollbackRun.restoreBucket(simulation.scheduler, simulation.cluster, snapshotMicros);
    simulation.scheduler.runForMillis(20_000);

    return acquireAfterRecovery(run) - firstToken;
  }

  private static long acquireAfterRecovery(RecoveryRun run) {
    run.recoverBucket(RollbackRun.HEALTHY);
    run.restartServers();
    Request.Builder request = Request.newBuilder();
    request.getAcquireBuilder().setKey("new").setTtlMs(60_000);
    return run.awaitResult(request).getAcquire().getToken();
  }

  @Test
  void runningServerRepeatsNoTokenWhileReadsLag() {
    run.restartServers();
    run.recoverBucket(RollbackRun.HEALTHY.withFixedReadLag(15_000));
    run.verifyNewTokens();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatListingsAndTheMemberListOmitRepeatsNoToken(boolean areListingsDenied) {
    Faults faults =
        RollbackRun.HEALTHY
            .withFixedReadLag(60_000)
            .withListLag(60_000)
            .withListingsDisabled(areListingsDenied);
    simulation.scheduler.runForMillis(60_000);
    simulation.cluster.getStore().setFaults(faults);
    simulation.cluster.startAllServers();
    simulation.scheduler.runForMillis(8_000);
    assertThat(simulation.cluster.getProcesses()).allMatch(server -> server.getNode().isReady());

    run.recoverBucket(faults);
    run.verifyNewTokens();
  }

  @ParameterizedTest
  @ValueSource(strings = {"acquire", "renew", "dequeue"})
  void retryAfterRecoveryReportsNoValidityOfAFencedLease(String operation) {
    run.restartServers();
    Request.Builder request = Request.newBuilder();
    if (operation.equals("dequeue")) {
      request.getEnqueueBuilder().setQueue(QUEUE).addMessagesBuilder().setKey("k");
      run.awaitResult(request);
      request.setDequeue(ScriptedCluster.newDequeue(QUEUE).setRequestId("retried"));
    } else {
      request
          .getAcquireBuilder()
          .setKey("k")
          .setTtlMs(ScriptedCluster.LONG_TTL_MILLIS)
          .setRequestId("retried");
    }
    if (operation.equals("renew")) {
      long token = run.awaitResult(request).getAcquire().getToken();
      request.getRenewBuilder().setKey("k").setToken(token).setRequestId("renewal");
    }
    assertThat(getValidMillis(run.awaitResult(request))).isPositive();

    run.recoverBucket(RollbackRun.HEALTHY);
    run.restartServers();

    assertThat(getValidMillis(run.awaitResult(request))).isZero();
  }

  private static int getValidMillis(Response response) {
    return response.getAcquire().getValidForMs()
        + response.getRenew().getValidForMs()
        + response.getDequeue().getMessagesList().stream().mapToInt(Delivery::getValidForMs).sum();
  }

  @Test
  void earlierReceiptDoesNotNackANewerDelivery() {
    run.recoverBucket(RollbackRun.HEALTHY);
    run.restartServers();
    run.verifyLostReceiptIsFenced();
  }

  @Test
  void receiptWithoutAGenerationSettlesOnlyAMessageFromAfterTheRecovery() {
    run.restartServers();
    String earlierReceipt = removeGeneration(receiveMessage("", 900_000));
    run.recoverBucket(RollbackRun.HEALTHY);
    run.restartServers();

    assertThat(sendReceipt("ack", earlierReceipt, "earlier").getError().getCode())
        .isEqualTo(FailureCode.FENCED);
    assertThat(sendReceipt("ack", removeGeneration(receiveMessage("", 0)), "later").getOk())
        .isTrue();
  }

  @Test
  void earlierLeaseIsNotRenewed() {
    run.recoverBucket(RollbackRun.HEALTHY);
    run.restartServers();
    run.verifyRestoredLeaseIsFenced();
  }

  @ParameterizedTest
  @CsvSource({"ack,''", "nack,''", "extend,''", "ack,k", "nack,k", "extend,k", "complete,k"})
  void retryAfterRecoveryReplaysItsRecord(String operation, String key) {
    run.restartServers();
    String receipt = receiveMessage(key, 0);
    assertThat(sendReceipt(operation, receipt, "applied").getOk()).isTrue();

    run.recoverBucket(RollbackRun.HEALTHY);
    run.restartServers();

    // A replayed extend has valid_for_ms 0, because the recovery has fenced its delivery.
    assertThat(sendReceipt(operation, receipt, "applied"))
        .isEqualTo(ReceiptResult.newBuilder().setOk(true).build());
    for (String unrecorded : new String[] {operation, "ack", "nack"}) {
      assertThat(sendReceipt(unrecorded, receipt, "new-" + unrecorded).getError().getCode())
          .isEqualTo(FailureCode.FENCED);
    }
  }

  private String receiveMessage(String key, int visibilityMillis) {
    Request.Builder enqueue = Request.newBuilder();
    enqueue.getEnqueueBuilder().setQueue(QUEUE).addMessagesBuilder().setKey(key);
    run.awaitResult(enqueue);
    Request.Builder dequeue = Request.newBuilder();
    dequeue.getDequeueBuilder().setQueue(QUEUE).setWaitMs(20_000).setVisibilityMs(visibilityMillis);
    return run.awaitResult(dequeue).getDequeue().getMessages(0).getReceipt();
  }

  private static String removeGeneration(String text) {
    Receipt receipt = requireNonNull(Receipts.decodeReceipt(QUEUE, text));
    return Receipts.encodeReceipt(QUEUE, receipt.toBuilder().clearGeneration().build());
  }

  private ReceiptResult sendReceipt(String operation, String receipt, String requestId) {
    Request.Builder request = Request.newBuilder();
    switch (operation) {
      case "ack" ->
          request.getAckBuilder().setQueue(QUEUE).setRequestId(requestId).addReceipts(receipt);
      case "nack" ->
          request.getNackBuilder().setQueue(QUEUE).setRequestId(requestId).addReceipts(receipt);
      case "extend" ->
          request
              .getExtendBuilder()
              .setQueue(QUEUE)
              .setRequestId(requestId)
              .addReceipts(receipt)
              .setVisibilityMs(ScriptedCluster.LONG_TTL_MILLIS);
      default ->
          request.getCompleteBuilder().setQueue(QUEUE).setRequestId(requestId).setReceipt(receipt);
    }
    Response response = run.awaitResult(request);
    if (response.hasFailure()) {
      return ReceiptResult.newBuilder().setError(response.getFailure()).build();
    }
    return switch (operation) {
      case "ack" -> response.getAck().getResults(0);
      case "nack" -> response.getNack().getResults(0);
      case "extend" -> response.getExtend().getResults(0);
      default -> ReceiptResult.newBuilder().setOk(response.hasComplete()).build();
    };
  }
}
