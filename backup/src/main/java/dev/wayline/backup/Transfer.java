package dev.wayline.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.proto.BackupManifest;
import dev.wayline.core.proto.BackupPart;
import dev.wayline.transport.FutureStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The two stores of a backup or a restore, and the budgets that bound its memory. */
final class Transfer {
  /** The roots of one part run concurrently, within the budgets. */
  static final int MAX_PART_ROOT_COUNT = 1000;

  private static final Logger logger = LoggerFactory.getLogger(Transfer.class);
  private static final int COPY_CONCURRENCY = 256;

  private static final ImmutableList<String> ROOT_DIRECTORIES =
      ImmutableList.of("catalog/", "index/", "key/", "queue/", "shard/");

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
    writeObject(name, body, body::equals);
  }

  /** Fails if the target has the object already, unless {@code isEquivalent} accepts its body. */
  void writeObject(String name, ByteString body, Predicate<ByteString> isEquivalent) {
    if (!isEquivalent.test(target.createObject(name, body))) {
      throw createNotEmptyException(name);
    }
    progress.writtenBytes.add(body.size());
  }

  /** Fails if a listing of the target has a root. */
  void checkNoRootListed() {
    Parallel.runAll(
        Iterables.concat(Lists.transform(ROOT_DIRECTORIES, Transfer::listPrefixes)),
        ObjectNames.PREFIX_COUNT,
        prefix ->
            target.listObjects(
                prefix,
                page -> {
                  if (!page.isEmpty()) {
                    throw createNotEmptyException(page.getFirst().name());
                  }
                }));
  }

  static List<String> listPrefixes(String directory) {
    return IntStream.range(0, ObjectNames.PREFIX_COUNT)
        .mapToObj(index -> Integer.toHexString(index) + "/" + directory)
        .toList();
  }

  /** Returns whether the object is the placeholder of a lost one. */
  boolean copyObject(String sourceName, String targetName, long expectedBytes) {
    return copiedBytes.callStep(
        expectedBytes,
        () -> {
          ByteString body = source.readEnvelope(sourceName);
          writeObject(targetName, body);
          return body.equals(Envelope.PLACEHOLDER);
        });
  }

  /** Verifies every row of {@code root}, and copies each object that it references. */
  void copyReferences(StoredRoot root) {
    Set<String> damagedNames = new ConcurrentSkipListSet<>();
    Set<String> lostNames = new ConcurrentSkipListSet<>();
    Parallel.runAll(
        root.listReferences().entrySet(),
        COPY_CONCURRENCY,
        object -> {
          try {
            if (copyObject(object.getKey(), object.getKey(), object.getValue())) {
              lostNames.add(object.getKey());
            }
          } catch (BackupException e) {
            boolean isChunk =
                requireNonNull(ObjectNames.parseDataName(object.getKey())).key() != null;
            if (isChunk || !e.isDamage()) {
              throw e;
            }
            damagedNames.add(object.getKey());
          }
        });
    // One at a time, since each needs another scan of the root.
    damagedNames.forEach(name -> copyDamagedObject(root, name));
    LostData.logWarnings(root, lostNames);
  }

  /** Copies an item or a segment whose damage is only in bytes that {@code root} does not need. */
  private void copyDamagedObject(StoredRoot root, String name) {
    ByteString copy =
        source.readObject(
            name,
            null,
            body -> {
              root.verifyReferencedRanges(name, body);
              ByteString accepted = Envelope.withValidChecksum(body);
              Envelope.decodeObject(accepted);
              return accepted;
            });
    logger.warn("The object {} is damaged, but all data that is still in use is readable", name);
    writeObject(name, copy);
  }

  /** As {@link #scanRoot}, and counts the root as done. */
  void visitRoot(BackupPart.Root stored, Consumer<StoredRoot> step) {
    scanRoot(stored, step);
    progress.rootCount.increment();
  }

  /** Runs {@code step} once there is memory for a scan of {@code stored}. */
  void scanRoot(BackupPart.Root stored, Consumer<StoredRoot> step) {
    StoredRoot root = StoredRoot.decodeRoot(stored, source);
    scannedBytes.runStep(
        root.estimateScanBytes() + (root.id().isSingleKey() ? 0 : BATCH_BYTES),
        () -> step.accept(root));
  }

  /**
   * Replaces the target's {@code format} object, which keeps servers and other commands away.
   *
   * @param update receives null if there is none, and throws to refuse the target
   */
  BackupManifest updateManifest(Function<@Nullable BackupManifest, BackupManifest> update) {
    String refusal = "The destination holds a bucket; choose an empty prefix";
    return decodeManifest(
        target.updateObject(
            ObjectNames.FORMAT,
            body ->
                encodeManifest(update.apply(body == null ? null : decodeManifest(body, refusal)))),
        refusal);
  }

  /**
   * Replaces the target's {@code format} object only if it is still {@code claim}, since what this
   * command has written may otherwise be gone.
   *
   * @param isPublished recognizes {@code body} after an attempt whose reply was lost
   */
  void replaceClaim(BackupManifest claim, ByteString body, Predicate<ByteString> isPublished) {
    ByteString claimBody = encodeManifest(claim);
    if (!isPublished.test(
        target.replaceObject(
            ObjectNames.FORMAT, stored -> stored.equals(claimBody) ? body : stored))) {
      throw new BackupException(
          "Another command has changed the destination; choose an empty prefix");
    }
  }

  void replaceClaim(BackupManifest claim, BackupManifest next) {
    ByteString body = encodeManifest(next);
    replaceClaim(claim, body, body::equals);
  }

  private static BackupException createNotEmptyException(String name) {
    return new BackupException(
        "The destination is not empty: it already has " + name + "; choose an empty prefix");
  }

  private static ByteString encodeManifest(BackupManifest manifest) {
    return Envelope.encodeObject(Envelope.Kind.BACKUP, manifest);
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
