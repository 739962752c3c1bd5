package dev.wayline.bench.load;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.State;
import dev.wayline.bench.measure.TaskEvent;
import dev.wayline.client.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A job cycle with a call of its own for each step. */
final class StepsAttempt extends JobAttempt {
  private State state = State.getDefaultInstance();
  private @Nullable Renewer keyRenewer;

  StepsAttempt(Worker worker, Delivery task) {
    super(worker, task);
  }

  @Override
  void planSteps(Reply dequeueReply) {
    startExtending(
        dequeueReply,
        micros -> addEvent(new TaskEvent.TaskHidden(generator.clock.getMicros(), taskId, micros)));
    steps.add(this::acquireKey);
    steps.add(() -> readCheckpoint(state));
    if (addWorkSteps()) {
      steps.add(this::writeCheckpoint);
    }
    steps.add(this::enqueueFollowUps);
    steps.add(this::releaseKey);
    steps.add(this::acknowledgeTask);
  }

  private void acquireKey() {
    int ttlMillis = generator.workload.job().leaseTtlMillis();
    Request acquire =
        Requests.createAcquire(key, ttlMillis, Requests.LONG_POLL_MILLIS, session.createWaiterId());
    sendAcquire(acquire, generator.clock.getMicros());
  }

  private void sendAcquire(Request acquire, long startMicros) {
    session.startCall(
        acquire,
        reply -> {
          if (reply.response().getFailure().getCode() == FailureCode.LEASE_HELD) {
            sendAcquire(acquire, startMicros);
            return;
          }
          addEvent(new TaskEvent.KeyAcquired(generator.clock.getMicros(), attemptId, startMicros));
          if (reply.response().hasAcquire()) {
            holdKey(reply, acquire.getAcquire().getTtlMs());
          }
          endStep(checkSuccess(reply));
        });
  }

  private void holdKey(Reply reply, int ttlMillis) {
    AcquireResponse grant = reply.response().getAcquire();
    token = grant.getToken();
    state = grant.getState();
    keyRenewer =
        addRenewer(
            ttlMillis,
            callback -> session.startCall(Requests.createRenew(key, grant.getToken()), callback),
            this::setKeyHeldUntil);
    keyRenewer.startRenewing(reply, grant.getValidForMs());
  }

  /** Makes one call for each destination queue, all at the same time. */
  private void enqueueFollowUps() {
    Map<String, List<ByteString>> bodiesByQueue = new HashMap<>();
    for (FollowUp followUp : createFollowUps()) {
      bodiesByQueue
          .computeIfAbsent(followUp.getQueue(), _ -> new ArrayList<>())
          .add(followUp.getBody());
    }
    if (bodiesByQueue.isEmpty()) {
      endStep(/* hasSucceeded= */ true);
      return;
    }
    Consumer<Boolean> onReplies = timeCall(this::endStep);
    List<Boolean> successes = new ArrayList<>();
    bodiesByQueue.forEach(
        (queue, bodies) ->
            session.startCall(
                Requests.createEnqueue(queue, bodies),
                reply -> {
                  successes.add(checkSuccess(reply));
                  if (successes.size() == bodiesByQueue.size()) {
                    onReplies.accept(!successes.contains(false));
                  }
                }));
  }

  private void releaseKey() {
    recordRelease(requireNonNull(keyRenewer));
    session.startCall(Requests.createRelease(key, token), timeStep());
  }

  private void acknowledgeTask() {
    worker.reader().acknowledgeMessages(List.of(task), timeStep());
  }
}
