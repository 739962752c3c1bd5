package dev.wayline.core.membership;

import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Backoff;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Priority;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.Members;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Keeps this server's address in the bucket's list, through which servers find each other. */
final class MemberRegistry {
  private static final long REFRESH_MILLIS = 15_000;

  private final Storage storage;
  private final Consumer<List<String>> onAddresses;
  private final Predicate<String> isAbandoned;
  private boolean isRegistered;

  MemberRegistry(
      Storage storage, Consumer<List<String>> onAddresses, Predicate<String> isAbandoned) {
    this.storage = storage;
    this.onAddresses = onAddresses;
    this.isAbandoned = isAbandoned;
  }

  /** Returns whether a CAS has proved that every earlier server's address was reported. */
  boolean isRegistered() {
    return isRegistered;
  }

  void refreshMembers(int conflictCount) {
    storage
        .store()
        .getObject(
            ObjectNames.MEMBERS,
            Priority.NORMAL,
            (result, _) -> {
              if (result instanceof Found found) {
                updateMembers(
                    decodeAddresses(found.body()), new IfMatch(found.tag()), conflictCount);
              } else if (result instanceof NotFound) {
                updateMembers(List.of(), new IfAbsent(), conflictCount);
              }
              return !(result instanceof Failed);
            });
  }

  private List<String> decodeAddresses(ByteString body) {
    try {
      return Envelope.decodeObject(body, Envelope.Kind.MEMBERS, Members.parser())
          .getAddressesList();
    } catch (CorruptObjectException e) {
      // The list is a hint, and every server adds itself again.
      storage.store().reportCorruption(ObjectNames.MEMBERS, e.getMessage());
      return List.of();
    }
  }

  private void updateMembers(List<String> listed, Precondition precondition, int conflictCount) {
    Set<String> addresses = new TreeSet<>(listed);
    addresses.removeIf(isAbandoned);
    addresses.add(storage.config().address());
    onAddresses.accept(List.copyOf(addresses));
    if (isRegistered && addresses.equals(Set.copyOf(listed))) {
      scheduleRefresh();
      return;
    }
    Members members =
        Members.newBuilder()
            .setCommitId(storage.loop().getRandom().nextLong())
            .addAllAddresses(addresses)
            .build();
    ByteString body = Envelope.encodeObject(Envelope.Kind.MEMBERS, members);
    storage
        .store()
        .putObject(
            ObjectNames.MEMBERS,
            body,
            precondition,
            Priority.NORMAL,
            (result, _) -> {
              if (result instanceof Written) {
                isRegistered = true;
                scheduleRefresh();
              } else {
                Backoff.scheduleRetry(
                    storage.loop(), conflictCount + 1, () -> refreshMembers(conflictCount + 1));
              }
              return true;
            });
  }

  private void scheduleRefresh() {
    storage.loop().schedule(REFRESH_MILLIS, () -> refreshMembers(0));
  }
}
