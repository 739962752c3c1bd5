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
import java.util.concurrent.CompletableFuture;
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

  private boolean acquireKey() {
    int ttlMillis = generator.workload.job().leaseTtlMillis();
    Request acquire =
        Requests.createAcquire(key, ttlMillis, Requests.LONG_POLL_MILLIS, session.createWaiterId());
    long startMicros = generator.clock.getMicros();
    Reply reply;
    do {
      reply = session.runCall(acquire);
    } while (reply.response().getFailure().getCode() == FailureCode.LEASE_HELD);
    addEvent(new TaskEvent.KeyAcquired(generator.clock.getMicros(), attemptId, startMicros));
    if (!checkSuccess(reply)) {
      return false;
    }
    AcquireResponse grant = reply.response().getAcquire();
    token = grant.getToken();
    state = grant.getState();
    keyRenewer =
        addRenewer(
            ttlMillis,
            callback -> session.startCall(Requests.createRenew(key, grant.getToken()), callback),
            this::setKeyHeldUntil);
    keyRenewer.startRenewing(reply, grant.getValidForMs());
    return true;
  }

  /** Makes one call for each destination queue, all at the same time. */
  private boolean enqueueFollowUps() {
    Map<String, List<ByteString>> bodiesByQueue = new HashMap<>();
    for (FollowUp followUp : createFollowUps()) {
      bodiesByQueue
          .computeIfAbsent(followUp.getQueue(), _ -> new ArrayList<>())
          .add(followUp.getBody());
    }
    return timeCall(
        () -> {
          List<CompletableFuture<Reply>> replies = new ArrayList<>();
          bodiesByQueue.forEach(
              (queue, bodies) -> {
                CompletableFuture<Reply> reply = new CompletableFuture<>();
                replies.add(reply);
                session.startCall(Requests.createEnqueue(queue, bodies), reply::complete);
              });
          boolean hasSucceeded = true;
          for (CompletableFuture<Reply> reply : replies) {
            hasSucceeded &= checkSuccess(reply.join());
          }
          return hasSucceeded;
        });
  }

  private boolean releaseKey() {
    recordRelease(requireNonNull(keyRenewer));
    return checkSuccess(timeCall(() -> session.runCall(Requests.createRelease(key, token))));
  }

  private boolean acknowledgeTask() {
    return checkSuccess(timeCall(() -> worker.reader().acknowledgeMessages(List.of(task))));
  }
}
