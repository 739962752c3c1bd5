package dev.wayline.core.rollback;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.RollbackMarkerVersion;
import dev.wayline.core.rollback.RollbackMarker.Verdict;
import java.util.function.Consumer;

/**
 * An object that this process creates once, after its {@link RollbackMarker}. If the store is
 * replaced by one whose {@code If-Match} creates a missing object, a check's CAS restores the
 * rollback marker, and only the absence of this object shows the loss.
 */
final class ExistenceMarker {
  private static final ByteString BODY =
      Envelope.encodeObject(
          Envelope.Kind.ROLLBACK_MARKER, RollbackMarkerVersion.getDefaultInstance());

  private final StoreClient store;
  private final String name;
  private boolean isCreated;

  ExistenceMarker(StoreClient store, String name) {
    this.store = store;
    this.name = name;
  }

  boolean isCreated() {
    return isCreated;
  }

  void createExistenceMarker(Consumer<Verdict> onVerdict) {
    createObject(
        BODY,
        result -> {
          isCreated = !(result instanceof Failed);
          onVerdict.accept(isCreated ? Verdict.INTACT : Verdict.INCONCLUSIVE);
        });
  }

  /** Reports {@code CONFLICT} for a 404, which may be stale. */
  void runReadCheck(Consumer<Verdict> onVerdict) {
    store.getObject(
        name,
        Priority.CONTROL,
        (result, _) -> {
          onVerdict.accept(
              switch (result) {
                case Found found ->
                    found.body().equals(RollbackMarker.FENCE)
                        ? Verdict.ROLLED_BACK
                        : Verdict.INTACT;
                case NotFound _ -> Verdict.CONFLICT;
                case Failed _ -> Verdict.INCONCLUSIVE;
              });
          return true;
        });
  }

  /** Unless a prompt read finds the object, a write that must fail decides. */
  void runCheck(Consumer<Verdict> onVerdict) {
    new Check(onVerdict).start();
  }

  private void createObject(ByteString body, Consumer<PutResult> onResult) {
    store.putObject(
        name,
        body,
        new IfAbsent(),
        Priority.CONTROL,
        (result, _) -> {
          onResult.accept(result);
          return true;
        });
  }

  private final class Check {
    private final Consumer<Verdict> onVerdict;
    private boolean isWriting;
    private boolean isMissing;
    private boolean isFinished;

    Check(Consumer<Verdict> onVerdict) {
      this.onVerdict = onVerdict;
    }

    void start() {
      var slowTimer = store.getLoop().schedule(CheckSequence.SLOW_READ_MILLIS, this::writeFence);
      runReadCheck(
          verdict -> {
            slowTimer.cancel();
            if (verdict == Verdict.INTACT || verdict == Verdict.ROLLED_BACK) {
              finishCheck(verdict);
            } else {
              isMissing = verdict == Verdict.CONFLICT;
              writeFence();
            }
          });
    }

    private void writeFence() {
      if (!isWriting) {
        isWriting = true;
        createObject(RollbackMarker.FENCE, this::examineWrite);
      }
    }

    private void examineWrite(PutResult result) {
      switch (result) {
        case Written _ -> finishCheck(Verdict.ROLLED_BACK);
        case Failed _ -> finishCheck(Verdict.INCONCLUSIVE);
        // A gateway may have repeated the write, after it created the object.
        case PreconditionFailed _ when isMissing ->
            runReadCheck(
                verdict -> finishCheck(verdict == Verdict.CONFLICT ? Verdict.INTACT : verdict));
        case PreconditionFailed _ -> finishCheck(Verdict.INTACT);
      }
    }

    private void finishCheck(Verdict verdict) {
      if (!isFinished) {
        isFinished = true;
        onVerdict.accept(verdict);
      }
    }
  }
}
