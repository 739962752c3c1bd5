package dev.wayline.client;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FollowUp;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a task commits atomically when it completes: a checkpoint and follow-ups, both optional. */
public final class Completion {
  final List<FollowUp> followUps = new ArrayList<>();
  @Nullable StateSource state;

  /** Sets the key's new state, of any size. Without one, the state stays as it is. */
  public Completion setState(StateSource state) {
    this.state = state;
    return this;
  }

  /** Adds a follow-up without a key, in the group of the completed task. */
  public Completion addMessage(String queue, ByteString body) {
    return addMessage(queue, body, FollowUpGroup.INHERITED);
  }

  /** Adds a follow-up without a key. */
  public Completion addMessage(String queue, ByteString body, FollowUpGroup group) {
    return addFollowUp(group.newFollowUp().setQueue(queue).setBody(body).build());
  }

  /** Adds a follow-up whose delivery acquires {@code key}, in the group of the completed task. */
  public Completion addTask(String queue, String key, ByteString body) {
    return addTask(queue, key, body, FollowUpGroup.INHERITED);
  }

  /** Adds a follow-up whose delivery acquires {@code key}. */
  public Completion addTask(String queue, String key, ByteString body, FollowUpGroup group) {
    return addFollowUp(
        group
            .newFollowUp()
            .setQueue(queue)
            .setKey(WorkQueue.checkTaskKey(key))
            .setBody(body)
            .build());
  }

  public Completion addFollowUp(FollowUp followUp) {
    followUps.add(followUp);
    return this;
  }

  boolean isEmpty() {
    return state == null && followUps.isEmpty();
  }
}
