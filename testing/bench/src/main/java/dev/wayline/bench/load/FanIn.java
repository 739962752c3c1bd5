package dev.wayline.bench.load;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.GetGroupRequest;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.bench.group.Supervisor;
import dev.wayline.bench.measure.IntervalCounters;
import dev.wayline.bench.measure.Measurements;
import dev.wayline.bench.measure.Window;
import dev.wayline.client.ExchangeClient;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * The group that all tasks of a run join under {@code --group}, and the timing of its follow-up.
 */
public final class FanIn implements AutoCloseable {
  private static final int FOLLOW_UP_TIMEOUT_SECONDS = 30;

  private final Generator generator;
  private final ExchangeClient client;
  private final Session session;
  private final StopSignal stop = new StopSignal();
  private final BlockingQueue<Long> deliveryTimesMicros = new LinkedBlockingQueue<>();
  private final List<Thread> consumers = new ArrayList<>();

  /** Creates the group. Every generator must call this, and then {@link #addFigures}. */
  public FanIn(Generator generator, List<String> endpoints, IntervalCounters counters) {
    this.generator = generator;
    client =
        new ExchangeClient(
            generator
                .credentials
                .createClientOptions(endpoints)
                .setEventLoops(generator.eventLoops)
                .build());
    session =
        new Session(generator, new Measurements(Window.EMPTY, counters), client, Protocol.GRPC);
    if (generator.group.isCoordinator()) {
      var creation = CreateGroupRequest.newBuilder().setGroup(getName());
      creation
          .addFollowUpsBuilder()
          .setQueue(getName())
          .setBody(generator.createMessage(Payloads.UNSCHEDULED, new SplittableRandom(0)));
      runCall(Request.newBuilder().setCreateGroup(creation));
    }
    generator.group.awaitBarrier();
  }

  /** Names the group, and the queue of its follow-up. */
  String getName() {
    return generator.topology.namePrefix() + "fan-in";
  }

  /** Call this once every task is enqueued. */
  void closeGroup() {
    if (generator.group.isCoordinator()) {
      consumers.add(generator.supervisor.startVirtualThread(this::consumeFollowUps));
      runCall(
          Request.newBuilder().setCloseGroup(CloseGroupRequest.newBuilder().setGroup(getName())));
    }
  }

  /** Waits for the follow-up, and fails if it does not arrive. The checker reports a second one. */
  public void addFigures(ObjectNode report) throws InterruptedException {
    long lastCompletionMicros =
        generator
            .group
            .gatherFrames(Longs.toByteArray(generator.lastCompletionMicros.get()))
            .stream()
            .mapToLong(Longs::fromByteArray)
            .max()
            .orElseThrow();
    if (generator.group.isCoordinator()) {
      Long deliveryMicros = deliveryTimesMicros.poll(FOLLOW_UP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      GroupStatus status =
          runCall(
                  Request.newBuilder()
                      .setGetGroup(GetGroupRequest.newBuilder().setGroup(getName())))
              .getGetGroup();
      if (deliveryMicros == null || deliveryMicros < lastCompletionMicros) {
        throw new IllegalStateException(
            "The group's follow-up is missing, or preceded a completion: " + status);
      }
      report.put("group_done_count", status.getDoneCount());
      report.put("group_follow_up_ms", (deliveryMicros - lastCompletionMicros) / 1000);
    }
  }

  @Override
  public void close() {
    stop.raiseSignal();
    Supervisor.joinThreads(consumers);
    client.close();
  }

  private void consumeFollowUps() {
    QueueReader reader =
        new QueueReader(
            generator,
            session,
            new Topology.QueueSpec(getName(), 0),
            0,
            1,
            /* isWorker= */ false,
            stop);
    session.awaitEnd(
        onEnd ->
            reader.consumeBatches(
                (batch, onHandled) -> {
                  deliveryTimesMicros.add(generator.clock.getMicros());
                  reader.acknowledgeBatch(batch, onHandled);
                },
                onEnd));
  }

  @CanIgnoreReturnValue
  private Response runCall(Request.Builder request) {
    Response response = session.runCall(request.build()).response();
    checkState(
        !response.hasFailure(), "%s failed: %s", request.getOperationCase(), response.getFailure());
    return response;
  }
}
