package dev.wayline.bench.load;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.client.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A job cycle whose dequeue acquires the key, and which ends with one {@code complete}. */
final class TasksAttempt extends JobAttempt {
  private @Nullable PutStateResponse stagedCheckpoint;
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
      stagedCheckpoint = reply.response().getPutState();
      complete.setStagedState(stagedCheckpoint.getStagedState());
    }
    return checkSuccess(reply);
  }

  private boolean completeTask(Renewer renewer) {
    complete
        .setQueue(worker.queue())
        .setReceipt(task.getReceipt())
        .addAllFollowUps(createFollowUps());
    Request request = Request.newBuilder().setComplete(complete).build();
    recordRelease(renewer);
    return checkSuccess(
        timeCall(
            () ->
                stagedCheckpoint == null
                    ? session.runCall(request, List.of(task))
                    : session.runStagedComplete(request, task, stagedCheckpoint.getSha256())));
  }
}
