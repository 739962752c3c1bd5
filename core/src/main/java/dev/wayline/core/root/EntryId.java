package dev.wayline.core.root;

import dev.wayline.core.proto.Entry;
import dev.wayline.core.storage.Digests.Digest;

/** Identifies an entry within its root. {@code kind} is the field number of the entry's value. */
public record EntryId(int kind, long high, long low) {
  public static EntryId of(Entry entry) {
    return new EntryId(entry.getKind(), entry.getHigh(), entry.getLow());
  }

  public static EntryId of(int kind, Digest digest) {
    return new EntryId(kind, digest.high(), digest.low());
  }

  public Entry.Builder newEntry() {
    return Entry.newBuilder().setKind(kind).setHigh(high).setLow(low);
  }
}
