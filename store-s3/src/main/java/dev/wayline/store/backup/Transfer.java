package dev.wayline.store.backup;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.proto.BackupManifest;
import dev.wayline.core.proto.BackupPart;
import dev.wayline.store.FutureStore;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The two stores of a backup or a restore, and the budgets that bound its memory. */
final class Transfer {
  /** The roots of one part run concurrently, within the budgets. */
  static final int MAX_PART_ROOT_COUNT = 1000;

  private static final int COPY_CONCURRENCY = 256;

  /** A shared root's rows are handled in batches of about this size. */
  static final int BATCH_BYTES = 4 << 20;

  final BlockingStore source;
  final BlockingStore target;
  final Progress progress;
  private final Budget copiedBytes = new Budget(128 << 20);
  private final Budget scannedBytes = new Budget(512 << 20);

  Transfer(FutureStore source, FutureStore target, Progress progress) {
    this.source = new BlockingStore(source);
    this.target = new BlockingStore(target);
    this.progress = progress;
  }

  void writeObject(String name, ByteString body) {
    target.createObject(name, body);
    progress.writtenBytes.add(body.size());
  }

  void copyObject(String sourceName, String targetName, long expectedBytes) {
    copiedBytes.runStep(
        expectedBytes,
        () ->
            writeObject(
                targetName,
                source.readObject(
                    sourceName,
                    null,
                    body -> {
                      Envelope.decodeObject(body);
                      return body;
                    })));
  }

  /** Verifies every row of {@code root}, and copies each object that it references. */
  void copyReferences(StoredRoot root) {
    Parallel.runAll(
        root.listReferences().entrySet(),
        COPY_CONCURRENCY,
        object -> copyObject(object.getKey(), object.getKey(), object.getValue()));
  }

  /** Runs {@code step} once there is memory for a scan of {@code stored}. */
  void visitRoot(BackupPart.Root stored, Consumer<StoredRoot> step) {
    StoredRoot root = StoredRoot.decodeRoot(stored, source);
    scannedBytes.runStep(
        root.estimateScanBytes() + (root.id().isSingleKey() ? 0 : BATCH_BYTES),
        () -> step.accept(root));
    progress.rootCount.increment();
  }

  /**
   * Replaces the target's {@code format} object, which keeps servers and other commands away.
   *
   * @param update receives null if there is none, and throws to refuse the target
   */
  void updateManifest(Function<@Nullable BackupManifest, BackupManifest> update) {
    var _ =
        target.updateObject(
            ObjectNames.FORMAT,
            body ->
                Envelope.encodeObject(
                    Envelope.Kind.BACKUP,
                    update.apply(
                        body == null
                            ? null
                            : decodeManifest(
                                body, "The destination holds a bucket; choose an empty prefix"))));
  }

  static BackupManifest decodeManifest(ByteString body, String refusal) {
    try {
      if (Envelope.decodeObject(body).kind() != Envelope.Kind.BACKUP) {
        throw new BackupException(refusal);
      }
      return Envelope.decodeObject(body, Envelope.Kind.BACKUP, BackupManifest.parser());
    } catch (CorruptObjectException e) {
      throw new BackupException(ObjectNames.FORMAT, e);
    }
  }
}
