package dev.wayline.core.group;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.MemberCounts;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.RowKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Sends one root's committed count records to their group roots, with one open command for each
 * group root.
 */
final class GroupCountsReporter {
  /** The pause after a report, in which a busy member's changes accumulate. */
  private static final long PAUSE_MILLIS = 100;

  private static final int MAX_COUNTS_PER_REPORT = 1000;

  private final Root root;
  private final CommandSender sender;
  private final Listener listener;

  /**
   * A group root has an entry from the start of a report until a pause ends without new count
   * records.
   */
  private final Map<RootId, Map<RowKey, MemberCounts>> unreportedByGroupRoot = new HashMap<>(0);

  /** Is told when a group root has committed a count record. */
  interface Listener {
    void onReported(MemberCounts memberCounts, boolean hasGroupEnded);
  }

  GroupCountsReporter(Root root, CommandSender sender, Listener listener) {
    this.root = root;
    this.sender = sender;
    this.listener = listener;
  }

  boolean isReporting() {
    return !unreportedByGroupRoot.isEmpty();
  }

  void reportCounts(RootId groupRoot, RowKey key, MemberCounts memberCounts) {
    if (!unreportedByGroupRoot.containsKey(groupRoot)) {
      root.getScope().executeTask(() -> sendReport(groupRoot, 0));
    }
    unreportedByGroupRoot
        .computeIfAbsent(groupRoot, _ -> new LinkedHashMap<>())
        .put(key, memberCounts);
  }

  private void sendReport(RootId groupRoot, int failureCount) {
    Map<RowKey, MemberCounts> unreported = requireNonNull(unreportedByGroupRoot.get(groupRoot));
    if (unreported.isEmpty()) {
      unreportedByGroupRoot.remove(groupRoot);
      return;
    }
    ImmutableMap<RowKey, MemberCounts> sent =
        ImmutableMap.copyOf(Iterables.limit(unreported.entrySet(), MAX_COUNTS_PER_REPORT));
    sent.keySet().forEach(unreported::remove);
    Consumer<Reply> onReply =
        reply -> {
          if (reply.hasFailure()) {
            sent.forEach(unreported::putIfAbsent);
            Backoff.scheduleRetry(
                root.getLoop(),
                failureCount + 2,
                () -> root.getScope().runTask(() -> sendReport(groupRoot, failureCount + 1)));
            return;
          }
          Set<Long> endedNonces = new HashSet<>(reply.getEndedGroupNoncesList());
          sent.values()
              .forEach(
                  memberCounts ->
                      listener.onReported(
                          memberCounts, endedNonces.contains(memberCounts.getNonce())));
          root.getScope().scheduleTask(PAUSE_MILLIS, () -> sendReport(groupRoot, 0));
        };
    sender.sendCommand(
        groupRoot,
        Command.newBuilder()
            .setReportCounts(
                Command.MemberCountsList.newBuilder().addAllMemberCounts(sent.values())),
        root.getScope().guardCallback(onReply));
  }
}
