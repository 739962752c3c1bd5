package dev.wayline.core.runtime;

import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.proto.Entry;
import org.jspecify.annotations.Nullable;

/** Identifies an entry within its root. {@code kind} is the field number of the entry's value. */
public record EntryId(int kind, long high, long low) {
  public static EntryId of(Entry entry) {
    return new EntryId(entry.getKind(), entry.getHigh(), entry.getLow());
  }

  public static EntryId of(int kind, Digest digest) {
    return new EntryId(kind, digest.high(), digest.low());
  }

  // The generated methods are method handle chains, which the server's inlining limits leave slow.
  @Override
  public int hashCode() {
    return Long.hashCode(high + low) + kind;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EntryId id && low == id.low && high == id.high && kind == id.kind;
  }

  public Entry.Builder newEntry() {
    return Entry.newBuilder().setKind(kind).setHigh(high).setLow(low);
  }
}
