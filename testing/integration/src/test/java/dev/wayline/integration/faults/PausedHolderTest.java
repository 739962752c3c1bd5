package dev.wayline.integration.faults;

import static dev.wayline.integration.faults.HolderProcess.FOLLOW_UPS;
import static dev.wayline.integration.faults.HolderProcess.KEY;
import static dev.wayline.integration.faults.HolderProcess.MESSAGES;
import static dev.wayline.integration.faults.HolderProcess.TASKS;
import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAck;
import static dev.wayline.integration.support.Requests.createAcquire;
import static dev.wayline.integration.support.Requests.createComplete;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createGetLease;
import static dev.wayline.integration.support.Requests.createPutState;
import static dev.wayline.integration.support.Requests.createRelease;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.cluster.ProcessPause;
import dev.wayline.core.port.Layout;
import dev.wayline.integration.support.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PausedHolderTest extends ClusterFixture {
  private static final Duration PAUSE = Duration.ofMillis(HolderProcess.TTL_MILLIS).plusSeconds(30);
  private static final List<String> RESULTS_PER_SERVER =
      List.of(
          "UPLOAD not_applied",
          "PUT_STATE FENCED",
          "PUT_STATE FENCED",
          "RENEW FENCED",
          "RELEASE FENCED",
          "ACK FENCED",
          "COMPLETE FENCED");

  private Process holder;

  @AfterEach
  void killHolder() {
    if (holder != null) {
      holder.destroyForcibly();
    }
  }

  @ParameterizedTest
  @EnumSource
  void frozenHolderCannotDisturbItsSuccessor(Layout layout) throws Exception {
    startHolder(layout);
    long token;
    Delivery message;
    Delivery task;
    try (var _ = new ProcessPause(holder)) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      token =
          client.runRequest(createAcquire(KEY, LONG_TTL_MILLIS, 60_000)).getAcquire().getToken();
      client.runRequest(createPutState(KEY, token, "successor"));
      message = client.receiveMessage(MESSAGES, LONG_TTL_MILLIS);
      task = client.receiveMessage(TASKS, LONG_TTL_MILLIS);
      Thread.sleep(PAUSE.minus(stopwatch.elapsed()));
    }

    assertHolderIsRejected();

    assertThat(client.readState(KEY).getData().toStringUtf8()).isEqualTo("successor");
    client.runRequest(createRelease(KEY, token));
    assertWorkCompletesOnce(message, task);
  }

  @ParameterizedTest
  @EnumSource
  void frozenHolderIsRejectedAlsoWithoutASuccessor(Layout layout) throws Exception {
    startHolder(layout);
    try (var _ = new ProcessPause(holder)) {
      Thread.sleep(PAUSE);
    }

    assertHolderIsRejected();

    assertThat(client.readState(KEY).getData().toStringUtf8()).isEqualTo("before the pause");
    assertThat(client.runRequest(createGetLease(KEY)).getGetLease().getHeld()).isFalse();
    assertWorkCompletesOnce(
        client.receiveMessage(MESSAGES, LONG_TTL_MILLIS),
        client.receiveMessage(TASKS, LONG_TTL_MILLIS));
  }

  /** Returns once the servers have staged over a third of each of the holder's uploads. */
  private void startHolder(Layout layout) throws IOException {
    startCluster(createOptions(layout));
    client.runRequest(createEnqueue(MESSAGES, "message"));
    client.runRequest(createEnqueue(TASKS, NewMessage.newBuilder().setKey("task-key")));
    holder = JavaProcesses.startMain(HolderProcess.class, cluster.getEndpoints());
    Waits.pollUntil(
        () -> cluster.getStore().getCounters().storedBytes(),
        bytes -> bytes > SERVER_COUNT * HolderProcess.UPLOAD_BYTES / 3);
  }

  private void assertHolderIsRejected() throws IOException {
    holder.getOutputStream().close();
    List<String> results = holder.inputReader().lines().toList();
    assertThat(holder.onExit().join().exitValue()).as("exit status after %s", results).isZero();
    assertThat(results)
        .containsExactlyInAnyOrderElementsOf(
            Iterables.concat(Collections.nCopies(SERVER_COUNT, RESULTS_PER_SERVER)));
  }

  private void assertWorkCompletesOnce(Delivery message, Delivery task) {
    assertThat(List.of(message, task)).map(Delivery::getAttempt).containsOnly(2);
    client.runRequest(createAck(MESSAGES, message));
    client.runRequest(createComplete(TASKS, task, FOLLOW_UPS));
    client.receiveMessage(FOLLOW_UPS, LONG_TTL_MILLIS);
    assertThat(client.drainQueue(FOLLOW_UPS)).isEmpty();
  }
}
