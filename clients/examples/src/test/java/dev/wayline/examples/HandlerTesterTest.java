package dev.wayline.examples;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.client.Checkpoint;
import dev.wayline.client.Completion;
import dev.wayline.client.Handler;
import dev.wayline.client.HandlerTester;
import dev.wayline.client.HandlerTester.Ending;
import dev.wayline.client.Lease;
import dev.wayline.client.MessageState;
import dev.wayline.client.PermanentException;
import dev.wayline.client.ReceivedMessage;
import dev.wayline.client.StateSource;
import dev.wayline.client.WaylineClient;
import dev.wayline.client.WorkQueue;
import dev.wayline.client.Worker;
import dev.wayline.cluster.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link HandlerTester} gives a handler what a cluster gives it. */
final class HandlerTesterTest {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final ByteString LARGE_DATA = copyFromUtf8("0123456789".repeat(500_000));

  private static LocalCluster cluster;
  private static WaylineClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LocalCluster.newBuilder().setServerCount(1).start();
    client = new WaylineClient(cluster.getEndpoint(0));
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  static List<Arguments> listHandlers() {
    return List.of(
        createCase("writes", HandlerTesterTest::writeAndRead, Ending.COMPLETED),
        createCase("exception", HandlerTesterTest::resumeWork, Ending.RETRIED),
        createCase(
            "permanent exception",
            task -> {
              throw new PermanentException("invalid row");
            },
            Ending.DEAD),
        createCase("follow-up", addFollowUp(next -> next.setPriority("high")), Ending.COMPLETED),
        createCase("no queue", addFollowUp(next -> next.setQueue("")), Ending.RETRIED),
        createCase("long key", addFollowUp(next -> next.setKey("k".repeat(1025))), Ending.RETRIED),
        createCase("large body", addFollowUp(next -> next.setBody(LARGE_DATA)), Ending.RETRIED),
        createCase("long delay", addFollowUp(next -> next.setDelayMs(-1)), Ending.RETRIED),
        createCase("priority", addFollowUp(next -> next.setPriority("urgent")), Ending.RETRIED),
        createCase("attribute", addFollowUp(next -> next.putAttributes("", "")), Ending.RETRIED));
  }

  @ParameterizedTest
  @MethodSource("listHandlers")
  void testerAndClusterAgree(Handler handler, Ending expectedEnding) throws Exception {
    String key = UUID.randomUUID().toString();
    assertThat(runInCluster(key, handler)).isEqualTo(expectedEnding);

    try (HandlerTester tester = new HandlerTester(handler)) {
      tester.setState(key, copyFromUtf8("old"));
      Throwable failure = catchThrowable(() -> tester.runTask(key, ByteString.EMPTY));

      assertThat(failure == null).isEqualTo(expectedEnding == Ending.COMPLETED);
      assertThat(tester.getLastAttempt().ending()).isEqualTo(expectedEnding);
      assertThat(tester.getState(key)).contains(client.getState(key).getOrThrow().getData());
    }
  }

  /** Python's tester and a server refuse that many groups, whether or not they exist. */
  @Test
  void testerRefusesFollowUpsOfTooManyGroups() throws Exception {
    Completion completion = new Completion();
    for (int index = 0; index <= Limits.MAX_GROUPS_PER_REQUEST; index++) {
      completion.addFollowUp(FollowUp.newBuilder().setQueue("out").setGroup("g" + index).build());
    }
    Handler handler = task -> completion;
    assertThat(runInCluster(UUID.randomUUID().toString(), handler)).isEqualTo(Ending.RETRIED);

    try (HandlerTester tester = new HandlerTester(handler)) {
      assertThat(tester.runTask("key", ByteString.EMPTY).ending())
          .as("the bug is gone; move this case to listHandlers")
          .isEqualTo(Ending.COMPLETED);
    }
    Assumptions.abort("Expected failure: the tester completed what a server refuses");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resultAfterCompleteIsReportedUnlessItWasCommitted(boolean isCommitted) throws Exception {
    Completion result = new Completion().addMessage("out", ByteString.EMPTY);
    Handler handler =
        task -> {
          task.complete(isCommitted ? result : new Completion()).getOrThrow();
          return result;
        };
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    StreamHandler logHandler = new StreamHandler(log, new SimpleFormatter());
    Logger logger = Logger.getLogger(Worker.class.getName());
    logger.addHandler(logHandler);
    try (HandlerTester tester = new HandlerTester(handler)) {
      assertThat(tester.runTask("key", ByteString.EMPTY).ending()).isEqualTo(Ending.COMPLETED);
      assertThat(runInCluster(UUID.randomUUID().toString(), handler)).isEqualTo(Ending.COMPLETED);
    } finally {
      logger.removeHandler(logHandler);
      logHandler.close();
    }
    assertThat(log.toString(UTF_8).lines().filter(line -> line.contains("were dropped")))
        .hasSize(isCommitted ? 0 : 2);
  }

  @Test
  void retryHasTheProgressOfItsOwnMessage() throws Exception {
    try (HandlerTester tester = new HandlerTester(HandlerTesterTest::resumeWork)) {
      for (int index = 0; index < 2; index++) {
        assertThatThrownBy(() -> tester.runTask("key", ByteString.EMPTY)).hasMessage("part 2");
      }
      assertThat(tester.retryMessage().followUps())
          .extracting(followUp -> followUp.getBody().toStringUtf8())
          .containsExactly("attempt 2");
      assertThatThrownBy(tester::retryMessage).hasMessageContaining("no further attempt");
    }
  }

  @Test
  void revokedLeaseCompletesNothing() throws Exception {
    AtomicReference<HandlerTester> reference = new AtomicReference<>();
    Handler handler =
        task -> {
          reference.get().revokeLease();
          return new Completion().setState(StateSource.ofUtf8("new"));
        };
    try (HandlerTester tester = new HandlerTester(handler)) {
      reference.set(tester);
      assertThat(tester.runTask("key", ByteString.EMPTY).ending()).isEqualTo(Ending.RETRIED);
      assertThat(tester.getState("key")).isEmpty();
    }
  }

  private static Ending runInCluster(String key, Handler handler) throws Exception {
    try (Lease lease = client.tryAcquireLease(key, HOUR).getOrThrow()) {
      lease.getCheckpoint().putState(StateSource.ofUtf8("old")).getOrThrow();
    }
    WorkQueue queue = client.getQueue(key);
    queue.enqueueTask(key, ByteString.EMPTY).getOrThrow();
    CountDownLatch start = new CountDownLatch(1);
    Handler observedHandler =
        task -> {
          start.countDown();
          return handler.handleMessage(task);
        };
    Worker worker = Worker.newBuilder(queue, observedHandler).setBackoff(HOUR, HOUR).start();
    start.await();
    worker.close();
    if (queue.listMessages(MessageState.DEAD, 1, "").getOrThrow().getMessagesCount() > 0) {
      return Ending.DEAD;
    }
    return queue.getStatus().getOrThrow().getDelayedCount() > 0 ? Ending.RETRIED : Ending.COMPLETED;
  }

  private static Arguments createCase(String name, Handler handler, Ending ending) {
    return argumentSet(name, handler, ending);
  }

  private static Handler addFollowUp(UnaryOperator<FollowUp.Builder> edit) {
    FollowUp followUp = edit.apply(FollowUp.newBuilder().setQueue("out")).build();
    return task -> new Completion().setState(StateSource.ofUtf8("new")).addFollowUp(followUp);
  }

  private static Completion writeAndRead(ReceivedMessage task) throws Exception {
    Checkpoint checkpoint = task.getCheckpoint();
    checkpoint.deleteState().getOrThrow();
    assertThat(checkpoint.getState().getOrThrow()).isEmpty();
    assertThatThrownBy(() -> checkpoint.putState(StateSource.of(LARGE_DATA), 7).getOrThrow())
        .hasMessageContaining("VERSION_MISMATCH");
    long version = checkpoint.putState(StateSource.of(LARGE_DATA), 0).getOrThrow().getVersion();
    ByteString data = checkpoint.getProgress().getOrThrow().orElseThrow().getData();
    return new Completion().setState(StateSource.of(data.concat(copyFromUtf8("" + version))));
  }

  private static Completion resumeWork(ReceivedMessage task) throws Exception {
    if (task.getCheckpoint().getProgress().getOrThrow().isEmpty()) {
      task.getCheckpoint().putState(StateSource.ofUtf8("part 1")).getOrThrow();
      throw new IOException("part 2");
    }
    return new Completion()
        .addMessage("out", copyFromUtf8("attempt " + task.getDelivery().getAttempt()));
  }
}
