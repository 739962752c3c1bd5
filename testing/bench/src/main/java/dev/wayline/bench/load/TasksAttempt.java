package dev.wayline.bench.load;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.client.Reply;

/** A job cycle whose dequeue acquires the key, and which ends with one {@code complete}. */
final class TasksAttempt extends JobAttempt {
  private String stagedSha256 = "";
  private final CompleteRequest.Builder complete = CompleteRequest.newBuilder();

  TasksAttempt(Worker worker, Delivery task) {
    super(worker, task);
  }

  @Override
  void planSteps(Reply dequeueReply) {
    token = task.getToken();
    Renewer renewer = startExtending(dequeueReply, this::setKeyHeldUntil);
    steps.add(() -> readCheckpoint(task.getState()));
    if (addWorkSteps()) {
      steps.add(this::prepareCheckpoint);
    }
    steps.add(() -> completeTask(renewer));
  }

  private void prepareCheckpoint() {
    ByteString data = createCheckpoint();
    if (data.size() <= Session.MAX_UNSTREAMED_BYTES) {
      complete.setState(data);
      endStep(/* hasSucceeded= */ true);
    } else {
      session.writeState(createPut().setStage(true), data, timeCall(this::endStaging));
    }
  }

  private void endStaging(Reply reply) {
    if (reply.response().hasPutState()) {
      stagedSha256 = reply.response().getPutState().getSha256();
      complete.setStagedState(reply.response().getPutState().getStagedState());
    }
    endStep(checkSuccess(reply));
  }

  private void completeTask(Renewer renewer) {
    complete.addAllFollowUps(createFollowUps());
    recordRelease(renewer);
    worker.reader().completeTask(complete, task, stagedSha256, timeStep());
  }
}
