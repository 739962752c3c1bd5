package dev.wayline.core.commitlog;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectRepair;
import dev.wayline.core.proto.LogEntry;
import dev.wayline.core.proto.RootDelta;
import java.util.List;

/** The stored form of a log's entries. */
public final class LogCodec {
  /** Ends a log. All fences are equal, so it does not matter whose write created one. */
  public static final ByteString FENCE = encodeEntry(List.of());

  private LogCodec() {}

  static ByteString encodeEntry(List<RootDelta> deltas) {
    LogEntry entry = LogEntry.newBuilder().addAllDeltas(deltas).setFingerprint(0).build();
    return Envelope.encodeObject(
        Envelope.Kind.LOG_ENTRY, List.of(), entry, ObjectRepair::storeFingerprint);
  }

  public static LogEntry decodeEntry(ByteString body) throws CorruptObjectException {
    return Envelope.decodeObject(body, Envelope.Kind.LOG_ENTRY, LogEntry.parser());
  }

  public static boolean isFence(LogEntry entry) {
    return entry.getDeltasCount() == 0;
  }
}
