package dev.wayline.client;

import dev.wayline.api.v1.FollowUp;

/** The group that a follow-up of a {@link Completion} joins. */
public final class FollowUpGroup {
  /** The group of the completed task, if it has one. */
  public static final FollowUpGroup INHERITED = new FollowUpGroup(FollowUp.newBuilder());

  /** No group waits for the follow-up. */
  public static final FollowUpGroup NO_GROUP =
      new FollowUpGroup(FollowUp.newBuilder().setNoGroup(true));

  private final FollowUp template;

  private FollowUpGroup(FollowUp.Builder template) {
    this.template = template.build();
  }

  /** Returns the group named {@code group}, which must be open or the task's own. */
  public static FollowUpGroup of(String group) {
    if (group.isEmpty()) {
      throw new IllegalArgumentException("group is empty; use INHERITED or NO_GROUP");
    }
    return new FollowUpGroup(FollowUp.newBuilder().setGroup(group));
  }

  FollowUp.Builder newFollowUp() {
    return template.toBuilder();
  }
}
