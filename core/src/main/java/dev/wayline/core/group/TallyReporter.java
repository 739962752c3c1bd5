package dev.wayline.core.group;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.GroupTally;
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

/** Sends one root's committed tallies to their homes, with one open command for each home. */
final class TallyReporter {
  /** The pause after a report, in which a busy member's changes accumulate. */
  private static final long PAUSE_MILLIS = 100;

  private static final int MAX_TALLIES_PER_REPORT = 1000;

  private final Root root;
  private final CommandSender sender;
  private final Listener listener;

  /** A home has an entry from the start of a report until a pause ends without new tallies. */
  private final Map<RootId, Map<RowKey, GroupTally>> unreportedByHome = new HashMap<>(0);

  /** Is told when a home has committed a tally. */
  interface Listener {
    void onReported(GroupTally tally, boolean hasGroupEnded);
  }

  TallyReporter(Root root, CommandSender sender, Listener listener) {
    this.root = root;
    this.sender = sender;
    this.listener = listener;
  }

  boolean isReporting() {
    return !unreportedByHome.isEmpty();
  }

  void reportTally(RootId home, RowKey key, GroupTally tally) {
    if (!unreportedByHome.containsKey(home)) {
      root.getScope().executeTask(() -> sendReport(home, 0));
    }
    unreportedByHome.computeIfAbsent(home, _ -> new LinkedHashMap<>()).put(key, tally);
  }

  private void sendReport(RootId home, int failureCount) {
    Map<RowKey, GroupTally> unreported = requireNonNull(unreportedByHome.get(home));
    if (unreported.isEmpty()) {
      unreportedByHome.remove(home);
      return;
    }
    ImmutableMap<RowKey, GroupTally> sent =
        ImmutableMap.copyOf(Iterables.limit(unreported.entrySet(), MAX_TALLIES_PER_REPORT));
    sent.keySet().forEach(unreported::remove);
    Consumer<Reply> onReply =
        reply -> {
          if (reply.hasFailure()) {
            sent.forEach(unreported::putIfAbsent);
            Backoff.scheduleRetry(
                root.getLoop(),
                failureCount + 2,
                () -> root.getScope().runTask(() -> sendReport(home, failureCount + 1)));
            return;
          }
          Set<Long> endedNonces = new HashSet<>(reply.getEndedGroupNoncesList());
          sent.values()
              .forEach(tally -> listener.onReported(tally, endedNonces.contains(tally.getNonce())));
          root.getScope().scheduleTask(PAUSE_MILLIS, () -> sendReport(home, 0));
        };
    sender.sendCommand(
        home,
        Command.newBuilder()
            .setReportTallies(Command.Tallies.newBuilder().addAllTallies(sent.values())),
        root.getScope().guardCallback(onReply));
  }
}
