package dev.wayline.core.index;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.policy.PolicyCache;
import dev.wayline.core.policy.PolicyRules;
import dev.wayline.core.policy.RetentionRules;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.ExpiryHint;
import dev.wayline.core.proto.KeyPolicies;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.TreeReader;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes over the names of one root, and asks each key that may be due to expire. Only the key
 * decides. Each batch first confirms the policies and the clock, so that stale ones remove nothing.
 */
final class KeyExpirer {
  private static final int SCAN_BYTES = 16 << 10;
  private static final int MAX_BATCH_COUNT = 128;

  /** The cost of a command for the {@link CleanupRateLimiter}, in scanned rows. */
  private static final int ROWS_PER_COMMAND = 20;

  private final Root root;
  private final CommandSender sender;
  private final PolicyCache policies;

  /** Where each open pass continues, by the row key of its prefix. The passes take turns. */
  private final SequencedMap<RowKey, RowKey> positions = new LinkedHashMap<>();

  /**
   * The names of the present batch that have not been added again. An addition belongs to an
   * acquisition that may follow the key's removal, so it keeps its row.
   */
  private final Set<RowKey> unchangedNames = new HashSet<>();

  KeyExpirer(Root root, CommandSender sender, PolicyCache policies) {
    this.root = root;
    this.sender = sender;
    this.policies = policies;
  }

  boolean isRunning() {
    return !positions.isEmpty();
  }

  void startPass(ByteString prefix) {
    if (!isRunning()) {
      root.getScope().executeTask(this::scanNames);
    }
    positions.putIfAbsent(NameRows.toRowKey(prefix), NameRows.toRowKey(prefix));
  }

  void onNameAdded(RowKey name) {
    if (!unchangedNames.isEmpty()) {
      unchangedNames.remove(name);
    }
  }

  private void scanNames() {
    Map.Entry<RowKey, RowKey> pass = requireNonNull(positions.firstEntry());
    root.getTable()
        .readPaged(
            reader -> reader.scanRows(pass.getValue(), pass.getKey().getPrefixEnd(), SCAN_BYTES),
            this::selectBatch,
            _ -> finishStep(null, 0));
  }

  private void selectBatch(TreeReader.RowPage page) {
    KeyPolicies cached =
        requireNonNullElse(policies.getPolicies(), KeyPolicies.getDefaultInstance());
    long maxClockMillis = policies.getMaxClockMillis(root.getLoop());
    List<Row> batch =
        page.rows().stream()
            .filter(row -> createCommand(row, cached, maxClockMillis) != null)
            .limit(MAX_BATCH_COUNT)
            .toList();
    RowKey next =
        batch.size() == MAX_BATCH_COUNT ? batch.getLast().getKey().getSuccessor() : page.next();
    Runnable finish = () -> finishStep(next, page.rows().size() + ROWS_PER_COMMAND * batch.size());
    if (batch.isEmpty()) {
      finish.run();
      return;
    }
    batch.forEach(row -> unchangedNames.add(row.getKey()));
    long startMillis = root.getLoop().getMonotonicMillis();
    Consumer<Reply> onPolicies =
        confirmed -> {
          if (confirmed.hasFailure()) {
            finishStep(null, 0);
          } else {
            Pipeline.runSteps(
                batch,
                MAX_BATCH_COUNT,
                (row, onDone) -> expireKey(row, confirmed, startMillis, onDone),
                finish);
          }
        };
    policies.refreshPolicies(root.getLoop(), sender, root.getScope().guardCallback(onPolicies));
  }

  /** The timeout counts from {@code startMillis}, so it bounds the age of the policy as well. */
  private void expireKey(Row row, Reply confirmed, long startMillis, Runnable onDone) {
    Command.ExpireKey expiry =
        createCommand(row, confirmed.getKeyPolicies(), confirmed.getRetentionClockMs());
    if (expiry == null) {
      onDone.run();
      return;
    }
    String key = NameRows.getName(row.getKey()).toStringUtf8();
    Command command =
        Command.newBuilder()
            .setRoot(sender.getKeyRoot(key).toRef())
            .setKey(key)
            .setTimeoutMs(Limits.ATTEMPT_TIMEOUT_MILLIS)
            .setExpireKey(expiry)
            .build();
    Consumer<Reply> onReply =
        reply -> {
          if (!reply.hasFailure() && unchangedNames.contains(row.getKey())) {
            updateRow(row.getKey(), reply);
          }
          onDone.run();
        };
    sender.sendCommand(command, startMillis, root.getScope().guardCallback(onReply));
  }

  private void updateRow(RowKey name, Reply reply) {
    if (reply.hasExpiryHint()) {
      ExpiryHint.Builder hint = reply.getExpiryHint().toBuilder();
      if (hint.getIdleSinceMs() == 0) {
        hint.setIdleSinceMs(policies.getMaxClockMillis(root.getLoop()));
      }
      root.getTable().overwritePaged(name, Entry.newBuilder().setExpiryHint(hint).build());
    } else if (root.getId().kind() == RootRef.Kind.INDEX) {
      // A shard has removed the name together with its key.
      root.getTable().overwritePaged(name, null);
    }
  }

  private void finishStep(@Nullable RowKey next, int rowCount) {
    if (!unchangedNames.isEmpty()) {
      unchangedNames.clear();
      root.afterCommit(() -> finishStep(next, rowCount));
      return;
    }
    RowKey prefix = requireNonNull(positions.pollFirstEntry()).getKey();
    if (next != null) {
      positions.put(prefix, next);
    }
    if (isRunning()) {
      long delayMillis = root.getCleanupLimiter().allocateDelayMillis(rowCount);
      root.getScope().scheduleTask(Math.max(1, delayMillis), this::scanNames);
    }
  }

  private static Command.@Nullable ExpireKey createCommand(
      Row row, KeyPolicies policies, long clockMillis) {
    KeyPolicy policy =
        PolicyRules.findPolicy(policies, NameRows.getName(row.getKey()).toStringUtf8());
    return PolicyRules.mayRemoveKeys(policies, policy, clockMillis)
        ? RetentionRules.createCommand(policy, row.getEntry().getExpiryHint(), clockMillis)
        : null;
  }
}
