package dev.wayline.core.index;

import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.policy.PolicyCache;
import dev.wayline.core.policy.RetentionRules;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.KeyPolicies;
import dev.wayline.core.runtime.CommandSender;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Starts the expiry passes and the one-time scan on the shards or index roots of one server. */
public final class IndexMaintenance {
  private static final long TICK_MILLIS = 1000;
  private static final long SCAN_CHECK_MILLIS = 10_000;

  private final Storage storage;
  private final CommandSender sender;
  private final PolicyCache policies;
  private final Predicate<RootId> isOwned;
  private final List<RootId> roots;
  private final Set<RootId> unscannedRoots;
  private Map<KeyPolicy, Long> nextPassMillisByPolicy = Map.of();
  private long nextScanCheckMillis;

  public IndexMaintenance(
      Storage storage,
      Format format,
      CommandSender sender,
      PolicyCache policies,
      Predicate<RootId> isOwned) {
    this.storage = storage;
    this.sender = sender;
    this.policies = policies;
    this.isOwned = isOwned;
    roots = NameRows.listRoots(format);
    unscannedRoots = new LinkedHashSet<>(format.getHasCompleteKeyIndex() ? List.of() : roots);
  }

  public void runTick() {
    storage.loop().schedule(TICK_MILLIS, this::runTick);
    KeyPolicies known = policies.getPolicies();
    if (known != null) {
      long nowMillis = storage.loop().getMonotonicMillis();
      startDuePasses(known, nowMillis);
      if (nowMillis >= nextScanCheckMillis) {
        nextScanCheckMillis = nowMillis + SCAN_CHECK_MILLIS;
        unscannedRoots.stream().filter(isOwned).forEach(this::startScan);
      }
    }
  }

  private void startDuePasses(KeyPolicies known, long nowMillis) {
    Map<KeyPolicy, Long> schedule = new HashMap<>();
    for (KeyPolicy policy : known.getPoliciesList()) {
      long nextPassMillis = nextPassMillisByPolicy.getOrDefault(policy, nowMillis);
      if (policy.getRetentionMs() > 0 && nowMillis >= nextPassMillis) {
        nextPassMillis = nowMillis + RetentionRules.computePassIntervalMillis(policy);
        Command.Builder command = Command.newBuilder().setStartKeyExpiry(policy.getPrefix());
        List<RootId> shards = sender.getShardMap().listShards();
        (shards.isEmpty() ? roots : shards)
            .stream().filter(isOwned).forEach(root -> sender.sendCommand(root, command, _ -> {}));
      }
      schedule.put(policy, nextPassMillis);
    }
    nextPassMillisByPolicy = schedule;
  }

  private void startScan(RootId root) {
    sender.sendCommand(
        root,
        Command.newBuilder().setStartKeyScan(Command.Empty.getDefaultInstance()),
        reply -> {
          if (reply.hasNamePage() && !reply.getNamePage().getIncomplete()) {
            unscannedRoots.remove(root);
          }
        });
  }
}
