package dev.wayline.core.rollback;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.RollbackMarkerVersion;
import dev.wayline.core.rollback.RollbackMarker.Verdict;
import java.util.function.Consumer;

/**
 * Tests whether the store still has a version of another process's {@link RollbackMarker}, or a
 * later one. A read of an earlier version may be stale, so only a CAS of the same bytes proves a
 * rollback. That write can be repeated, and fails on an intact store, where the process may still
 * be running.
 */
record RollbackMarkerProof(StoreClient store, String name, long minSequence) {
  /** Stands for a missing object, since its sequence is below every rollback marker's. */
  private static final ByteString EMPTY_VERSION =
      Envelope.encodeObject(
          Envelope.Kind.ROLLBACK_MARKER, RollbackMarkerVersion.getDefaultInstance());

  /** Reports {@code INTACT}, {@code INCONCLUSIVE} or {@code ROLLED_BACK}. */
  void runAttempt(Consumer<Verdict> onVerdict) {
    store.getObject(
        name,
        Priority.CONTROL,
        (result, _) -> {
          switch (result) {
            case Found found -> examineVersion(found, onVerdict);
            case NotFound _ -> confirmVersion(EMPTY_VERSION, new IfAbsent(), onVerdict);
            default -> onVerdict.accept(Verdict.INCONCLUSIVE);
          }
          return true;
        });
  }

  private void examineVersion(Found found, Consumer<Verdict> onVerdict) {
    RollbackMarkerVersion version;
    try {
      version = RollbackMarker.decodeVersion(found);
    } catch (CorruptObjectException e) {
      onVerdict.accept(Verdict.INCONCLUSIVE);
      return;
    }
    // Whoever has fenced that process stores the alarm too.
    if (version.getRolledBack() || version.getSequence() >= minSequence) {
      onVerdict.accept(Verdict.INTACT);
    } else {
      confirmVersion(found.body(), new IfMatch(found.tag()), onVerdict);
    }
  }

  private void confirmVersion(
      ByteString body, Precondition precondition, Consumer<Verdict> onVerdict) {
    store.putObject(
        name,
        body,
        precondition,
        Priority.CONTROL,
        (result, _) -> {
          onVerdict.accept(result instanceof Written ? Verdict.ROLLED_BACK : Verdict.INCONCLUSIVE);
          return true;
        });
  }
}
