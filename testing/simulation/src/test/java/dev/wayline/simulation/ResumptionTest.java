package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.port.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestReporter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Work is at most 3 s late after a change of owner or an exception, whatever its visibility. */
@ParameterizedClass
@EnumSource(Layout.class)
final class ResumptionTest {
  private static final long MAX_DELAY_MILLIS = 3_000;
  private static final long MAX_DELAY_WITHOUT_GRACE_MILLIS = 1_500;
  private static final int VISIBILITY_MILLIS = 60_000;
  private static final String SINK_QUEUE = "sink";

  private final ScriptedCluster script;

  /** When each undelivered task or follow-up was first sent. */
  private final Map<ByteString, Long> sendMillisByBody = new HashMap<>();

  private final Map<String, Long> maxDelayMillisByQueue = new TreeMap<>();

  enum Stop {
    CRASH,
    GRACEFUL_STOP,
    CRASH_AND_IMMEDIATE_RESTART
  }

  ResumptionTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  /** One of the servers owns the partition, and each owns a third of the keys. */
  @ParameterizedTest
  @MethodSource("listStops")
  void tasksAndFollowUpsContinueWhenAServerStops(
      int serverIndex, Stop stop, TestReporter reporter) {
    script.cluster.getBucket().disableChecks();
    for (int index = 0; index < 200; index++) {
      script.startConsumer(newDequeue(QUEUE), this::completeTask);
    }
    for (int index = 0; index < 10; index++) {
      script.startConsumer(
          newDequeue(SINK_QUEUE).setMaxMessages(100),
          deliveries -> {
            recordDelays(SINK_QUEUE, deliveries);
            return script.createAck(SINK_QUEUE, deliveries);
          });
    }
    ServerProcess server = script.cluster.getProcesses().get(serverIndex);
    script.scheduler.scheduleMillis(3_000, () -> stopServer(server, stop));

    for (int index = 0; index < 1_200; index++) {
      NewMessage task = script.createMessage("key" + index);
      sendMillisByBody.put(task.getBody(), script.scheduler.getMillis());
      script.createEnqueue(QUEUE, List.of(task)).start(_ -> {});
      script.scheduler.runForMillis(5);
    }
    script.measureMillisUntil(sendMillisByBody::isEmpty);

    reporter.publishEntry("max_delay_ms", maxDelayMillisByQueue.toString());
    assertThat(maxDelayMillisByQueue.values())
        .hasSize(2)
        .allMatch(millis -> millis < MAX_DELAY_MILLIS);
    script.scheduler.runForMillis(1_000);
    script.clients.checkFinalHistory();
  }

  /** The last server has its roots over 3 s before the deadline, so no grace period applies. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliveriesExpireOnTimeWhenServersAreAdded(boolean areTasks, TestReporter reporter) {
    long delayMillis =
        measureExpiryDelay(
            areTasks,
            () -> {
              for (int index = 1; index <= 5; index++) {
                String address = "added" + index + ":1";
                script.scheduler.scheduleMillis(
                    8_000L * index, () -> script.cluster.startServer(address));
              }
            });

    reporter.publishEntry("delay_ms", Long.toString(delayMillis));
    assertThat(delayMillis).isLessThan(MAX_DELAY_WITHOUT_GRACE_MILLIS);
  }

  /** A move gives holders 3 s, which end 1 s after the deadline. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliveriesExpireOnTimeWhenTheirRootsHaveJustMoved(boolean areTasks, TestReporter reporter) {
    long delayMillis =
        measureExpiryDelay(
            areTasks,
            () -> {
              for (ServerProcess server : script.cluster.getProcesses().subList(0, 2)) {
                script.scheduler.scheduleMillis(
                    VISIBILITY_MILLIS - 2_000, () -> stopServer(server, Stop.GRACEFUL_STOP));
              }
              script.cluster.restrictClientsTo(
                  script.cluster.getProcesses().getLast().getAddress());
            });

    reporter.publishEntry("delay_ms", Long.toString(delayMillis));
    assertThat(delayMillis).isLessThan(MAX_DELAY_MILLIS);
  }

  @Test
  void rootRecoversFromAnExceptionInPrepareCommit(TestReporter reporter) {
    List<ByteString> bodies = script.startConsumer();
    script.scheduler.runForMillis(1_000);
    AtomicBoolean isInjected = new AtomicBoolean();
    for (ServerProcess server : script.cluster.getProcesses()) {
      server.setClockReadListener(
          () -> {
            if (StackWalker.getInstance()
                    .walk(
                        frames ->
                            frames.anyMatch(frame -> frame.getMethodName().equals("prepareCommit")))
                && !isInjected.getAndSet(true)) {
              throw new TaskFaults.InjectedException();
            }
          });
    }
    NewMessage message = script.createMessage("");
    script.createEnqueue(QUEUE, List.of(message)).start(_ -> {});

    long delayMillis = script.measureMillisUntil(() -> !bodies.isEmpty());

    reporter.publishEntry("delay_ms", Long.toString(delayMillis));
    assertThat(isInjected).isTrue();
    assertThat(delayMillis).isLessThan(MAX_DELAY_MILLIS);
    script.scheduler.runForMillis(5_000);
    assertThat(bodies).containsExactly(message.getBody());
  }

  static Stream<Arguments> listStops() {
    return Arrays.stream(Stop.values())
        .flatMap(stop -> Stream.of(0, 1, 2).map(index -> Arguments.of(index, stop)));
  }

  /** Returns how long after their deadline the last of 20 deliveries is delivered again. */
  private long measureExpiryDelay(boolean areTasks, Runnable scheduleMoves) {
    script.enqueueMessages(
        IntStream.range(0, 20).mapToObj(index -> areTasks ? "key" + index : "").toList());
    var dequeue = newDequeue(QUEUE).setMaxMessages(20).setVisibilityMs(VISIBILITY_MILLIS);
    assertThat(script.dequeueMessages(dequeue)).hasSize(20);
    scheduleMoves.run();
    List<Delivery> redeliveries = new ArrayList<>();
    script.startConsumer(
        dequeue,
        deliveries -> {
          redeliveries.addAll(deliveries);
          return script.createAck(QUEUE, deliveries);
        });
    return script.measureMillisUntil(() -> redeliveries.size() == 20) - VISIBILITY_MILLIS;
  }

  private void stopServer(ServerProcess server, Stop stop) {
    switch (stop) {
      case CRASH -> server.kill();
      case GRACEFUL_STOP -> server.getNode().leaveCluster(server::kill);
      case CRASH_AND_IMMEDIATE_RESTART -> {
        server.kill();
        script.cluster.startAllServers();
      }
    }
  }

  private ClientCall completeTask(List<Delivery> tasks) {
    recordDelays(QUEUE, tasks);
    ByteString followUp = script.clients.createPayload(100);
    sendMillisByBody.put(followUp, script.scheduler.getMillis());
    return script.createComplete(tasks.getFirst(), SINK_QUEUE, followUp);
  }

  private void recordDelays(String queue, List<Delivery> deliveries) {
    for (Delivery delivery : deliveries) {
      long sendMillis = requireNonNull(sendMillisByBody.remove(delivery.getBody()));
      maxDelayMillisByQueue.merge(queue, script.scheduler.getMillis() - sendMillis, Math::max);
    }
  }
}
