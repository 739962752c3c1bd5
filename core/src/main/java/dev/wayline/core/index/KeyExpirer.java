package dev.wayline.core.index;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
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
import dev.wayline.core.runtime.BackgroundJob;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes over the names of one root, and asks each key that may be due to expire. Only the key
 * decides. Each batch first confirms the policies and the clock, so that stale ones remove nothing.
 *
 * <p>The keys that are due are marked, then searched for tasks, and removed if they have none and
 * still have their marks.
 */
final class KeyExpirer extends BackgroundJob {
  private static final Logger logger = LoggerFactory.getLogger(KeyExpirer.class);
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

  /** The keys that have reported being due. A search is costly, so they cover pages of names. */
  private final Map<RowKey, Command.ExpireKey> dueKeys = new LinkedHashMap<>();

  KeyExpirer(Root root, CommandSender sender, PolicyCache policies) {
    super(root.getJobs());
    this.root = root;
    this.sender = sender;
    this.policies = policies;
  }

  @Override
  protected boolean hasWork() {
    return !positions.isEmpty();
  }

  @Override
  protected void startRun() {
    root.getScope().executeTask(this::scanNames);
  }

  void startPass(ByteString prefix) {

    positions.putIfAbsent(NameRows.toRowKey(prefix), NameRows.toRowKey(prefix));
    startIfNeeded();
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
            .filter(
                row -> createCommand(row.getKey(), getHint(row), cached, maxClockMillis) != null)
            .filter(row -> NameRows.isOwned(root, row.getKey()))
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
                (row, onDone) -> visitKey(row, confirmed, startMillis, onDone),
                finish);
          }
        };
    policies.refreshPolicies(root.getLoop(), sender, root.getScope().guardCallback(onPolicies));
  }

  private void visitKey(Row row, Reply confirmed, long startMillis, Runnable onDone) {
    Command.ExpireKey expiry = createCommand(row.getKey(), getHint(row), confirmed);
    if (expiry == null) {
      onDone.run();
      return;
    }
    sendExpiry(
        row.getKey(),
        expiry,
        startMillis,
        reply -> {
          long idleSinceMillis = reply.getExpiryHint().getIdleSinceMs();
          if (idleSinceMillis != 0 && idleSinceMillis <= expiry.getMaxIdleSinceMs()) {
            dueKeys.put(row.getKey(), expiry);
          }
          onDone.run();
        });
  }

  /** The timeout counts from {@code startMillis}, so it bounds the age of the policy as well. */
  private void sendExpiry(
      RowKey name, Command.ExpireKey expiry, long startMillis, Consumer<Reply> callback) {
    String key = toKey(name);
    Command command =
        Command.newBuilder()
            .setRoot(sender.getKeyRoot(key).toRef())
            .setKey(key)
            .setTimeoutMs(Limits.ATTEMPT_TIMEOUT_MILLIS)
            .setExpireKey(expiry)
            .build();
    Consumer<Reply> onReply =
        reply -> {
          if (!reply.hasFailure() && unchangedNames.contains(name)) {
            updateRow(name, reply);
          }
          callback.accept(reply);
        };
    sender.sendCommand(
        command, startMillis, /* isWaitCancelled= */ false, root.getScope().guardCallback(onReply));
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
    if (dueKeys.size() >= MAX_BATCH_COUNT || (next == null && !dueKeys.isEmpty())) {
      int commandCount = 2 * dueKeys.size();
      Removal removal =
          new Removal(
              isSearched ->
                  finishStep(isSearched ? next : null, rowCount + ROWS_PER_COMMAND * commandCount));
      removal.start();
      return;
    }
    RowKey prefix = requireNonNull(positions.pollFirstEntry()).getKey();
    if (next != null) {
      positions.put(prefix, next);
    }
    if (!hasWork()) {
      finishRun();
    } else {
      long delayMillis = root.getCleanupLimiter().allocateDelayMillis(rowCount);
      root.getScope().scheduleTask(Math.max(1, delayMillis), this::scanNames);
    }
  }

  private static String toKey(RowKey name) {
    return NameRows.getName(name).toStringUtf8();
  }

  private static ExpiryHint getHint(Row row) {
    return row.getEntry().getExpiryHint();
  }

  private static Command.@Nullable ExpireKey createCommand(
      RowKey name, ExpiryHint hint, Reply confirmed) {
    return createCommand(name, hint, confirmed.getKeyPolicies(), confirmed.getRetentionClockMs());
  }

  private static Command.@Nullable ExpireKey createCommand(
      RowKey name, ExpiryHint hint, KeyPolicies policies, long clockMillis) {
    KeyPolicy policy = PolicyRules.findPolicy(policies, toKey(name));
    return PolicyRules.mayRemoveKeys(policies, policy, clockMillis)
        ? RetentionRules.createCommand(policy, hint, clockMillis)
        : null;
  }

  /** Takes over the due keys, and removes those without a task. */
  private final class Removal {
    private final Map<RowKey, Command.ExpireKey> commands = new LinkedHashMap<>(dueKeys);
    private final Map<RowKey, Long> markIds = new LinkedHashMap<>();
    private final TaskKeySearch search;

    /** Gets false if the search has failed. */
    private final Consumer<Boolean> onDone;

    Removal(Consumer<Boolean> onDone) {
      this.onDone = onDone;
      List<String> keys = commands.keySet().stream().map(KeyExpirer::toKey).toList();
      search = new TaskKeySearch(root, sender, keys, this::onSearchFailure);
    }

    /** The slow part of the search precedes the marks, because they delay reads. */
    void start() {
      dueKeys.clear();
      unchangedNames.addAll(commands.keySet());
      search.runUnconfirmedRound(
          () ->
              Pipeline.runSteps(
                  commands.keySet(), commands.size(), this::markKey, this::searchMarkedKeys));
    }

    private void markKey(RowKey name, Runnable onMarked) {
      if (search.hasTask(toKey(name))) {
        postponeVisit(name);
        onMarked.run();
        return;
      }
      sendExpiry(
          name,
          requireNonNull(commands.get(name)).toBuilder().setSetsMark(true).build(),
          root.getLoop().getMonotonicMillis(),
          reply -> {
            if (reply.getExpiryMarkId() != 0) {
              markIds.put(name, reply.getExpiryMarkId());
            }
            onMarked.run();
          });
    }

    /** Otherwise every pass would visit the key and scan the queues, until the task has gone. */
    private void postponeVisit(RowKey name) {
      if (unchangedNames.contains(name)) {
        updateRow(name, Reply.newBuilder().setExpiryHint(ExpiryHint.getDefaultInstance()).build());
      }
    }

    private void searchMarkedKeys() {
      if (markIds.isEmpty()) {
        onDone.accept(true);
      } else {
        search.runConfirmedRounds(this::confirmPolicies);
      }
    }

    private void confirmPolicies() {
      long startMillis = root.getLoop().getMonotonicMillis();
      policies.refreshPolicies(
          root.getLoop(),
          sender,
          root.getScope()
              .guardCallback(reply -> endMarks(reply.hasFailure() ? null : reply, startMillis)));
    }

    private void onSearchFailure(Failure failure) {
      logger.warn(
          "{} due keys of {} do not expire, because the search for their tasks failed: {}",
          commands.size(),
          root.getId(),
          failure.getMessage());
      endMarks(null, root.getLoop().getMonotonicMillis());
    }

    /** Without {@code confirmed} policies, no key is removed. */
    private void endMarks(@Nullable Reply confirmed, long startMillis) {
      Pipeline.runSteps(
          markIds.entrySet(),
          commands.size(),
          (mark, onEnded) -> {
            RowKey name = mark.getKey();
            Command.ExpireKey removal =
                confirmed == null || search.hasTask(toKey(name))
                    ? null
                    : createCommand(name, ExpiryHint.getDefaultInstance(), confirmed);
            // No key is due by the default command.
            Command.ExpireKey expiry =
                requireNonNullElse(removal, Command.ExpireKey.getDefaultInstance()).toBuilder()
                    .setMarkId(mark.getValue())
                    .build();
            sendExpiry(name, expiry, startMillis, _ -> onEnded.run());
          },
          () -> onDone.accept(confirmed != null));
    }
  }
}
