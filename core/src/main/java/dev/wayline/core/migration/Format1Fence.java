package dev.wayline.core.migration;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Join;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.PayloadReader.Extent;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.V1Segment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Closes the catalog, the shards and the partitions of a format 1 bucket to a paused server of
 * release 0.1.0. Each gets the same entries in an envelope of format 2, and an absent one is
 * created.
 *
 * <p>That release selects a request's partition differently, so it could apply a retry again. A
 * key's own root needs no fence: both releases find the key's records there. See
 * journal/decisions/resumed-old-servers.md.
 */
record Format1Fence(Storage storage, int shardCount) {
  private static final int CONCURRENCY = 64;

  /** {@code onFailure} runs if the catalog could not be read; the caller may start again. */
  void fenceRoots(Runnable onFenced, Runnable onFailure) {
    // First, so that no queue is added meanwhile.
    fenceRoot(
        RootId.CATALOG,
        0,
        catalog ->
            Join.runAll(
                catalog.getV1SegmentsList(),
                this::readEntries,
                segments -> {
                  Iterable<Entry> entries =
                      Iterables.concat(catalog.getV1EntriesList(), Iterables.concat(segments));
                  Pipeline.runSteps(
                      listRoots(entries),
                      CONCURRENCY,
                      (root, onDone) -> fenceRoot(root, 0, _ -> onDone.run()),
                      onFenced);
                },
                _ -> onFailure.run()));
  }

  private void readEntries(
      Payload segment, Consumer<List<Entry>> onEntries, Consumer<Failure> onFailure) {
    storage
        .reader()
        .readPayload(
            RootId.CATALOG,
            segment,
            Extent.RANGE,
            data ->
                onEntries.accept(Envelope.parseVerified(data, V1Segment.parser()).getEntriesList()),
            failure -> {
              // No server can use the queues of a damaged catalog, but the keys must still open.
              if (failure.getCode() == FailureCode.DATA_CORRUPTED) {
                onEntries.accept(List.of());
              } else {
                onFailure.accept(failure);
              }
            });
  }

  /** Format 1 never removes a queue or changes its partition count, so any entry is current. */
  private Set<RootId> listRoots(Iterable<Entry> catalogEntries) {
    Set<RootId> roots = new LinkedHashSet<>();
    IntStream.range(0, shardCount).mapToObj(RootId::forShard).forEach(roots::add);
    for (Entry entry : catalogEntries) {
      QueueEntry queue = entry.getQueue();
      Digest digest = Digests.hashText(queue.getName());
      for (int index = 0; index < queue.getSettings().getPartitions(); index++) {
        roots.add(new RootId(RootRef.Kind.QUEUE, digest.high(), digest.low(), index));
      }
    }
    return roots;
  }

  private void fenceRoot(RootId root, int conflictCount, Consumer<RootVersion> onFenced) {
    String name = ObjectNames.getRootName(root);
    Runnable retry =
        () ->
            Backoff.scheduleRetry(
                storage.loop(), conflictCount, () -> fenceRoot(root, conflictCount + 1, onFenced));
    storage
        .store()
        .getObject(
            name,
            Priority.URGENT,
            (result, _) -> {
              if (result instanceof Found found) {
                fenceVersion(name, found, onFenced, retry);
              } else if (result instanceof NotFound) {
                writeSuccessor(
                    name, RootVersion.getDefaultInstance(), new IfAbsent(), onFenced, retry);
              }
              return !(result instanceof Failed);
            });
  }

  private void fenceVersion(
      String name, Found found, Consumer<RootVersion> onFenced, Runnable retry) {
    try {
      RootVersion version =
          Envelope.decodeObject(found.body(), Envelope.Kind.ROOT, RootVersion.parser());
      if (Envelope.decodeObject(found.body()).formatVersion() == Envelope.FORMAT_VERSION) {
        onFenced.accept(version);
      } else {
        writeSuccessor(name, version, new IfMatch(found.tag()), onFenced, retry);
      }
    } catch (CorruptObjectException e) {
      // The old server cannot read it either.
      storage.store().reportCorruption(name, e.getMessage());
      onFenced.accept(RootVersion.getDefaultInstance());
    }
  }

  private void writeSuccessor(
      String name,
      RootVersion version,
      Precondition precondition,
      Consumer<RootVersion> onFenced,
      Runnable retry) {
    RootVersion successor =
        version.toBuilder()
            .setSequence(version.getSequence() + 1)
            .setCommitId(storage.loop().getRandom().nextLong())
            .build();
    ByteString body = Envelope.encodeObject(Envelope.Kind.ROOT, successor);
    storage
        .store()
        .putObject(
            name,
            body,
            precondition,
            Priority.URGENT,
            (result, _) -> {
              if (result instanceof Written) {
                onFenced.accept(successor);
              } else {
                retry.run();
              }
              return true;
            });
  }
}
