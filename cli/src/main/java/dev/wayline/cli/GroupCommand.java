package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.CancelGroupRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.ListGroupsRequest;
import dev.wayline.api.v1.ListGroupsResponse;
import dev.wayline.api.v1.RedriveGroupRequest;
import dev.wayline.api.v1.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wayline group} commands. */
@Command(
    name = "group",
    addMethodSubcommands = false,
    description = "Creates, lists, watches, closes and cancels groups of messages.")
final class GroupCommand extends ClientCommand {
  @Command(
      name = "create",
      description = "Creates a group. A repeat with the same follow-ups changes nothing.")
  void createGroup(
      @Parameters(paramLabel = "GROUP") String group,
      @Option(
              names = "--follow-ups",
              paramLabel = "FILE",
              description =
                  "Enqueued once the group has finished. JSON Lines as for `queue complete`.")
          @Nullable Path followUpsFile,
      @Option(
              names = "--failure-follow-ups",
              paramLabel = "FILE",
              description = "Enqueued instead if the group fails.")
          @Nullable Path failureFollowUpsFile,
      @Option(
              names = "--cancel-follow-ups",
              paramLabel = "FILE",
              description = "Enqueued instead if the group is cancelled.")
          @Nullable Path cancelFollowUpsFile,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    checkArgument(
        Stream.of(followUpsFile, failureFollowUpsFile, cancelFollowUpsFile)
                .filter(Input.STANDARD_INPUT::equals)
                .count()
            <= 1,
        "only one of --follow-ups, --failure-follow-ups and --cancel-follow-ups can read standard input");
    CreateGroupRequest.Builder request =
        CreateGroupRequest.newBuilder()
            .setGroup(group)
            .addAllFollowUps(readFollowUps("--follow-ups", followUpsFile))
            .addAllFailureFollowUps(readFollowUps("--failure-follow-ups", failureFollowUpsFile))
            .addAllCancelFollowUps(readFollowUps("--cancel-follow-ups", cancelFollowUpsFile))
            .setRequestId(requestId.value);
    GroupStatus status = sendRequest(Request.newBuilder().setCreateGroup(request)).getCreateGroup();
    printResult(status);
    if (!status.getReason().isEmpty()) {
      getErrors()
          .println(
              Output.escapeControls(
                  "wayline: the group \"%s\" exists and cannot finish; a rerun needs a new name. %s"
                      .formatted(group, status.getReason())));
    }
  }

  private static List<FollowUp> readFollowUps(String option, @Nullable Path file)
      throws IOException {
    if (file == null) {
      return List.of();
    }
    List<FollowUp> followUps = MessageFile.readFollowUps(file);
    Input.checkStreamNotEmpty(
        file, followUps.size(), "omit " + option + " for a group without any");
    return followUps;
  }

  @Command(name = "get", description = "Prints a group's state and message counts.")
  void getGroup(@Parameters(paramLabel = "GROUP") String group)
      throws IOException, InterruptedException {
    printResult(getClient().getGroup(group).getStatus().getOrThrow());
  }

  @Command(
      name = "describe",
      description = "Prints a group's times, its counts for each queue, and what it waits for.")
  void describeGroup(@Parameters(paramLabel = "GROUP") String group)
      throws IOException, InterruptedException {
    GroupDescription description = getClient().getGroup(group).describe().getOrThrow();
    printResult(description, () -> GroupText.formatDescription(description));
  }

  @Command(
      name = "list",
      description =
          "Lists the groups that start with PREFIX. With --json, prints a line for each page.")
  void listGroups(
      @Parameters(paramLabel = "PREFIX", defaultValue = "") String prefix,
      @Option(
              names = "--state",
              paramLabel = "STATES",
              description = "Any of open, closed, finished, failed and cancelled, with commas.")
          Optional<String> states,
      @Option(
              names = "--older-than",
              paramLabel = "DURATION",
              converter = DurationConverter.RetentionConverter.class,
              description = "Only groups that were created at least this long ago.")
          @Nullable Duration minAge,
      @Option(
              names = "--newer-than",
              paramLabel = "DURATION",
              converter = DurationConverter.RetentionConverter.class,
              description = "Only groups that were created at most this long ago.")
          @Nullable Duration maxAge)
      throws IOException, InterruptedException {
    checkArgument(!states.equals(Optional.of("")), "--state is empty; omit it to list every state");
    ListGroupsRequest.Builder request =
        ListGroupsRequest.newBuilder()
            .setPrefix(prefix)
            .setState(states.orElse(""))
            .setMinAgeMs(minAge == null ? 0 : minAge.toMillis())
            .setPageSize(Limits.MAX_GROUP_PAGE_SIZE);
    if (maxAge != null) {
      request.setMaxAgeMs(maxAge.toMillis());
    }
    List<GroupDescription> rows = new ArrayList<>();
    do {
      ListGroupsResponse page = getClient().listGroups(request.build()).getOrThrow();
      request.setPageToken(page.getNextPageToken());
      rows.addAll(page.getGroupsList());
      if (json || rows.size() >= Limits.MAX_GROUP_PAGE_SIZE || page.getNextPageToken().isEmpty()) {
        printResult(page, () -> GroupText.formatGroups(rows));
        rows.clear();
      }
    } while (!request.getPageToken().isEmpty());
  }

  @Command(
      name = "redrive",
      description = "Makes a group's dead letters ready again, in all queues.")
  void redriveGroup(@Parameters(paramLabel = "GROUP") String group, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    RedriveGroupRequest.Builder request =
        RedriveGroupRequest.newBuilder().setGroup(group).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setRedriveGroup(request)).getRedriveGroup());
  }

  @Command(
      name = "close",
      description = "Lets a group finish. Only its own tasks' follow-ups can still join it.")
  void closeGroup(@Parameters(paramLabel = "GROUP") String group, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    CloseGroupRequest.Builder request =
        CloseGroupRequest.newBuilder().setGroup(group).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setCloseGroup(request)).getCloseGroup());
  }

  @Command(
      name = "cancel",
      description = "Removes a group's waiting messages, and fails the groups that wait for it.")
  void cancelGroup(@Parameters(paramLabel = "GROUP") String group, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    CancelGroupRequest.Builder request =
        CancelGroupRequest.newBuilder().setGroup(group).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setCancelGroup(request)).getCancelGroup());
  }
}
