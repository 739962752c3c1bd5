package dev.wayline.core.runtime;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Counters.Counter;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.Join;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.PayloadReader.Extent;
import dev.wayline.core.objectstore.Priority;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads some version of a root, with its segments and request records. While those parts are in
 * transit it reads the root again, and changes to any newer version.
 */
final class RootLoader implements Cancellable {
  /** After this many stale reads, a CAS checks whether the version is really out of date. */
  private static final int MAX_STALE_READ_COUNT = 13;

  /** Lets the load end although another server keeps writing the root. */
  private static final int MAX_VERSION_READ_COUNT = 5;

  private static final int MAX_DAMAGED_READ_COUNT = 5;

  private final RootId id;
  private final Storage storage;
  private final long knownSequence;
  private final Consumer<Loaded> onLoaded;
  private final Consumer<Failure> onFailure;
  private Cancellable rootRead = Cancellable.NONE;
  private long selectedSequence = -1;
  private int versionReadCount;
  private int damagedReadCount;
  private boolean isFinished;

  /**
   * A version that may be stale.
   *
   * @param precondition matches this version
   * @param knownSinceMillis a monotonic time at which the version had already been built
   */
  record Loaded(
      RootVersion version,
      List<ByteString> parts,
      Precondition precondition,
      long knownSinceMillis) {}

  RootLoader(
      RootId id,
      Storage storage,
      long knownSequence,
      Consumer<Loaded> onLoaded,
      Consumer<Failure> onFailure) {
    this.id = id;
    this.storage = storage;
    this.knownSequence = knownSequence;
    this.onLoaded = onLoaded;
    this.onFailure = onFailure;
  }

  /** Starts the load. Versions before {@code minSequence} are probably stale. */
  void start(long minSequence, Priority priority) {
    rootRead =
        storage
            .store()
            .getObject(
                ObjectNames.getRootName(id),
                priority,
                (result, request) -> {
                  if (result instanceof Failed) {
                    return false;
                  }
                  RootVersion version = decodeVersion(result);
                  if (version == null) {
                    return isFinished;
                  }
                  if (version.getSequence() < knownSequence
                      || (version.getSequence() < minSequence
                          && request.getResultCount() < MAX_STALE_READ_COUNT)) {
                    storage.counters().incrementCounter(Counter.STALE_READS);
                    return false;
                  }
                  if (version.getSequence() > selectedSequence) {
                    selectedSequence = version.getSequence();
                    readParts(
                        version,
                        result instanceof Found found ? new IfMatch(found.tag()) : new IfAbsent());
                  }
                  // A stale version would cost a lost CAS, or seconds if its parts are deleted.
                  if (!isFinished && ++versionReadCount < MAX_VERSION_READ_COUNT) {
                    start(0, priority);
                  }
                  return true;
                });
  }

  @Override
  public void cancel() {
    isFinished = true;
    rootRead.cancel();
  }

  /** Returns null for a damaged body, and fails the load unless that happened only in transit. */
  private @Nullable RootVersion decodeVersion(GetResult result) {
    try {
      return result instanceof Found found
          ? Envelope.decodeObject(found.body(), Envelope.Kind.ROOT, RootVersion.parser())
          : RootVersion.getDefaultInstance();
    } catch (CorruptObjectException e) {
      if (++damagedReadCount == MAX_DAMAGED_READ_COUNT) {
        cancel();
        onFailure.accept(
            storage.store().reportCorruption(ObjectNames.getRootName(id), e.getMessage()));
      }
      return null;
    }
  }

  private void readParts(RootVersion version, Precondition precondition) {
    long elapsedMillis =
        storage
            .processClocks()
            .getMinElapsedMillis(
                storage.loop(), version.getProcessId(), version.getProcessClockMs());
    long knownSinceMillis = storage.loop().getMonotonicMillis() - elapsedMillis;
    Join.<Payload, ByteString>runAll(
        RootContent.listParts(version),
        (part, onData, onPartFailure) ->
            storage.reader().readPayload(id, part, Extent.RANGE, onData, onPartFailure),
        parts -> {
          if (tryFinish(version)) {
            onLoaded.accept(new Loaded(version, parts, precondition, knownSinceMillis));
          }
        },
        failure -> {
          if (tryFinish(version)) {
            onFailure.accept(failure);
          }
        });
  }

  private boolean tryFinish(RootVersion version) {
    if (isFinished || version.getSequence() != selectedSequence) {
      return false;
    }
    cancel();
    return true;
  }
}
