package dev.wayline.core.commitlog;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.objectstore.StoreRequest;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import java.util.Optional;
import java.util.function.Consumer;

/** Creates one entry. A failed precondition may be the effect of a hedge, so a read decides. */
final class EntryWriter implements Cancellable {
  private final StoreClient store;
  private final String name;
  private final ByteString body;
  private final Consumer<Optional<String>> onResult;
  private Cancellable request = Cancellable.NONE;
  private boolean isFinished;

  /**
   * {@code onResult} receives the entry's tag, or nothing if the store has a fence there, or
   * refuses the entry.
   */
  EntryWriter(
      StoreClient store, String name, ByteString body, Consumer<Optional<String>> onResult) {
    this.store = store;
    this.name = name;
    this.body = body;
    this.onResult = onResult;
  }

  void start() {
    // A create succeeds on a store that has gone back too, so unlike a CAS it replaces no check.
    StoreRequest<PutResult> write =
        store.putObject(name, body, new IfAbsent(), Priority.RENEWAL, this::handleWrite);
    write.setLateResultHandler(
        result -> {
          if (result instanceof Written(String tag)) {
            finish(Optional.of(tag));
          }
        });
    request = write;
  }

  @Override
  public void cancel() {
    isFinished = true;
    request.cancel();
  }

  private boolean handleWrite(PutResult result, StoreRequest<PutResult> write) {
    if (result instanceof Failed failed) {
      if (failed.cause() != Failed.Cause.PERMANENT) {
        return false;
      }
      finish(Optional.empty());
    } else if (result instanceof Written(String tag)) {
      finish(Optional.of(tag));
    } else {
      request = store.getObject(name, Priority.RENEWAL, this::handleRead);
    }
    return true;
  }

  private boolean handleRead(GetResult result, StoreRequest<GetResult> read) {
    if (result instanceof Found found) {
      finish(found.body().equals(body) ? Optional.of(found.tag()) : Optional.empty());
    }
    return isFinished;
  }

  private void finish(Optional<String> tag) {
    if (!isFinished) {
      cancel();
      onResult.accept(tag);
    }
  }
}
