package dev.wayline.core.objectstore;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.WitnessVersion;
import java.util.function.Consumer;

/**
 * An object that only this process writes, as a chain of numbered versions. Extending the chain
 * proves that the store still has the newest one.
 *
 * <p>Reads may be stale, so the only evidence of a rollback is the success of a write whose
 * precondition must be false. Such a write stores a marker, in case its reply is lost.
 */
final class Witness {
  /** The version that stops the witness's process. */
  static final ByteString MARKER = encodeVersion(WitnessVersion.newBuilder().setRolledBack(true));

  private final StoreClient store;
  private final String name;
  private final boolean hasMd5Tags;
  private Version confirmed = new Version(0, new IfAbsent());
  private long maxSentSequence;

  enum Verdict {
    INTACT,
    ROLLED_BACK,
    /** A CAS was rejected, and no read has shown yet whether an earlier attempt was the cause. */
    CONFLICT,
    INCONCLUSIVE
  }

  /** {@code precondition} holds while this version is the newest. */
  private record Version(long sequence, Precondition precondition) {}

  Witness(StoreClient store, String name, boolean hasMd5Tags) {
    this.store = store;
    this.name = name;
    this.hasMd5Tags = hasMd5Tags;
  }

  /** Only one check may run at a time. The first creates the object. */
  void runCheck(Consumer<Verdict> onVerdict) {
    new Check(onVerdict).start();
  }

  private static ByteString encodeVersion(WitnessVersion.Builder version) {
    return Envelope.encodeObject(Envelope.Kind.WITNESS, version.build());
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
        extendChain(confirmed);
      } else {
        // MinIO's If-Match would create a missing object, and so hide an emptied bucket.
        writeMarker(new IfAbsent(), () -> extendChain(confirmed));
      }
    }

    private void extendChain(Version base) {
      long sequence = base.sequence + 1;
      maxSentSequence = Math.max(maxSentSequence, sequence);
      ByteString body = encodeVersion(WitnessVersion.newBuilder().setSequence(sequence));
      writeObject(
          body,
          base.precondition,
          tag -> confirmVersion(sequence, tag, Verdict.INTACT),
          () -> {
            // Unless the store went back, another attempt with the same bytes was applied.
            if (hasMd5Tags && sequence <= firstNewSequence) {
              extendChain(new Version(sequence, new IfMatch(Digests.computeMd5Hex(body))));
            } else {
              readVersion();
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
            } else {
              onVerdict.accept(Verdict.CONFLICT);
            }
            return true;
          });
    }

    private void examineVersion(Found found) {
      WitnessVersion version;
      try {
        version =
            Envelope.decodeObject(found.body(), Envelope.Kind.WITNESS, WitnessVersion.parser());
      } catch (CorruptObjectException e) {
        store.reportCorruption(name, e.getMessage());
        onVerdict.accept(Verdict.CONFLICT);
        return;
      }
      long sequence = version.getSequence();
      if (version.getRolledBack()) {
        onVerdict.accept(Verdict.ROLLED_BACK);
      } else if (sequence < confirmed.sequence) {
        writeMarker(new IfMatch(found.tag()), () -> onVerdict.accept(Verdict.CONFLICT));
      } else {
        confirmVersion(
            sequence,
            found.tag(),
            sequence >= firstNewSequence ? Verdict.INTACT : Verdict.INCONCLUSIVE);
      }
    }

    private void confirmVersion(long sequence, String tag, Verdict verdict) {
      confirmed = new Version(sequence, new IfMatch(tag));
      onVerdict.accept(verdict);
    }

    private void writeMarker(Precondition falsePrecondition, Runnable onRejected) {
      writeObject(
          MARKER, falsePrecondition, _ -> onVerdict.accept(Verdict.ROLLED_BACK), onRejected);
    }

    private void writeObject(
        ByteString body,
        Precondition precondition,
        Consumer<String> onWritten,
        Runnable onRejected) {
      store.putObject(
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
