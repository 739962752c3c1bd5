package dev.wayline.store.backup;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.proto.Members;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects running servers through the bucket alone. It adds a marker to the member list as an
 * address of release 0.1.0, which every server removes when it starts, and periodically after that.
 */
final class ServerDetector {
  private static final String MARKER_PREFIX = "backup-";

  private final BlockingStore store;

  ServerDetector(BlockingStore store) {
    this.store = store;
  }

  /** Returns the marker's ID, which stays the same until a server runs. */
  long addMarker() {
    long newId = new SecureRandom().nextLong();
    Members members =
        updateMembers(
            listed ->
                findMarker(listed).isPresent()
                    ? listed
                    : listed.toBuilder()
                        .setCommitId(newId)
                        .addLegacyAddresses(MARKER_PREFIX + newId)
                        .build());
    return findMarker(members).orElseThrow();
  }

  void checkMarker(long markerId) {
    Members members = updateMembers(listed -> listed);
    if (!findMarker(members).equals(Optional.of(markerId))) {
      throw new BackupException(
          "A server is running; stop all of them first. The bucket lists "
              + Lists.transform(members.getMembersList(), Members.Member::getAddress));
    }
  }

  private Members updateMembers(UnaryOperator<Members> update) {
    return decodeMembers(
        store.updateObject(
            ObjectNames.MEMBERS,
            body ->
                Envelope.encodeObject(Envelope.Kind.MEMBERS, update.apply(decodeMembers(body)))));
  }

  private static Members decodeMembers(@Nullable ByteString body) {
    return body == null
        ? Members.getDefaultInstance()
        : BlockingStore.decodeObject(
            ObjectNames.MEMBERS, body, Envelope.Kind.MEMBERS, Members.parser());
  }

  private static Optional<Long> findMarker(Members members) {
    return members.getLegacyAddressesList().stream()
        .filter(address -> address.startsWith(MARKER_PREFIX))
        .flatMap(
            address -> Stream.ofNullable(Longs.tryParse(address.substring(MARKER_PREFIX.length()))))
        .findFirst();
  }
}
