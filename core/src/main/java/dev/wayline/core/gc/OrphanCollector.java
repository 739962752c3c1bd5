package dev.wayline.core.gc;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.async.Pipeline;
import dev.wayline.core.key.KeyRow;
import dev.wayline.core.key.KeyRules;
import dev.wayline.core.objectstore.Digests.Digest;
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
    List<String> orphans = new ArrayList<>();
    Pipeline.runSteps(
        call.getCommand().getCollect().getNamesList(),
        CONCURRENCY,
        (name, onDone) ->
            checkObject(
                root,
                requireNonNull(ObjectNames.parseDataName(name)),
                isOrphan -> {
                  if (isOrphan) {
                    orphans.add(name);
                  }
                  onDone.run();
                }),
        () -> deleteAfterCommit(root, call, orphans));
  }

  private static void checkObject(Root root, DataName name, Consumer<Boolean> callback) {
    Digest key = name.key();
    if (key == null) {
      callback.accept(root.getStager().tryFenceOrphan(name.fence(), name.nonce()));
    } else {
      KeyRow.loadWithHistory(
          root,
          KeyRow.toRowKey(key),
          "",
          row -> callback.accept(isBlobGarbage(row, name)),
          _ -> callback.accept(false));
    }
  }

  private static boolean isBlobGarbage(KeyRow key, DataName name) {
    boolean isInHistory =
        key.getHistory().stream()
            .anyMatch(version -> version.getKey().getValue().getBlob().getNonce() == name.nonce());
    return !isInHistory && KeyRules.isBlobGarbage(key.getState(), name.fence(), name.nonce());
  }

  private static void deleteAfterCommit(Root root, Call call, List<String> orphans) {
    if (orphans.isEmpty() && root.getId().isSingleKey()) {
      // Keeping an object is safe on a stale version, and the next sweep loads the key again.
      call.sendReply(Reply.getDefaultInstance());
      return;
    }
    root.confirmReply(
        call,
        () -> {
          orphans.forEach(root.getStorage().deleter()::deleteObject);
          call.sendReply(Reply.getDefaultInstance());
        });
  }
}
