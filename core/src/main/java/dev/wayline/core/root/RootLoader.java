package dev.wayline.core.root;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Failure;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.storage.CorruptObjectException;
import dev.wayline.core.storage.Counters.Counter;
import dev.wayline.core.storage.Envelope;
import dev.wayline.core.storage.Join;
import dev.wayline.core.storage.ObjectNames;
import dev.wayline.core.storage.PayloadReader.Extent;
import dev.wayline.core.storage.Priority;
import dev.wayline.core.storage.RootId;
import dev.wayline.core.storage.Storage;
import java.util.List;
import java.util.function.Consumer;

/** Reads some version of a root, with its segments and request records. */
final class RootLoader implements Cancellable {
  /** After this many stale reads, a CAS checks whether the version is really out of date. */
  private static final int MAX_STALE_READ_COUNT = 10;

  private final RootId id;
  private final Storage storage;
  private final ClockMemory clockMemory;
  private final Consumer<Loaded> onLoaded;
  private final Consumer<Failure> onFailure;
  private Cancellable rootRead = Cancellable.NONE;
  private boolean isCancelled;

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
      ClockMemory clockMemory,
      Consumer<Loaded> onLoaded,
      Consumer<Failure> onFailure) {
    this.id = id;
    this.storage = storage;
    this.clockMemory = clockMemory;
    this.onLoaded = onLoaded;
    this.onFailure = onFailure;
  }

  /** Starts the load. Versions before {@code minSequence} are known to be stale. */
  void start(long minSequence, Priority priority) {
    String name = ObjectNames.getRootName(id);
    rootRead =
        storage
            .store()
            .getObject(
                name,
                priority,
                (result, request) -> {
                  if (result instanceof Failed) {
                    return false;
                  }
                  RootVersion version = RootVersion.getDefaultInstance();
                  Precondition precondition = new IfAbsent();
                  if (result instanceof Found found) {
                    try {
                      version =
                          Envelope.decodeObject(
                              found.body(), Envelope.Kind.ROOT, RootVersion.parser());
                    } catch (CorruptObjectException e) {
                      failLoad(storage.store().reportCorruption(name, e.getMessage()));
                      return true;
                    }
                    precondition = new IfMatch(found.tag());
                  }
                  if (version.getSequence() < minSequence
                      && request.getResultCount() < MAX_STALE_READ_COUNT) {
                    storage.counters().incrementCounter(Counter.STALE_READS);
                    return false;
                  }
                  readParts(version, precondition);
                  return true;
                });
  }

  @Override
  public void cancel() {
    isCancelled = true;
    rootRead.cancel();
  }

  private void readParts(RootVersion version, Precondition precondition) {
    // The version can be newer than the request, so its clock counts from the response.
    long knownSinceMillis =
        clockMemory.getOrDefault(id, version.getCommitId(), storage.loop().getMonotonicMillis());
    Join.<Payload, ByteString>runAll(
        RootContent.listParts(version),
        (part, onData, onPartFailure) ->
            storage.reader().readPayload(id, part, Extent.RANGE, onData, onPartFailure),
        parts -> {
          if (!isCancelled) {
            onLoaded.accept(new Loaded(version, parts, precondition, knownSinceMillis));
          }
        },
        this::failLoad);
  }

  private void failLoad(Failure failure) {
    if (!isCancelled) {
      onFailure.accept(failure);
    }
  }
}
