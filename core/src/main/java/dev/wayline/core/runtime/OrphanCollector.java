package dev.wayline.core.runtime;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.ObjectNames.DataName;
import dev.wayline.core.proto.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes the listed objects that a root does not reference. No timer is involved: an object goes
 * only after a commit that neither references it nor lets any later version do so.
 */
final class OrphanCollector {
  private OrphanCollector() {}

  static void collectOrphans(Root root, RootContent content, Call call) {
    List<String> orphans = new ArrayList<>();
    for (String name : call.getCommand().getCollect().getNamesList()) {
      DataName parsed = requireNonNull(ObjectNames.parseDataName(name));
      Digest key = parsed.key();
      if (key == null && !content.space.containsObject(parsed.nonce())) {
        content.epoch = Math.max(content.epoch, parsed.fence() + 1);
        orphans.add(name);
      } else if (key != null
          && root.getMachine().isBlobGarbage(key, parsed.fence(), parsed.nonce())) {
        orphans.add(name);
      }
    }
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
