package dev.wayline.core.runtime;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.StoreRequest;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.RootVersion;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Performs one CAS. Every attempt has the same bytes and the same precondition, so at most one is
 * applied, and a failed precondition may be the effect of an earlier attempt.
 */
final class RootWriter implements Cancellable {
  private static final int MAX_READ_COUNT = 13;

  private final String name;
  private final Storage storage;
  private final long sequence;
  private final ByteString body;
  private final Runnable onFailedRequest;
  private final Consumer<Result> callback;
  private @Nullable StoreRequest<PutResult> write;
  private Cancellable read = Cancellable.NONE;

  /** How a CAS ended. */
  sealed interface Result {}

  record Committed(String tag) implements Result {}

  /**
   * The version has this tag if it was applied. A next CAS on the tag proves that, with no read.
   */
  record Predicted(String tag) implements Result {}

  /**
   * Another version is the newest. It may be ours, or descend from it: a gateway may repeat a
   * write.
   */
  record Lost() implements Result {}

  /** The store will never take these bytes. */
  record Refused(String reason) implements Result {}

  RootWriter(
      RootId id,
      Storage storage,
      long sequence,
      ByteString body,
      Runnable onFailedRequest,
      Consumer<Result> callback) {
    this.name = ObjectNames.getRootName(id);
    this.storage = storage;
    this.sequence = sequence;
    this.body = body;
    this.onFailedRequest = onFailedRequest;
    this.callback = callback;
  }

  /** {@code baseWriteMillis} is empty if {@code precondition} comes from a read. */
  void start(Precondition precondition, OptionalLong baseWriteMillis, Priority priority) {
    write =
        storage
            .store()
            .putRoot(name, body, precondition, baseWriteMillis, priority, this::handleWrite);
  }

  void raisePriority(Priority priority) {
    if (write != null) {
      write.raisePriority(priority);
    }
  }

  @Override
  public void cancel() {
    if (write != null) {
      write.cancel();
    }
    read.cancel();
  }

  private boolean handleWrite(PutResult result, StoreRequest<PutResult> request) {
    // An attempt that is still unanswered may have been lost in an outage.
    if (result instanceof Failed || request.isAmbiguous()) {
      onFailedRequest.run();
    }
    if (result instanceof Failed failed) {
      if (failed.cause() != Failed.Cause.PERMANENT) {
        return false;
      }
      callback.accept(new Refused(failed.reason()));
    } else if (result instanceof Written written) {
      callback.accept(new Committed(written.tag()));
    } else if (!request.isAmbiguous()) {
      callback.accept(new Lost());
    } else if (storage.config().hasMd5Tags()) {
      callback.accept(new Predicted(Digests.computeMd5Hex(body)));
    } else {
      read = storage.store().getObject(name, Priority.URGENT, this::handleRead);
    }
    return true;
  }

  private boolean handleRead(GetResult result, StoreRequest<GetResult> request) {
    if (result instanceof Found found && found.body().equals(body)) {
      callback.accept(new Committed(found.tag()));
      return true;
    }
    if ((result instanceof Found found && !isOlder(found.body()))
        || request.getResultCount() >= MAX_READ_COUNT) {
      callback.accept(new Lost());
      return true;
    }
    return false;
  }

  private boolean isOlder(ByteString foundBody) {
    try {
      return Envelope.decodeObject(foundBody, Envelope.Kind.ROOT, RootVersion.parser())
              .getSequence()
          < sequence;
    } catch (CorruptObjectException e) {
      return false; // The reload reports it.
    }
  }
}
