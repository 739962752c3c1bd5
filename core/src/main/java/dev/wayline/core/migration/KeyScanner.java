package dev.wayline.core.migration;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.index.NameRows;
import dev.wayline.core.index.NameScan;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyScan;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.runtime.BackgroundJob;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.TreeReader;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The scan for the keys from before 0.3.0, and for those whose names a recovery has lost. A shard
 * reads its own rows. An index root lists its share of the store's prefixes, and asks each key's
 * root for its name.
 *
 * <p>A listing can lag by any time. So the scan first writes an empty key root under each prefix,
 * its <em>existence marker</em>, and repeats a listing that lacks it.
 */
public final class KeyScanner extends BackgroundJob implements NameScan {
  private static final Logger logger = LoggerFactory.getLogger(KeyScanner.class);
  private static final RowKey ROW_KEY = RowKind.KEY_SCAN.toKey();
  private static final int SCAN_BYTES = 64 << 10;
  private static final int CONCURRENCY = 32;
  private static final int MAX_LIST_ATTEMPT_COUNT = 10;

  /** Outlasts the 35 s in which an isolated server of 0.2.0 learns of the migration. */
  private static final long EXISTENCE_MARKER_DELAY_MILLIS = 40_000;

  /** Outlasts the usual lag of a listing. It doubles with each repetition. */
  private static final long LISTING_DELAY_MILLIS = 20_000;

  private static final int MAX_DOUBLING_COUNT = 8;

  private final Root root;
  private final CommandSender sender;
  private final Consumer<ByteString> addName;

  /**
   * By their prefixes: the existence markers that no listing with only readable roots has had yet.
   */
  private final NavigableMap<Integer, RootId> existenceMarkers = new TreeMap<>();

  public KeyScanner(Root root, CommandSender sender, Consumer<ByteString> addName) {
    super(root.getJobs());
    this.root = root;
    this.sender = sender;
    this.addName = addName;
  }

  @Override
  public boolean startIfIncomplete() {
    startIfNeeded();
    return hasWork();
  }

  @Override
  protected boolean hasWork() {
    // A shard beyond the format's count gets keys only together with their names.
    return !root.getFormat().getHasCompleteKeyIndex()
        && root.getId().getBaseRoot(root.getFormat().getShardCount()).equals(root.getId())
        && !getProgress().getIsComplete();
  }

  @Override
  protected void startRun() {
    if (root.getId().kind() == RootRef.Kind.SHARD) {
      root.getScope().executeTask(this::scanShard);
    } else {
      root.getScope().scheduleTask(EXISTENCE_MARKER_DELAY_MILLIS, this::writeExistenceMarkers);
    }
  }

  private void scanShard() {
    RowKey prefix = RowKind.KEY.toKey();
    RowKey start = Comparators.max(prefix, RowKey.copyOf(getProgress().getNextRowKey()));
    Consumer<TreeReader.RowPage> onRows =
        page -> {
          RowKey end = requireNonNullElse(page.next(), prefix.getPrefixEnd());
          // A key moves between the two trees, so one task reads the range in both.
          for (Row row : Iterables.concat(page.rows(), root.getTable().listResident(prefix))) {
            if (!row.getKey().isBefore(start) && row.getKey().isBefore(end)) {
              addName.accept(row.getEntry().getKey().getNameBytes());
            }
          }
          saveProgress(
              KeyScan.newBuilder()
                  .setNextRowKey(end.toByteString())
                  .setIsComplete(page.next() == null),
              this::scanShard);
        };
    root.getTable()
        .readPaged(
            reader -> reader.scanRows(start, prefix.getPrefixEnd(), SCAN_BYTES),
            onRows,
            _ -> finishRun());
  }

  private void writeExistenceMarkers() {
    for (int count = getProgress().getListedPrefixCount();
        getPrefixIndex(count) < ObjectNames.PREFIX_COUNT;
        count++) {
      existenceMarkers.put(count, drawKeyRoot(getPrefix(count)));
    }
    Pipeline.runSteps(
        List.copyOf(existenceMarkers.values()),
        CONCURRENCY,
        (existenceMarker, onDone) ->
            sendUntilAnswered(
                existenceMarker,
                Command.newBuilder().setConfirm(Command.Empty.getDefaultInstance()),
                0,
                _ -> onDone.run()),
        () -> scheduleListings(0));
  }

  private RootId drawKeyRoot(String prefix) {
    RootId keyRoot;
    do {
      keyRoot = new RootId(RootRef.Kind.KEY, root.getLoop().getRandom().nextLong(), 0, 0);
    } while (!ObjectNames.getRootName(keyRoot).startsWith(prefix));
    return keyRoot;
  }

  private void scheduleListings(int repetitionCount) {
    Runnable listPrefixes =
        () ->
            Pipeline.runSteps(
                List.copyOf(existenceMarkers.keySet()),
                1,
                (number, onDone) -> new PrefixListing(number, onDone).listPage(null),
                () -> {
                  if (!existenceMarkers.isEmpty()) {
                    scheduleListings(repetitionCount + 1);
                  }
                });
    root.getScope()
        .scheduleTask(
            LISTING_DELAY_MILLIS << Math.min(repetitionCount, MAX_DOUBLING_COUNT), listPrefixes);
  }

  private void sendUntilAnswered(
      RootId keyRoot, Command.Builder command, int failureCount, Consumer<Reply> callback) {
    Consumer<Reply> onReply =
        reply -> {
          if (Failures.isRetryable(reply.getFailure().getCode())) {
            Backoff.scheduleRetry(
                root.getLoop(),
                failureCount,
                () -> sendUntilAnswered(keyRoot, command, failureCount + 1, callback));
          } else {
            callback.accept(reply);
          }
        };
    sender.sendCommand(keyRoot, command, root.getScope().guardCallback(onReply));
  }

  private String getPrefix(int listedCount) {
    return ObjectNames.getKeyRootPrefix(getPrefixIndex(listedCount));
  }

  private int getPrefixIndex(int listedCount) {
    return root.getId().index() + listedCount * NameRows.INDEX_ROOT_COUNT;
  }

  private KeyScan getProgress() {
    Entry entry = root.getTable().getResident(ROW_KEY);
    return entry == null ? KeyScan.getDefaultInstance() : entry.getKeyScan();
  }

  /** Continues after a commit, which paces the scan and bounds its uncommitted rows. */
  private void saveProgress(KeyScan.Builder progress, Runnable nextStep) {
    root.getTable().putResident(ROW_KEY, Entry.newBuilder().setKeyScan(progress).build());
    root.afterCommit(progress.getIsComplete() ? this::finishRun : nextStep);
  }

  /** One attempt to add the names of all key roots under one prefix. */
  private final class PrefixListing {
    private final int number;
    private final Runnable onDone;
    private boolean hasExistenceMarker;
    private @Nullable String problem;

    PrefixListing(int number, Runnable onDone) {
      this.number = number;
      this.onDone = onDone;
    }

    void listPage(@Nullable String pageToken) {
      root.getStorage()
          .store()
          .listObjects(
              getPrefix(number),
              pageToken,
              (result, request) -> {
                if (result instanceof ObjectStore.Page page) {
                  root.getScope().runTask(() -> readNames(page));
                } else if (request.getResultCount() < MAX_LIST_ATTEMPT_COUNT) {
                  return false;
                } else {
                  problem = result.toString();
                  root.getScope().runTask(this::finishListing);
                }
                return true;
              });
    }

    private void readNames(ObjectStore.Page page) {
      Pipeline.runSteps(
          page.objects(),
          CONCURRENCY,
          (object, onRead) -> readName(ObjectNames.parseRootName(object.name()), onRead),
          () -> {
            if (page.nextPageToken() == null) {
              finishListing();
            } else {
              root.afterCommit(() -> listPage(page.nextPageToken()));
            }
          });
    }

    private void readName(@Nullable RootId keyRoot, Runnable onRead) {
      boolean isExistenceMarker = keyRoot != null && keyRoot.equals(existenceMarkers.get(number));
      hasExistenceMarker |= isExistenceMarker;
      if (keyRoot == null || isExistenceMarker) {
        onRead.run();
        return;
      }
      sendUntilAnswered(
          keyRoot,
          Command.newBuilder().setGetKeyName(Command.Empty.getDefaultInstance()),
          0,
          reply -> {
            problem = reply.hasFailure() ? reply.getFailure().getMessage() : problem;
            reply.getNamePage().getNamesList().forEach(addName);
            onRead.run();
          });
    }

    private void finishListing() {
      if (problem != null || !hasExistenceMarker) {
        logger.warn(
            "The scan for older keys will repeat {}: {}",
            getPrefix(number),
            requireNonNullElse(problem, "the store's listing lacks a recent object"));
        root.afterCommit(onDone);
        return;
      }
      existenceMarkers.remove(number);
      int listedCount = existenceMarkers.isEmpty() ? number + 1 : existenceMarkers.firstKey();
      saveProgress(
          KeyScan.newBuilder()
              .setListedPrefixCount(listedCount)
              .setIsComplete(existenceMarkers.isEmpty()),
          onDone);
    }
  }
}
