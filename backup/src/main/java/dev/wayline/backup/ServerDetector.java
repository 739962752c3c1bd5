package dev.wayline.backup;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.proto.Members;
import dev.wayline.core.proto.RollbackMarkerVersion;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects running servers through the bucket alone. It adds a marker to the member list as an
 * address of release 0.1.0, which every server removes when it starts, and periodically after that.
 * Stale reads can hide the marker from a server, but one that commits also changes its rollback
 * marker.
 */
final class ServerDetector {
  private static final String MARKER_PREFIX = "backup-";
  private static final int CONCURRENCY = 256;

  /**
   * Only a store that has gone back lacks a running server's rollback marker, and this tells it so.
   */
  private static final ByteString EMPTY_ROLLBACK_MARKER =
      Envelope.encodeObject(
          Envelope.Kind.ROLLBACK_MARKER, RollbackMarkerVersion.getDefaultInstance());

  private final BlockingStore store;
  private final long markerId;
  private final Set<String> rollbackMarkerNames = new TreeSet<>();
  private final List<ByteString> rollbackMarkers;

  /** Starts to watch the bucket. */
  ServerDetector(BlockingStore store) {
    this.store = store;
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
    markerId = findMarker(members).orElseThrow();
    for (int index = 0; index < store.getEndpointCount(); index++) {
      for (Members.Member member : members.getMembersList()) {
        rollbackMarkerNames.add(ObjectNames.getRollbackMarkerName(index, member.getProcessId()));
      }
      // Its peers remove a server that they cannot reach from the member list.
      store.listObjects(
          ObjectNames.getRollbackMarkerPrefix(index),
          page -> page.forEach(object -> rollbackMarkerNames.add(object.name())));
    }
    rollbackMarkers = confirmRollbackMarkers();
  }

  /** Returns a text that is the same for a later detector only if no server has run meanwhile. */
  String getFingerprint() {
    return markerId
        + " "
        + Hashing.sha256().hashBytes(ByteString.copyFrom(rollbackMarkers).toByteArray());
  }

  /** Throws {@link BackupException} if a server has run since the start of the watch. */
  void checkNoServer() {
    Members members = updateMembers(listed -> listed);
    if (!findMarker(members).equals(Optional.of(markerId))
        || !confirmRollbackMarkers().equals(rollbackMarkers)) {
      throw new BackupException(
          "A server is running; stop all of them first. The bucket lists "
              + Lists.transform(members.getMembersList(), Members.Member::getAddress));
    }
  }

  /**
   * A running server replaces its damaged rollback marker, so one that stays damaged is unchanged.
   */
  private List<ByteString> confirmRollbackMarkers() {
    return Parallel.mapAll(
        rollbackMarkerNames,
        CONCURRENCY,
        name -> store.confirmUnlessDamaged(name, EMPTY_ROLLBACK_MARKER));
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
