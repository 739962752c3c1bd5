package dev.wayline.core.frontend;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.CancelGroupRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GetGroupRequest;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.RedriveGroupRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.async.Join;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.group.GroupIds;
import dev.wayline.core.group.GroupRules;
import dev.wayline.core.group.QueueMasks;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.CallerScope;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.MessagePriority;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.queue.storage.MessageTraits;
import dev.wayline.core.runtime.Outcomes;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The public operations on groups. */
final class GroupOperations {
  private static final Command.Empty EMPTY = Command.Empty.getDefaultInstance();

  private static final ImmutableList<Integer> BATCH_FIELD_NUMBERS =
      ImmutableList.of(
          FollowUps.BATCHES_FIELD_NUMBER,
          FollowUps.FAILURE_BATCHES_FIELD_NUMBER,
          FollowUps.CANCEL_BATCHES_FIELD_NUMBER);

  private final QueueDirectory directory;
  private final RequestFingerprints fingerprints;

  GroupOperations(QueueDirectory directory, RequestFingerprints fingerprints) {
    this.fingerprints = fingerprints;
    this.directory = directory;
  }

  void createGroup(ClientRequest clientRequest, CreateGroupRequest request) {
    String group = request.getGroup();
    identifyRequest(clientRequest, group, request.getRequestId(), request.getFirstAttempt());
    FollowUpEncoder encoder =
        new FollowUpEncoder(clientRequest, "follow_ups", request.getFollowUpsList());
    List<FollowUpEncoder> encoders =
        List.of(
            encoder,
            FollowUpEncoder.createForUnfinishedGroup(
                clientRequest, "failure_follow_ups", request.getFailureFollowUpsList()),
            FollowUpEncoder.createForUnfinishedGroup(
                clientRequest, "cancel_follow_ups", request.getCancelFollowUpsList()));
    List<NewMessage> messages =
        encoders.stream().flatMap(each -> each.getMessages().stream()).toList();
    if (messages.size() > request.getFollowUpsCount()) {
      // The lists share one row, and so the limits of one batch.
      Validation.checkMessages("follow-ups of all kinds", messages);
    }
    // A stored group can have the fingerprint of the request with its default priorities.
    Command.CreateGroup.Builder create =
        Command.CreateGroup.newBuilder()
            .addAllHeldGroups(encoder.getGroups())
            .setHasFailureBatches(request.getFailureFollowUpsCount() > 0)
            .setFailureQueueMask(
                request.getFailureFollowUpsList().stream()
                    .mapToLong(followUp -> QueueMasks.createMask(followUp.getQueue()))
                    .reduce(0, (first, second) -> first | second))
            .setHasCancelBatches(request.getCancelFollowUpsCount() > 0)
            .setFingerprint(computeFingerprint(omitDefaultPriorities(request)))
            .setAlternativeFingerprint(computeFingerprint(request));
    Join.<FollowUpEncoder, ByteString>runAll(
        encoders,
        (each, onEncoded, _) ->
            each.encodeFollowUps(
                directory, BATCH_FIELD_NUMBERS.get(encoders.indexOf(each)), onEncoded),
        lists -> {
          sendCommand(
              clientRequest,
              Command.newBuilder()
                  .setGroup(group)
                  .setCreateGroup(create.setFollowUps(Payloads.concatenateParts(lists))),
              Response.Builder::setCreateGroup,
              refusal ->
                  refusal.getRefusal() == FailureCode.INVALID_ARGUMENT
                      ? describeRefusal(
                          refusal, group, "exists with other follow_ups; use a new name")
                      : GroupRules.describeRefusal(refusal, encoder.getGroups()));
        },
        clientRequest::sendFailure);
  }

  private int computeFingerprint(CreateGroupRequest request) {
    return fingerprints.computeFingerprint(Request.newBuilder().setCreateGroup(request).build());
  }

  private static CreateGroupRequest omitDefaultPriorities(CreateGroupRequest request) {
    CreateGroupRequest.Builder normalized = request.toBuilder();
    for (FollowUp.Builder followUp :
        Iterables.concat(
            normalized.getFollowUpsBuilderList(),
            normalized.getFailureFollowUpsBuilderList(),
            normalized.getCancelFollowUpsBuilderList())) {
      if (MessageTraits.PRIORITIES_BY_NAME.get(followUp.getPriority()) == MessagePriority.NORMAL) {
        followUp.clearPriority();
      }
    }
    return normalized.build();
  }

  void getGroup(ClientRequest clientRequest, GetGroupRequest request) {
    Validation.checkGroup(request.getGroup());
    sendToExisting(
        clientRequest,
        Command.newBuilder().setGroup(request.getGroup()).setGetGroup(EMPTY),
        Response.Builder::setGetGroup);
  }

  void closeGroup(ClientRequest clientRequest, CloseGroupRequest request) {
    identifyRequest(
        clientRequest, request.getGroup(), request.getRequestId(), request.getFirstAttempt());
    changeGroup(
        clientRequest,
        Command.newBuilder().setGroup(request.getGroup()).setCloseGroup(EMPTY),
        Response.Builder::setCloseGroup);
  }

  void cancelGroup(ClientRequest clientRequest, CancelGroupRequest request) {
    identifyRequest(
        clientRequest, request.getGroup(), request.getRequestId(), request.getFirstAttempt());
    changeGroup(
        clientRequest,
        Command.newBuilder().setGroup(request.getGroup()).setCancelGroup(EMPTY),
        Response.Builder::setCancelGroup);
  }

  void redriveGroup(ClientRequest clientRequest, RedriveGroupRequest request) {
    identifyRequest(
        clientRequest, request.getGroup(), request.getRequestId(), request.getFirstAttempt());
    clientRequest.requireLevel4("RedriveGroup");
    changeGroup(
        clientRequest,
        Command.newBuilder().setGroup(request.getGroup()).setRedriveGroup(EMPTY),
        Response.Builder::setRedriveGroup);
  }

  private static void identifyRequest(
      ClientRequest clientRequest, String group, String requestId, boolean isFirstAttempt) {
    clientRequest.identifyRequest(
        "group/" + Validation.checkGroup(group), requestId, isFirstAttempt);
  }

  private void changeGroup(
      ClientRequest clientRequest,
      Command.Builder command,
      BiFunction<Response.Builder, GroupStatus, Response.Builder> setter) {
    CallerScope scope = clientRequest.getScope();
    Runnable send = () -> sendToExisting(clientRequest, scope.addToCommand(command), setter);
    if (command.hasCloseGroup() || scope.coversQueue("")) {
      send.run();
      return;
    }
    // After a read's round, the group's root knows each queue that has its messages.
    RootId root = GroupIds.getGroupRoot(directory.getFormat(), command.getGroup());
    Command.Builder read = Command.newBuilder().setGroup(command.getGroup()).setGetGroup(EMPTY);
    clientRequest.sendPrepared(
        clientRequest.prepareCommand(root, read, 0).clearRequest().build(),
        reply -> {
          // Damaged follow-ups fail a read only after its round.
          if (reply.hasFailure() && reply.getFailure().getCode() != FailureCode.DATA_CORRUPTED) {
            clientRequest.sendFailure(reply.getFailure());
          } else {
            send.run();
          }
        });
  }

  private void sendToExisting(
      ClientRequest clientRequest,
      Command.Builder command,
      BiFunction<Response.Builder, GroupStatus, Response.Builder> setter) {
    sendCommand(
        clientRequest,
        command,
        setter,
        refusal ->
            describeRefusal(
                refusal,
                command.getGroup(),
                switch (refusal.getRefusal()) {
                  case NOT_FOUND -> "does not exist";
                  case PERMISSION_DENIED ->
                      "has messages or follow-ups outside the bearer token's prefixes; use a token that covers them";
                  default -> "has finished, so it cannot be cancelled";
                }));
  }

  private void sendCommand(
      ClientRequest clientRequest,
      Command.Builder command,
      BiFunction<Response.Builder, GroupStatus, Response.Builder> setter,
      Function<Outcome, Failure> toFailure) {
    clientRequest.sendCommand(
        GroupIds.getGroupRoot(directory.getFormat(), command.getGroup()),
        command,
        clientRequest.onSuccess(
            reply -> {
              if (Outcomes.isRefusal(reply.getOutcome())) {
                clientRequest.sendFailure(toFailure.apply(reply.getOutcome()));
              } else {
                clientRequest.sendResponse(
                    setter.apply(Response.newBuilder(), reply.getGroupStatus()));
              }
            }));
  }

  static Failure describeRefusal(Outcome refusal, String group, String predicate) {
    return Failures.create(refusal.getRefusal(), "The group \"" + group + "\" " + predicate);
  }
}
