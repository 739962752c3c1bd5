package dev.wayline.cli;

import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.GroupQueueCounts;
import dev.wayline.api.v1.ListedMessage;
import java.time.Instant;
import java.util.List;

/** Formats groups for a terminal. */
final class GroupText {
  private GroupText() {}

  static String formatGroups(List<GroupDescription> groups) {
    return Output.formatTable(
        List.of("GROUP", "STATE", "AGE", "PENDING", "DONE", "DEAD", "REMOVED", "SKIPPED"),
        groups,
        group ->
            List.of(
                group.getStatus().getGroup(),
                group.getStatus().getState(),
                group.hasAgeMs() ? ClusterCommand.formatMillis(group.getAgeMs()) : "",
                group.getStatus().getPendingCount(),
                group.getStatus().getDoneCount(),
                group.getStatus().getDeadCount(),
                group.getStatus().getRemovedCount(),
                group.getStatus().getSkippedCount()));
  }

  static String formatDescription(GroupDescription group) {
    StringBuilder text =
        new StringBuilder(Output.formatFields(group.getStatus()))
            .append(formatTime("created", group.getCreatedTimeMs()))
            .append(formatTime("closed", group.getClosedTimeMs()))
            .append(formatTime("ended", group.getEndedTimeMs()));
    if (group.hasAgeMs()) {
      text.append("age: ").append(ClusterCommand.formatMillis(group.getAgeMs())).append('\n');
    }
    for (String name : group.getAwaitedGroupsList()) {
      text.append("awaited_group: ").append(Output.escapeControls(name)).append('\n');
    }
    if (group.getQueuesCount() > 0) {
      text.append('\n').append(formatQueues(group.getQueuesList()));
    }
    if (group.getAwaitedMessagesCount() > 0) {
      text.append("\nSome of the messages that it waits for:\n")
          .append(formatMessages(group.getAwaitedMessagesList()));
    }
    return text.toString();
  }

  private static String formatTime(String label, long epochMillis) {
    return epochMillis == 0 ? "" : label + ": " + Instant.ofEpochMilli(epochMillis) + "\n";
  }

  private static String formatQueues(List<GroupQueueCounts> queues) {
    return Output.formatTable(
        List.of("QUEUE", "PENDING", "DONE", "DEAD", "REMOVED", "SKIPPED"),
        queues,
        queue ->
            List.of(
                queue.getQueue(),
                queue.getPendingCount(),
                queue.getDoneCount(),
                queue.getDeadCount(),
                queue.getRemovedCount(),
                queue.getSkippedCount()));
  }

  private static String formatMessages(List<ListedMessage> messages) {
    return Output.formatTable(
        List.of(
            "QUEUE", "MESSAGE_ID", "STATE", "KEY", "ATTEMPT", "WORKER", "RAN_FOR", "LAST_ERROR"),
        messages,
        message ->
            List.of(
                message.getQueue(),
                message.getMessageId(),
                message.getState(),
                message.getKey(),
                message.getAttempt(),
                MessageLister.getNewestAttempt(message).getOwner(),
                MessageLister.formatDuration(MessageLister.getNewestAttempt(message)),
                MessageLister.formatError(message.getLastError())));
  }
}
