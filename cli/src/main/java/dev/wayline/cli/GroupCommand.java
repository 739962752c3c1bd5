package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.api.v1.CancelGroupRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
    description = "Creates, watches, closes and cancels groups of messages.")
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
