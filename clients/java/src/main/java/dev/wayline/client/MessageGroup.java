package dev.wayline.client;

import dev.wayline.api.v1.CancelGroupRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.DescribeGroupRequest;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GetGroupRequest;
import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.RedriveGroupRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.List;

/**
 * A named set of messages, in any queues, that ends as a whole. A message or a follow-up joins it
 * by its {@code group} field, and the follow-ups of its tasks by default. Thread-safe.
 */
public final class MessageGroup {
  private final WaylineClient client;
  private final String name;

  MessageGroup(WaylineClient client, String name) {
    this.client = client;
    this.name = name;
  }

  public String getName() {
    return name;
  }

  /**
   * Creates the group. Once it is closed and each of its messages is done or skipped, {@code
   * followUps} are enqueued exactly once. A repeat with the same follow-ups only returns the
   * status.
   */
  public Outcome<GroupStatus> create(List<FollowUp> followUps) throws InterruptedException {
    return create(followUps, List.of(), List.of());
  }

  /**
   * Creates a group that enqueues {@code failureFollowUps} if it fails, and {@code cancelFollowUps}
   * if it is cancelled. Those get the attributes {@code wayline.group}, {@code wayline.state} and
   * {@code wayline.reason}.
   */
  public Outcome<GroupStatus> create(
      List<FollowUp> followUps, List<FollowUp> failureFollowUps, List<FollowUp> cancelFollowUps)
      throws InterruptedException {
    CreateGroupRequest.Builder request =
        CreateGroupRequest.newBuilder()
            .setGroup(name)
            .addAllFollowUps(followUps)
            .addAllFailureFollowUps(failureFollowUps)
            .addAllCancelFollowUps(cancelFollowUps);
    return client
        .call(Request.newBuilder().setCreateGroup(request).build())
        .map(Response::getCreateGroup);
  }

  /** Returns the state and the message counts. */
  public Outcome<GroupStatus> getStatus() throws InterruptedException {
    GetGroupRequest.Builder request = GetGroupRequest.newBuilder().setGroup(name);
    return client
        .call(Request.newBuilder().setGetGroup(request).build())
        .map(Response::getGetGroup);
  }

  /** Returns the status, the times, each queue's counts, and what the group waits for. */
  public Outcome<GroupDescription> describe() throws InterruptedException {
    DescribeGroupRequest.Builder request = DescribeGroupRequest.newBuilder().setGroup(name);
    return client
        .call(Request.newBuilder().setDescribeGroup(request).build())
        .map(Response::getDescribeGroup);
  }

  /**
   * Makes the group's dead letters ready again, in all queues. The status counts them as pending.
   */
  public Outcome<GroupStatus> redrive() throws InterruptedException {
    RedriveGroupRequest.Builder request = RedriveGroupRequest.newBuilder().setGroup(name);
    return client
        .call(Request.newBuilder().setRedriveGroup(request).build())
        .map(Response::getRedriveGroup);
  }

  /** Afterwards the group accepts only the follow-ups of its own tasks. */
  public Outcome<GroupStatus> close() throws InterruptedException {
    CloseGroupRequest.Builder request = CloseGroupRequest.newBuilder().setGroup(name);
    return client
        .call(Request.newBuilder().setCloseGroup(request).build())
        .map(Response::getCloseGroup);
  }

  /**
   * Afterwards no message of the group is delivered, and the groups that wait for it fail. Refused
   * with {@code GROUP_CLOSED} if it has finished.
   */
  public Outcome<GroupStatus> cancel() throws InterruptedException {
    CancelGroupRequest.Builder request = CancelGroupRequest.newBuilder().setGroup(name);
    return client
        .call(Request.newBuilder().setCancelGroup(request).build())
        .map(Response::getCancelGroup);
  }
}
