package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.StoreRequest;
import dev.wayline.simulator.model.TagKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Kills the writing server at each store write of one task's life, from enqueue to relay. */
final class TaskCrashTest {
  private static final String TASK_QUEUE = "tasks";
  private static final String KEY = "job";
  private static final List<String> DESTINATIONS = List.of("first", "second");

  enum Downtime {
    WRITER_ONLY,
    CLUSTER_BRIEFLY,
    CLUSTER_BEYOND_DEDUPLICATION_WINDOW
  }

  record Case(Layout layout, Downtime downtime, boolean isWriteApplied, int payloadBytes) {}

  static List<Case> listCases() {
    List<Case> cases = new ArrayList<>();
    for (Layout layout : Layout.values()) {
      for (Downtime downtime : Downtime.values()) {
        for (int payloadBytes : List.of(100, 100_000)) {
          cases.add(new Case(layout, downtime, true, payloadBytes));
          cases.add(new Case(layout, downtime, false, payloadBytes));
        }
      }
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void losesAndDuplicatesNothing(Case testCase) {
    int writeIndex = 0;
    while (new Run(testCase, writeIndex).runAndReportCrash()) {
      writeIndex++;
    }
    // At least: enqueue, acquire, claim, complete, result transfer and two relays.
    assertThat(writeIndex).isGreaterThanOrEqualTo(7);
  }

  private static final class Run {
    private final Case testCase;
    private final int crashIndex;
    private final Simulation simulation;
    private final Clients clients;
    private final List<ByteString> followUpBodies = new ArrayList<>();
    private int writeCount;

    Run(Case testCase, int crashIndex) {
      var scenario =
          new Scenario(
              testCase.layout(),
              3,
              2,
              Profile.S3_STANDARD,
              TagKind.MD5,
              true,
              true,
              1 << 20,
              30_000,
              4096,
              64 << 10,
              CoreLimits.forHeap(1 << 30));
      this.testCase = testCase;
      this.crashIndex = crashIndex;
      // One seed for all runs, so that they have the same writes up to the crash.
      this.simulation = new Simulation(new RandomSource(1), scenario, null);
      this.clients = simulation.clients;
    }

    /** Returns false if the protocol ended before the write at {@code crashIndex}. */
    boolean runAndReportCrash() {
      VirtualScheduler scheduler = simulation.scheduler;
      scheduler.runForMillis(10_000);
      simulation.cluster.setStoreRequestFilter(this::filterRequest);
      boolean isConfirmed = runTask();
      scheduler.runForMillis(10_000);
      simulation.cluster.setStoreRequestFilter((_, _) -> true);
      if (testCase.downtime() == Downtime.CLUSTER_BEYOND_DEDUPLICATION_WINDOW) {
        scheduler.runForMillis(FaultInjector.BEYOND_WINDOW_MILLIS);
      }
      if (testCase.downtime() != Downtime.WRITER_ONLY) {
        simulation.cluster.startAllServers();
      }

      // No call touches the task's queue or key until the follow-ups have been collected.
      scheduler.runForMillis(120_000);
      List<ByteString> deliveredBodies = new ArrayList<>();
      for (String queue : DESTINATIONS) {
        deliveredBodies.addAll(simulation.audit.consumeMessages(queue, 2_000));
      }
      Response checkpoint =
          clients.createCall(GetStateRequest.newBuilder().setKey(KEY)).awaitResponse();
      assertThat(deliveredBodies)
          .as("follow-ups after a crash at write %d", crashIndex)
          .isEqualTo(isConfirmed || checkpoint.hasGetState() ? followUpBodies : List.of());
      simulation.finishAudit(
          List.of(KEY), Stream.concat(Stream.of(TASK_QUEUE), DESTINATIONS.stream()).toList());
      return writeCount > crashIndex;
    }

    /** Returns whether the completion was confirmed. It is not retried, which would help. */
    private boolean runTask() {
      EnqueueRequest.Builder enqueue = EnqueueRequest.newBuilder().setQueue(TASK_QUEUE);
      enqueue.addMessagesBuilder().setKey(KEY).setBody(createPayload());
      clients.createCall(enqueue).awaitResponse();
      var dequeue =
          DequeueRequest.newBuilder().setQueue(TASK_QUEUE).setVisibilityMs(5_000).setWaitMs(20_000);
      List<Delivery> tasks =
          clients.createCall(dequeue).awaitResponse().getDequeue().getMessagesList();
      if (tasks.isEmpty()) {
        return false;
      }
      CompleteRequest.Builder complete =
          CompleteRequest.newBuilder()
              .setQueue(TASK_QUEUE)
              .setReceipt(tasks.getFirst().getReceipt())
              .setState(createPayload());
      for (String queue : DESTINATIONS) {
        followUpBodies.add(createPayload());
        complete.addFollowUpsBuilder().setQueue(queue).setBody(followUpBodies.getLast());
      }
      ClientCall call = clients.createCall(complete).withDeliveries(tasks).withRetries(false);
      return call.awaitResponse().hasComplete();
    }

    private boolean filterRequest(ServerProcess writer, StoreRequest request) {
      if (!request.isWrite()
          || request.names().contains(ObjectNames.CLOCKS)
          || writeCount++ != crashIndex) {
        return true;
      }
      writer.kill();
      if (testCase.downtime() != Downtime.WRITER_ONLY) {
        simulation.cluster.killAllServers();
      }
      return testCase.isWriteApplied();
    }

    private ByteString createPayload() {
      return clients.createPayload(testCase.payloadBytes());
    }
  }
}
