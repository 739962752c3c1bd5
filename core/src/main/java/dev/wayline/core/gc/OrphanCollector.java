package dev.wayline.core.gc;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.async.Pipeline;
import dev.wayline.core.key.KeyRow;
import dev.wayline.core.key.KeyRules;
import dev.wayline.core.objectstore.Deleter;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.ObjectNames.DataName;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Root;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Deletes the listed objects that a root does not reference. No timer is involved: an object goes
 * only after a commit that neither references it nor lets any later version do so.
 */
public final class OrphanCollector {
  private static final int CONCURRENCY = 16;

  private OrphanCollector() {}

  public static void collectOrphans(Root root, Call call) {
    List<Runnable> deletions = new ArrayList<>();
    Pipeline.runSteps(
        call.getCommand().getCollect().getNamesList(),
        CONCURRENCY,
        (name, onDone) -> checkObject(root, name, deletions, onDone),
        () -> deleteAfterCommit(root, call, deletions));
  }

  /** Adds to {@code deletions} if {@code objectName} is an orphan. */
  private static void checkObject(
      Root root, String objectName, List<Runnable> deletions, Runnable onDone) {
    DataName name = requireNonNull(ObjectNames.parseDataName(objectName));
    Deleter deleter = root.getStorage().deleter();
    Digest key = name.key();
    if (key == null) {
      if (root.getStager().tryFenceOrphan(name.fence(), name.nonce())) {
        deletions.add(() -> deleter.deleteObject(objectName));
      }
      onDone.run();
      return;
    }
    if (!KeyRanges.containsHash(root.getKeyRange(), key.high())) {
      onDone.run();
      return;
    }
    Consumer<KeyRow> onLoaded =
        row -> {
          if (!isInHistory(row, name)) {
            if (KeyRules.isBlobGarbage(row.getState(), name.fence(), name.nonce())) {
              deletions.add(() -> deleter.deleteObject(objectName));
            } else if (KeyRules.isBlobSuperseded(
                row.getState(), name.fence(), name.nonce(), name.writeSequence())) {
              deletions.add(() -> deleter.deleteChunk(objectName));
            }
          }
          onDone.run();
        };
    KeyRow.loadWithHistory(root, KeyRow.toRowKey(key), "", onLoaded, _ -> onDone.run());
  }

  private static boolean isInHistory(KeyRow key, DataName name) {
    return key.getHistory().stream()
        .anyMatch(version -> version.getKey().getValue().getBlob().getNonce() == name.nonce());
  }

  private static void deleteAfterCommit(Root root, Call call, List<Runnable> deletions) {
    if (deletions.isEmpty() && root.getId().isSingleKey()) {
      // Keeping an object is safe on a stale version, and the next sweep loads the key again.
      call.sendReply(Reply.getDefaultInstance());
      return;
    }
    root.confirmReply(
        call,
        () -> {
          deletions.forEach(Runnable::run);
          call.sendReply(Reply.getDefaultInstance());
        });
  }
}
