package dev.wayline.core.index;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyScan;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.TreeReader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one-time scan for the keys that were created before feature level 2. A shard reads its own
 * rows. An index root lists its share of the store's prefixes, and asks each key's root for its
 * name.
 */
final class KeyScanner {
  private static final Logger logger = LoggerFactory.getLogger(KeyScanner.class);
  private static final RowKey ROW_KEY = RowKind.KEY_SCAN.toKey();
  private static final int SCAN_BYTES = 64 << 10;
  private static final int CONCURRENCY = 32;
  private static final int MAX_LIST_ATTEMPT_COUNT = 10;

  /** Outlasts the 35 s in which an isolated server learns of the level, and a listing's lag. */
  private static final long LISTING_DELAY_MILLIS = 60_000;

  private final Root root;
  private final CommandSender sender;
  private final Consumer<ByteString> addName;
  private boolean isRunning;

  KeyScanner(Root root, CommandSender sender, Consumer<ByteString> addName) {
    this.root = root;
    this.sender = sender;
    this.addName = addName;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Starts or resumes the scan, and returns false if it is complete. */
  boolean startIfIncomplete() {
    if (root.getFormat().getHasCompleteKeyIndex() || getProgress().getIsComplete()) {
      return false;
    }
    if (!isRunning && root.getId().kind() == RootRef.Kind.SHARD) {
      root.getScope().executeTask(this::scanShard);
    } else if (!isRunning) {
      root.getScope().scheduleTask(LISTING_DELAY_MILLIS, () -> listKeyRoots(null));
    }
    isRunning = true;
    return true;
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
            _ -> isRunning = false);
  }

  private void listKeyRoots(@Nullable String pageToken) {
    String prefix =
        ObjectNames.getKeyRootPrefix(getPrefixIndex(getProgress().getListedPrefixCount()));
    root.getStorage()
        .store()
        .listObjects(
            prefix,
            pageToken,
            (result, request) -> {
              if (result instanceof ObjectStore.Page page) {
                root.getScope().runTask(() -> readNames(page));
              } else if (request.getResultCount() < MAX_LIST_ATTEMPT_COUNT) {
                return false;
              } else {
                logger.warn("The scan for older keys cannot list {}: {}", prefix, result);
                isRunning = false;
              }
              return true;
            });
  }

  private void readNames(ObjectStore.Page page) {
    Pipeline.runSteps(
        page.objects(),
        CONCURRENCY,
        (object, onDone) -> readName(ObjectNames.parseRootName(object.name()), 0, onDone),
        () -> {
          if (page.nextPageToken() != null) {
            root.afterCommit(() -> listKeyRoots(page.nextPageToken()));
            return;
          }
          int listedCount = getProgress().getListedPrefixCount() + 1;
          saveProgress(
              KeyScan.newBuilder()
                  .setListedPrefixCount(listedCount)
                  .setIsComplete(getPrefixIndex(listedCount) >= ObjectNames.PREFIX_COUNT),
              () -> listKeyRoots(null));
        });
  }

  /** Skips a damaged root, whose name cannot be known. */
  private void readName(@Nullable RootId keyRoot, int failureCount, Runnable onDone) {
    if (keyRoot == null) {
      onDone.run();
      return;
    }
    Consumer<Reply> onReply =
        reply -> {
          if (Failures.isRetryable(reply.getFailure().getCode())) {
            Backoff.scheduleRetry(
                root.getLoop(), failureCount, () -> readName(keyRoot, failureCount + 1, onDone));
          } else {
            reply.getNamePage().getNamesList().forEach(addName);
            onDone.run();
          }
        };
    sender.sendCommand(
        keyRoot,
        Command.newBuilder().setGetKeyName(Command.Empty.getDefaultInstance()),
        root.getScope().guardCallback(onReply));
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
    root.afterCommit(progress.getIsComplete() ? () -> isRunning = false : nextStep);
  }
}
