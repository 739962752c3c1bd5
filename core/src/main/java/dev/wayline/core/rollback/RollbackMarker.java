package dev.wayline.core.rollback;

import com.google.protobuf.ByteString;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.objectstore.StoreRequest;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.RollbackMarkerVersion;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * An object that only this process writes, as a chain of numbered versions. Extending the chain
 * proves that the store still has the newest one.
 *
 * <p>Reads may be stale, so the only evidence of a rollback is the success of a write whose
 * precondition must be false. Such a write stores a fence, in case its reply is lost.
 */
final class RollbackMarker {
  /** The version that stops the rollback marker's process. */
  static final ByteString FENCE =
      encodeVersion(RollbackMarkerVersion.newBuilder().setRolledBack(true));

  /** This version exists only where {@code If-Match} creates a missing object, as on MinIO. */
  private static final long PROBE_SEQUENCE = 1;

  private static final int MAX_PREDICTION_COUNT = 8;
  private static final IfMatch UNUSED_TAG = new IfMatch("0".repeat(32));

  private final StoreClient store;
  private final String name;
  private final boolean hasMd5Tags;
  private Version confirmed = new Version(0, new IfAbsent());
  private long maxSentSequence = PROBE_SEQUENCE;
  private volatile boolean createsOnIfMatch;

  /** In order of severity. */
  enum Verdict {
    INTACT,
    INCONCLUSIVE,
    /** A CAS was rejected or a read was not the newest, which need not mean a rollback. */
    CONFLICT,
    ROLLED_BACK
  }

  /** {@code precondition} holds while this version is the newest. */
  private record Version(long sequence, Precondition precondition) {}

  RollbackMarker(StoreClient store, String name, boolean hasMd5Tags) {
    this.store = store;
    this.name = name;
    this.hasMd5Tags = hasMd5Tags;
  }

  /** Only one check may run at a time. The first creates the object. */
  void runCheck(Consumer<Verdict> onVerdict) {
    new Check(onVerdict).start();
  }

  /**
   * Passes the sequence to {@code onNewest} if a read shows the newest version. Otherwise {@code
   * onOther} gets {@code CONFLICT}, although the read may be stale, or {@code INCONCLUSIVE}.
   */
  void runReadCheck(LongConsumer onNewest, Consumer<Verdict> onOther) {
    long minSequence = Math.max(confirmed.sequence, PROBE_SEQUENCE);
    store.getObject(
        name,
        Priority.CONTROL,
        (result, _) -> {
          long sequence = result instanceof Found found ? getSequence(found) : 0;
          if (sequence >= minSequence) {
            onNewest.accept(sequence);
          } else {
            onOther.accept(result instanceof Failed ? Verdict.INCONCLUSIVE : Verdict.CONFLICT);
          }
          return true;
        });
  }

  /** Every loop may call it. */
  boolean createsOnIfMatch() {
    return createsOnIfMatch;
  }

  long getMaxSentSequence() {
    return maxSentSequence;
  }

  long getConfirmedSequence() {
    return confirmed.sequence;
  }

  /** Returns 0 for the fence, and for a damaged object, which the write check reports. */
  private static long getSequence(Found found) {
    try {
      return decodeVersion(found).getSequence();
    } catch (CorruptObjectException e) {
      return 0;
    }
  }

  static RollbackMarkerVersion decodeVersion(Found found) throws CorruptObjectException {
    return Envelope.decodeObject(
        found.body(), Envelope.Kind.ROLLBACK_MARKER, RollbackMarkerVersion.parser());
  }

  /** Sends the cheapest request that the endpoint answers, and ignores its result. */
  void pingEndpoint(long timeoutMillis) {
    store.getObject(name, Priority.CONTROL, (_, _) -> true).setTimeout(timeoutMillis, () -> {});
  }

  private static ByteString encodeVersion(RollbackMarkerVersion.Builder version) {
    return Envelope.encodeObject(Envelope.Kind.ROLLBACK_MARKER, version.build());
  }

  private final class Check {
    private final Consumer<Verdict> onVerdict;

    /** A version from this one on can only have been written during this check. */
    private final long firstNewSequence = maxSentSequence + 1;

    Check(Consumer<Verdict> onVerdict) {
      this.onVerdict = onVerdict;
    }

    void start() {
      if (confirmed.sequence == 0) {
        writeObject(
            encodeVersion(RollbackMarkerVersion.newBuilder().setSequence(PROBE_SEQUENCE)),
            UNUSED_TAG,
            tag -> confirmVersion(PROBE_SEQUENCE, tag, Verdict.INTACT),
            () -> extendChain(new Version(PROBE_SEQUENCE, new IfAbsent())));
      } else if (createsOnIfMatch) {
        // The CAS alone would succeed on an emptied bucket.
        writeFence(new IfAbsent(), () -> extendChain(confirmed));
      } else {
        extendChain(confirmed);
      }
    }

    private void extendChain(Version base) {
      long sequence = base.sequence + 1;
      maxSentSequence = Math.max(maxSentSequence, sequence);
      ByteString body = encodeVersion(RollbackMarkerVersion.newBuilder().setSequence(sequence));
      var write =
          writeObject(
              body,
              base.precondition,
              tag -> confirmVersion(sequence, tag, Verdict.INTACT),
              () -> {
                // Unless the store went back, another attempt with the same bytes was applied.
                if (hasMd5Tags
                    && sequence
                        <= Math.min(firstNewSequence, confirmed.sequence + MAX_PREDICTION_COUNT)) {
                  extendChain(new Version(sequence, new IfMatch(Digests.computeMd5Hex(body))));
                } else {
                  readVersion();
                }
              });
      // A hedge's rejection can overtake the only reply that has the tag.
      write.setLateResultHandler(
          result -> {
            if (result instanceof Written(String tag) && sequence > confirmed.sequence) {
              confirmed = new Version(sequence, new IfMatch(tag));
            }
          });
    }

    private void readVersion() {
      store.getObject(
          name,
          Priority.CONTROL,
          (result, _) -> {
            if (result instanceof Found found) {
              examineVersion(found);
            } else if (result instanceof NotFound && confirmed.sequence > 0) {
              writeFence(new IfAbsent(), () -> onVerdict.accept(Verdict.CONFLICT));
            } else {
              onVerdict.accept(Verdict.CONFLICT);
            }
            return true;
          });
    }

    private void examineVersion(Found found) {
      RollbackMarkerVersion version;
      try {
        version = decodeVersion(found);
      } catch (CorruptObjectException e) {
        store.reportCorruption(name, e.getMessage());
        onVerdict.accept(Verdict.CONFLICT);
        return;
      }
      long sequence = version.getSequence();
      if (version.getRolledBack()) {
        onVerdict.accept(Verdict.ROLLED_BACK);
      } else if (sequence < confirmed.sequence) {
        writeFence(new IfMatch(found.tag()), () -> onVerdict.accept(Verdict.CONFLICT));
      } else {
        confirmVersion(
            sequence,
            found.tag(),
            sequence >= firstNewSequence ? Verdict.INTACT : Verdict.CONFLICT);
      }
    }

    private void confirmVersion(long sequence, String tag, Verdict verdict) {
      if (sequence == PROBE_SEQUENCE) {
        createsOnIfMatch = true;
      }
      confirmed = new Version(sequence, new IfMatch(tag));
      onVerdict.accept(verdict);
    }

    private void writeFence(Precondition falsePrecondition, Runnable onRejected) {
      writeObject(FENCE, falsePrecondition, _ -> onVerdict.accept(Verdict.ROLLED_BACK), onRejected);
    }

    private StoreRequest<PutResult> writeObject(
        ByteString body,
        Precondition precondition,
        Consumer<String> onWritten,
        Runnable onRejected) {
      return store.putObject(
          name,
          body,
          precondition,
          Priority.CONTROL,
          (result, _) -> {
            switch (result) {
              case Written(String tag) -> onWritten.accept(tag);
              case PreconditionFailed _ -> onRejected.run();
              case Failed _ -> onVerdict.accept(Verdict.INCONCLUSIVE);
            }
            return true;
          });
    }
  }
}
