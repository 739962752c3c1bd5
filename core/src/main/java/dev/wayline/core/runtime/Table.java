package dev.wayline.core.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ComparisonChain;
import com.google.common.collect.Lists;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** All entries of a root, with an index of their deadlines and of those that no segment holds. */
public final class Table {
  private static final long NO_EXPIRY = Long.MAX_VALUE;

  private final Map<EntryId, Slot> slots = new HashMap<>(4);
  private final List<Slot> inlineSlots = new ArrayList<>();
  private final NavigableSet<Slot> expiringSlots = new TreeSet<>(Table::compareExpiry);
  private final SpaceMap space;
  private final LongConsumer onNewExpiry;
  private long changeCount;

  private static final class Slot {
    final EntryId id;

    /** Null once the entry is removed. */
    @Nullable Entry entry;

    /** On the logical clock. It precedes the entry's deadline after {@link #inheritExpiries}. */
    long expiryMillis = NO_EXPIRY;

    boolean isInline;
    boolean isListed;

    /** Whether a removal needs a tombstone. */
    boolean mayBeInSegment;

    Slot(EntryId id) {
      this.id = id;
    }

    Entry getEntryOrTombstone() {
      return entry != null ? entry : id.newEntry().build();
    }
  }

  Table(SpaceMap space, LongConsumer onNewExpiry) {
    this.space = space;
    this.onNewExpiry = onNewExpiry;
  }

  static boolean isTombstone(Entry entry) {
    return entry.getValueCase() == Entry.ValueCase.VALUE_NOT_SET;
  }

  public @Nullable Entry getEntry(EntryId id) {
    Slot slot = slots.get(id);
    return slot == null ? null : slot.entry;
  }

  /** Returns the entries of one kind, in the order of their {@code low}. */
  public List<Entry> listEntries(int kind) {
    List<Entry> entries = new ArrayList<>();
    forEach(
        entry -> {
          if (entry.getKind() == kind) {
            entries.add(entry);
          }
        });
    entries.sort(Comparator.comparingLong(Entry::getLow));
    return entries;
  }

  /** Visits every entry; {@code visitor} must not change the table. */
  public void forEach(Consumer<Entry> visitor) {
    for (Slot slot : slots.values()) {
      if (slot.entry != null) {
        visitor.accept(slot.entry);
      }
    }
  }

  public void putEntry(Entry entry) {
    Slot slot = slots.computeIfAbsent(EntryId.of(entry), Slot::new);
    setEntry(slot, entry);
    markInline(slot);
  }

  public void removeEntry(EntryId id) {
    Slot slot = slots.get(id);
    if (slot == null) {
      return;
    }
    setEntry(slot, null);
    if (slot.mayBeInSegment) {
      markInline(slot);
    } else {
      clearInline(slot);
    }
  }

  public int getDeadlineCount() {
    return expiringSlots.size();
  }

  int getEntryCount() {
    return slots.size();
  }

  long getChangeCount() {
    return changeCount;
  }

  long getNextExpiryMillis() {
    return expiringSlots.isEmpty() ? NO_EXPIRY : expiringSlots.first().expiryMillis;
  }

  /** Returns the entry that expires first, and does not return it again unless it changes. */
  Entry pollNextExpiry() {
    Slot slot = expiringSlots.first();
    setExpiry(slot, NO_EXPIRY);
    return requireNonNull(slot.entry);
  }

  /**
   * Keeps the time for which this server has already observed each lease revision. Without it, two
   * servers that write alternately would discard elapsed time forever.
   */
  void inheritExpiries(Table previous, long clockDifferenceMillis) {
    for (Slot previousSlot : previous.expiringSlots) {
      Slot slot = slots.get(previousSlot.id);
      if (slot != null && hasSameLease(slot.entry, previousSlot.entry)) {
        setExpiry(
            slot, Math.min(slot.expiryMillis, previousSlot.expiryMillis + clockDifferenceMillis));
      }
    }
  }

  /** Applies an entry or a tombstone of a loaded segment, and returns its ID. */
  EntryId loadFromSegment(Entry entry) {
    Slot slot = slots.computeIfAbsent(EntryId.of(entry), Slot::new);
    slot.mayBeInSegment = true;
    setEntry(slot, isTombstone(entry) ? null : entry);
    clearInline(slot);
    return slot.id;
  }

  /** Returns the entries and tombstones that the root object itself must hold. */
  List<Entry> getInlineEntries() {
    return Lists.transform(pruneInlineSlots(), Slot::getEntryOrTombstone);
  }

  List<EntryId> getInlineIds() {
    return Lists.transform(pruneInlineSlots(), slot -> slot.id);
  }

  Set<EntryId> getAllIds() {
    return slots.keySet();
  }

  /** Returns the entry or tombstone that a new segment must hold for {@code id}. */
  Entry beginFlush(EntryId id) {
    Slot slot = slots.get(id);
    if (slot == null) {
      return id.newEntry().build();
    }
    slot.mayBeInSegment = true;
    return slot.getEntryOrTombstone();
  }

  /**
   * Notes that a published segment holds {@code original} as {@code stored}, which differs at most
   * in the location of its payload. The entry may have changed since {@link #beginFlush}.
   */
  void finishFlush(EntryId id, Entry original, Entry stored) {
    Slot slot = slots.get(id);
    if (slot == null) {
      return;
    }
    Entry current = slot.entry;
    if (current == null ? isTombstone(original) : current.equals(original)) {
      setEntry(slot, current == null ? null : stored);
      clearInline(slot);
    } else if (current != null
        && current.hasPayload()
        && current.getPayload().equals(original.getPayload())) {
      setEntry(slot, current.toBuilder().setPayload(stored.getPayload()).build());
    }
  }

  private List<Slot> pruneInlineSlots() {
    inlineSlots.removeIf(
        slot -> {
          slot.isListed = slot.isInline;
          return !slot.isInline;
        });
    return inlineSlots;
  }

  private void markInline(Slot slot) {
    changeCount++;
    slot.isInline = true;
    if (!slot.isListed) {
      slot.isListed = true;
      inlineSlots.add(slot);
    }
  }

  private void clearInline(Slot slot) {
    slot.isInline = false;
    if (slot.entry == null) {
      slots.remove(slot.id);
    }
  }

  private void setEntry(Slot slot, @Nullable Entry entry) {
    Entry previous = slot.entry;
    slot.entry = entry;
    Payload previousPayload =
        previous == null ? Payload.getDefaultInstance() : previous.getPayload();
    Payload payload = entry == null ? Payload.getDefaultInstance() : entry.getPayload();
    if ((payload.hasObject() || previousPayload.hasObject()) && !payload.equals(previousPayload)) {
      space.addReference(payload, slot.id);
      space.removeReference(previousPayload);
    }
    if (!hasSameLease(previous, entry)) {
      setExpiry(
          slot, entry == null || entry.getDeadlineMs() == 0 ? NO_EXPIRY : entry.getDeadlineMs());
    }
  }

  private void setExpiry(Slot slot, long expiryMillis) {
    if (slot.expiryMillis != NO_EXPIRY) {
      expiringSlots.remove(slot);
    }
    slot.expiryMillis = expiryMillis;
    if (expiryMillis != NO_EXPIRY) {
      expiringSlots.add(slot);
      onNewExpiry.accept(expiryMillis);
    }
  }

  private static boolean hasSameLease(@Nullable Entry first, @Nullable Entry second) {
    return first != null
        && second != null
        && first.getDeadlineMs() == second.getDeadlineMs()
        && first.getRevision() == second.getRevision();
  }

  private static int compareExpiry(Slot first, Slot second) {
    // Reading the IDs costs two more cache misses.
    if (first.expiryMillis != second.expiryMillis) {
      return Long.compare(first.expiryMillis, second.expiryMillis);
    }
    return ComparisonChain.start()
        .compare(first.id.low(), second.id.low())
        .compare(first.id.high(), second.id.high())
        .compare(first.id.kind(), second.id.kind())
        .result();
  }
}
