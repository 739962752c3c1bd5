package dev.wayline.core.group;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.port.CallerScope;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.MemberCounts;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.RowKind;
import java.util.function.Consumer;

/**
 * Checks a restricted caller's prefixes against the queues and keys that a stored group reaches.
 */
final class GroupAccess {
  private final Root root;
  private final FollowUpReader followUpReader;

  GroupAccess(Root root, FollowUpReader followUpReader) {
    this.root = root;
    this.followUpReader = followUpReader;
  }

  /**
   * Finds whether the caller could have created the resident group of {@code call}, whose close or
   * cancel starts its follow-ups. Damaged follow-ups need an unrestricted caller.
   */
  void checkFollowUps(Call call, Consumer<Boolean> onResult) {
    CallerScope scope = CallerScope.fromCommand(call.getCommand());
    Entry row =
        requireNonNull(
            root.getTable()
                .getResident(GroupIds.toRowKey(RowKind.GROUP, call.getCommand().getGroup())));
    boolean isAdmitted =
        followUpReader.tryReadFollowUps(
            row.getPayload(),
            GroupIds.hashName(row.getGroup().getName()).high(),
            followUps -> onResult.accept(coversFollowUps(scope, followUps)),
            failure -> {
              if (failure.getCode() == FailureCode.DATA_CORRUPTED) {
                onResult.accept(false);
              } else {
                call.sendFailure(failure);
              }
            });
    if (!isAdmitted) {
      call.sendFailure(FailureCode.OVERLOADED, "exceeds the server's memory for follow-ups");
    }
  }

  /** Returns whether the caller covers each queue in which the group has messages. */
  boolean coversMessages(Command command) {
    CallerScope scope = CallerScope.fromCommand(command);
    // Below feature level 4, no member has a name.
    return scope.coversQueue("")
        || !root.getFeatureLevel().isActive(FeatureLevel.RELEASE_0_5)
        || root
            .getTable()
            .listResident(GroupIds.toRowKey(RowKind.GROUP_MEMBER, command.getGroup()))
            .stream()
            .map(row -> row.getEntry().getMemberCounts())
            .filter(member -> member.getCounts().getStoredCount() > 0)
            .map(MemberCounts::getMemberName)
            .allMatch(scope::coversQueue);
  }

  private static boolean coversFollowUps(CallerScope scope, ByteString serialized) {
    FollowUps followUps = Envelope.parseVerified(serialized, FollowUps.parser());
    return Iterables.all(
        Iterables.concat(
            followUps.getBatchesList(),
            followUps.getFailureBatchesList(),
            followUps.getCancelBatchesList()),
        batch ->
            scope.coversQueue(batch.getQueue())
                && GroupFollowUps.decodeMessages(batch).stream()
                    .allMatch(
                        message ->
                            (message.getKey().isEmpty() || scope.coversKey(message.getKey()))
                                && (message.getGroup().isEmpty()
                                    || scope.coversQueue(message.getGroup()))));
  }
}
