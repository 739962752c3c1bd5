package dev.wayline.cli;

import dev.wayline.api.v1.CancelGroupRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.Request;
import java.io.IOException;
import java.nio.file.Path;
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
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    CreateGroupRequest.Builder request =
        CreateGroupRequest.newBuilder().setGroup(group).setRequestId(requestId.value);
    if (followUpsFile != null) {
      request.addAllFollowUps(MessageFile.readFollowUps(followUpsFile));
      Input.checkStreamNotEmpty(
          followUpsFile, request.getFollowUpsCount(), "omit --follow-ups for a group without any");
    }
    printResult(sendRequest(Request.newBuilder().setCreateGroup(request)).getCreateGroup());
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
      description = "Removes a group's waiting messages, and drops its follow-ups.")
  void cancelGroup(@Parameters(paramLabel = "GROUP") String group, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    CancelGroupRequest.Builder request =
        CancelGroupRequest.newBuilder().setGroup(group).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setCancelGroup(request)).getCancelGroup());
  }
}
