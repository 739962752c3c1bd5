package dev.wayline.core.cluster.membership;

import dev.wayline.core.proto.ClocksVersion;
import dev.wayline.core.proto.Heartbeat.StoreStatus;
import dev.wayline.core.proto.ServingList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which side serves when servers reach the store but not each other. The {@code clocks}
 * object lists the serving addresses, and a side that is connected to most of them has the quorum.
 *
 * <p>Any other server lets no lease expire, but is <em>excluded</em> only on evidence that another
 * side is running, so no failover waits for the list. It takes over by a CAS on a version that has
 * stopped changing. Safety rests on each root's CAS alone. See
 * journal/decisions/one-side-serves.md.
 */
final class ServingQuorum {
  /** Exceeds the interval of the writes, and the skew with which two sides notice a split. */
  private static final int TAKEOVER_TICK_COUNT = 10;

  /** A side that is known to have run may only be retrying a write. */
  private static final int EXCLUDED_TAKEOVER_TICK_COUNT = 20;

  /** Gives the side's writer the first attempt. */
  private static final int NON_WRITER_TICK_COUNT = 3;

  /** A process's first reads may differ only because some are stale. */
  private static final int SETTLING_TICK_COUNT = 5;

  /** Lets an overwrite outrank the versions that the lost servers wrote unnoticed. */
  private static final long OVERWRITE_SEQUENCE_STEP = 100;

  private final String address;
  private final Predicate<String> isPortClosed;
  private ServingList list = ServingList.getDefaultInstance();
  private Set<String> connectedAddresses;

  /** The tag for the next CAS; empty for a missing object. */
  private String tag = "";

  private boolean isTagRefuted;

  /** Another server has created the object, and no read or peer has shown it yet. */
  private boolean isListHidden;

  private boolean isExcluded;
  private long tickCount;
  private long unchangedTickCount;
  private long ticksSinceFullContact = TAKEOVER_TICK_COUNT;

  ServingQuorum(String address, Predicate<String> isPortClosed) {
    this.isPortClosed = isPortClosed;
    this.address = address;
    this.connectedAddresses = Set.of(address);
  }

  /** A tie goes to the side with the first address. Any side has the quorum of an empty list. */
  static boolean hasQuorum(List<String> sortedAddresses, Set<String> connectedAddresses) {
    long doubledCount = 2 * sortedAddresses.stream().filter(connectedAddresses::contains).count();
    return sortedAddresses.isEmpty()
        || doubledCount > sortedAddresses.size()
        || (doubledCount == sortedAddresses.size()
            && connectedAddresses.contains(sortedAddresses.getFirst()));
  }

  boolean hasQuorum() {
    return !isListHidden && hasQuorum(list.getAddressesList(), connectedAddresses);
  }

  /** Returns whether another side serves, so that this server must own nothing. */
  boolean isExcluded() {
    return isExcluded;
  }

  ServingList getList() {
    return list;
  }

  String getTag() {
    return tag;
  }

  ClocksVersion getVersion() {
    return ClocksVersion.newBuilder().setServing(list).setTag(tag).build();
  }

  void setConnectedAddresses(Set<String> addresses) {
    connectedAddresses = addresses;
    isExcluded &= !hasQuorum();
  }

  /** Only the ticks in which this server's own writes work count towards a takeover. */
  void countTick(StoreStatus storeStatus) {
    tickCount++;
    ticksSinceFullContact = hasLostListedServer() ? ticksSinceFullContact + 1 : 0;
    if (hasQuorum() || storeStatus == StoreStatus.SILENT) {
      unchangedTickCount = 0;
    } else if (storeStatus == StoreStatus.RESPONDING) {
      unchangedTickCount++;
    }
    // A connected writer would have sent its list by now.
    isExcluded |= isListHidden && unchangedTickCount >= SETTLING_TICK_COUNT;
  }

  /**
   * A minority that notices its losses one by one must not shrink the list each time, until it has
   * the quorum of the rest.
   */
  boolean mayWrite(Set<String> confirmedAddresses) {
    return hasQuorum(list.getAddressesList(), confirmedAddresses)
        && (!isTagRefuted || mayOverwrite());
  }

  boolean needsRead() {
    return isTagRefuted || !hasQuorum();
  }

  boolean mayTakeOver(boolean isWriter) {
    int requiredTickCount =
        isExcluded
            ? EXCLUDED_TAKEOVER_TICK_COUNT
            : TAKEOVER_TICK_COUNT + (isWriter ? 0 : NON_WRITER_TICK_COUNT);
    return unchangedTickCount >= requiredTickCount;
  }

  /**
   * Returns whether the quorum has only just lost a server, which cannot have taken over yet. That
   * server may have written a last version, whose tag a lagging read would not reveal in time.
   */
  boolean mayOverwrite() {
    return hasQuorum() && hasLostListedServer() && ticksSinceFullContact < TAKEOVER_TICK_COUNT;
  }

  /** Returns the next list: those listed servers and {@code ownerAddresses} that are connected. */
  ServingList createList(Collection<String> ownerAddresses) {
    List<String> addresses =
        Stream.concat(list.getAddressesList().stream(), ownerAddresses.stream())
            .filter(connectedAddresses::contains)
            .distinct()
            .sorted()
            .toList();
    return ServingList.newBuilder()
        .setSequence(list.getSequence() + (mayOverwrite() ? OVERWRITE_SEQUENCE_STEP : 1))
        .addAllAddresses(addresses.isEmpty() ? List.of(address) : addresses)
        .build();
  }

  /** Takes a version that this server has written, or that a peer knows. */
  void acceptVersion(ServingList newList, String newTag) {
    if (newList.getSequence() <= list.getSequence()) {
      return;
    }
    if (!newList.getAddressesList().equals(list.getAddressesList())) {
      ticksSinceFullContact = TAKEOVER_TICK_COUNT;
    }
    list = newList;
    setTag(newTag);
    boolean isOmitted = !list.getAddressesList().contains(address);
    isExcluded = !hasQuorum() && (isExcluded || (isOmitted && tickCount > SETTLING_TICK_COUNT));
  }

  /** Below feature level 4 no list is stored or sent, so each server keeps its own. */
  void setLocalList(ServingList localList) {
    list = localList.toBuilder().clearSequence().build();
  }

  /** Takes a version without a list that another side wrote after this one lost the quorum. */
  void recordOtherWriter() {
    isExcluded |= !hasQuorum();
  }

  boolean isConnected(String serverAddress) {
    return connectedAddresses.contains(serverAddress);
  }

  /** An older list can be the newest version: after damage, a deletion or a late write. */
  void acceptRead(ServingList readList, String readTag) {
    acceptVersion(readList, readTag);
    if ((isTagRefuted || list.getSequence() == 0) && !readTag.equals(tag)) {
      setTag(readTag);
    }
  }

  /** With {@code isAmbiguous}, an earlier attempt of the same write may have won. */
  void recordConflict(String expectedTag, boolean isAmbiguous) {
    if (expectedTag.equals(tag)) {
      isTagRefuted = true;
      isListHidden |= tag.isEmpty() && list.getSequence() == 0 && !isAmbiguous;
    }
    if (!hasQuorum() && !isAmbiguous) {
      // If no other listed server accepts connections, this one has probably read a stale version.
      isExcluded |=
          list.getAddressesList().stream()
              .anyMatch(other -> !connectedAddresses.contains(other) && !isPortClosed.test(other));
      unchangedTickCount = 0;
    }
  }

  private boolean hasLostListedServer() {
    return !connectedAddresses.containsAll(list.getAddressesList());
  }

  private void setTag(String newTag) {
    tag = newTag;
    isTagRefuted = false;
    isListHidden = false;
    unchangedTickCount = 0;
  }
}
