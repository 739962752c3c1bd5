package dev.wayline.cli;

import static dev.wayline.api.v1.Request.OperationCase.ACK;
import static dev.wayline.api.v1.Request.OperationCase.DEQUEUE;
import static dev.wayline.api.v1.Request.OperationCase.NACK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkCommandTest extends CommandTestBase {
  /** Of this process's children, only the watchdog has the job's directory in its arguments. */
  private static final String FIND_WATCHDOG =
      """
      for file in $(grep -lsx lease-guard /proc/[0-9]*/comm); do
        id=$(basename ${file%/*})
        if grep -sazx -A1 watchdog /proc/$id/cmdline | grep -qazxF "${WAYLINE_BODY_FILE%/*}"; then watchdog=$id; fi
      done
      test "$watchdog" || exit 99
      """;

  private final Queue<String> readyIds = new ConcurrentLinkedQueue<>(List.of("first"));

  @TempDir Path directory;

  @BeforeEach
  void scriptQueue() {
    handlers.put(DEQUEUE, _ -> Response.newBuilder().setDequeue(takeMessage()));
    handlers.put(ACK, _ -> Response.newBuilder().setAck(createSuccess()));
    handlers.put(NACK, _ -> Response.newBuilder().setNack(createSuccess()));
  }

  @Test
  void idleConsumerOutlastsItsWaitWhileAnotherIsBusy() throws IOException {
    // The second message arrives after an empty poll, and the first command waits for it.
    handlers.put(
        DEQUEUE,
        _ -> {
          if (getRequests(DEQUEUE).size() == 3) {
            readyIds.add("second");
          }
          return Response.newBuilder().setDequeue(takeMessage());
        });

    assertThat(
            runScript(
                "--concurrency 2 --wait 0 --max-messages 2 --task-timeout 20s",
                "touch $WAYLINE_MESSAGE_ID; until test -e second; do sleep 0.01; done"))
        .isZero();
    assertThat(getRequests(ACK)).hasSize(2);
  }

  @Test
  void failedDequeueOfAnIdleConsumerEndsNoCommand() throws IOException {
    // One dequeue fails while the first command runs, and that command waits for the second.
    AtomicInteger countSinceStart = new AtomicInteger();
    handlers.put(
        DEQUEUE,
        _ -> {
          int count =
              Files.exists(directory.resolve("first")) ? countSinceStart.incrementAndGet() : 0;
          if (count == 1) {
            readyIds.add("second");
            return createFailure(FailureCode.DATA_CORRUPTED);
          }
          return Response.newBuilder().setDequeue(takeMessage());
        });

    assertThat(
            runScript(
                "--concurrency 2 --wait 0 --max-messages 2 --task-timeout 60s",
                "touch $WAYLINE_MESSAGE_ID; until test -e second; do sleep 0.01; done"))
        .isZero();
    assertThat(getRequests(ACK)).hasSize(2);
  }

  @Test
  void failedDequeueEndsAnIdleWorkerWithAWait() throws IOException {
    handlers.put(DEQUEUE, _ -> createFailure(FailureCode.DATA_CORRUPTED));

    assertThat(runScript("--concurrency 2 --wait 0", "true")).isNotZero();
    assertThat(errors.toString()).contains("DATA_CORRUPTED");
  }

  @Test
  void exitsOnceEveryConsumerIsIdle() throws IOException {
    assertThat(runScript("--concurrency 4 --wait 0", "true")).isZero();
    assertThat(getRequests(ACK)).hasSize(1);
  }

  @Test
  void refundsTheNextMessageWhenOutputFails() throws IOException {
    readyIds.add("second");
    handlers.put(ACK, _ -> Response.newBuilder().setAck(createSuccess().setNext(takeMessage())));
    closeOutput();

    assertThat(runScript("--json", "true")).isOne();
    assertRefunded("second");
  }

  @Test
  void completesACommandWhoseWatchdogGetsAStopSignal() throws IOException {
    String script =
        FIND_WATCHDOG + "for name in HUP INT TERM; do kill -s $name $watchdog; done; sleep 0.3";

    assertThat(runScript("--max-messages 1", script)).isZero();
    assertThat(getRequests(ACK)).hasSize(1);
  }

  @Test
  void refundsACommandWhoseWatchdogIsKilled() throws IOException {
    assertThat(runScript("--max-messages 1", FIND_WATCHDOG + "kill -s KILL $watchdog; sleep 100"))
        .isOne();
    assertRefunded("first");
  }

  @Test
  void refundsACommandWhoseParentIsKilled() throws IOException {
    assertThat(runScript("--max-messages 1", "kill -s KILL $PPID; sleep 100")).isOne();
    assertRefunded("first");
  }

  @Test
  void refundedAttemptsDoNotLengthenTheRetryDelay() throws IOException {
    deliverOnce(Delivery.newBuilder().setAttempt(12).setUncountedAttempts(10));

    assertThat(runScript("--max-messages 1", "false")).isOne();
    assertThat(getRequests(NACK).getFirst().getNack().getDelayMs()).isEqualTo(2_000);
  }

  @ParameterizedTest
  @CsvSource({"true,part 1", "false,''"})
  void progressFileHasOnlyTheStateOfTheSameMessage(boolean isProgress, String expected)
      throws IOException {
    State.Builder state =
        State.newBuilder().setVersion(1).setSize(6).setData(ByteString.copyFromUtf8("part 1"));
    state.setSha256(Hashing.sha256().hashBytes(state.getData().toByteArray()).toString());
    deliverOnce(
        Delivery.newBuilder().setKey("key").setToken(1).setState(state.setIsProgress(isProgress)));

    runScript(
        "--max-messages 1", "cp $WAYLINE_PROGRESS_FILE progress; cp $WAYLINE_STATE_FILE state");

    assertThat(directory.resolve("progress")).content().isEqualTo(expected);
    assertThat(directory.resolve("state")).content().isEqualTo("part 1");
  }

  @Test
  void countsACommandThatASignalEndsWhileTheWorkerGetsNone() throws IOException {
    assertThat(runScript("--max-messages 1", "kill $$")).isEqualTo(143);
    assertThat(getRequests(NACK).getFirst().getNack().getRefundAttempt()).isFalse();
    assertThat(getRequests(NACK).getFirst().getNack().getError())
        .isEqualTo("exit status 143 (SIGTERM)");
  }

  @Test
  void refundsAnAttemptThatFailsByTheWorkersCredentials() throws IOException {
    handlers.put(ACK, _ -> createFailure(FailureCode.UNAUTHENTICATED));

    assertThat(runScript("--max-messages 1", "true")).isEqualTo(84);
    assertRefunded("first");
  }

  @Test
  void refundsTheNextMessageOfACompletionThatOutlastsSigterm() throws IOException {
    readyIds.add("second");
    handlers.put(
        ACK,
        _ -> {
          assertThatCode(WorkCommandTest::deliverSigterm).doesNotThrowAnyException();
          return Response.newBuilder().setAck(createSuccess().setNext(takeMessage()));
        });

    assertThat(runScript("--grace-period 10h", "true")).isZero();
    assertRefunded("second");
  }

  /** Returns once the signal's handler sleeps for the grace period, which outlasts this JVM. */
  private static void deliverSigterm() throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill $PPID").start().waitFor();
    while (Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("SIGTERM handler"))
        .noneMatch(thread -> thread.getState() == Thread.State.TIMED_WAITING)) {
      Thread.sleep(10);
    }
  }

  private void deliverOnce(Delivery.Builder delivery) {
    delivery.setMessageId("first").setReceipt("first").setValidForMs(30_000);
    handlers.put(
        Request.OperationCase.DEQUEUE,
        _ -> Response.newBuilder().setDequeue(DequeueResponse.newBuilder().addMessages(delivery)));
  }

  private void assertRefunded(String receipt) {
    assertThat(getRequests(NACK)).hasSize(1);
    assertThat(getRequests(NACK).getFirst().getNack().getReceiptsList()).containsExactly(receipt);
    assertThat(getRequests(NACK).getFirst().getNack().getRefundAttempt()).isTrue();
  }

  private int runScript(String options, String script) throws IOException {
    return runCommand(
        "work jobs " + options + " -- sh -c", "cd \"$0\"; " + script, directory.toString());
  }

  private DequeueResponse.Builder takeMessage() {
    String id = readyIds.poll();
    DequeueResponse.Builder response = DequeueResponse.newBuilder();
    return id == null
        ? response
        : response.addMessages(
            Delivery.newBuilder().setMessageId(id).setReceipt(id).setValidForMs(30_000));
  }

  private static ReceiptsResponse.Builder createSuccess() {
    return ReceiptsResponse.newBuilder().addResults(ReceiptResult.newBuilder().setOk(true));
  }
}
