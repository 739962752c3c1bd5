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

  private boolean prepareCheckpoint() {
    ByteString data = createCheckpoint();
    if (data.size() <= Session.MAX_UNSTREAMED_BYTES) {
      complete.setState(data);
      return true;
    }
    Reply reply = timeCall(() -> session.writeState(createPut().setStage(true), data));
    if (reply.response().hasPutState()) {
      stagedSha256 = reply.response().getPutState().getSha256();
      complete.setStagedState(reply.response().getPutState().getStagedState());
    }
    return checkSuccess(reply);
  }

  private boolean completeTask(Renewer renewer) {
    complete.addAllFollowUps(createFollowUps());
    recordRelease(renewer);
    return checkSuccess(timeCall(() -> worker.reader().completeTask(complete, task, stagedSha256)));
  }
}
